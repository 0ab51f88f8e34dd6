package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
)

func init() { register(groupFiles, catCommand) }

func catCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cat PATH...",
		Short:   "Print files, each one generation from start to end",
		Example: "  twinfs cat /results/summary.txt\n  twinfs cat --stale=refuse /results/summary.txt",
		Args:    argCount(1, -1),
	}
	return a.commandOnGrid(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return printFiles(ctx, cmd.OutOrStdout(), c, args)
	})
}

func printFiles(ctx context.Context, out io.Writer, c *client.Client, paths []string) error {
	for _, path := range paths {
		f, err := c.Open(ctx, gridPath(path))
		if err != nil {
			return err
		}
		_, err = io.Copy(out, f)
		f.Close()
		if err != nil {
			return err
		}
	}
	return nil
}
