package main

import (
	"context"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
)

func init() { register(groupFiles, mkdirCommand) }

func mkdirCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "mkdir PATH...",
		Short:   "Make directories",
		Example: "  twinfs mkdir -p /results/2027/run1",
		Args:    argCount(1, -1),
	}
	parents := cmd.Flags().BoolP("parents", "p", false, "make missing parents, and accept a directory that exists")
	return a.commandOnGrid(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		mkdir := c.Mkdir
		if *parents {
			mkdir = c.MkdirAll
		}
		return eachPath(cmd, len(args), func(i int) error { return mkdir(ctx, gridPath(args[i]), fs.ModePerm) })
	})
}
