// Package pauses measures how long programs wait when part of a lab grid fails.
//
// Through each site's mount, one probe keeps a file open and syncs new contents to
// it, and another reads what the far site last wrote. A pause is the longest that
// one such call took. Every trial starts from a healthy grid that the first site
// leads.
package pauses

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

const (
	// hold is how long a fault lasts at least, so that the grid has to act on it.
	hold = 2500 * time.Millisecond
	// patience bounds the wait for the probes, and for the grid to recover.
	patience = 90 * time.Second
	poll     = 50 * time.Millisecond
)

// A Bench is a running lab grid, to be broken.
type Bench struct {
	Grid   *config.Grid
	Router status.Router
	// Mounts has one mount of each site.
	Mounts [2]string
}

// Measure runs the trials of one fault.
func (b *Bench) Measure(ctx context.Context, fault Fault, trials int) (result Result, err error) {
	result.Fault = fault.Name
	folder := fmt.Sprintf("pauses-%08x", rand.Uint32())
	if err := os.Mkdir(filepath.Join(b.Mounts[0], folder), 0o755); err != nil {
		return result, err
	}
	for range trials {
		if err := b.trial(ctx, fault, folder, &result); err != nil {
			return result, fmt.Errorf("%s: %w", fault.Name, err)
		}
	}
	return result, os.RemoveAll(filepath.Join(b.Mounts[0], folder))
}

func (b *Bench) trial(ctx context.Context, fault Fault, folder string, result *Result) error {
	before, err := b.settle(ctx)
	if err != nil {
		return err
	}
	probes, err := newProbes(b.Mounts, folder)
	if err != nil {
		return err
	}
	rows, err := faults.Named(fault.row)
	if err != nil {
		return err
	}
	strike := fault.aim(b.Grid, before)
	strike.Fault = rows[0]
	w := &workload{ctx: ctx, fault: fault, probes: probes, sites: b.Grid.Sites}
	injector, err := faults.NewInjector(ctx, faults.Grid{Config: b.Grid, Cluster: faults.Lab(b.Grid), Router: b.Router}, w, rand.Uint64(), io.Discard)
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, p := range probes {
		group.Go(func() { p.run(running) })
	}
	// A fault's cost depends on where in the heartbeat it falls.
	time.Sleep(300*time.Millisecond + rand.N(300*time.Millisecond))

	w.struck = time.Now()
	err = injector.Inflict(strike)
	stop()
	group.Wait()
	result.add(fault, probes, w.struck, w.mended)
	return err
}

// workload shows the injector the probes of one trial. It only measures, and so has no use
// for what a fault allows.
type workload struct {
	ctx            context.Context
	fault          Fault
	probes         []*probe
	sites          [2]string
	struck, mended time.Time
}

func (w *workload) Now() int64             { return time.Now().UnixNano() }
func (w *workload) Episode(faults.Episode) {}
func (w *workload) Window(faults.Window)   {}
func (w *workload) Restart(faults.Restart) {}
func (w *workload) Failed(string)          {}
func (w *workload) Recovered() error       { return nil }

func (w *workload) Count(since int64, site string, o faults.Outcome) (n int) {
	for _, p := range w.probes {
		if w.sites[p.site] == site {
			n += p.count(time.Unix(0, since), o)
		}
	}
	return n
}

// Hold is the last that these faults do before they are mended.
func (w *workload) Hold(faults.Window) error {
	defer func() { w.mended = time.Now() }()
	return await(w.ctx, "the probes to get answers", func() bool {
		return !slices.ContainsFunc(w.probes, func(p *probe) bool { return !p.settled(w.struck.Add(hold), w.fault.strands(p.site)) })
	})
}

func (b *Bench) healthy(ctx context.Context) (report *status.Report, err error) {
	err = await(ctx, "a healthy grid", func() bool {
		report = status.Collect(ctx, b.Grid, b.Router)
		return report.Healthy() && report.SingleSiteFiles == 0
	})
	return report, err
}

// settle waits for a healthy grid, and has the first site lead it.
func (b *Bench) settle(ctx context.Context) (*status.Report, error) {
	report, err := b.healthy(ctx)
	if err != nil || report.LeaseSite == b.Grid.Sites[0] {
		return report, err
	}
	// Voters that have just started wait out a promise that they may have made.
	time.Sleep(hold)
	if _, err := status.Switchover(ctx, b.Grid, b.Router, b.Grid.Sites[0]); err != nil {
		return nil, err
	}
	return b.healthy(ctx)
}

func await(ctx context.Context, what string, done func() bool) error {
	for end := time.Now().Add(patience); !done(); time.Sleep(poll) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if time.Now().After(end) {
			return fmt.Errorf("waited %v for %s; `twinfs status` may say why", patience, what)
		}
	}
	return nil
}
