package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupGrid, linkCommand) }

const bytesPerMbit = 1e6 / 8

func linkCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "link",
		Short: "Show who is using the link, or change repair's share or the ceiling",
		Long: `Show who is using the link between the sites, or change how it is shared.

Repair takes whatever saves leave, and its share when they want it all. The link's
rate is found by measuring, so a ceiling is needed only to leave room for others.
It covers contents and catching up, and not the live journal. A change takes effect
within a second, and is kept.`,
		Example: "  twinfs link\n  twinfs link --repair-percent 50\n  twinfs link --ceiling-mbit 40000",
		Args:    argCount(0, 0),
	}
	flags := cmd.Flags()
	percent := flags.Uint32("repair-percent", 0, "repair's share of a full link, from 1 to 99")
	mbit := flags.Uint32("ceiling-mbit", 0, "the most to send each way, in Mbit/s; 0 removes the ceiling")
	asJSON := flags.Bool("json", false, "print JSON")
	return a.registryCommand(cmd, func(r *registry, _ []string) error {
		report := status.Collect(r.ctx, r.grid, r.router)
		if report.Primary == "" {
			return errors.New("no primary answers; see `twinfs status`")
		}
		policy := &wire.LinkPolicy{RepairPercent: uint32(report.Link.RepairPercent), Ceiling: report.Link.Ceiling}
		if flags.Changed("repair-percent") {
			if policy.RepairPercent = *percent; *percent == 0 {
				return errors.New("--repair-percent must be at least 1, or repair might never end")
			}
		}
		if flags.Changed("ceiling-mbit") {
			policy.Ceiling = uint64(*mbit) * bytesPerMbit
		}
		lines := report.Link.Lines()
		if flags.Changed("repair-percent") || flags.Changed("ceiling-mbit") {
			if _, err := r.upkeep(&wire.Upkeep{Op: &wire.Upkeep_SetLinkPolicy{SetLinkPolicy: policy}}); err != nil {
				return err
			}
			lines = nil
		}
		if *asJSON {
			report.Link.RepairPercent, report.Link.Ceiling = int(policy.RepairPercent), policy.Ceiling
			return writeJSON(cmd.OutOrStdout(), report.Link)
		}
		ceiling := "there is no ceiling"
		if policy.Ceiling > 0 {
			ceiling = fmt.Sprintf("the ceiling is %d Mbit/s", policy.Ceiling/bytesPerMbit)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Repair is promised %d%% of the link, and %s.\n", policy.RepairPercent, ceiling)
		for _, line := range lines {
			fmt.Fprintln(cmd.OutOrStdout(), line)
		}
		return nil
	})
}
