package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/bench/pauses"
)

func benchFailoverCommand(a *app) *cobra.Command {
	var names []string
	for _, fault := range pauses.Faults {
		names = append(names, fault.Name)
	}
	cmd := &cobra.Command{
		Use:   "failover [FAULT...]",
		Short: "Break a grid from `twinfs up`, and measure the pauses that programs see",
		Long: "Break a grid from `twinfs up` again and again, while programs at both sites sync and read\n" +
			"files, and measure their longest calls. All the faults take about 20 minutes:\n\n  " + strings.Join(names, "\n  "),
		Example:   "  twinfs-test bench failover " + names[0],
		ValidArgs: names,
		Args:      cobra.OnlyValidArgs,
	}
	trials := cmd.Flags().Int("trials", 10, "how many times each fault strikes")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dialer, err := a.dialer()
		if err != nil {
			return err
		}
		dialer.Grid.Link = "" // no cut may hide a server from the bench itself
		router := metaclient.New(metaclient.Options{Dialer: dialer})
		defer router.Close()
		b := &pauses.Bench{Grid: dialer.Grid, Router: router}
		for i, site := range b.Grid.Sites {
			mounts := bench.Mounts(b.Grid.Dir, site)
			if len(mounts) == 0 {
				return fmt.Errorf("%s has no live mount under %s; start the grid with `twinfs up`", site, b.Grid.Dir)
			}
			b.Mounts[i] = mounts[0]
		}
		var results []pauses.Result
		for _, fault := range pauses.Faults {
			if err == nil && (len(args) == 0 || slices.Contains(args, fault.Name)) {
				cmd.PrintErrln("measuring", fault.Name)
				var result pauses.Result
				result, err = b.Measure(cmd.Context(), fault, *trials)
				results = append(results, result)
			}
		}
		if *asJSON {
			return errors.Join(err, writeJSON(cmd.OutOrStdout(), results))
		}
		return errors.Join(err, pauses.WriteTable(cmd.OutOrStdout(), results))
	}
	return cmd
}
