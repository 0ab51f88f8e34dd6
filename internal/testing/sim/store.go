package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	storesPerSite = 3
	storeCount    = 2 * storesPerSite
	heartbeat     = 300 * time.Millisecond
)

// A store keeps copies as package store does, with no bytes but their checksum.
type store struct {
	world   *World
	id      uint32
	machine membership.ID // it is cut off when this one is
	shelf
	backup shelf
	keeping

	run  uint64 // counts its power cuts
	boot uint64 // zero while it is down
	life uint64 // zero until it has registered
	full bool
}

// A shelf is a store's disk. A receipt is given only after a sync, so a power cut
// takes nothing from it.
type shelf struct {
	copies []storedCopy // in order of serial
	last   uint64       // the highest serial that it has ever had
	stamp  uint64       // the incarnation in which it last ran
	epoch  uint64

	milestone *wire.Milestone // the last that it has synced
}

type storedCopy struct {
	catalog.BlobName
	serial, size uint64
	checksum     uint32
	rotten       bool
}

func (s shelf) image() shelf {
	s.copies = slices.Clone(s.copies)
	return s
}

func newStore(w *World, i int) *store {
	s := &store{world: w, id: uint32(i + 1), machine: membership.ID(i/storesPerSite*2 + i%storesPerSite%2), boot: 1, life: 1}
	s.member = true
	w.after(w.between(0, heartbeat), s.beat)
	return s
}

func (s *store) name() string { return fmt.Sprint("store", s.id) }
func (s *store) site() int    { return s.machine.Site() }

func (s *store) room() catalog.Room {
	return catalog.Room{Capacity: 1 << 40, Free: 1 << 40, Full: s.full}
}

func (s *store) registration() *wire.RegisterStore {
	return &wire.RegisterStore{Boot: s.boot, Address: s.name() + ":1", LastSerial: s.last, Stamp: s.stamp, Milestone: s.latest, Capacity: 1 << 40, Free: 1 << 40, Full: s.full}
}

// restart has the store register for a new life.
func (s *store) restart() { s.boot, s.life = s.world.random.Uint64()|1, 0 }

// reachable reports whether a machine could talk to the store just now.
func (s *store) reachable(from membership.ID) bool {
	return s.boot != 0 && !s.world.cut[from][s.machine] && !s.world.cut[s.machine][from]
}

// put keeps a new copy, and returns its receipt or nil.
func (s *store) put(name catalog.BlobName, size uint64, checksum uint32) *wire.Receipt {
	if s.life == 0 || s.full {
		return nil
	}
	s.last = max(s.last, s.life<<wire.IncarnationShift) + 1
	s.copies = append(s.copies, storedCopy{BlobName: name, serial: s.last, size: size, checksum: checksum})
	receipt := &wire.Receipt{Ino: name.Ino, Blob: name.ID.Wire(), Size: size, Checksum: checksum, Copy: &wire.Copy{Store: s.id, Serial: s.last}}
	s.world.seal.SealReceipt(receipt)
	return receipt
}

// has reports whether the store can read a copy of b with the given serial, or,
// for serial zero, with any.
func (s *store) has(b *catalog.Blob, serial uint64) bool {
	return slices.ContainsFunc(s.copies, func(c storedCopy) bool {
		return (serial == 0 || c.serial == serial) && c.BlobName == b.BlobName && c.checksum == b.Checksum && !c.rotten
	})
}

// replicate makes a copy from a blob's inline bytes, or from any that it can read.
func (s *store) replicate(b *catalog.Blob) *wire.Receipt {
	readable := func(c catalog.Copy) bool {
		source := s.world.stores[c.Store-1]
		return source.reachable(s.machine) && source.has(b, c.Serial)
	}
	if b.Inline == 0 && !slices.ContainsFunc(b.Copies, readable) {
		return nil
	}
	receipt := s.put(b.BlobName, b.Size, b.Checksum)
	if receipt != nil && b.Inline != 0 {
		s.world.referee.storedOn[b.BlobName] |= 1 << (s.id - 1) // no reply need ever name it
	}
	return receipt
}

func (s *store) list(after, through uint64) (listed []*wire.ListedCopy) {
	for _, c := range s.copies {
		if after < c.serial && c.serial <= through {
			name := &wire.CopyName{Ino: c.Ino, Blob: c.ID.Wire(), Serial: c.serial}
			listed = append(listed, &wire.ListedCopy{Name: name, Size: c.size, Checksum: c.checksum})
		}
	}
	return listed
}

