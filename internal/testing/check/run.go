package check

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// Options say how to check a grid.
type Options struct {
	Seed uint64 // decides the faults and the work, though on real processes not their timing
	// Workers, StepGap and LargestFile are as in a Load.
	Workers     int
	StepGap     time.Duration
	LargestFile func() int
	// Faults are inflicted in order. If there are none, they are drawn for Duration,
	// from Deck or else the whole table.
	Faults, Deck []faults.Fault
	Duration     time.Duration
	Out          io.Writer // hears of each fault
}

// A Target is a running grid, real or simulated. Its clients all have the same folder,
// which need not exist yet.
type Target struct {
	faults.Grid
	// Dial returns a new client of that folder, which has cached nothing.
	Dial func(name, site string) (*adapter.Client, error)
	// Prepare, if set, is called once the load is running, and Examine at the very end.
	Prepare, Examine func() error
}

type run struct {
	*faults.Injector
	ctx      context.Context
	target   Target
	recorder *Recorder
}

// Run puts a grid under load and breaks it. Last it kills every server in
// mid-save, and reads everything back from each site's disks alone, and again
// from the whole grid. An error means that the check could not be made.
func Run(ctx context.Context, target Target, o Options, recorder *Recorder) error {
	load := &Load{Clients: target.Clients, Workers: o.Workers, Seed: o.Seed, Recorder: recorder, StepGap: o.StepGap, LargestFile: o.LargestFile}
	injector, err := faults.NewInjector(ctx, target.Grid, workload{ctx, load, recorder, target.Config.Sites}, o.Seed, o.Out)
	if err != nil {
		return err
	}
	r := &run{injector, ctx, target, recorder}
	stop, err := load.Start(ctx)
	if err != nil {
		return err
	}
	defer stop()
	r.AwaitClients()
	if target.Prepare != nil {
		r.Step("prepare the folder", target.Prepare)
	}
	r.inflictAll(o)
	r.readEachSiteAlone(stop)
	for _, c := range target.Clients {
		if c.WritesBehind {
			continue // the load has read back what it did
		}
		r.Await(c.Name+" to write again", func() error { return c.Mkdir(c.Name) })
		r.audit(c)
	}
	if target.Examine != nil {
		r.Step("examine the grid", target.Examine)
	}
	if r.Err() != nil && ctx.Err() == nil {
		recorder.failf("%v", r.Err())
	}
	return ctx.Err()
}

func (r *run) inflictAll(o Options) {
	deck := o.Faults
	for began := time.Now(); r.Err() == nil; deck = deck[1:] {
		if len(o.Faults) == 0 && len(deck) == 0 {
			deck = r.Shuffled(o.Deck)
		}
		if len(deck) == 0 || len(o.Faults) == 0 && time.Since(began) >= o.Duration {
			return
		}
		r.Inflict(faults.Strike{Fault: deck[0]})
		r.AwaitClients()
	}
}

func (r *run) audit(c *adapter.Client) {
	r.Step("read everything through "+c.Name, func() error {
		h, err := r.recorder.Flush()
		Audit(r.ctx, c, h, r.recorder)
		return err
	})
}

// readEachSiteAlone uses new clients, which have cached nothing.
func (r *run) readEachSiteAlone(stopLoad func()) {
	if r.Err() != nil {
		return
	}
	sites := r.target.Config.Sites
	episode := faults.Episode{Fault: "each-site-alone", Allowance: faults.Outage, Start: r.recorder.now()}
	r.Do(lab.Kill, sites[0], sites[1], config.WitnessSite)
	episode.Synced = r.recorder.now()
	stopped := make(chan struct{})
	go func() { stopLoad(); close(stopped) }()
	for _, site := range sites {
		var alone *adapter.Client
		r.Do(lab.Start, site)
		r.Step("dial "+site, func() (err error) {
			alone, err = r.target.Dial(site+"-alone", site)
			return err
		})
		if r.Err() != nil {
			break
		}
		r.Await(site+" to answer alone", func() error { _, err := alone.Files.Stat("."); return err })
		r.audit(alone)
		r.Do(lab.Kill, site)
	}
	r.Mend()
	<-stopped
	r.AwaitDestaged()
	episode.End = r.recorder.now()
	r.recorder.add(entry{Episode: &episode})
}

// workload shows the injector a load's calls, and records what the injector does.
type workload struct {
	ctx      context.Context
	load     *Load
	recorder *Recorder
	sites    [2]string
}

func (w workload) Now() int64               { return w.recorder.now() }
func (w workload) Failed(what string)       { w.recorder.failf("%s", what) }
func (w workload) Restart(r faults.Restart) { w.recorder.add(entry{Restart: &r}) }
func (w workload) Hold(faults.Window) error { return nil }

func (w workload) PrepareRemovals() (func() error, error) { return w.load.prepareRemovals() }

func (w workload) Episode(e faults.Episode) {
	if e.End != 0 {
		w.recorder.add(entry{Episode: &e})
	}
}

func (w workload) Window(window faults.Window) {
	if window.End != 0 {
		w.recorder.add(entry{Window: &window})
	}
}

func (w workload) Count(since int64, site string, o faults.Outcome) int {
	return w.recorder.count(since, func(c *Call) bool { return c.Site == site && c.ended(o) })
}

func (c *Call) ended(o faults.Outcome) bool {
	switch o {
	case faults.Saved:
		return c.Op == Save && c.confirmed()
	case faults.FlaggedRead:
		return c.Op == Read && c.answered() && c.Stale && c.Value != 0
	}
	return c.Errno == string(o)
}

// Recovered wants some saves at each site, and no error or flag until a moment after them.
func (w workload) Recovered() error {
	const enough = 5
	since := w.Now()
	for _, site := range w.sites {
		for w.Count(since, site, faults.Saved) < enough {
			if !wait.Sleep(w.ctx, 50*time.Millisecond) || time.Duration(w.Now()-since) > patience {
				return fmt.Errorf("%s has not saved", site)
			}
		}
	}
	wait.Sleep(w.ctx, 200*time.Millisecond)
	if failed := w.recorder.count(since, func(c *Call) bool { return c.Errno != "" || c.Stale }); failed > 0 {
		return fmt.Errorf("%d calls failed or were flagged", failed)
	}
	return nil
}
