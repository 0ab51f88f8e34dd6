package main

import (
	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/config"
	"github.com/twinfs/twinfs/internal/store"
)

func init() { register(groupNodes, storeCommand) }

func storeCommand(a *app) *cobra.Command {
	return a.nodeCommand(config.RoleStore, "Run a store, which keeps copies of files' contents", store.Run)
}
