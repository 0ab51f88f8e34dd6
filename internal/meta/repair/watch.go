package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	watchEvery = 250 * time.Millisecond
	downAfter  = 3 * time.Second
	// lookPerStore keeps a run of changes from having the table read without a break.
	lookPerStore = 100 * time.Microsecond
)

// A clusterState is the grid as the watcher last saw it. It is never changed.
type clusterState struct {
	stores  map[uint32]*catalog.Store
	removed map[string]bool // by name. Their processes may run on, and are no sign of life
	// The stores at each site that are up, and those that are down but not given up.
	running, silent [2]int
	usable          wire.Spread      // the machines with a store that could take a new copy
	serving         wire.Spread      // likewise, or would if it had room
	served          [2]time.Duration // when each site last had such a store
	serviced        []uint32         // the stores that an operator has said to wait for
	storeless       wire.Sites       // see Storeless
	sites           wire.Sites
	since           [2]time.Duration // when each site was last seen out of sync
	ripe            uint64           // what died at or before this place has had its grace
	reported        uint64           // and up to this place, whoever has it open has said so
	pinsReported    uint64           // likewise, of the readers that stay at their generation
	mayMarkSlow     bool             // see catalog.MarkSlow
	news            uint64           // rises when work that had to be skipped may have become possible
	// outdated is closed when there is news.
	outdated     chan struct{}
	storeWorkers map[uint32]*storeWorker
	// unreadable has the copies that could not be copied from, in a try begun since the last news.
	unreadable *recent[suspect]
}

// up reports whether a store is worth asking.
func (s *clusterState) up(store uint32) bool {
	return s.stores[store] != nil && s.stores[store].State == catalog.Up
}

// machineOf names a store's machine. One that has only just registered is taken to have its own.
func (s *clusterState) machineOf(store uint32) string {
	if known := s.stores[store]; known != nil {
		return known.Machine()
	}
	return wire.MachineOf(fmt.Sprint(store), "")
}

// readable reports whether a store is worth copying from.
func (s *clusterState) readable(store uint32) bool {
	return s.stores[store] != nil && s.stores[store].Readable()
}

// mayGiveUp reports whether a site's running stores are at least as many as its silent
// ones. Otherwise the fault is more likely a switch's than the disks', and the few that
// are left would be flooded with copies for nothing.
func (s *clusterState) mayGiveUp(site int) bool { return s.running[site] >= s.silent[site] }

// heartbeats is what the stores last said, and when by the Repairer's clock. One that
// has not been heard at all counts as heard at the promotion.
type heartbeats struct {
	mu     sync.Mutex
	stores map[string]heartbeat
	sites  [2]time.Time     // when any store there was last heard
	back   [2]time.Duration // when one was first heard after all had been silent
}

type heartbeat struct {
	heard       time.Duration // the last time with a sound disk
	firstHand   time.Duration // likewise, but not by word that a follower passed on, and may have held up
	recorded    time.Duration
	incarnation uint64 // zero until it is known
	room        catalog.Room
	failing     bool          // its disk is
	readOnly    bool          // and that is all that is wrong with it
	rebuilt     time.Duration // the last time that it was rebuilding its index
	complained  time.Duration // the last time with a failing disk
}

func (all *heartbeats) change(name string, do func(*heartbeat)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.stores == nil {
		all.stores = make(map[string]heartbeat)
	}
	h := all.stores[name]
	do(&h)
	all.stores[name] = h
}

func (all *heartbeats) hear(name string, site int, now time.Duration, incarnation uint64, room catalog.Room) {
	all.change(name, func(h *heartbeat) {
		if time.Since(all.sites[site]) >= downAfter {
			all.back[site] = now
		}
		all.sites[site] = time.Now()
		*h = heartbeat{heard: now, firstHand: now, recorded: h.recorded, incarnation: incarnation, room: room}
	})
}

func (all *heartbeats) last(s *catalog.Store) (h heartbeat, siteBack time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.stores[s.Name], all.back[s.Site]
}

// HasStore reports whether a store at the site has just been heard from, unless all that are up there are draining.
func (r *Repairer) HasStore(site int) bool {
	sc := r.clusterState.Load()
	return r.hears(site) && (sc.running[site] == 0 || sc.serving.At(site) > 0)
}

// Serving returns the machines with a store that is up and not draining, once the table has been read.
func (r *Repairer) Serving() (machines wire.Spread, known bool) {
	sc := r.clusterState.Load()
	return sc.serving, sc.stores != nil
}

func (r *Repairer) hears(site int) bool {
	r.heartbeats.mu.Lock()
	defer r.heartbeats.mu.Unlock()
	return time.Since(r.heartbeats.sites[site]) < downAfter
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
	if !r.clusterState.Load().removed[peer.Name] {
		r.heartbeats.hear(peer.Name, site, r.clock.now(), 0, catalog.Room{})
	}
	history, register := r.primary.Membership(), catalog.Register
	foreign := membership.Foreign(history, req.GetMilestone())
	if foreign {
		register = catalog.RegisterForeign
	}
	s, err := r.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) { return register(tx, peer.Name, site, req) })
	if err != nil {
		return err
	}
	if foreign {
		r.log.Error("a store has served a history that the voters have forgotten; its site keeps what it has", "store", s.Name)
	}
	r.log.Info("store registered", "store", s.Name, "incarnation", s.Incarnation, "same_disk", req.Stamp+1 == s.Incarnation)
	reply.Store, reply.Incarnation, reply.Milestone = s.ID, s.Incarnation, r.primary.Milestone()
	return nil
}

