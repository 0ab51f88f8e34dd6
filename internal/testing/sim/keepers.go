package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file is the stores' part in the membership: package store's milestone.go, and package meta's past.go.

// sparesPerSite is how many stores can be added at each site. They follow the first six, and are given no copies.
const sparesPerSite = 4

// A keeping is a store's part as a keeper. Its disk has the shelf's milestone.
type keeping struct {
	latest  *wire.Milestone // in memory
	writing bool
	waiting []func() // for the disk to have latest
	write   time.Duration
	hung    bool
	member  bool // of the grid, as an operator sees it
}

func newSpare(w *World, i int) *store {
	s := &store{world: w, id: uint32(storeCount + i + 1), machine: membership.ID(i/sparesPerSite*2 + i%2)}
	w.after(heartbeat, s.beatAsSpare)
	return s
}

// keeper returns any store by its number, from zero.
func (w *World) keeper(i int) *store {
	if i < storeCount {
		return w.stores[i]
	}
	return w.spares[i-storeCount]
}

func (w *World) keepers() []*store { return slices.Concat(w.stores[:], w.spares[:]) }

func (s *store) asKeeper() *wire.Keeper { return &wire.Keeper{Name: s.name(), Site: uint32(s.site())} }

// hold takes a milestone into memory, and calls synced once the disk has it.
func (s *store) hold(next *wire.Milestone, synced func()) {
	s.latest, s.waiting = next, append(s.waiting, synced)
	s.syncMilestone()
}

func (s *store) syncMilestone() {
	w, boot, next, waiting := s.world, s.run, s.latest, s.waiting
	if s.writing || len(waiting) == 0 {
		return
	}
	delay := s.write + w.between(100*time.Microsecond, 3*time.Millisecond)
	if next.EqualVT(s.milestone) {
		delay = 0
	}
	var finish func()
	finish = func() {
		switch {
		case s.run != boot:
		case s.hung:
			w.after(membership.Tick, finish)
		default:
			s.milestone, s.writing = next, false
			for _, synced := range waiting {
				synced()
			}
			s.syncMilestone()
		}
	}
	s.writing, s.waiting = true, nil
	w.after(delay, finish)
}

// powerOff loses what the store had not synced.
func (s *store) powerOff() {
	s.boot, s.life, s.run = 0, 0, s.run+1
	s.latest, s.writing, s.waiting = s.milestone, false, nil
}

// learn takes a primary's answer to a heartbeat or a registration.
func (s *store) learn(shown, next *wire.Milestone) {
	if !s.world.deafStores || s.latest == nil {
		s.hold(membership.Learned(s.latest, shown, next), func() {})
	}
}

func (s *store) beatAsSpare() {
	w := s.world
	w.after(heartbeat, s.beatAsSpare)
	for _, n := range w.nodes[:W] {
		p, run, shown := n.process, s.run, s.latest
		if s.boot == 0 || !s.member || p == nil {
			continue
		}
		w.carry(s.machine, n.member, func() {
			p.run(func() {
				p.inOffice(func(u *upkeep) {
					next := u.replica.Milestone(u.epoch)
					w.carry(n.member, s.machine, func() {
						if s.run == run {
							s.learn(shown, next)
						}
					})
				})
			})
		})
	}
}

// Configured implements membership.Stores. The configuration is never told of a store that is added or removed.
func (p *process) Configured() (stores []*wire.Keeper) {
	for _, s := range p.world.stores {
		stores = append(stores, s.asKeeper())
	}
	return stores
}

// Call implements membership.Stores.
func (p *process) Call(to *wire.Keeper, call membership.StoreCall) {
	w, all := p.world, p.world.keepers()
	s := all[slices.IndexFunc(all, func(s *store) bool { return s.name() == to.Name })]
	by := s.machine
	if !w.crowded && (w.cut[p.member][by] || w.cut[by][p.member]) {
		by = by.Neighbour()
	}
	answer := func(held *wire.Milestone) {
		w.carry(by, p.member, func() { p.run(func() { p.replica.StoreAnswered(p.clock(), to.Name, call, held) }) })
	}
	w.carry(p.member, by, func() {
		switch {
		case s.boot == 0 && !s.member:
			w.carry(by, p.member, func() { p.run(func() { p.replica.StoreIsGone(p.clock(), to.Name, call) }) })
		case s.boot == 0:
		case call.Remember == nil:
			answer(s.latest)
		default:
			s.hold(membership.Remembered(s.latest, call.Remember), func() { answer(s.milestone) })
		}
	})
}

// Stores implements replication.Host.
func (p *process) Stores() (stores []replication.Store) {
	if p.upkeep == nil || p.world.noKeepers {
		return nil
	}
	table, err := catalog.Table(p.upkeep.state())
	p.upkeep.check(err)
	for _, row := range table {
		if s := p.world.stores[row.ID-1]; s.member {
			stores = append(stores, replication.Store{Keeper: s.asKeeper(), Up: row.State == catalog.Up, GivenUp: row.GivenUp()})
		}
	}
	for _, s := range p.world.spares {
		if s.member {
			stores = append(stores, replication.Store{Keeper: s.asKeeper(), Up: s.boot != 0})
		}
	}
	return stores
}

// ListStores adds stores to those that may be keepers, or removes them.
func (w *World) ListStores(member bool, indexes ...int) {
	w.eachStore(fmt.Sprint("set member=", member, " for"), indexes, func(s *store) { s.member = member })
}

// SlowStores has each write of a milestone take this long.
func (w *World) SlowStores(write time.Duration, indexes ...int) {
	w.eachStore(fmt.Sprint("set writes to ", write, " at"), indexes, func(s *store) { s.write = write })
}

// HangStores makes the stores' writes of a milestone stop, or go on.
func (w *World) HangStores(hung bool, indexes ...int) {
	w.eachStore(fmt.Sprint("set hung=", hung, " at"), indexes, func(s *store) { s.hung = hung })
}
