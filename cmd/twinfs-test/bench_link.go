package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func stormCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "storm",
		Short: "Offer the link far more than it can carry, and time a bystander's small saves",
		Long: `Offer the link far more than it can carry, and time a bystander's small saves.

Writers save large files flat out, and finish those begun before --limit. Every byte
is then read back at the other site. Run as root, the bystander and the rivals are
users of their own. Given several mounts, the bystander has the last to itself.`,
		Example: `  twinfs lab link --mbit 500 && twinfs-test bench storm --plot storm.svg
  twinfs-test bench storm --rivals 2 --size 8MiB
  twinfs-test bench storm --at-peak 'twinfs lab wipe northgate northgate-mount' --settle 5s --keep`,
	}
	s := bench.Storm{Options: bench.Options{Size: 64 << 20, LeastSize: 8 << 20}, AsOthers: os.Geteuid() == 0}
	flags := cmd.Flags()
	flags.IntVar(&s.Workers, "workers", 64, "writers")
	flags.Var((*config.SizeFlag)(&s.LeastSize), "least-size", "the smallest file, if that is below --size")
	flags.DurationVar(&s.Limit, "limit", 10*time.Second, "start no new file after this long")
	flags.DurationVar(&s.Settle, "settle", 0, "wait before reading back")
	flags.Float64Var(&s.Bystander, "bystander", 50, "small files saved a second")
	flags.IntVar(&s.Rivals, "rivals", 0, "writers of a second user")
	flags.BoolVar(&s.AsOthers, "as-others", s.AsOthers, "the bystander and the rivals are users of their own, which needs root")
	atPeak := flags.String("at-peak", "", "a shell `command` to run halfway to the limit, after which saves may fail")
	return a.courseCommand(cmd, &s.Options, func(ctx context.Context, g *gauged) (*bench.Course, error) {
		if s.Gauge = g.read; *atPeak != "" {
			run, dismiss, err := waitingShell(ctx, *atPeak)
			if err != nil {
				return nil, err
			}
			defer dismiss()
			s.AtPeak = run
		}
		return s.Run(ctx)
	})
}

func catchUpCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "catchup",
		Short: "Stop the other site, save files, start it again, and time the copying",
		Long: `Stop the other site, save files, start it again, and time the copying.

Every byte is then read back at that site. On a grid that is not from ` + "`twinfs up`" + `,
give --on, --from, --stop and --start.`,
		Example: `  twinfs-test bench catchup --files 1000000 --plot catchup.svg
  twinfs lab link --mbit 500 && twinfs-test bench catchup --files 5000 --size 128KiB --live-mbit 250`,
	}
	u := bench.CatchUp{Options: bench.Options{Size: 4 << 10}, LiveSize: 1 << 20}
	flags := cmd.Flags()
	flags.IntVar(&u.Files, "files", 50000, "files to save while the site is away")
	flags.IntVar(&u.Workers, "workers", 128, "writers of those")
	flags.BoolVar(&u.Census, "census", false, "draw sizes up to --size from a real file system's census")
	flags.DurationVar(&u.Limit, "limit", 10*time.Minute, "the longest that the site is away")
	flags.Float64Var(&u.LiveMbit, "live-mbit", 0, "saves to offer during the copying, in Mbit/s")
	flags.Var((*config.SizeFlag)(&u.LiveSize), "live-size", "the size of those")
	stop := flags.String("stop", "", "a shell `command` that stops the other site")
	start := flags.String("start", "", "a shell `command` that starts it")
	return a.courseCommand(cmd, &u.Options, func(ctx context.Context, g *gauged) (*bench.Course, error) {
		if g.grid == nil {
			return nil, g.missing
		}
		u.Gauge, u.Stop, u.Start = g.read, shellOr(*stop, g.toFarSite(lab.Kill)), shellOr(*start, g.toFarSite(lab.Start))
		return u.Run(ctx)
	})
}

