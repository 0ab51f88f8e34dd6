package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/testing/bench"
)

func rankCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rank FOLDER LOG",
		Short: "Save one mount's share of a job that runs on many machines, and log each save",
		Long: `Save one mount's share of a job that runs on many machines, and log each save.

Run one on each mount, all with the same --at, and keep the logs outside the grid.
Then give the logs to "bench verify", which reads the files back, and "bench sum".
The log of a rank that was killed will do too.`,
		Example: "  twinfs-test bench rank /grid/trial n1.log --at $start --census --size 64KiB --rate 15",
		Args:    cobra.ExactArgs(2),
	}
	var k bench.Rank
	flags := cmd.Flags()
	at := flags.Int64("at", 0, "when to start, in `seconds` since 1970 (default: at once)")
	loadFlags(flags, &k.Options)
	flags.Uint64Var(&k.Seed, "seed", 0, "the seed of names, sizes and contents, which no other rank may have (default: a new one)")
	flags.Uint64Var(&k.Revision, "revision", 0, "if above zero, overwrite the files of the same --seed with other contents")
	flags.StringSliceVar(&k.Metrics, "metrics", nil, "the mount's metrics `address`, to log where the time of saves went")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		procs.WidenDescriptors()
		if k.On = args[:1]; *at != 0 {
			k.Start = time.Unix(*at, 0)
		}
		if !flags.Changed("seed") {
			k.Seed = rand.Uint64()
		}
		log, err := os.Create(args[1])
		if err != nil {
			return err
		}
		return errors.Join(k.Run(cmd.Context(), log), log.Close())
	}
	return cmd
}

// loadFlags adds the flags that say what one rank saves.
func loadFlags(flags *pflag.FlagSet, o *bench.Options) {
	o.Size = 4 << 10
	flags.IntVar(&o.Files, "files", math.MaxInt32, "the most files to save")
	flags.DurationVar(&o.Limit, "limit", 30*time.Second, "no file falls due after this long")
	flags.Var((*config.SizeFlag)(&o.Size), "size", "the size of the largest file")
	flags.Var((*config.SizeFlag)(&o.LeastSize), "least-size", "the smallest file, if that is below --size")
	flags.BoolVar(&o.Census, "census", false, "draw sizes up to --size from a real file system's census")
	flags.IntVar(&o.Dirs, "dirs", 1, "directories that share the files")
	flags.IntVar(&o.Workers, "workers", 8, "parallel callers")
	flags.Float64Var(&o.Rate, "rate", 0, "files offered a second, each timed from when it is due (default: flat out)")
	flags.DurationVar(&o.Pause, "pause", 0, "each caller rests this long before each file, untimed, as a job that computes does")
	flags.BoolVar(&o.Shared, "shared", false, "all ranks fill the same directories")
	flags.BoolVar(&o.Publish, "publish", false, "create with O_EXCL under another name, close, and rename")
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "verify FOLDER LOG...",
		Short:   "Read back every byte that some ranks were told is saved",
		Example: "  twinfs-test bench verify /other-mount/trial n1.log n2.log",
		Args:    cobra.MinimumNArgs(2),
	}
	workers := cmd.Flags().Uint("workers", 16, "parallel readers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		logs, err := readRankLogs(args[1:])
		if err != nil {
			return err
		}
		files := 0
		for _, l := range logs {
			n, err := l.Verify(cmd.Context(), args[0], int(max(*workers, 1)))
			if err != nil {
				return err
			}
			files += n
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d confirmed files were read back, and every byte was right\n", files)
		return err
	}
	return cmd
}

func sumCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sum LOG...",
		Short:   "Give the rate and latency of some ranks together",
		Example: "  twinfs-test bench sum --from 10s --to 20s *.log",
		Args:    cobra.MinimumNArgs(1),
	}
	from := cmd.Flags().Duration("from", 0, "leave out saves that fell due sooner after the start")
	to := cmd.Flags().Duration("to", 24*time.Hour, "leave out those that fell due later")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		logs, err := readRankLogs(args)
		if err != nil {
			return err
		}
		job := bench.SumRanks(logs, *from, *to)
		if *asJSON {
			return writeJSON(cmd.OutOrStdout(), job)
		}
		return job.WriteTable(cmd.OutOrStdout())
	}
	return cmd
}

func readRankLogs(paths []string) (logs []*bench.RankLog, err error) {
	for _, path := range paths {
		l, err := bench.ReadRankLog(path)
		if err != nil {
			return nil, err
		}
		logs = append(logs, l)
	}
	return logs, nil
}
