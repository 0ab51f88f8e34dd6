package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/testing/figures"
)

func figuresCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "figures [EXPERIMENT...]",
		Short: "Measure the published figures again, and write the data, tables and plots",
		Long: `Measure the figures of docs/benchmarks.md again, each on a new grid on this machine.

Every run is added to a CSV file in --out, beside any that are there, and the tables and
plots are then drawn from those files. To compare two builds, run this for each in turn.
It needs root, FUSE, rsync and an idle machine. The experiments are:
`,
		Example: "  twinfs-test figures\n  twinfs-test figures one-writer reread --twinfs old/twinfs --build 3d35acd\n  twinfs-test figures --runs 0 --out docs/results",
		Args:    cobra.OnlyValidArgs,
	}
	for _, e := range figures.Experiments {
		cmd.ValidArgs = append(cmd.ValidArgs, e.Name)
		cmd.Long += fmt.Sprintf("\n  %-18s  %s", e.Name, e.About)
	}
	rig := &figures.Rig{StartGrid: a.startGrid}
	flags := cmd.Flags()
	flags.StringVar(&rig.Plots, "out", "twinfs-figures", "the `folder` for the results")
	flags.StringVar(&rig.Scratch, "dir", os.TempDir(), "the `folder` in which to make the grids")
	flags.BoolVar(&rig.Quick, "quick", false, "shrink every load to a tenth, to try the experiments out")
	runs := flags.Int("runs", 3, "how many times to run each; with 0, it only draws")
	build := flags.String("build", "", "what to call the build in the results (default: the commit that is checked out here)")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if err := os.MkdirAll(rig.Plots, 0o755); err != nil {
			return err
		}
		results := figures.Results(rig.Plots)
		if *runs == 0 {
			return results.Draw()
		}
		var errs [3]error
		rig.Twinfs, errs[0] = a.program()
		rig.TwinfsTest, errs[1] = os.Executable()
		if *build == "" {
			*build, errs[2] = checkedOutCommit()
		}
		if err := errors.Join(errs[:]...); err != nil {
			return err
		}
		if rig.Progress = cmd.OutOrStdout(); rig.Quick {
			*build += ", quick"
		}
		var failures error
		for range *runs { // the outer loop, so that a busy spell does not spoil all runs of one experiment
			failures = errors.Join(failures, runExperiments(cmd, rig, names, results, *build))
		}
		fmt.Fprintf(rig.Progress, "the tables are in %s/%s\n", results, figures.SummaryName)
		return errors.Join(failures, results.Draw())
	}
	return cmd
}

// runExperiments goes on after a failure, so that one does not waste a long wait.
func runExperiments(cmd *cobra.Command, rig *figures.Rig, names []string, results figures.Results, build string) (failures error) {
	for _, e := range figures.Experiments {
		if len(names) > 0 && !slices.Contains(names, e.Name) || cmd.Context().Err() != nil {
			continue
		}
		fmt.Fprintln(rig.Progress, e.Name)
		measured, err := rig.Run(cmd.Context(), e)
		if err = errors.Join(err, results.Add(e, build, measured)); err != nil {
			fmt.Fprintln(rig.Progress, "  failed:", err)
			failures = errors.Join(failures, fmt.Errorf("%s: %w", e.Name, err))
		}
	}
	return failures
}

func checkedOutCommit() (string, error) {
	output, err := exec.Command("git", "describe", "--always", "--dirty", "--exclude=*").Output()
	if err != nil {
		return "", fmt.Errorf("which build is this? Give --build, since git cannot say: %w", err)
	}
	return strings.TrimSpace(string(output)), nil
}