// heartbeat only takes note, and leaves any commit to the watcher: a store must not seem
// silent because the journal is busy.
func (r *Repairer) heartbeat(ctx context.Context, peer auth.Identity, req *wire.StoreHeartbeat, reply *wire.UpkeepReply) error {
	site, err := r.siteOf(peer)
	if err != nil {
		return err
	}
	s, err := view(ctx, r, func(rd kv.Reader) (*catalog.Store, error) { return catalog.StoreByName(rd, peer.Name) })
	if err != nil && wire.KindOf(err) != wire.NotFound {
		return err
	}
	if fault := req.GetDisk(); fault != nil && fault.Kind != wire.DiskFault_FULL {
		r.heartbeats.change(peer.Name, func(h *heartbeat) {
			h.failing, h.readOnly, h.complained = true, fault.Kind == wire.DiskFault_READ_ONLY, r.clock.now()
			if fault.Kind == wire.DiskFault_REBUILDING {
				h.rebuilt = r.clock.now()
			}
		})
		if err == nil && s.State == catalog.Up {
			r.look.Notify()
		}
		return nil
	}
	// A store keeps another history's milestone until its registration has recorded what that means.
	history := r.primary.Membership()
	if err != nil || s.Incarnation != req.GetIncarnation() || !s.Registered() || s.GivenUp() || membership.Foreign(history, req.GetMilestone()) {
		reply.Register = true
		return nil
	}
	reply.Milestone = r.primary.Milestone()
	room := catalog.Room{Capacity: req.Capacity, Free: req.Free, Full: req.Full || req.GetDisk() != nil}
	r.heartbeats.hear(peer.Name, site, r.clock.now(), s.Incarnation, room)
	r.speeds.Hear(r.clock.now(), s.ID, site, marksOf(s), req.GetTimes())
	r.fetched.Add(req.Fetched)
	if k := r.clusterState.Load().storeWorkers[s.ID]; k != nil {
		k.audit.findings.Store(req.Findings)
	}
	if s.State == catalog.Down || s.Full != room.Full {
		r.look.Notify()
	}
	return nil
}

// StillRunning takes a store's word that its heartbeat is only late. That renews the last one, if it
// came from the same incarnation and found the disk sound. So it vouches for no store that this primary has not heard.
func (r *Repairer) StillRunning(store string, incarnation uint64) {
	r.heartbeats.change(store, func(h *heartbeat) {
		if incarnation != 0 && h.incarnation == incarnation && !h.failing {
			h.heard = r.clock.now()
		}
	})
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
	if err == nil && differs(s, r.clusterState.Load().stores[s.ID]) {
		r.look.Notify()
	}
	return s, err
}

// differs reports whether a store has changed in what it can be asked to do.
func differs(s, was *catalog.Store) bool {
	return was == nil || s.Incarnation != was.Incarnation || s.State != was.State || s.InDoubt() != was.InDoubt() ||
		s.Draining != was.Draining || s.Full != was.Full || s.ReadOnly != was.ReadOnly
}

