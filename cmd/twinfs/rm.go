package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/client/agent"
)

func init() { register(groupFiles, rmCommand) }

func rmCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rm PATH...",
		Short:   "Remove files, or whole trees",
		Long:    "Remove files, or whole trees. It removes hundreds of files at a time, which rm on a mount cannot.",
		Example: "  twinfs rm /results/run1.tmp\n  twinfs rm -r /scratch/job-4711",
		Args:    argCount(1, -1),
	}
	recursive := new(bool)
	recursiveFlag(cmd, recursive, "remove directories and all that is in them")
	force := cmd.Flags().BoolP("force", "f", false, "accept a path that does not exist")
	offerAnyOrder(cmd)
	cmd.PreRunE = func(_ *cobra.Command, args []string) error { return refuseLinksAsDirs(args) }
	remove := func(ctx context.Context, c *client.Client, name string) error {
		found, err := c.Lookup(ctx, name)
		switch {
		case *force && errors.Is(err, fs.ErrNotExist) && !errors.Is(err, client.ErrStale):
			err = nil
		case err != nil:
		case a.shownOn != nil && path.Clean(name) == a.shownOn.GridPath("."):
			err = fmt.Errorf("%s is the top of the mount; name what is in it", a.shown(name))
		case *recursive:
			err = c.RemoveAll(ctx, name)
		case found.Info().IsDir():
			err = fmt.Errorf("%s is a directory; give -r to remove it and all that is in it", a.shown(name))
		default:
			err = c.Remove(ctx, name)
		}
		return err
	}
	return a.orOnMount(a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if *recursive {
			defer showWalk(c)()
		}
		return a.changeEachPathOf(ctx, cmd, c, args, takesLink, true, func(_, name string) error { return remove(ctx, c, name) })
	}), a.agentOfPaths)
}

// refuseLinksAsDirs refuses "link/" on a mount, which a shell's completion writes, and which would remove the link's target.
func refuseLinksAsDirs(args []string) error {
	for _, arg := range args {
		if !strings.HasSuffix(arg, "/") || onGrid(arg) {
			continue
		}
		if _, _, onMount := agent.Locate(arg); onMount && isSymlink(arg) {
			return fmt.Errorf("%s is a symbolic link; leave out the slash to remove the link, or name its target", arg)
		}
	}
	return nil
}
