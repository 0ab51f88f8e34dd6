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
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/meta/primary"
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
	// StopAfter, if set, is the virtual time at which to crash, and so show every goroutine's stack.
	StopAfter time.Duration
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
		if o.StopAfter > 0 {
			sched.StopAt(t.began.Add(o.StopAfter))
		}
		primary.CheckRunsAhead.Store(true)
		invariant.Observe(func(v *invariant.Violation) { t.failf("%v\n%s", v, v.Stack) })
		calls, err := simulate(context.Background(), o, t)
		if err != nil {
			t.failf("%v", err)
		}
		exit(Result{o.Seed, t.failures, time.Since(t.began), calls, sched.Fingerprint()})
	})
}

// The folders of package check's work, and of the work that is judged here.
const checkDir, sideDir = "check", "side"

// A run is one seed's grid, and the work on it.
type run struct {
	*cluster
	router    *metaclient.Router // is never cut off
	mounts    []*machine         // the strict ones
	behind    *machine           // a mount that writes behind
	library   *client.Client
	libraries []*client.Client  // that one, and one at the other site
	clients   []*adapter.Client // of sideDir
	centre    *adapter.Client   // likewise; nil unless the world has one
	canaries  *canaries
	recorder  *check.Recorder

	side     sync.WaitGroup
	stopSide context.CancelFunc

	suspicions []suspicion
	pauses     []pause
	sourceless []check.Span
	firstSaved map[string]time.Time // of the probes' files
	lockTurns  int
	sharings   int

	stored    int64 // on all disks, at weighedAt
	weighedAt time.Time
}

func simulate(ctx context.Context, o Options, t *trace) (calls int, err error) {
	options := check.Options{Seed: o.Seed, Deck: drawDeck(), Duration: o.Duration, Out: t.out}
	if options.Faults, err = faults.Named(o.Faults...); err != nil {
		return 0, err
	}
	w := drawWorld(slices.Concat(options.Deck, options.Faults))
	w.KernelCache = o.Seed%8 == 0 // not drawn, so that the other seeds kept their traces
	t.printf("seed %d: %+v", o.Seed, w)
	if w.Shrunk {
		sizes.Shrink()
	}
	r := &run{firstSaved: map[string]time.Time{}, recorder: check.NewRecorder(io.Discard)}
	if r.cluster, err = newCluster(o.Dir, w, t); err != nil {
		return 0, err
	}
	options.Workers, options.StepGap, options.LargestFile = w.Workers, w.StepGap, r.largestFile
	target, err := r.boot(ctx)
	if err != nil {
		return 0, err
	}
	if err := check.Run(ctx, target, options, r.recorder); err != nil {
		return 0, err
	}
	history, err := r.recorder.Flush()
	if r.judge(history); len(t.failures) > 0 {
		t.printf("fsck: %v", r.examine(ctx))
	}
	return len(history.Calls), err
}

// largestFile keeps the load's files small once the disks hold much, since they are in memory.
// Only a busy load that goes on through an outage of many minutes gets that far.
func (r *run) largestFile() int {
	const affordable, small = 512 << 20, 4 << 10
	if time.Since(r.weighedAt) > 10*time.Second {
		r.weighedAt, r.stored = time.Now(), 0
		for _, m := range r.machines {
			if m.isServer() {
				r.stored += m.disk.Stored()
			}
		}
	}
	if r.stored > affordable {
		return small
	}
	return r.world.LargestFile
}

