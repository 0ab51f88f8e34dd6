package sim

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file is package repair's use of the catalog, without its goroutines. Its
// waits are far shorter than the real ones, and it claims nothing, so that work is
// often stale or done twice. The catalog must keep that safe by itself.

const (
	upkeepEvery   = 400 * time.Millisecond
	downAfter     = time.Second
	goneAfter     = 2500 * time.Millisecond
	entriesAtOnce = 64
)

var everything = catalog.Span{Through: math.MaxUint64}

// upkeep is a primary's care of the stores, for one epoch.
type upkeep struct {
	*process
	epoch  uint64
	since  time.Duration
	heard  [storeCount]time.Duration
	listed [storeCount]uint64 // each store's last serial at the comparison before
	ripe   uint64             // the catalog's last place at the round before
}

// followEpoch starts and ends the upkeep with the replica's epoch as primary.
func (p *process) followEpoch() {
	epoch := p.replica.ServingEpoch()
	if p.upkeep != nil && p.upkeep.epoch != epoch {
		p.upkeep = nil
	}
	if p.upkeep == nil && epoch != 0 {
		p.upkeep = &upkeep{process: p, epoch: epoch, since: p.clock()}
		p.after(upkeepEvery, p.upkeep.round)
	}
}

func (p *process) inOffice(do func(*upkeep)) {
	if p.upkeep != nil && p.availability().Role == wire.Availability_PRIMARY {
		do(p.upkeep)
	}
}

func (p *process) Storeless() wire.Sites { return 0 }

func (p *process) Serving() (machines wire.Spread, known bool) {
	if p.upkeep == nil {
		return machines, false
	}
	for i, heard := range p.upkeep.heard {
		if heard != 0 && p.clock()-heard < downAfter {
			machines.Add(i/storesPerSite, strconv.Itoa(i))
		}
	}
	return machines, true
}

func (p *process) HasStore(site int) bool {
	return p.upkeep != nil && slices.ContainsFunc(p.upkeep.heard[site*storesPerSite:][:storesPerSite], func(heard time.Duration) bool {
		return heard != 0 && p.clock()-heard < downAfter
	})
}

func (u *upkeep) state() kv.Reader { return u.disk.states[u.disk.committed] }

// check takes a result from the catalog, which may refuse only what is out of date.
func (u *upkeep) check(err error) {
	if err != nil && !errors.Is(err, wire.Changed) {
		u.world.referee.failf("the catalog failed at %s: %v", names[u.member], err)
	}
}

// commit runs a transaction whose result nothing waits for.
func (u *upkeep) commit(do func(kv.Txn, catalog.Env) error) {
	if u.upkeep == u {
		u.update(func(tx kv.Txn, env namespace.Env) { u.check(do(tx, env.Env)) }, func(uint64, uint64) {})
	}
}

func (u *upkeep) changeStore(id uint32, change func(kv.Txn, uint32) (*catalog.Store, error)) {
	u.commit(func(tx kv.Txn, _ catalog.Env) error { _, err := change(tx, id); return err })
}

// command has a store do something, and the primary act on the answer.
func (u *upkeep) command(id uint32, do func(*store) (answer func())) {
	w, s := u.world, u.world.stores[id-1]
	w.carry(u.member, s.machine, func() {
		if s.boot != 0 && u.epoch >= s.epoch {
			s.epoch = u.epoch
			answer := do(s)
			w.carry(s.machine, u.member, func() { u.run(answer) })
		}
	})
}

func (u *upkeep) register(s *store, req *wire.RegisterStore, answer func(life uint64, next *wire.Milestone)) {
	u.heard[s.id-1] = u.clock()
	history, register := u.replica.Membership(), catalog.Register
	if membership.Foreign(history, req.Milestone) {
		register = catalog.RegisterForeign
	}
	var row *catalog.Store
	u.update(func(tx kv.Txn, _ namespace.Env) {
		var err error
		row, err = register(tx, s.name(), s.site(), req)
		u.check(err)
	}, func(uint64, uint64) {
		// It is committed, so this primary was not merely behind.
		if membership.Foreign(history, req.Milestone) && !u.world.referee.amnesia && !u.world.referee.forced {
			u.world.referee.failf("%s takes %s for another history's", names[u.member], s.name())
		}
		answer(row.Incarnation, u.replica.Milestone(u.epoch))
	})
}

