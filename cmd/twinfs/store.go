package main

import (
	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/store"
)

func init() { register(groupNodes, storeCommand) }

func storeCommand(a *app) *cobra.Command {
	cmd := a.nodeCommand(config.RoleStore, "Run a store, which keeps copies of files' contents", store.Run)
	cmd.Example = "  twinfs store northgate-store1 --config /etc/twinfs/cluster.toml"
	return cmd
}