// watch keeps the clock and the cluster state, starts a store worker for each store, and
// notices silence. It never waits for a commit.
func (r *Repairer) watch(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var deaths, reports, pins delay
	var judging claims[uint32]
	for last := time.Now(); ; {
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		r.clock.advance(elapsed)
		r.progress.tick(elapsed)
		r.note(ctx, "reading the table of stores", r.observe(ctx, &deaths, &reports, &pins))

		for _, s := range r.clusterState.Load().stores {
			if r.verdict(s) == nil {
				continue
			}
			if taken := judging.take(s.ID); taken {
				r.tasks.Go(func() {
					defer judging.drop(s.ID)
					r.keepRunning(ctx, func(ctx context.Context) { r.judge(ctx, s.ID) })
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

func (r *Repairer) observe(ctx context.Context, deaths, reports, pins *delay) error {
	var table []*catalog.Store
	var place uint64
	var recorded wire.Sites
	var serviced []uint32
	var retired bool
	err := r.primary.View(ctx, func(rd kv.Reader) (err error) {
		recorded, retired = catalog.Storeless(rd), gate.Retired(rd)
		serviced = catalog.Serviced(rd, time.Now().UnixNano())
		if table, err = catalog.Table(rd); err == nil {
			place, err = catalog.LastPlace(rd)
		}
		return err
	})
	if err != nil {
		return err
	}
	was, now := r.clusterState.Load(), r.clock.now()
	is := &clusterState{
		stores: make(map[uint32]*catalog.Store, len(table)), sites: r.primary.Sites(), since: was.since, served: was.served, serviced: serviced,
		ripe: deaths.observe(now, place, r.tuning.Grace), news: was.news, outdated: was.outdated,
		storeWorkers: make(map[uint32]*storeWorker, len(table)), unreadable: was.unreadable, removed: map[string]bool{}, mayMarkSlow: retired,
		reported:     reports.observe(now, place, r.primary.Unreported()),
		pinsReported: pins.observe(now, place, r.primary.UnreportedPins()),
	}
	changed := is.sites != was.sites
	for site := range is.since {
		if !is.sites.Has(site) || !was.sites.Has(site) {
			is.since[site] = now
		}
	}
	for _, s := range table {
		is.stores[s.ID], is.storeWorkers[s.ID] = s, was.storeWorkers[s.ID]
		changed = changed || differs(s, was.stores[s.ID])
		switch s.State {
		case catalog.Up:
			is.running[s.Site]++
			if !s.Draining {
				is.serving.Add(s.Site, s.Machine())
				is.served[s.Site] = now
			}
			if takesCopies(s) {
				is.usable.Add(s.Site, s.Machine())
			}
		case catalog.Down:
			is.silent[s.Site]++
		case catalog.Removed:
			is.removed[s.Name] = true
		}
		if is.storeWorkers[s.ID] == nil {
			is.storeWorkers[s.ID] = r.newStoreWorker(s.ID)
		}
	}
	is.storeless = r.findStoreless(is, now, recorded)
	if is.storeless&^recorded != 0 {
		r.recordStoreless(ctx, is.storeless)
		is.storeless = 0 // until it is recorded, for the next primary to find
	}
	if changed {
		is.news, is.outdated, is.unreadable = is.news+1, make(chan struct{}), new(recent[suspect])
		defer close(was.outdated)
	}
	r.clusterState.Store(is)
	for id, k := range is.storeWorkers {
		switch {
		case was.storeWorkers[id] == nil:
			r.tasks.Go(func() { r.keepRunning(ctx, k.run) })
		case differs(is.stores[id], was.stores[id]):
			k.wake()
		}
	}
	return nil
}

// verdict returns what a store's heartbeats, or their absence, call for, if anything.
// The clock gives a store up only while its site is in sync and has others to take its
// place. So a site that is away keeps its copies however long it takes to return.
func (r *Repairer) verdict(s *catalog.Store) func(kv.Txn, uint32) (*catalog.Store, error) {
	sc, now := r.clusterState.Load(), r.clock.now()
	h, siteBack := r.heartbeats.last(s)
	readOnly := h.readOnly && now-h.complained < downAfter
	switch {
	case s.State == catalog.Removed:
	case s.State != catalog.Up && s.ReadOnly != readOnly && (h.failing || now-h.heard >= downAfter):
		return func(tx kv.Txn, id uint32) (*catalog.Store, error) { return catalog.SetReadOnly(tx, id, readOnly) }
	case s.GivenUp():
	case now-h.heard < downAfter && !h.failing:
		if h.incarnation == s.Incarnation && (s.State == catalog.Down || worthRecording(s.Room, h.room, now-h.recorded, len(sc.stores))) {
			return func(tx kv.Txn, id uint32) (*catalog.Store, error) {
				return catalog.Heard(tx, id, h.incarnation, h.room)
			}
		}
		return r.speedVerdict(s)
	case s.State == catalog.Up:
		return catalog.MarkDown
	case slices.Contains(sc.serviced, s.ID):
	case sc.sites.Has(s.Site) && now-max(h.heard, sc.since[s.Site], siteBack) > r.tuning.StoreGoneAfter && sc.mayGiveUp(s.Site) && r.hears(s.Site):
		return catalog.GiveUp
	}
	return nil
}

// judge commits a store's verdict, as it is when the transaction runs.
func (r *Repairer) judge(ctx context.Context, id uint32) {
	var was catalog.State
	s, err := r.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) {
		s, err := catalog.StoreByID(tx, id)
		if err != nil {
			return nil, err
		}
		was = s.State
		if verdict := r.verdict(s); verdict != nil {
			return verdict(tx, id)
		}
		return s, nil
	})
	if err != nil {
		r.note(ctx, "recording a store's state", err)
		return
	}
	var failing bool
	r.heartbeats.change(s.Name, func(h *heartbeat) { h.recorded, failing = r.clock.now(), h.failing })
	switch {
	case s.State < was:
		r.log.Info("store is back", "store", s.Name)
	case s.State > was && failing:
		r.log.Warn("store's disk is failing", "store", s.Name, "given_up", s.GivenUp())
	case s.State > was:
		r.log.Warn("store is silent", "store", s.Name, "given_up", s.GivenUp())
	}
}

// UsableStores counts the stores at each site that could take a new copy.
func (r *Repairer) UsableStores() (usable [2]int) {
	for _, s := range r.clusterState.Load().stores {
		if takesCopies(s) {
			usable[s.Site]++
		}
	}
	return usable
}

func takesCopies(s *catalog.Store) bool { return s.State == catalog.Up && !s.Draining && !s.Full }

// CanDestage reports whether inline bytes would find the stores that a save to the
// given sites needs.
func (r *Repairer) CanDestage(sites wire.Sites) bool {
	return sites.CoveredBy(r.clusterState.Load().usable)
}
