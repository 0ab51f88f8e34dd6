package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/parallel"
)

func init() { register(groupFiles, statCommand) }

func statCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "stat PATH...",
		Short:   "Show a file's generation, the sites that hold it, and its attributes",
		Example: "  twinfs stat /results/run1.h5\n  twinfs stat --json --site southmere /results/run1.h5",
		Args:    argCount(1, -1),
	}
	follow := cmd.Flags().BoolP("dereference", "L", false, "follow a symbolic link")
	asJSON := cmd.Flags().Bool("json", false, "print each file as a line of JSON")
	look := func(ctx context.Context, c *client.Client, name string) (found statted) {
		stat := c.Lstat
		if *follow {
			stat = c.Stat
		}
		if found.info, found.err = stat(ctx, name); found.err == nil {
			found.fileDescription, found.err = describeFile(ctx, c, name, found.info)
		}
		return found
	}
	show := func(names *ownerNames, found statted) error {
		if found.err != nil {
			return found.err
		}
		found.nameOwners(names, found.info)
		if found.Path = a.shown(found.Path); *asJSON {
			return writeJSON(cmd.OutOrStdout(), found.fileDescription)
		}
		return found.writeFields(cmd.OutOrStdout())
	}
	return a.orOnMount(a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		meant, refusals, err := a.gridPaths(ctx, args, func(string) bool { return *follow }, false)
		if err != nil {
			return err
		}
		names, failed := a.ownerNames(ctx), failures{cmd: cmd}
		defer names.close()
		for _, found := range parallel.Ordered(len(meant), pathsAtOnce, func(i int) statted {
			if refusals[i] != nil {
				return statted{err: refusals[i]}
			}
			return look(ctx, c, gridPath(meant[i]))
		}) {
			if failed.note(show(names, found)); failed.ended.Load() {
				break
			}
		}
		return failed.last
	}), a.agentOfPaths)
}

type statted struct {
	fileDescription
	info *client.Info
	err  error
}

func (d fileDescription) writeFields(w io.Writer) error {
	var text strings.Builder
	field := func(name string, value any) { fmt.Fprintf(&text, "%-11s %v\n", name, value) }
	field("path", human.Printable(d.Path))
	field("type", d.Type)
	if d.Target != "" {
		field("target", human.Printable(d.Target))
	}
	field("size", d.Size)
	field("mode", d.Mode)
	field("owner", fmt.Sprintf("%d:%d", d.UID, d.GID))
	if d.User+d.Group != "" {
		field("names", cmp.Or(d.User, "-")+":"+cmp.Or(d.Group, "-"))
	}
	field("modified", d.Modified.Format(time.RFC3339Nano))
	if d.Type == "file" {
		field("accessed", d.Accessed.Format(time.RFC3339Nano))
		field("generation", d.Generation)
		field("sites", strings.Join(d.Sites, ","))
	}
	field("stale", map[bool]string{false: "no", true: "possibly"}[d.Stale])
	_, err := io.WriteString(w, text.String())
	return err
}
