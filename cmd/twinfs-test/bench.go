package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/testing/bench"
)

const benchHelp = `Measure a file system through its mounts. Contents are new each run and do not
compress, and every byte is read back and checked through other mounts.

  save    the main job: write files and close them, then read each one back
  reread  list, examine and read a tree that was saved elsewhere, twice
  mix     mostly look-ups and reads of a few hot files, with some saves and renames
  append  add synced records of 4 KiB to one large file

It writes through the mounts of a grid from ` + "`twinfs up`" + ` at one site (--site), reads
through those at the other, and then removes its files. With --on and --from it
runs on any file system, and leaves its folder behind.`

const benchExamples = `  twinfs-test bench
  twinfs-test bench --workers 1 --dirs 1 --files 500
  twinfs-test bench --workers 512 --dirs 1 --files 200000 --limit 120s
  twinfs-test bench --workers 512 --dirs 64 --files 200000 --census --size 64KiB --rate 10000
  twinfs-test bench mix --workers 256 --files 20000 --dirs 200
  twinfs-test bench append --dirs 1 --files 300 --size 1GiB
  twinfs-test bench --on /gfarm/near --from /gfarm/far --settle 5s`

func benchCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench [save|reread|mix|append]",
		Short:   "Measure saves through mounts, checking every byte at the other site",
		Long:    benchHelp,
		Example: benchExamples,
		Args:    cobra.MaximumNArgs(1),
	}
	cmd.AddCommand(benchToolsCommand(a), benchMetaCommand(a), benchSoakCommand(a), benchFailoverCommand(a), benchCrowdCommand(a), stormCommand(a), catchUpCommand(a))
	cmd.AddCommand(rankCommand(), verifyCommand(), sumCommand(), benchHotFileCommand(a), benchReadersCommand(a), benchPythonCommand(a), benchSlowCommand(a), benchSharedFileCommand(a))
	o := bench.Options{Workload: "save"}
	flags := cmd.Flags()
	flags.StringSliceVar(&o.On, "on", nil, "`mounts` to write through")
	flags.StringSliceVar(&o.From, "from", nil, "`mounts` to read back through (default: those of --on)")
	flags.StringSliceVar(&o.Metrics, "metrics", nil, "the mounts' metrics `addresses`, to show where the time of saves went (default: a lab's)")
	flags.IntVar(&o.Files, "files", 2000, "files to save; for append, records to add")
	size := flags.String("size", "4KiB", "the size of a file")
	flags.BoolVar(&o.Census, "census", false, "draw sizes up to --size from a real file system's census")
	flags.IntVar(&o.Dirs, "dirs", 64, "directories that share the files")
	flags.BoolVar(&o.Zipf, "zipf", false, "put most files in a few of the directories")
	flags.BoolVar(&o.Own, "own", false, "for save: make and fill each directory through one mount only")
	flags.BoolVar(&o.Publish, "publish", false, "for save: create with O_EXCL under another name, close, and rename")
	flags.BoolVar(&o.Fsync, "fsync", false, "sync each file before closing it, for a system whose close does not wait for the disks")
	flags.IntVar(&o.Workers, "workers", 64, "parallel callers")
	flags.Float64Var(&o.Rate, "rate", 0, "files offered a second, each timed from when it is due (default: flat out)")
	flags.DurationVar(&o.Limit, "limit", 30*time.Second, "start no new work after this long")
	flags.DurationVar(&o.Settle, "settle", 0, "wait before reading back, for a system that finishes a close later; twinfs needs none")
	flags.Uint64Var(&o.Seed, "seed", 0, "the seed of names, sizes and contents (default: new each run)")
	keep := flags.Bool("keep", false, "leave the files on the grid")
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		procs.WidenDescriptors() // or its own stalls would be timed as the grid's
		bytes, err := config.ParseSize(*size)
		if err != nil {
			return fmt.Errorf("--size: %w", err)
		}
		if o.Size = int(bytes); len(args) > 0 {
			o.Workload = args[0]
		}
		if !flags.Changed("seed") {
			o.Seed = rand.Uint64()
		}
		ownGrid := len(o.On) == 0
		if err := a.chooseMounts(&o); err != nil {
			return err
		}
		if ownGrid && len(o.Metrics) == 0 {
			o.Metrics, _ = a.labMounts(cmd.Context()) // it may be no lab
		}
		result, err := bench.Run(cmd.Context(), o)
		switch {
		case err != nil:
		case *asJSON:
			err = writeJSON(cmd.OutOrStdout(), result)
		default:
			err = result.WriteTable(cmd.OutOrStdout())
		}
		switch {
		case err != nil:
			return err
		case ownGrid && !*keep:
			return a.removeFromGrid(cmd.Context(), o.Folder())
		}
		cmd.PrintErrf("the files are left in %s\n", result.Folder)
		return nil
	}
	return cmd
}

// chooseMounts fills in the mounts that were not given.
func (a *app) chooseMounts(o *bench.Options) error {
	if len(o.On) > 0 {
		if len(o.From) == 0 {
			o.From = o.On
		}
		return nil
	}
	dialer, err := a.dialer()
	if err != nil {
		return err
	}
	grid := dialer.Grid
	here, _ := grid.SiteIndex(dialer.Site)
	if o.On = bench.Mounts(grid.Dir, grid.Sites[here]); len(o.From) == 0 {
		o.From = bench.Mounts(grid.Dir, grid.Sites[1-here])
	}
	if len(o.On) == 0 || len(o.From) == 0 {
		return errors.New("this grid has no live mounts under " + grid.Dir + "; start it with `twinfs up`, or give --on and --from")
	}
	return nil
}

func (a *app) removeFromGrid(ctx context.Context, folder string) error {
	c, err := a.client(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.RemoveAll(ctx, folder)
}
