// Package gridsim runs a whole grid of the real code in one process and in virtual time,
// breaks it as a seed decides, and judges what happened.
//
// The servers, the mount's handlers and the Go client are those of production. Only their
// surroundings are simulated: the scheduler and clocks (sched), the network (simnet), the disks
// (simdisk) and the kernel (kernel). The faults are package faults' table, and the main work and
// its judge are package check's.
//
// Invariant: a seed's run is the same every time, as long as the code is.
package gridsim

import (
	"context"
	"errors"
	"io"
	"math"
	"strings"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/check"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// Options say what one run does, besides what its seed decides.
type Options struct {
	Seed uint64
	// Dir is an empty folder, for the grid's configuration and credentials.
	Dir string
	// Faults names the faults to inflict. If there are none, the seed draws them for Duration.
	Faults   []string
	Duration time.Duration
	Trace    io.Writer
}

// A Result is how a run ended.
type Result struct {
	Seed        uint64
	Failures    []string
	Simulated   time.Duration
	Calls       int
	Fingerprint uint64
}

// Run simulates one seed, and hands the result to exit, which must end the program.
func Run(o Options, exit func(Result)) {
	sched.Run(o.Seed, func() {
		t := &trace{out: o.Trace, began: time.Now()}
		invariant.Observe(func(v *invariant.Violation) { t.failf("%v\n%s", v, v.Stack) })
		calls, err := simulate(context.Background(), o, t)
		if err != nil {
			t.failf("%v", err)
		}
		exit(Result{o.Seed, t.failures, time.Since(t.began), calls, sched.Fingerprint()})
	})
}

// checkDir is the folder of package check's work.
const checkDir = "check"

func simulate(ctx context.Context, o Options, t *trace) (calls int, err error) {
	w := drawWorld()
	t.printf("seed %d: %+v", o.Seed, w)
	options := check.Options{Seed: o.Seed, Workers: w.Workers, StepGap: w.StepGap, LargestFile: w.LargestFile, Duration: o.Duration, Out: t.out}
	if options.Faults, err = faults.Named(o.Faults...); err != nil {
		return 0, err
	}
	c, err := newCluster(o.Dir, w, t)
	if err != nil {
		return 0, err
	}
	target, err := c.boot(ctx)
	if err != nil {
		return 0, err
	}
	recorder := check.NewRecorder(io.Discard)
	if err := check.Run(ctx, target, options, recorder); err != nil {
		return 0, err
	}
	history, err := recorder.Flush()
	for _, v := range check.Judge(history, 0).Violations {
		t.failf("%s: %s", v.Promise, v.Text)
	}
	return len(history.Calls), err
}

// boot starts the servers, and a mount and a Go client at each site.
func (c *cluster) boot(ctx context.Context) (check.Target, error) {
	target := check.Target{Grid: faults.Grid{Config: c.grid, Cluster: c}, Examine: func() error { return c.examine(ctx) }}
	if err := c.Do(ctx, lab.Start, c.grid.Sites[0], c.grid.Sites[1], config.WitnessSite); err != nil {
		return target, err
	}
	target.Router = metaclient.New(metaclient.Options{Dialer: c.admin, Log: c.trace.logger("operator")})
	var operator *client.Client
	target.Dial = func(name, site string) (_ *adapter.Client, err error) {
		operator, err = c.dialLibrary(name, site, config.Admin)
		return adapter.Library(ctx, name, site, operator, "/"+checkDir), err
	}
	for _, site := range c.grid.Sites {
		m := c.addMount(site+"-mount", site)
		if err := c.Do(ctx, lab.Start, m.Name); err != nil {
			return target, err
		}
		library, err := target.Dial(site+"-client", site)
		if err != nil {
			return target, err
		}
		target.Clients = append(target.Clients, adapter.Mount(m.Name, site, newSyscalls(m, checkDir)), library)
	}
	// The project's count begins while its files are changing.
	target.Prepare = func() error {
		return operator.LimitProject(ctx, checkDir, client.Limits{Files: new(int64(math.MaxInt32))})
	}
	return target, nil
}

// examine compares the servers, counts every quota's usage afresh, and looks for each copy.
func (c *cluster) examine(ctx context.Context) error {
	report, err := fsck.Run(ctx, c.admin, fsck.Options{Limit: 5})
	if err != nil || !report.Damaged && report.Complete {
		return err
	}
	var text strings.Builder
	report.WriteText(&text)
	return errors.New(text.String())
}
