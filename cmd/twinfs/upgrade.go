package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, finishUpgradeCommand) }

func finishUpgradeCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Retire the last release's protocol, once every node and client has been upgraded",
		Long: `Retire the last release's protocol, once every node and client has been upgraded.

Until then the grid uses only the formats and rules that the last release understands,
and any node can be put back on that release. Afterwards that release cannot connect,
and refuses the nodes' disks. It cannot be undone.`,
		Example: "  twinfs finish-upgrade",
		Args:    argCount(0, 0),
	}
	force := cmd.Flags().Bool("force", false, "do not wait for nodes that are down, and cut off clients of the last release")
	return a.operatorCommand(cmd, func(ctx context.Context, grid *config.Grid, router *metaclient.Router, _ []string) error {
		if err := status.FinishUpgrade(ctx, grid, router, *force); err != nil {
			return err
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "Protocol %d is retired. The grid speaks only protocol %d.\n", wire.OldestProtocol, wire.NewestProtocol)
		return err
	})
}
