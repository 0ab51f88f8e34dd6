package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/testing/bulk"
)

func loadCommand(a *app) *cobra.Command {
	var away string
	cmd := &cobra.Command{
		Use:   "load COUNT",
		Short: "Put a large made-up namespace in a stopped grid, for benchmarks",
		Long: `Put a large made-up namespace under /` + bulk.Root + ` in a stopped grid, for benchmarks.

The files have real metadata and no contents: they can be listed, overwritten and
removed, but not read. First run the grid and save enough for every store to have
held a copy, as ` + "`twinfs-test bench --size 1MiB --files 200`" + ` does.

With --away, it adds to a load that has just been made, as an outage would: only the
other site's servers get the new files, and each lacks a copy.`,
		Example: "  twinfs-test load 10000000 --config twinfs-grid/cluster.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			files, err := strconv.Atoi(args[0])
			if err != nil || files < 1 {
				return fmt.Errorf("%q is not a number of files", args[0])
			}
			grid, err := a.grid()
			if err != nil {
				return err
			}
			began := time.Now()
			if away == "" {
				err = bulk.Load(cmd.Context(), grid, files)
			} else {
				err = bulk.Outage(cmd.Context(), grid, files, away)
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "loaded %s in %s\n", human.Count(files, "file"), human.Duration(time.Since(began)))
			return err
		},
	}
	cmd.Flags().StringVar(&away, "away", "", "add the files behind the back of this `SITE`")
	return cmd
}
