package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

func init() { register(groupFiles, duCommand) }

func duCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "du PATH...",
		Short: "Show how many bytes and files a tree has",
		Long: "Show how many bytes and files a tree has. A project is answered at once, and anything else is walked.\n" +
			"Holes and the trash are left out, and a file with several names counts once.\n" +
			"With --by-age the servers walk it, and add up its regular files by when each was last read or written.",
		Example: "  twinfs du /projects/lhc\n  twinfs du --json /home/ada /scratch\n  twinfs du --by-age /projects",
		Args:    argCount(1, -1),
	}
	cmd.Flags().Bool("help", false, "help for du") // which frees -h
	cmd.Flags().BoolP("human-readable", "h", false, "as always")
	cmd.Flags().BoolP("summarize", "s", false, "as always")
	asJSON := cmd.Flags().Bool("json", false, "print each total as a line of JSON")
	byAge := cmd.Flags().Bool("by-age", false, "show bytes and files by their last use, for each project and owner")
	show := func(ctx context.Context, c *client.Client, name string) error {
		if *byAge {
			report, err := a.reportAges(ctx, c, name)
			switch {
			case err != nil:
			case *asJSON:
				err = writeJSON(cmd.OutOrStdout(), report)
			default:
				err = report.write(cmd.OutOrStdout())
			}
			return cmp.Or(err, leftOut(report.Unreadable))
		}
		hide := showWalk(c)
		u, err := c.Usage(ctx, name)
		hide()
		switch name = a.shown(name); {
		case err != nil:
		case *asJSON:
			err = writeJSON(cmd.OutOrStdout(), map[string]any{"path": name, "bytes": u.Bytes, "files": u.Files, "unreadable": u.Unreadable})
		default:
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%10s  %16s  %s\n", human.Bytes(u.Bytes), human.Count(u.Files, "file"), human.Printable(name))
		}
		return cmp.Or(err, leftOut(u.Unreadable))
	}
	return a.orOnMount(a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return a.eachPathOf(ctx, cmd, args, followsLink, true, func(_, name string) error { return show(ctx, c, name) })
	}), a.agentOfPaths)
}

func leftOut(unreadable int64) error {
	if unreadable == 0 {
		return nil
	}
	return fmt.Errorf("the totals leave out what you may not read, in %s; check the modes, and --credential", human.Count(unreadable, "place"))
}
