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
	return a.fileCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		for _, arg := range args {
			f, err := c.Open(ctx, gridPath(arg))
			if err != nil {
				return err
			}
			_, err = io.Copy(cmd.OutOrStdout(), f)
			if f.Close(); err != nil {
				return err
			}
		}
		return nil
	})
}
