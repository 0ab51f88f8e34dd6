package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/testing/bench"
)

func benchSoakCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Save, check and remove files at a steady rate for a long time",
		Long: `Save files at a steady rate for a long time, and read back and remove them as fast.

Files have the sizes of a real file system's census. Each is read through another
mount one round after it was saved, and removed a round after that. A line is printed
for each round, with every call timed from when it was due. An error or a wrong byte
ends the run. Run it on each client, with ` + "`twinfs-test watch`" + ` beside it to see whether
anything grows.`,
		Example: "  twinfs-test bench soak --for 10m\n  twinfs-test bench soak --on /grid --from /grid-far --rate 1000 --for 1h --json",
		Args:    cobra.NoArgs,
	}
	o := bench.Options{Census: true, Own: true, Seed: rand.Uint64()}
	flags := cmd.Flags()
	flags.StringSliceVar(&o.On, "on", nil, "`mounts` to write and remove through")
	flags.StringSliceVar(&o.From, "from", nil, "`mounts` to read back through (default: those of --on)")
	flags.Float64Var(&o.Rate, "rate", 500, "files a second")
	flags.IntVar(&o.Dirs, "dirs", 64, "directories that share a round's files")
	flags.IntVar(&o.Workers, "workers", 128, "parallel callers, for each of saving, reading and removing")
	flags.DurationVar(&o.Limit, "round", 15*time.Second, "the length of a round")
	flags.BoolVar(&o.Fsync, "fsync", false, "sync each file before closing it")
	size := flags.String("size", "64KiB", "the largest file")
	total := flags.Duration("for", time.Hour, "how long to save for")
	asJSON := flags.Bool("json", false, "print a line of JSON for each round")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		procs.WidenDescriptors() // or its own stalls would be timed as the grid's
		bytes, err := config.ParseSize(*size)
		if err != nil {
			return fmt.Errorf("--size: %w", err)
		}
		o.Size = int(bytes)
		if err := a.chooseMounts(&o); err != nil {
			return err
		}
		return bench.Soak(cmd.Context(), o, *total, func(r bench.Round) error {
			if *asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(r)
			}
			line := fmt.Sprintf("%s  %d files; p50, p99 and longest in ms:", r.Began.Format(time.TimeOnly), r.Files)
			for _, kind := range []string{"save", "read", "remove"} {
				l := r.Latencies[kind]
				line += fmt.Sprintf("  %s %.1f %.1f %.0f", kind, l.P50, l.P99, l.Max)
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), line)
			return err
		})
	}
	return cmd
}
