package main

import (
	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/cluster/witness"
)

func init() { register(groupNodes, witnessCommand) }

func witnessCommand(a *app) *cobra.Command {
	cmd := a.nodeCommand(config.RoleWitness, "Run the witness", witness.Run)
	cmd.Example = "  twinfs witness --config /etc/twinfs/cluster.toml"
	return cmd
}
