package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/catalog"
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/wait"
	"github.com/twinfs/twinfs/internal/wire"
)

const (
	watchEvery = 250 * time.Millisecond
	downAfter  = 3 * time.Second
	// lookPerStore keeps a run of changes from having the table read without a break.
	lookPerStore = 100 * time.Microsecond
)

// A scene is the grid as the watcher last saw it. It is never changed.
type scene struct {
	stores  map[uint32]*catalog.Store
	running int
	sites   wire.Sites
	since   [2]time.Duration // when each site was last seen out of sync
	ripe    uint64           // what died at or before this place has had its grace
	news    uint64           // rises when work that had to be skipped may have become possible
}

// up reports whether a store is worth asking.
func (s *scene) up(store uint32) bool { return s.stores[store] != nil && !s.stores[store].Down }

// pulses is when stores were last heard, by the Repairer's clock. One that has
// not been heard at all counts as heard at the promotion.
type pulses struct {
	mu     sync.Mutex
	stores map[string]pulse
	sites  [2]time.Time     // when any store there was last heard
	back   [2]time.Duration // when one was first heard after all had been silent
}

type pulse struct{ heard, recorded time.Duration }

func (p *pulses) hear(name string, site int, now time.Duration) (recorded time.Duration, stores int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stores == nil {
		p.stores = make(map[string]pulse)
	}
	if time.Since(p.sites[site]) >= downAfter {
		p.back[site] = now
	}
	recorded = p.stores[name].recorded
	p.stores[name], p.sites[site] = pulse{now, recorded}, time.Now()
	return recorded, len(p.stores)
}

func (p *pulses) record(name string, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stores[name] = pulse{now, now}
}

func (p *pulses) last(s *catalog.Store) (heard, siteBack time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stores[s.Name].heard, p.back[s.Site]
}

// HasStore reports whether a store at the site has just been heard from.
func (r *Repairer) HasStore(site int) bool {
	r.pulses.mu.Lock()
	defer r.pulses.mu.Unlock()
	return time.Since(r.pulses.sites[site]) < downAfter
}

func (r *Repairer) siteOf(peer auth.Identity) (int, error) {
	site := slices.Index(r.sites[:], peer.Site)
	if peer.Role != auth.RoleStore || site < 0 {
		return 0, wire.Errorf(wire.Unauthorized, "%s is not a store of this grid", peer.Holder())
	}
	return site, nil
}

func (r *Repairer) register(ctx context.Context, peer auth.Identity, req *wire.RegisterStore, reply *wire.UpkeepReply) error {
	site, err := r.siteOf(peer)
	if err != nil {
		return err
	}
	// It is heard even if nothing can be recorded: the grid may be read-only until its site rejoins.
	r.pulses.hear(peer.Name, site, r.clock.now())
	s, err := r.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) { return catalog.Register(tx, peer.Name, site, req) })
	if err != nil {
		return err
	}
	r.log.Info("store registered", "store", s.Name, "life", s.Life, "lost_copies", s.Surveying())
	reply.Store, reply.Life = s.ID, s.Life
	return nil
}

func (r *Repairer) heartbeat(ctx context.Context, peer auth.Identity, req *wire.StoreHeartbeat, reply *wire.UpkeepReply) error {
	site, err := r.siteOf(peer)
	if err != nil {
		return err
	}
	s, err := view(ctx, r, func(rd kv.Reader) (*catalog.Store, error) { return catalog.StoreByName(rd, peer.Name) })
	if err != nil && wire.KindOf(err) != wire.NotFound {
		return err
	}
	if err != nil || s.Life != req.GetLife() || s.Removed {
		reply.Register = true
		return nil
	}
	now := r.clock.now()
	recorded, stores := r.pulses.hear(peer.Name, site, now)
	room := catalog.Room{Capacity: req.Capacity, Free: req.Free, Full: req.Full}
	if !s.Down && !worthRecording(s.Room, room, now-recorded, stores) {
		return nil
	}
	r.pulses.record(peer.Name, now)
	_, err = r.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) { return catalog.Heard(tx, s.ID, s.Life, room) })
	if err == nil && s.Down {
		r.log.Info("store is back", "store", s.Name, "was_given_up", s.Gone)
	}
	r.note(ctx, "recording a heartbeat", err)
	return nil
}

// worthRecording keeps heartbeats out of the journal unless they matter. Small
// changes in free space are recorded at about 50 a second in all, at most.
func worthRecording(was, is catalog.Room, since time.Duration, stores int) bool {
	change := max(was.Free, is.Free) - min(was.Free, is.Free)
	return was.Full != is.Full || change > is.Capacity/50 ||
		was != is && since > 2*time.Second+time.Duration(stores)*20*time.Millisecond
}

