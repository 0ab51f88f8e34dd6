package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"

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
	return deferBrokenPipe(a.commandOnGrid(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return printFiles(ctx, cmd.OutOrStdout(), c, args)
	}))
}

// deferBrokenPipe lets a command end its session before it dies of SIGPIPE, as under "| head".
// One that was left with a file open would hold up the freeing of space for ten minutes.
func deferBrokenPipe(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		caught := make(chan os.Signal, 1)
		signal.Notify(caught, syscall.SIGPIPE)
		err := run(cmd, args)
		signal.Stop(caught)
		if errors.Is(err, syscall.EPIPE) {
			_, _ = cmd.OutOrStdout().Write([]byte{0}) // which raises it again
		}
		return err
	}
	return cmd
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
