package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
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
	return a.commandOnGrid(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		for _, arg := range args {
			name := gridPath(arg)
			info, err := c.Lstat(ctx, name)
			switch {
			case *force && errors.Is(err, fs.ErrNotExist) && !errors.Is(err, client.ErrStale):
				err = nil
			case err != nil:
			case *recursive:
				err = c.RemoveAll(ctx, name)
			case info.IsDir():
				err = fmt.Errorf("%s is a directory; give -r to remove it and all that is in it", name)
			default:
				err = c.Remove(ctx, name)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
