package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// Options say how to check a lab grid.
type Options struct {
	Dir     string // of a running lab
	Seed    uint64 // decides the faults and the work, though not their timing
	Workers int    // on each mount and each Go client
	// Faults are inflicted in order. If there are none, they are drawn for Duration.
	Faults   []Fault
	Duration time.Duration
	Out      io.Writer // hears of each fault
}

// FaultsNamed looks faults up.
func FaultsNamed(names ...string) (faults []Fault, err error) {
	for _, name := range names {
		i := slices.IndexFunc(Faults, func(f Fault) bool { return f.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault called %q", name)
		}
		faults = append(faults, Faults[i])
	}
	return faults, nil
}

type run struct {
	*nemesis
	folder  string // in the grid
	clients []*client.Client
	logs    []*os.File
}

// Run puts a lab grid under load and breaks it. Last it kills every server in
// mid-save, and reads everything back from each site's disks alone, and again
// from the whole grid. An error means that the check could not be made.
func Run(ctx context.Context, o Options, recorder *Recorder) error {
	grid, err := config.Load(filepath.Join(o.Dir, config.FileName))
	if err != nil {
		return err
	}
	grid.Link = ""
	dialer, err := transport.NewDialer(grid, grid.Credential(config.Admin), "")
	if err != nil {
		return err
	}
	r := &run{folder: fmt.Sprint("check-", recorder.now()), nemesis: &nemesis{
		ctx: ctx, grid: grid, lab: lab.Control(o.Dir), recorder: recorder, out: o.Out, random: rand.New(rand.NewPCG(o.Seed, 0)),
		router: metaclient.New(metaclient.Options{Dialer: dialer, Log: slog.New(slog.DiscardHandler)}),
	}}
	defer r.close()
	if err := r.connect(); err != nil {
		return err
	}
	if r.awaitHealth(); r.err != nil {
		return r.err
	}
	stop, err := (&Load{Fronts: r.fronts, Workers: o.Workers, Seed: o.Seed, Recorder: recorder}).Start(ctx)
	if err != nil {
		return err
	}
	defer stop()
	r.awaitClients()
	// The project's count begins while its files are changing.
	r.step("make the folder a project", func() error {
		return r.clients[0].LimitProject(ctx, r.folder, client.Limits{Files: new(int64(math.MaxInt32))})
	})
	r.inflictAll(o)
	r.readEachSiteAlone(stop)
	for _, front := range r.fronts {
		r.await(front.name+" to write again", func() error { return front.mkdir(front.name) })
		r.audit(front)
	}
	r.step("fsck", func() error { return examine(ctx, dialer) })
	if r.err != nil && ctx.Err() == nil {
		recorder.failf("%v", r.err)
	}
	return ctx.Err()
}

// examine compares the servers, counts every quota's usage afresh, and looks for each copy.
func examine(ctx context.Context, dialer *transport.Dialer) error {
	report, err := fsck.Run(ctx, dialer, fsck.Options{Limit: shownPerPromise})
	if err != nil || !report.Damaged && report.Complete {
		return err
	}
	var text strings.Builder
	report.WriteText(&text)
	return errors.New(text.String())
}

func (r *run) inflictAll(o Options) {
	deck := o.Faults
	for began := time.Now(); r.err == nil; deck = deck[1:] {
		if len(o.Faults) == 0 && len(deck) == 0 {
			deck = slices.Clone(Faults)
			r.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		if len(deck) == 0 || len(o.Faults) == 0 && time.Since(began) >= o.Duration {
			return
		}
		r.inflict(deck[0])
		r.awaitClients()
	}
}

// connect finds the lab's mounts, and adds a Go client at each site.
func (r *run) connect() error {
	state, err := r.lab.State(r.ctx)
	if err != nil {
		return err
	}
	r.link = state.Link
	for _, site := range r.grid.Sites {
		if slices.ContainsFunc(state.Processes, func(p lab.ProcessState) bool { return p.Name == site+"-mount" && p.State == "running" }) {
			r.fronts = append(r.fronts, Mount(site+"-mount", site, filepath.Join(r.grid.Dir, "mnt", site, r.folder)))
		}
		front, err := r.dial(site+"-client", site)
		if err != nil {
			return err
		}
		r.fronts = append(r.fronts, front)
	}
	return nil
}

func (r *run) dial(name, site string) (*Front, error) {
	log, err := os.Create(lab.LogPath(r.grid.Dir, "check-"+name))
	if err != nil {
		return nil, err
	}
	r.logs = append(r.logs, log)
	c, err := client.Dial(r.ctx, r.grid.Path(), client.Options{Site: site, MetadataCacheBytes: 1 << 20, Log: slog.New(slog.NewTextHandler(log, nil))})
	if err != nil {
		return nil, err
	}
	r.clients = append(r.clients, c)
	return Client(r.ctx, name, site, c, "/"+r.folder), nil
}

func (r *run) close() {
	for _, c := range r.clients {
		c.Close()
	}
	for _, log := range r.logs {
		log.Close()
	}
	r.router.Close()
}

func (r *run) audit(front *Front) {
	r.step("read everything through "+front.name, func() error {
		h, err := r.recorder.Flush()
		Audit(r.ctx, front, h, r.recorder)
		return err
	})
}

// readEachSiteAlone uses new clients, which have cached nothing.
func (r *run) readEachSiteAlone(stopLoad func()) {
	if r.err != nil {
		return
	}
	episode := Episode{Fault: "each-site-alone", Allowance: anOutage, Start: r.recorder.now()}
	r.do(lab.Kill, r.home, r.away, witness)
	episode.Synced = r.recorder.now()
	stopped := make(chan struct{})
	go func() { stopLoad(); close(stopped) }()
	for _, site := range r.grid.Sites {
		r.do(lab.Start, site)
		front, err := r.dial(site+"-alone", site)
		if err != nil {
			r.err = errors.Join(r.err, err)
			break
		}
		r.await(site+" to answer alone", func() error {
			_, err := front.flagged(func() error { return front.stat(".") })
			return err
		})
		r.audit(front)
		r.do(lab.Kill, site)
	}
	r.mend()
	<-stopped
	// Under load there are always some that have not.
	r.awaitDebts("every small save to settle", func(d *wire.Debts) bool { return d.GetFiles() == 0 })
	episode.End = r.recorder.now()
	r.recorder.add(entry{Episode: &episode})
}