// boot starts the servers, and a mount and a Go client at each site, and a mount that writes behind at one.
func (r *run) boot(ctx context.Context) (check.Target, error) {
	r.canaries = &canaries{run: r}
	r.beforeHarm, r.afterHarm = func() { r.canaries.checkKept() }, r.canaries.excuseLosses
	r.afterDrain = r.canaries.checkDoubledWithout
	r.router = metaclient.New(metaclient.Options{Dialer: r.admin, Log: r.trace.logger("operator")})
	target := check.Target{
		Grid:    faults.Grid{Config: r.grid, Cluster: r.cluster, Router: r.router, Settle: time.Second},
		Prepare: func() error { return r.startSideWork(ctx) },
		Examine: func() error { return r.endSideWork(ctx) },
		Dial: func(name, site string) (*adapter.Client, error) {
			library, err := r.dialLibrary(name, site)
			r.library = cmp.Or(r.library, library)
			if len(r.clients) < 2*len(r.grid.Sites) {
				r.libraries = append(r.libraries, library)
				r.clients = append(r.clients, adapter.Library(ctx, name, site, library, "/"+sideDir))
			}
			return adapter.Library(ctx, name, site, library, "/"+checkDir), err
		},
	}
	if err := r.Do(ctx, lab.Start, r.grid.Sites[0], r.grid.Sites[1], config.WitnessSite); err != nil {
		return target, err
	}
	for _, site := range r.grid.Sites {
		m := r.addMount(site+"-mount", site, false)
		if err := r.Do(ctx, lab.Start, m.Name); err != nil {
			return target, err
		}
		r.mounts, r.clients = append(r.mounts, m), append(r.clients, adapter.Mount(m.Name, site, newSyscalls(m, sideDir)))
		library, err := target.Dial(site+"-client", site)
		if err != nil {
			return target, err
		}
		target.Clients = append(target.Clients, adapter.Mount(m.Name, site, newSyscalls(m, checkDir)), library)
	}
	if r.world.Centre {
		m := r.addMount(lab.Centre+"-mount", lab.Centre, false)
		if err := errors.Join(r.startRelays(ctx, m), r.Do(ctx, lab.Start, m.Name)); err != nil {
			return target, err
		}
		r.centre = adapter.Mount(m.Name, lab.Centre, newSyscalls(m, sideDir))
		target.Clients = append(target.Clients, adapter.Mount(m.Name, lab.Centre, newSyscalls(m, checkDir)))
	}
	// The program on this one is the only one of its user's, whose losses it must be told of.
	site := oneOf(r.grid.Sites[:]...)
	r.behind = r.addMount(site+lab.BehindSuffix, site, true)
	calls := newSyscalls(r.behind, checkDir)
	calls.uid = behindUID
	behind := adapter.Mount(r.behind.Name, site, calls)
	behind.WritesBehind, target.Clients = true, append(target.Clients, behind)
	go r.takeBackups()
	return target, r.Do(ctx, lab.Start, r.behind.Name)
}

// startSideWork starts all that goes on beside package check's load.
func (r *run) startSideWork(ctx context.Context) error {
	liar, err := r.enrolLiar(ctx)
	err = errors.Join(err, r.library.Mkdir(ctx, sideDir, 0o755), r.library.Mkdir(ctx, wanderDir, 0o777),
		r.library.Chmod(ctx, checkDir, 0o777), // some faults have every client make something there, behindUID too
		// The project's count begins while its files are changing.
		r.library.LimitProject(ctx, checkDir, client.Limits{Files: new(int64(math.MaxInt32))}), r.keepVersions(ctx), r.prepareSnapshots(ctx),
		r.prepareRevivals(ctx))
	if err != nil {
		return err
	}
	ctx, r.stopSide = context.WithCancel(ctx)
	r.side.Go(func() { r.canaries.lay(ctx, brood{prefix: "canary-", count: 40}) })
	layAcrossFaults := func(prefix string, by *revival) {
		b := brood{prefix: prefix, count: 10, keptOpen: 30 * time.Second, padding: make([]byte, r.world.Tuning.InlineBytes), revival: by}
		r.side.Go(func() { r.canaries.lay(ctx, b) })
	}
	for i := range 4 {
		layAcrossFaults(fmt.Sprintf("open-canary-%d-", i), nil)
	}
	for _, by := range revivals {
		layAcrossFaults(path.Join(revivedDir, by.name+"-"), &by)
	}
	r.side.Go(func() { r.canaries.watch(ctx) })
	r.side.Go(func() { r.watchSources(ctx) })
	for range oneOf(1, 1, 4) {
		r.side.Go(func() { r.share(ctx) })
	}
	for _, c := range r.clients {
		r.side.Go(func() { r.probe(ctx, c) })
		if c.Kind == adapter.KindMount {
			r.side.Go(func() { r.guardWithLock(ctx, c) })
		}
	}
	if r.centre != nil {
		r.side.Go(func() { r.probe(ctx, r.centre) })
		r.side.Go(func() { r.guardWithLock(ctx, r.centre) })
		r.side.Go(func() { r.fillTogether(ctx) })
	}
	for _, m := range r.mounts {
		r.side.Go(func() { r.wanderOn(ctx, m) })
	}
	r.side.Go(func() { r.move(ctx) })
	r.side.Go(func() { r.claimTogether(ctx) })
	r.side.Go(func() { r.queryTogether(ctx) })
	r.side.Go(func() { r.takeTurns(ctx) })
	r.side.Go(func() { r.freeze(ctx) })
	r.side.Go(func() { r.keepImmutable(ctx) })
	r.side.Go(func() { r.wanderOn(ctx, r.behind) })
	r.side.Go(func() { r.watchLosses(ctx) })
	r.side.Go(func() { r.rewrite(ctx) })
	if r.world.Shrunk {
		r.side.Go(func() { r.streamFiles(ctx) })
	}
	if r.world.Bursts {
		r.side.Go(func() { r.saveBursts(ctx) })
	}
	r.side.Go(func() { r.wanderWith(ctx, r.library) })
	r.side.Go(func() { oneOf(r.administer, func(ctx context.Context) { r.lie(ctx, liar) })(ctx) })
	return nil
}

