package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func init() { register(groupGrid, slowCommand) }

func slowCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "slow [HOST:PORT...]",
		Short: "Show where the time of saves went, and the slowest of them",
		Long: `Show where the time of saves went, stage by stage: for typical and slow ones since
the mounts began, and for the slowest of the last minute or two.

  kernel, open, write   before the close
  mount                 the mount's own work and queues
  permit                waiting for a turn on the link
  store                 sending the bytes to both sites' stores
  sequencer             queues and recalls at the primary
  sync                  syncing the journal
  link                  waiting for the other metadata servers: the round trip, and any that is slow

Name the mounts by their --metrics addresses. In a lab, the default is all of them.
"twinfs find / -inum N" finds a file's path.`,
		Example: "  twinfs slow\n  twinfs slow login1:9400 login2:9400 --count 3",
	}
	count := cmd.Flags().Uint("count", 10, "how many of the slowest saves to list")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, addresses []string) (err error) {
		var names map[string]string
		if len(addresses) == 0 {
			if names, err = a.labMounts(cmd.Context()); err != nil {
				return fmt.Errorf("%w; outside a lab, name the mounts' --metrics addresses", err)
			}
			addresses = slices.Collect(maps.Keys(names))
		}
		report, err := stages.Fetch(cmd.Context(), addresses)
		if err != nil {
			return err
		}
		report.Slowest = report.Slowest[:min(uint(len(report.Slowest)), *count)]
		for i, save := range report.Slowest {
			report.Slowest[i].Mount = cmp.Or(names[save.Mount], save.Mount)
		}
		if *asJSON {
			return writeJSON(cmd.OutOrStdout(), report)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s on %s\n", human.Count(int(report.Saves()), "save"), human.Count(len(addresses), "mount"))
		return report.WriteTable(cmd.OutOrStdout(), int(*count))
	}
	return cmd
}

// labMounts returns the names of a lab's running mounts, by their metrics addresses.
func (a *app) labMounts(ctx context.Context) (map[string]string, error) {
	grid, err := a.grid()
	if err != nil {
		return nil, err
	}
	state, err := lab.Control(grid.Dir).State(ctx)
	if err != nil {
		return nil, err
	}
	names := map[string]string{}
	for _, p := range state.Processes {
		if p.MountPoint != "" && p.State == "running" {
			names[p.Metrics] = p.Name
		}
	}
	return names, nil
}