func (s *store) delete(d catalog.Dead) {
	s.copies = slices.DeleteFunc(s.copies, func(c storedCopy) bool { return c.serial == d.Serial })
	s.world.referee.deleted(s, d)
}

// beat tells whoever claims to be primary that the store is there, and now and
// then what its scrub has found.
func (s *store) beat() {
	w := s.world
	w.after(heartbeat, s.beat)
	for _, n := range w.nodes[:W] {
		p := n.process
		if s.boot == 0 || p == nil || p.upkeep == nil {
			continue
		}
		boot, life, room, seen := s.boot, s.life, s.room(), s.latest
		tell := func(do func(*upkeep)) {
			w.carry(s.machine, p.member, func() { p.run(func() { p.inOffice(do) }) })
		}
		answer := func(do func()) {
			w.carry(p.member, s.machine, func() {
				if s.boot == boot && s.life == life {
					do()
				}
			})
		}
		if life == 0 {
			req := s.registration()
			tell(func(u *upkeep) {
				u.register(s, req, func(life uint64, next *wire.Milestone) {
					answer(func() { s.life, s.stamp = life, life; s.learn(req.Milestone, next) })
				})
			})
			continue
		}
		tell(func(u *upkeep) {
			if next := u.heartbeat(s, life, room, seen); next == nil {
				answer(s.restart)
			} else {
				answer(func() { s.learn(seen, next) })
			}
		})
		for _, c := range s.copies {
			if c.rotten && w.chance(0.3) {
				tell(func(u *upkeep) { u.report(s, c) })
			}
		}
	}
}

// upload puts a blob on enough of the stores in a machine's reach to make a save
// safe at the given sites, or on as many as it can.
func (w *World) upload(from membership.ID, sites wire.Sites, name catalog.BlobName, size uint64, checksum uint32) (receipts []*wire.Receipt) {
	var have [2]int
	first := w.random.IntN(storeCount)
	for i := range storeCount {
		s := w.stores[(first+i)%storeCount]
		if !sites.Has(s.site()) || have[s.site()] == 2/sites.Count() || !s.reachable(from) {
			continue
		}
		if receipt := s.put(name, size, checksum); receipt != nil {
			receipts = append(receipts, receipt)
			have[s.site()]++
		}
	}
	return receipts
}

// past is what the stores say of the grid's past.
func (w *World) past() membership.Past {
	past := membership.NoPast
	for _, s := range w.stores {
		switch {
		case s == nil:
		case s.boot == 0:
			past = membership.PastUnknown
		case s.epoch != 0:
			return membership.SomePast
		}
	}
	return past
}

func (w *World) eachStore(what string, indexes []int, do func(*store)) {
	for _, i := range indexes {
		w.notef("%s %s", what, w.keeper(i).name())
		do(w.keeper(i))
	}
}

// KillStores cuts the power of stores, which are numbered from zero, site by site.
func (w *World) KillStores(indexes ...int) {
	w.eachStore("kill", indexes, (*store).powerOff)
}

// StartStores starts the stores that are not running.
func (w *World) StartStores(indexes ...int) {
	w.eachStore("start", indexes, func(s *store) {
		if s.boot == 0 {
			s.restart()
		}
	})
}

// WipeStores kills the stores and empties their disks.
func (w *World) WipeStores(indexes ...int) {
	w.eachStore("wipe", indexes, func(s *store) { s.shelf = shelf{}; s.powerOff() })
}

// BackupStores keeps an image of each store's disk, for RollBackStores.
func (w *World) BackupStores(indexes ...int) {
	w.eachStore("back up", indexes, func(s *store) { s.backup = s.image() })
}

// RollBackStores kills the stores and puts their last backups in place.
func (w *World) RollBackStores(indexes ...int) {
	w.eachStore("roll back", indexes, func(s *store) {
		old := s.backup.image()
		for _, c := range old.copies {
			delete(w.referee.deletions, [2]uint64{uint64(s.id), c.serial}) // an inventory may take it back
		}
		s.shelf = old
		s.powerOff()
	})
}

// FillStores makes the stores refuse new copies, or take them again.
func (w *World) FillStores(full bool, indexes ...int) {
	w.eachStore(fmt.Sprint("set full=", full, " at"), indexes, func(s *store) { s.full = full })
}

// RotStores silently damages about half of the stores' copies.
func (w *World) RotStores(indexes ...int) {
	w.eachStore("rot", indexes, func(s *store) {
		for i := range s.copies {
			s.copies[i].rotten = s.copies[i].rotten || w.chance(0.5)
		}
	})
}