// heartbeat returns the milestone for the store to remember, or nil if it must register again.
func (u *upkeep) heartbeat(s *store, life uint64, room catalog.Room, seen *wire.Milestone) *wire.Milestone {
	row, err := catalog.StoreByID(u.state(), s.id)
	if u.check(err); err != nil || row.Incarnation != life || membership.Foreign(u.replica.Membership(), seen) {
		return nil
	}
	if u.heard[s.id-1] = u.clock(); row.State != catalog.Up || row.Room != room {
		u.changeStore(s.id, func(tx kv.Txn, id uint32) (*catalog.Store, error) { return catalog.Heard(tx, id, life, room) })
	}
	return u.replica.Milestone(u.epoch)
}

func (u *upkeep) report(s *store, c storedCopy) {
	u.commit(func(tx kv.Txn, _ catalog.Env) error {
		return catalog.MarkDamaged(tx, c.BlobName, &wire.Copy{Store: s.id, Serial: c.serial})
	})
}

func (u *upkeep) round() {
	if u.upkeep != u {
		return
	}
	u.after(upkeepEvery, u.round)
	availability := u.availability()
	if availability.Role != wire.Availability_PRIMARY {
		return
	}
	table, err := catalog.Table(u.state())
	u.check(err)
	for _, s := range table {
		u.keep(s, availability.Sites)
	}
	u.ripe, err = catalog.LastPlace(u.state())
	u.check(err)

	var backlog []catalog.QueueEntry
	for _, need := range []catalog.Need{catalog.Endangered, catalog.Undestaged, catalog.OneSite, catalog.Untidy} {
		if need == catalog.OneSite && availability.Sites != wire.BothSites {
			continue
		}
		u.check(catalog.EachQueued(u.state(), need, everything, func(d catalog.QueueEntry) bool {
			backlog = append(backlog, d)
			return len(backlog) < entriesAtOnce
		}))
	}
	u.orderCopies(backlog, false)
	u.reclaim()
}

func (u *upkeep) reclaim() {
	var orphans []uint64
	namespace.Orphans(u.state(), 0, func(ino uint64, _ bool) bool { orphans = append(orphans, ino); return true })
	for _, ino := range orphans {
		u.commit(func(tx kv.Txn, env catalog.Env) error { _, err := namespace.Reclaim(tx, env, ino); return err })
	}
}

// keep does the work that concerns one store alone.
func (u *upkeep) keep(s *catalog.Store, sites wire.Sites) {
	if s.Marking() {
		u.changeStore(s.ID, catalog.MarkLeaving)
	}
	switch silent := u.clock() - max(u.heard[s.ID-1], u.since); {
	case silent > downAfter && s.State == catalog.Up:
		u.changeStore(s.ID, catalog.MarkDown)
	case silent > goneAfter && s.State == catalog.Down && sites.Has(s.Site) && u.HasStore(s.Site):
		u.changeStore(s.ID, catalog.GiveUp)
	case s.State == catalog.Down:
	case s.InDoubt():
		u.compare(s.ID, catalog.Span{After: s.Compared, Through: s.Began()})
	case s.GivenUp():
	case u.world.chance(0.4):
		u.compare(s.ID, catalog.Span{After: s.Compared, Through: max(s.Compared, u.listed[s.ID-1])})
	case u.world.chance(0.2):
		u.compare(s.ID, catalog.Span{Through: s.Compared}) // the audit
	default:
		u.deleteDead(s.ID, sites)
	}
}

// order is command for work that only the incarnation in the given row may do.
func (u *upkeep) order(row *catalog.Store, do func(*store) (answer func())) {
	u.command(row.ID, func(s *store) func() {
		if s.life != row.Incarnation {
			return func() {}
		}
		return do(s)
	})
}

func (u *upkeep) compare(id uint32, span catalog.Span) {
	c, err := catalog.Expect(u.state(), id, span)
	u.check(err)
	reconcile := func(listed []*wire.ListedCopy) {
		if c.Observe(listed, false); c.Differences() > 0 || c.Through > c.Store.Compared {
			u.commit(func(tx kv.Txn, _ catalog.Env) error { _, err := catalog.Reconcile(tx, c); return err })
		}
	}
	if c.Store.GivenUp() {
		reconcile(nil)
		return
	}
	u.order(c.Store, func(s *store) func() {
		listed, last := s.list(c.After, c.Through), s.last
		return func() {
			u.listed[id-1] = last
			reconcile(listed)
		}
	})
}