// courseCommand gives cmd the flags and the body that storm and catchup share.
func (a *app) courseCommand(cmd *cobra.Command, o *bench.Options, run func(context.Context, *gauged) (*bench.Course, error)) *cobra.Command {
	flags := cmd.Flags()
	flags.StringSliceVar(&o.On, "on", nil, "`mounts` to write through")
	flags.StringSliceVar(&o.From, "from", nil, "`mounts` to read back through (default: those of --on)")
	flags.Var((*config.SizeFlag)(&o.Size), "size", "the size of the largest file")
	flags.IntVar(&o.Dirs, "dirs", 64, "directories that share the files")
	flags.Uint64Var(&o.Seed, "seed", 0, "the seed of names, sizes and contents (default: new each run)")
	keep := flags.Bool("keep", false, "leave the files on the grid")
	asJSON := flags.Bool("json", false, "print JSON, with the series over time")
	plot := flags.String("plot", "", "draw the series in this SVG `file`")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !flags.Changed("seed") {
			o.Seed = rand.Uint64()
		}
		ownGrid := len(o.On) == 0
		if err := a.chooseMounts(o); err != nil {
			return err
		}
		g := a.gauge()
		defer g.close()
		course, err := run(cmd.Context(), g)
		if err == nil {
			err = printCourse(cmd, course, *asJSON, *plot)
		}
		if err != nil {
			return err
		}
		for _, folder := range course.Folders {
			if !ownGrid || *keep {
				cmd.PrintErrf("files are left in %s\n", folder)
			} else if err := a.removeFromGrid(cmd.Context(), folder); err != nil {
				return err
			}
		}
		return nil
	}
	return cmd
}

func printCourse(cmd *cobra.Command, course *bench.Course, asJSON bool, plot string) error {
	if plot != "" {
		if err := os.WriteFile(plot, course.SVG(), 0o644); err != nil {
			return err
		}
	}
	if asJSON {
		return writeJSON(cmd.OutOrStdout(), course)
	}
	return course.WriteTable(cmd.OutOrStdout())
}

// gauged is the grid behind the mounts, if there is one.
type gauged struct {
	grid    *config.Grid
	missing error // why there is none
	site    int
	router  *metaclient.Router
}

func (a *app) gauge() *gauged {
	dialer, err := a.dialer()
	if err != nil {
		return &gauged{missing: err}
	}
	site, _ := dialer.Grid.SiteIndex(dialer.Site)
	return &gauged{grid: dialer.Grid, site: site, router: metaclient.New(metaclient.Options{Dialer: dialer, Log: slog.New(slog.DiscardHandler)})}
}

func (g *gauged) close() {
	if g.router != nil {
		g.router.Close()
	}
}

func (g *gauged) read(ctx context.Context) (r bench.Reading) {
	if g.grid == nil {
		return r
	}
	report := status.Collect(ctx, g.grid, g.router)
	r = bench.Reading{Known: report.Primary != "", TwoSite: report.Mode == status.TwoSite, Epoch: report.Epoch, SingleSite: report.SingleSiteFiles}
	if state, err := lab.Control(g.grid.Dir).State(ctx); err == nil {
		for _, path := range state.Paths {
			if path.From == g.grid.Sites[g.site] && path.To == g.grid.Sites[1-g.site] {
				r.LinkBytes = path.Bytes
			}
		}
	}
	return r
}

func (g *gauged) toFarSite(action lab.Action) func(context.Context) error {
	return func(ctx context.Context) error {
		return lab.Control(g.grid.Dir).Do(ctx, action, g.grid.Sites[1-g.site])
	}
}

// shellOr returns a function that runs a command line, or otherwise if that is empty.
func shellOr(line string, otherwise func(context.Context) error) func(context.Context) error {
	if line == "" {
		return otherwise
	}
	return func(ctx context.Context) error {
		if out, err := exec.CommandContext(ctx, "sh", "-c", line).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", line, err, bytes.TrimSpace(out))
		}
		return nil
	}
}

// waitingShell starts a shell now, which runs a command line when run is called. A child that
// began later would inherit the files being written, and by closing them save them half done.
func waitingShell(ctx context.Context, line string) (run func(context.Context) error, dismiss func(), err error) {
	var out bytes.Buffer
	shell := exec.CommandContext(ctx, "sh", "-c", `read -r _ && eval "$0"`, line)
	shell.Stdout, shell.Stderr = &out, &out
	input, err := shell.StdinPipe()
	if err == nil {
		err = shell.Start()
	}
	if err != nil {
		return nil, nil, err
	}
	finish := sync.OnceValue(func() error {
		_ = input.Close() // it fails only if closed twice
		return shell.Wait()
	})
	run = func(context.Context) error {
		_, told := fmt.Fprintln(input)
		if err := cmp.Or(finish(), told); err != nil {
			return fmt.Errorf("%s: %w: %s", line, err, bytes.TrimSpace(out.Bytes()))
		}
		return nil
	}
	return run, func() { _ = finish() }, nil
}
