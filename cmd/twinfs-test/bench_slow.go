package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func benchSlowCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "slow",
		Short: "Run a job on a grid from `twinfs up`, and again with some nodes slowed",
		Long: `Run a job on a grid from ` + "`twinfs up`" + `, and again with some nodes slowed.

Files fall due at a fixed rate, and each is timed from then. The nodes are slowed as
the second job starts, and stay so until every byte of it has been read back.`,
		Example: `  twinfs-test bench slow --nodes northgate-store1 --disk-rate 15MiB --rate 960
  twinfs-test bench slow --nodes southmere-meta1 --stolen 0.3 --size 4KiB --rate 20 --after 20s
  twinfs-test bench slow --nodes northgate-meta1 --kill --size 4KiB --rate 5000 --own --plot kill.svg`,
	}
	s := bench.SlowNode{Options: bench.Options{Size: 256 << 10}}
	var slowness lab.Slowness
	flags := cmd.Flags()
	slowness.Flags(flags)
	nodes := flags.StringSlice("nodes", nil, "the `servers` to slow")
	kill := flags.Bool("kill", false, "kill them instead, and start them again afterwards")
	flags.DurationVar(&s.After, "after", 0, "wait so long before the second job")
	flags.BoolVar(&s.ForReads, "for-reads", false, "slow them only once the second job's files have been saved")
	flags.BoolVar(&s.Own, "own", false, "make and fill each directory through one mount only")
	flags.Float64Var(&s.Rate, "rate", 100, "files that fall due a second")
	flags.DurationVar(&s.Limit, "limit", 20*time.Second, "for how long they do")
	flags.IntVar(&s.Workers, "workers", 128, "writers")
	flags.BoolVar(&s.Census, "census", false, "draw sizes up to --size from a real file system's census")
	_ = cmd.MarkFlagRequired("nodes") // it fails only if there is no such flag
	return a.courseCommand(cmd, &s.Options, func(ctx context.Context, g *gauged) (*bench.Course, error) {
		if g.grid == nil {
			return nil, g.missing
		}
		slowTo := func(to lab.Slowness) func(context.Context) error {
			return func(ctx context.Context) error { return lab.Control(g.grid.Dir).Slow(ctx, to, *nodes...) }
		}
		s.Gauge, s.Slow, s.Mend = g.read, slowTo(slowness), slowTo(lab.Slowness{})
		if err := slowness.Validate(); err != nil {
			return nil, err
		}
		if err := s.Mend(ctx); err != nil { // which also checks the names
			return nil, err
		}
		if *kill {
			do := func(action lab.Action) func(context.Context) error {
				return func(ctx context.Context) error { return lab.Control(g.grid.Dir).Do(ctx, action, *nodes...) }
			}
			s.Slow, s.Mend = do(lab.Kill), do(lab.Start)
		}
		return s.Run(ctx)
	})
}

func benchSharedFileCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shared-file",
		Short: "Have many mounts write one file, and count what a bystander's saves lose",
		Long: `Have many mounts write one file, and count what a bystander's saves lose.

A rank on each mount but the last writes its own records, of uneven length. The bystander
saves files of 4 KiB flat out through the last, first alone. Every byte is read back.`,
		Example: `  twinfs up --centres 49 &
  twinfs-test bench shared-file --on "$(ls -d twinfs-grid/mnt/centre* | paste -sd,)"`,
	}
	s := bench.SharedFile{Options: bench.Options{Size: 4 << 10}, AsOthers: os.Geteuid() == 0}
	flags := cmd.Flags()
	flags.Float64Var(&s.Rate, "rate", 1250, "records that fall due a second, among all the ranks")
	flags.DurationVar(&s.Limit, "limit", 20*time.Second, "for how long they do")
	flags.IntVar(&s.Workers, "workers", 64, "the bystander's writers")
	flags.BoolVar(&s.Even, "even", false, "give all records one length")
	flags.BoolVar(&s.AsOthers, "as-others", s.AsOthers, "the bystander is a user of her own, which needs root")
	return a.courseCommand(cmd, &s.Options, func(ctx context.Context, _ *gauged) (*bench.Course, error) { return s.Run(ctx) })
}