// deleteDead guesses which copies are still in use, since only time depends on that. It
// takes the others to have answered, so the catalog's own knowledge must be enough.
func (u *upkeep) deleteDead(id uint32, sites wire.Sites) {
	var candidates []catalog.Candidate
	row, err := catalog.EachDead(u.state(), sites, id, catalog.Span{Through: u.ripe}, func(c catalog.Candidate, verdict catalog.Verdict) bool {
		if c.InUse = c.Orphan && u.world.chance(0.3); verdict != catalog.Keep {
			candidates = append(candidates, c)
		}
		return true
	})
	if u.check(err); len(candidates) == 0 {
		return
	}
	var doomed []catalog.Dead
	u.update(func(tx kv.Txn, env namespace.Env) {
		doomed, err = catalog.Condemn(tx, env.Env, row, candidates)
		u.check(err)
	}, func(uint64, uint64) {
		if len(doomed) == 0 {
			return
		}
		u.order(row, func(s *store) func() {
			for _, d := range doomed {
				s.delete(d)
			}
			return func() {
				u.commit(func(tx kv.Txn, _ catalog.Env) error { return catalog.Deleted(tx, row, doomed) })
			}
		})
	})
}

// urge makes a file whole for the present mode, for a save that waits.
func (u *upkeep) urge(ino uint64) {
	backlog, err := catalog.Shortfalls(u.state(), ino, u.availability().Sites, entriesAtOnce)
	u.check(err)
	u.orderCopies(backlog, true)
}

// orderCopies orders the copies that blobs lack.
func (u *upkeep) orderCopies(backlog []catalog.QueueEntry, urgent bool) {
	if len(backlog) == 0 {
		return
	}
	table, err := catalog.Table(u.state())
	u.check(err)
	var orders [storeCount][]*catalog.Blob
	var surplus []catalog.BlobName
	sites, first := u.availability().Sites, u.world.random.IntN(storeCount)
	for _, d := range backlog {
		u.prove(d.Blob)
		want := wants(d, table, sites, urgent)
		if want == [2]int{} {
			surplus = append(surplus, d.BlobName)
		}
		for i := range table {
			s := table[(first+i)%storeCount]
			holds := slices.ContainsFunc(d.Copies, func(c catalog.Copy) bool { return c.Store == s.ID && !c.Damaged })
			if want[s.Site] > 0 && !holds && s.State == catalog.Up && !s.Full && !s.Draining {
				want[s.Site]--
				orders[s.ID-1] = append(orders[s.ID-1], d.Blob)
			}
		}
	}
	if len(surplus) > 0 {
		u.commit(func(tx kv.Txn, env catalog.Env) error { return catalog.Tidy(tx, env, surplus, allAnswer) })
	}
	for i, blobs := range orders {
		if len(blobs) > 0 {
			u.replicate(uint32(i+1), blobs)
		}
	}
}

// allAnswer takes every store to have answered, so the catalog's own knowledge must be enough.
func allAnswer(catalog.Copy) bool { return true }

// prove has a blob's unproven copies read through.
func (u *upkeep) prove(b *catalog.Blob) {
	for _, c := range b.Copies {
		if !c.Unproven {
			continue
		}
		u.command(c.Store, func(s *store) func() {
			readings := []catalog.Reading{{BlobName: b.BlobName, Copy: c, Intact: s.has(b, c.Serial)}}
			return func() { u.commit(func(tx kv.Txn, env catalog.Env) error { return catalog.Prove(tx, env, readings) }) }
		})
	}
}

func (u *upkeep) replicate(id uint32, blobs []*catalog.Blob) {
	u.command(id, func(s *store) func() {
		var receipts []*wire.Receipt
		for _, b := range blobs {
			if receipt := s.replicate(b); receipt != nil {
				receipts = append(receipts, receipt)
			}
		}
		return func() {
			u.commit(func(tx kv.Txn, env catalog.Env) error {
				_, err := catalog.AddCopies(tx, env, receipts, allAnswer)
				return err
			})
		}
	})
}

// wants returns how many more copies a blob should have at each site.
func wants(d catalog.QueueEntry, table []*catalog.Store, sites wire.Sites, urgent bool) (want [2]int) {
	for site := range want {
		want[site] = d.Lacks(sites, site, urgent || d.Inline != 0, func(id uint32) (string, bool) {
			return table[id-1].Machine(), table[id-1].State == catalog.Up
		})
	}
	return want
}