// changeStore commits a change to the table of stores, and has it acted on.
func (r *Repairer) changeStore(ctx context.Context, change func(kv.Txn) (*catalog.Store, error)) (*catalog.Store, error) {
	s, err := update(ctx, r, func(tx kv.Txn, _ catalog.Env) (*catalog.Store, error) { return change(tx) })
	if err == nil && differs(s, r.scene.Load().stores[s.ID]) {
		r.look.Ring()
	}
	return s, err
}

// differs reports whether a store has changed in what it can be asked to do.
func differs(s, was *catalog.Store) bool {
	return was == nil || s.Life != was.Life || s.Down != was.Down || s.Gone != was.Gone ||
		s.Draining != was.Draining || s.Full != was.Full
}

// watch keeps the clock and the scene, starts a keeper for each store, and
// notices silence. It never waits for a commit.
func (r *Repairer) watch(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var deaths delay
	var judging claims[uint32]
	for last := time.Now(); ; {
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		r.clock.advance(elapsed)
		r.progress.tick(elapsed)
		r.note(ctx, "reading the table of stores", r.observe(ctx, &deaths))

		for _, s := range r.scene.Load().stores {
			if r.verdict(s) != nil && judging.take(s.ID) {
				r.tasks.Go(func() {
					defer judging.drop(s.ID)
					r.judge(ctx, s.ID)
				})
			}
		}
		select {
		case <-ticker.C:
		case <-r.look:
			wait.Sleep(ctx, 10*time.Millisecond+r.spread(lookPerStore)) // a thousand stores may be registering
		case <-ctx.Done():
			return
		}
	}
}

func (r *Repairer) observe(ctx context.Context, deaths *delay) error {
	var table []*catalog.Store
	var place uint64
	err := r.primary.View(ctx, func(rd kv.Reader) (err error) {
		if table, err = catalog.Table(rd); err == nil {
			place, err = catalog.LastPlace(rd)
		}
		return err
	})
	if err != nil {
		return err
	}
	was, now := r.scene.Load(), r.clock.now()
	is := &scene{
		stores: make(map[uint32]*catalog.Store, len(table)), sites: r.primary.Sites(), since: was.since,
		ripe: deaths.observe(now, place, r.tuning.Grace), news: was.news,
	}
	changed := is.sites != was.sites
	for site := range is.since {
		if !is.sites.Has(site) || !was.sites.Has(site) {
			is.since[site] = now
		}
	}
	for _, s := range table {
		is.stores[s.ID] = s
		changed = changed || differs(s, was.stores[s.ID])
		if !s.Down {
			is.running++
		}
		if was.stores[s.ID] == nil {
			r.tasks.Go(func() { r.keep(ctx, s.ID) })
		}
	}
	if changed {
		is.news++
		r.hopeless.clear()
	}
	r.scene.Store(is)
	return nil
}

// verdict returns what a store's silence calls for, if anything. The clock gives
// a store up only while others at its site are there to take its place. So a
// site that is away keeps its copies however long it takes to return.
func (r *Repairer) verdict(s *catalog.Store) func(kv.Txn, uint32) (*catalog.Store, error) {
	sc, now := r.scene.Load(), r.clock.now()
	heard, siteBack := r.pulses.last(s)
	switch {
	case now-heard < downAfter:
	case !s.Down:
		return catalog.MarkDown
	case !s.Gone && sc.sites.Has(s.Site) && now-max(heard, sc.since[s.Site], siteBack) > r.tuning.StoreGoneAfter && r.HasStore(s.Site):
		return catalog.GiveUp
	}
	return nil
}

func (r *Repairer) judge(ctx context.Context, id uint32) {
	judged := false
	s, err := r.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) {
		s, err := catalog.StoreByID(tx, id)
		if err != nil {
			return nil, err
		}
		if verdict := r.verdict(s); verdict != nil {
			judged = true
			return verdict(tx, id)
		}
		return s, nil
	})
	if r.note(ctx, "recording a store's silence", err); err == nil && judged {
		r.log.Warn("store is silent", "store", s.Name, "given_up", s.Gone)
	}
}

// UsableStores counts the stores at each site that could take a new copy.
func (r *Repairer) UsableStores() (usable [2]int) {
	for _, s := range r.scene.Load().stores {
		if !s.Down && !s.Gone && !s.Draining && !s.Full {
			usable[s.Site]++
		}
	}
	return usable
}

// CanSettle reports whether inline bytes would find the stores that a save to the
// given sites needs.
func (r *Repairer) CanSettle(sites wire.Sites) bool { return sites.CoveredBy(r.UsableStores()) }
