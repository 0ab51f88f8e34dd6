package oracle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/test/gridtest"
)

// anchor is a file that never changes, to be read when nothing can be made.
const anchor = "anchor"

// inflict runs a fault from the table, until every client has recovered from it.
func (c *checker) inflict(name string, s faults.Strike) {
	c.t.Helper()
	if c.injector == nil {
		c.must(c.clients[0].Put(anchor, []byte(anchor), false))
		dialer := c.Dialer(north)
		dialer.Grid.Link = "" // no cut may hide a server from the injector
		router := metaclient.New(metaclient.Options{Dialer: dialer})
		c.t.Cleanup(func() { router.Close() })
		grid := faults.Grid{Config: dialer.Grid, Cluster: faults.Lab(dialer.Grid), Router: router, Clients: c.clients}
		var err error
		c.injector, err = faults.NewInjector(c.t.Context(), grid, workload{c}, gridtest.Seed(c.t), c.t.Output())
		c.must(err)
	}
	named, err := faults.Named(name)
	c.must(err)
	s.Fault = named[0]
	c.faults++
	c.must(c.injector.Inflict(s))
}

// workload is what the injector sees of the checker.
type workload struct{ c *checker }

func (w workload) Now() int64         { return time.Now().UnixNano() }
func (w workload) Failed(what string) { w.c.violation("%s", what) }

func (w workload) Count(since int64, site string, o faults.Outcome) int {
	return w.c.outcomes.count(site, o, time.Unix(0, since))
}

func (w workload) Episode(episode faults.Episode) {
	w.c.episode = episode
	w.c.faulty.Store(episode.End == 0)
	w.c.followFault()
}

func (w workload) Window(window faults.Window) {
	if w.c.window = window; window.End != 0 {
		w.c.window = faults.Window{}
	}
	w.c.followFault()
}

func (w workload) Restart(r faults.Restart) {
	w.c.mu.Lock()
	defer w.c.mu.Unlock()
	w.c.restarts = append(w.c.restarts, r)
}

// markFits reports whether a mark names the wanted sites, for a save that began at some time. It may
// lack a site where a store has since stopped and started, whose copy is in doubt for a moment.
func (c *checker) markFits(a answer, want string, began time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return a.mark() == strings.Join(slices.DeleteFunc(strings.Split(want, ","), func(site string) bool {
		restarted := func(r faults.Restart) bool { return r.Site == site && r.Stopped >= began.UnixNano() }
		return !slices.Contains(a.Sites, site) && slices.ContainsFunc(c.restarts, restarted)
	}), ",")
}

// followFault begins a period with what the present fault allows and forbids.
func (c *checker) followFault() {
	fault, window := c.episode, c.window
	if fault.End != 0 {
		c.enter(&period{name: "calm again", mark: bothSites})
		return
	}
	s := &period{name: fault.Fault, killed: fault.Killed, excused: slices.Concat(fault.Killed, fault.Hung)}
	for _, site := range everywhere {
		if fault.Refusals && site != fault.Spared {
			s.excused = append(s.excused, site)
		}
	}
	switch {
	case window.ReadOnly:
		s.name, s.refusing = s.name+": read-only", everywhere
	case window.Split && fault.Spared != "":
		s.name, s.mark, s.refusing = s.name+": "+fault.Spared+" is alone", fault.Spared, []string{peer(fault.Spared)}
	case window.Down != "":
		s.name, s.mark = s.name+": "+window.Down+" is down", peer(window.Down)
	case window.BothSites || !fault.SingleSite:
		s.mark = bothSites
	}
	c.enter(s)
}

func (w workload) Hold(window faults.Window) error {
	c := w.c
	if !window.ReadOnly {
		c.work()
	}
	if window.Split {
		c.expectSingleSiteFiles(c.episode.Spared)
	} else if window.Down != "" {
		c.expectSingleSiteFiles(peer(window.Down))
	}
	if window.Complete != "" {
		c.stop()
		c.readBack(window.Complete)
		c.followFault()
		c.start()
	}
	return nil
}

func (c *checker) expectSingleSiteFiles(site string) {
	if s := c.status("--site", site); s.SingleSiteFiles == 0 {
		c.violation("the status counts no single-site files: %+v", s)
	}
}

// Recovered has each client save a file that is too large for the journal, and read it
// back with no flag.
func (w workload) Recovered() error {
	clients := slices.Clone(w.c.clients)
	for _, admin := range w.c.admins {
		clients = append(clients, admin.Client)
	}
	var probes sync.WaitGroup
	errs := make([]error, len(clients))
	for i, d := range clients {
		probes.Go(func() { errs[i] = probe(d) })
	}
	probes.Wait()
	return errors.Join(errs...)
}

func probe(d *adapter.Client) error {
	name := "probe-" + d.Name
	if err := d.Put(name, make([]byte, 200<<10), false); err != nil {
		return fmt.Errorf("%s: %w", d.Name, err)
	}
	if a, err := d.Get(name); a.Stale || err != nil {
		return fmt.Errorf("%s: flagged %v, error %v", d.Name, a.Stale, err)
	}
	return nil
}

// outcomeLog has the calls that faults wait for, in the order in which they ended.
type outcomeLog struct {
	mu    sync.Mutex
	calls []outcome
}

type outcome struct {
	site         string
	kind         faults.Outcome
	began, ended time.Time
}

func (l *outcomeLog) add(site string, kind faults.Outcome, began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls = append(l.calls, outcome{site, kind, began, time.Now()})
}

func (l *outcomeLog) count(site string, kind faults.Outcome, since time.Time) (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range slices.Backward(l.calls) {
		if c.ended.Before(since) {
			break
		}
		if c.site == site && c.kind == kind && !c.began.Before(since) {
			n++
		}
	}
	return n
}
