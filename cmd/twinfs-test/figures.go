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
		Long: `Measure the published figures again, each on a new grid on this machine.

Every run is added to a CSV file in --out, beside any that are there, and the tables and
plots are then drawn from those files. To compare two builds, run this for each in turn.
It needs root, FUSE, rsync, Python, the source tree, 60 GB of disk and an idle machine.
All the experiments take most of a day, three times over; --quick tries them in an hour.

Those marked * need only mounts. With --primary-site and --other-site they run on a file
system that is there already: another kind, or a grid whose servers are on other machines.
`,
		Example: "  twinfs-test figures\n  twinfs-test figures one-writer reread --twinfs old/twinfs --build 3d35acd\n" +
			"  twinfs-test figures --build 'CephFS 16.2' --primary-site /ceph/a --other-site /ceph/b --fsync\n  twinfs-test figures --runs 0 --out journal/results",
		Args: cobra.OnlyValidArgs,
	}
	for _, e := range figures.Experiments {
		cmd.ValidArgs = append(cmd.ValidArgs, e.Name)
		mark := " "
		if e.AnyMounts {
			mark = "*"
		}
		cmd.Long += fmt.Sprintf("\n%s %-20s  %s", mark, e.Name, e.About)
	}
	rig := &figures.Rig{StartGrid: a.startGrid}
	flags := cmd.Flags()
	flags.StringVar(&rig.Plots, "out", "twinfs-figures", "the `folder` for the results")
	flags.StringVar(&rig.Scratch, "dir", os.TempDir(), "the `folder` in which to make the grids")
	flags.BoolVar(&rig.Quick, "quick", false, "shrink every load to a tenth, to try the experiments out")
	flags.IntVar(&rig.Namespace, "namespace", 100_000_000, "how many `files` the made-up namespace has; each takes 450 bytes of disk")
	given := givenFlags(cmd)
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
		if len(given.PrimarySite) > 0 {
			rig.Given, errs[0] = given, checkGiven(given, names, *build)
		} else {
			rig.Twinfs, errs[0] = a.program()
		}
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

// givenFlags adds the flags that describe a file system which is running already.
func givenFlags(cmd *cobra.Command) *figures.Given {
	given, flags := new(figures.Given), cmd.Flags()
	flags.StringSliceVar(&given.PrimarySite, "primary-site", nil, "start no grids, and use these `mounts` at the site of the active metadata server")
	flags.StringSliceVar(&given.OtherSite, "other-site", nil, "with --primary-site, `mounts` of the same folder at the other site; three or more at each are best")
	flags.StringSliceVar(&given.Centre, "centre", nil, "likewise, `mounts` that are a round trip from both sites")
	flags.BoolVar(&given.Fsync, "fsync", false, "with --primary-site, sync each file before closing it, as CephFS needs")
	flags.DurationVar(&given.Settle, "settle", 0, "with --primary-site, wait before reading back, as Gfarm needs")
	flags.StringVar(&given.Outage, "outage", "", "with --primary-site, a shell `command` that kills that site, and returns once it is back")
	cmd.MarkFlagsRequiredTogether("primary-site", "other-site")
	return given
}

func checkGiven(given *figures.Given, names []string, build string) error {
	if build == "" || len(given.OtherSite) == 0 {
		return errors.New("with --primary-site, give --other-site, and name the file system with --build")
	}
	for _, e := range figures.Experiments {
		if !e.AnyMounts && slices.Contains(names, e.Name) {
			return fmt.Errorf("%s needs a grid of its own; --help marks those that run on any mounts", e.Name)
		}
	}
	return nil
}

// runExperiments goes on after a failure, so that one does not waste a long wait.
func runExperiments(cmd *cobra.Command, rig *figures.Rig, names []string, results figures.Results, build string) (failures error) {
	for _, e := range figures.Experiments {
		if len(names) > 0 && !slices.Contains(names, e.Name) || rig.Given != nil && !e.AnyMounts || cmd.Context().Err() != nil {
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
