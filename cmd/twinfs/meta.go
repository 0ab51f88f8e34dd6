package main

import (
	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta"
)

func init() { register(groupNodes, metaCommand) }

func metaCommand(a *app) *cobra.Command {
	cmd := a.nodeCommand(config.RoleMeta, "Run a metadata server", meta.Run)
	cmd.Example = "  twinfs meta northgate-meta1 --config /etc/twinfs/cluster.toml"
	return cmd
}