const behindUID = 1003

// watchLosses judges the wanderers on the mount that writes behind: whatever they call, no server may
// refuse what that has answered, unless it has been frozen or cut off.
func (r *run) watchLosses(ctx context.Context) {
	const noticedWithin = 5 * time.Second
	m, known := r.behind, map[*metaclient.Router]uint64{}
	for wait.Sleep(ctx, time.Second) {
		router := m.incarnation.router
		if router == nil || m.state() != "running" {
			continue
		}
		if lost := router.Leases().Stats().Lost; lost > known[router] {
			apart := func(e faults.Episode) bool { return e.Refusals || slices.Contains(e.Hung, m.Name) }
			r.suspect(time.Now().Add(-noticedWithin), apart, "%s lost %d changes, though it was within reach", m.Name, lost-known[router])
			known[router] = lost
		}
	}
}

func (r *run) endSideWork(ctx context.Context) error {
	r.stopSide()
	ended := make(chan struct{})
	go func() { r.side.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(2 * faults.Patience):
		pprof.Lookup("goroutine").WriteTo(r.trace.out, 1)
		return errors.New("a call has not ended, long after the last fault")
	}
	r.canaries.checkKept()
	r.canaries.readBack(oneOf(r.clients...))
	return r.examine(ctx)
}

func (r *run) status(ctx context.Context) *status.Report {
	return status.Collect(ctx, r.grid, r.router)
}

// A suspicion is a failure, unless a fault at that time excuses it. Faults are known only once they have ended.
type suspicion struct {
	from, to int64
	excuses  func(faults.Episode) bool
	text     string
}

func (r *run) suspect(since time.Time, excuses func(faults.Episode) bool, format string, args ...any) {
	r.suspicions = append(r.suspicions, suspicion{since.UnixNano(), time.Now().UnixNano(), excuses, r.trace.now() + " " + fmt.Sprintf(format, args...)})
}

func (r *run) judge(history *check.History) {
	history.SearchSteps, history.Sourceless = 5_000_000, r.sourceless
	verdict := check.Judge(history, 0)
	r.trace.printf("%d calls were made through the mount that writes behind, which lost %d changes", verdict.Behind, verdict.LostBehind)
	for _, v := range verdict.Violations {
		r.trace.failf("%s: %s", v.Promise, v.Text)
	}
	for _, s := range r.suspicions {
		if !slices.ContainsFunc(history.Episodes, func(e faults.Episode) bool { return e.Start <= s.to && s.from <= e.End && s.excuses(e) }) {
			r.trace.failf("%s", s.text)
		}
	}
	r.judgePauses(history.Episodes)
}

// examine compares the servers, counts every quota's usage afresh, and looks for each copy.
func (r *run) examine(ctx context.Context) error {
	report, err := fsck.Run(ctx, r.admin, fsck.Options{Limit: 5, Verify: !r.rotted})
	if err != nil || !report.Damaged && report.Complete {
		return err
	}
	var text strings.Builder
	report.WriteText(&text)
	return errors.New(text.String())
}
