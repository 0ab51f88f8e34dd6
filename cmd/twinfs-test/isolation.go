package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/testing/isolation"
)

func isolationCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "isolation [LOAD...]",
		Short: "Measure one user's saves while another does her worst",
		Long: "Measure Ada's saves, through a centre's mount and a gateway, first on a quiet grid and then\n" +
			"while Mallory does one of the following. It fails if Ada meets an error, or if her p99 more\n" +
			"than doubles. It needs root and 6 GB of disk, and takes about a minute for each load.\n",
		Example: "  go build -o bin/ ./cmd/... && sudo bin/twinfs-test isolation",
		Args:    cobra.OnlyValidArgs,
	}
	for _, load := range isolation.Loads {
		cmd.ValidArgs = append(cmd.ValidArgs, load.Name)
		cmd.Long += fmt.Sprintf("\n  %-12s %s", load.Name, load.What)
	}
	cmd.AddCommand(actCommand())
	var o isolation.Options
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", os.TempDir(), "the `folder` in which to make the grids")
	flags.DurationVar(&o.RTT, "rtt", 9*time.Millisecond, "round trip between sites")
	flags.DurationVar(&o.For, "for", 20*time.Second, "the least length of each measurement")
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		o.Actor = []string{self, "isolation", "act"}
		if o.Twinfs, err = a.program(); err != nil {
			return err
		}
		results, err := measureLoads(cmd, o, args)
		if *asJSON {
			return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(results))
		}
		return errors.Join(err, isolation.WriteTable(cmd.OutOrStdout(), results))
	}
	return cmd
}

func measureLoads(cmd *cobra.Command, o isolation.Options, names []string) (results []isolation.Result, failures error) {
	var missed []string
	for _, load := range isolation.Loads {
		if len(names) > 0 && !slices.Contains(names, load.Name) || cmd.Context().Err() != nil {
			continue
		}
		cmd.PrintErrln("measuring", load.Name)
		result, err := isolation.Measure(cmd.Context(), o, load)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", load.Name, err))
		}
		if result.Loaded != nil {
			results = append(results, result)
		}
		if !result.Met() {
			missed = append(missed, load.Name)
		}
	}
	if len(missed) > 0 {
		failures = errors.Join(failures, fmt.Errorf("the goal was missed for %s", strings.Join(missed, ", ")))
	}
	return results, failures
}

func actCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "act LOAD GRID RANK",
		Short:  "Be one of Mallory's processes",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			rank, err := strconv.Atoi(args[2])
			if err != nil {
				return err
			}
			return isolation.Act(cmd.Context(), args[0], args[1], rank, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
