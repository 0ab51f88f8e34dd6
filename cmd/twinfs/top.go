package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
)

func init() { register(groupGrid, topCommand) }

func topCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Name the busiest users, centres, machines and mounts",
		Long: `Name the users, centres, machines and mounts that made the most requests,
saved the most bytes or deleted the most in the last minute. It is for administrators.

The metadata servers do the counting, so bytes that are read are left out. A
centre's users are shown by its own numbers. A mount gives its own host and path.`,
		Example: "  twinfs top\n  twinfs top --by deletions -n 3",
		Args:    argCount(0, 0),
	}
	by := cmd.Flags().String("by", "requests", "sort by requests, bytes or deletions")
	most := cmd.Flags().IntP("lines", "n", 10, "how many of each kind to show")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, _ []string) error {
		order := status.TopOrders[*by]
		if order == nil || *most < 1 {
			return fmt.Errorf("--by is %q and -n is %d; give requests, bytes or deletions, and at least 1", *by, *most)
		}
		activity, err := status.CollectActivity(ctx, grid, router)
		if err != nil {
			return err
		}
		report := activity.Top(order, *most)
		if *asJSON {
			return writeJSON(cmd.OutOrStdout(), report)
		}
		return report.WriteText(cmd.OutOrStdout())
	})
}

// mountName is what a mount calls itself in the output of twinfs top.
func mountName(dir string) string {
	host, _ := os.Hostname() // the servers add its address in any case
	if whole, err := filepath.Abs(dir); err == nil {
		dir = whole
	}
	return host + ":" + dir
}
