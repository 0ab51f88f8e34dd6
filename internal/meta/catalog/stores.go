package catalog

import (
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Store is a row in the table of stores.
type Store struct {
	ID      uint32
	Name    string
	Site    int
	Address string
	Room

	State    State
	Draining bool
	// ReadOnly says that a store which is not up still serves reads. Its copies do not
	// count, but are read and copied for as long as a blob has use for them.
	ReadOnly bool
	// See MarkSlow.
	SlowWrites, SlowReads bool

	// Incarnation numbers one run of the store on one disk. A copy's serial begins
	// with the incarnation that made it, so no two disks ever give the same serial.
	Incarnation uint64
	// Compared is the serial through which the index has been compared with the
	// present disk. Copies of earlier incarnations that lie above it are in doubt.
	Compared uint64

	boot uint64 // of the registration that began the incarnation
	// revision rises whenever an inventory or a verdict that is on its way may have
	// become false, so that it can be refused when it arrives.
	revision uint64
	// marked is the serial through which blobs have been told whether it is draining.
	marked uint64

	machine string // empty unless the row is shared, and so never changes
}

// State is whether a store can be counted on.
type State uint8

// The states, from best to worst.
const (
	Up      State = iota
	Down          // silent, or its disk is failing; its copies are expected back
	Gone          // down for so long that its copies are given up
	Removed       // gone by an operator's word, and given no new copies without it
)

// Room is how much a store can take.
type Room struct {
	Capacity, Free uint64
	Full           bool
}

// FirstSerial is below every serial that a store gives, as incarnations start at one.
const FirstSerial = 1 << wire.IncarnationShift

var everything = Span{0, math.MaxUint64}

// Machine names the machine that the store runs on.
func (s *Store) Machine() string {
	if s.machine != "" {
		return s.machine
	}
	return wire.MachineOf(s.Name, s.Address)
}

// Began returns the serial that the present incarnation's copies come after.
func (s *Store) Began() uint64 { return s.Incarnation << wire.IncarnationShift }

// InDoubt reports whether the index may list copies that the disk lacks.
func (s *Store) InDoubt() bool { return s.Compared < s.Began() }

func (s *Store) doubts(serial uint64) bool { return s.Compared < serial && serial <= s.Began() }

// GivenUp reports whether the store's copies are no longer expected to count again.
func (s *Store) GivenUp() bool { return s.State >= Gone }

// Readable reports whether the store is worth asking for a copy's bytes.
func (s *Store) Readable() bool { return s.State == Up || s.ReadOnly }

// Abandoned reports whether the store is taken to hold nothing.
func (s *Store) Abandoned() bool { return s.GivenUp() && !s.ReadOnly }

// Marking reports whether MarkLeaving has work to do.
func (s *Store) Marking() bool { return s.marked < everything.Through }

// troubled reports whether a blob's record may say too much of a copy here.
func (s *Store) troubled() bool { return s.State == Down || s.InDoubt() }

// endIncarnation voids every receipt, inventory and order to delete that the store
// has in flight, and puts in doubt the copies above the given serial. Unless this
// is part of a registration, the store's next heartbeat is told to register.
func (s *Store) endIncarnation(trusted uint64) {
	s.Incarnation, s.boot, s.Compared = s.Incarnation+1, 0, min(s.Compared, trusted)
	s.revision++
}

// Registered reports whether the present incarnation was given to a store. After a restore, one may
// have the same number from a history that was given up.
func (s *Store) Registered() bool { return s.boot != 0 }

// Info returns what clients know of the store.
func (s *Store) Info() *wire.StoreInfo {
	info := &wire.StoreInfo{
		Id: s.ID, Name: s.Name, Site: uint32(s.Site), Address: s.Address,
		Capacity: s.Capacity, Free: s.Free, Full: s.Full, SlowWrites: s.SlowWrites, SlowReads: s.SlowReads,
	}
	switch {
	case s.GivenUp():
		info.State = wire.StoreInfo_GONE
	case s.State == Down:
		info.State = wire.StoreInfo_DOWN
	case s.Draining:
		info.State = wire.StoreInfo_DRAINING
	}
	return info
}

func (s *Store) encode() []byte {
	v := appendUints(newValue(128), uint64(s.ID), uint64(s.Site), uint64(s.State), s.Incarnation, s.Compared,
		s.boot, s.revision, s.marked, s.Capacity, s.Free, packBits(s.Full, s.Draining, s.ReadOnly, s.SlowWrites, s.SlowReads))
	return appendString(appendString(v, s.Name), s.Address)
}

func (d *decoder) store() *Store {
	s := &Store{ID: uint32(d.upTo(math.MaxUint32)), Site: int(d.upTo(1)), State: State(d.upTo(uint64(Removed)))}
	d.uints(&s.Incarnation, &s.Compared, &s.boot, &s.revision, &s.marked, &s.Capacity, &s.Free)
	d.bits(&s.Full, &s.Draining, &s.ReadOnly, &s.SlowWrites, &s.SlowReads)
	s.Name, s.Address = string(d.Bytes()), string(d.Bytes())
	return s
}

// store returns a store, or nil if there is none with that number.
func (k *txnContext) store(id uint32) (s *Store) {
	for _, s := range k.firstStores {
		if s != nil && s.ID == id {
			return s
		}
	}
	if s := k.stores[id]; s != nil {
		return s
	}
	if s = k.loadStore(id); s == nil {
		return nil
	}
	if free := slices.Index(k.firstStores[:], nil); free >= 0 {
		k.firstStores[free] = s
	} else if k.stores == nil {
		k.stores = map[uint32]*Store{id: s}
	} else {
		k.stores[id] = s
	}
	return s
}

func (k *txnContext) loadStore(id uint32) (s *Store) {
	if k.shares {
		fits := func(s *Store) bool { return s.ID == id }
		s, _ = kv.FindExcused(k.r, kv.NameOf('S', uint64(id), 0, 0), k.excuse, fits, func(r kv.Reader) *Store { return sharedStore(r, id) })
	}
	if s == nil && !k.load(storeKey(id), func(d *decoder) { s = d.store() }) {
		return nil
	}
	return s
}

func sharedStore(r kv.Reader, id uint32) *Store {
	s := reading(r).loadStore(id)
	if s != nil {
		s.machine = s.Machine()
	}
	return s
}

func (k *txnContext) eachStore(visit func(*Store)) {
	k.scan(storeKey(0), 1, func(key, value []byte) bool {
		var s *Store
		if k.decode(key, value, func(d *decoder) { s = d.store() }) {
			visit(s)
		}
		return true
	})
}

// available reports whether a copy is known to be on a disk that answers. Only
// such copies make a save safe, or another copy needless.
func (k *txnContext) available(c Copy) bool {
	s := k.store(c.Store)
	return s != nil && s.State == Up && !s.doubts(c.Serial)
}

// alter runs do, which changes a store, and writes the result.
func (k *txnContext) alter(s *Store, do func()) {
	before := *s
	do()
	k.tx.Put(storeKey(s.ID), s.encode())
	k.noteTrouble(&before, s)
	k.noteAlive(s)
}

// changeStore is alter as a call of its own.
func changeStore(tx kv.Txn, id uint32, do func(*txnContext, *Store)) (*Store, error) {
	k := writing(tx)
	s := k.store(id)
	if s == nil {
		return nil, k.noStore(id)
	}
	k.alter(s, func() { do(k, s) })
	return s, k.close()
}

func (k *txnContext) noStore(which any) error {
	if k.err != nil {
		return k.err
	}
	return wire.Errorf(wire.NotFound, "no store %v has ever joined the grid", which)
}

// Stores lists the stores for clients, in order of number. Those that an
// operator has removed are left out.
func Stores(r kv.Reader) (stores []*wire.StoreInfo, err error) {
	k := reading(r)
	k.eachStore(func(s *Store) {
		if s.State != Removed {
			stores = append(stores, s.Info())
		}
	})
	return stores, k.close()
}

// Table returns every store, in order of number.
func Table(r kv.Reader) (stores []*Store, err error) {
	k := reading(r)
	k.eachStore(func(s *Store) { stores = append(stores, s) })
	return stores, k.close()
}

// StoreByID returns one store.
func StoreByID(r kv.Reader, id uint32) (*Store, error) {
	k := reading(r)
	if s := k.store(id); s != nil {
		return s, nil
	}
	return nil, k.noStore(id)
}

// StoreByName returns one store.
func StoreByName(r kv.Reader, name string) (*Store, error) {
	k := reading(r)
	if s := k.storeNamed(name); s != nil {
		return s, nil
	}
	return nil, k.noStore(name)
}

func (k *txnContext) storeNamed(name string) *Store {
	var id uint32
	if !k.load(nameKey(name), func(d *decoder) { id = uint32(d.upTo(math.MaxUint32)) }) {
		return nil
	}
	return k.store(id)
}

// Register begins a store's next incarnation. If its disk bears the stamp of the
// one before, it is that disk or a backup of it, and what was compared up to its
// last serial still holds. Of any other disk nothing is assumed.
func Register(tx kv.Txn, name string, site int, req *wire.RegisterStore) (*Store, error) {
	return register(tx, name, site, req, false)
}

// RegisterForeign is Register for a store that has served a history which this catalog does not know.
// It may have that history's files, and lack copies that it deleted then.
func RegisterForeign(tx kv.Txn, name string, site int, req *wire.RegisterStore) (*Store, error) {
	return register(tx, name, site, req, true)
}

func register(tx kv.Txn, name string, site int, req *wire.RegisterStore, foreign bool) (*Store, error) {
	k := writing(tx)
	s := k.storeNamed(name)
	if s == nil {
		s = &Store{ID: 1, Name: name, Site: site, Compared: FirstSerial, marked: everything.Through}
		k.eachStore(func(other *Store) { s.ID = other.ID + 1 })
	}
	onDisk := max(req.Stamp, req.LastSerial>>wire.IncarnationShift)
	// A removed store that has run since was added again, in the history that a restore or a promotion gave up.
	addedAgain := s.State == Removed && onDisk > s.Incarnation && Kept(tx, s.Site)
	switch {
	case s.State == Removed && !addedAgain:
		return nil, wire.Errorf(wire.NotPermitted,
			"store %s was removed from the grid; `twinfs node add` takes it back, or `twinfs node undrain` if cluster.toml still lists it", name)
	case s.Site != site || site < 0 || site > 1:
		return nil, wire.Errorf(wire.Invalid, "store %s cannot move to site %d", name, site)
	case s.ID == 1 && s.Incarnation == 0 && onDisk > 0 && !Kept(tx, site):
		// The voters have all lost their disks, and began a new grid while the stores were away.
		return nil, wire.Errorf(wire.NotPermitted, "store %s has been in use, but the metadata is new; put the voters' disks back, or restore a backup", name)
	case max(s.Incarnation, onDisk) >= 1<<(63-wire.IncarnationShift):
		return nil, wire.Errorf(wire.OverLimit, "store %s has run out of serials; give it a new name", name)
	}
	if s.Incarnation == 0 {
		tx.Put(nameKey(name), appendUints(newValue(4), uint64(s.ID)))
	}
	if (foreign || onDisk > s.Incarnation) && req.LastSerial > 0 {
		tx.Put(keepKey(site), newValue(1)) // the disk is from a history that this catalog does not know
	}
	k.alter(s, func() {
		if addedAgain {
			s.setDraining(true) // it may have last copies, but only an operator can say that it is here to stay
		}
		s.Address, s.State, s.ReadOnly, s.Room = req.Address, Up, false, Room{req.Capacity, req.Free, req.Full}
		if s.boot == req.Boot && s.boot != 0 {
			return // the same request again
		}
		trusted := uint64(FirstSerial)
		if req.Stamp == s.Incarnation && !foreign {
			trusted = max(trusted, req.LastSerial)
		}
		s.Incarnation = max(s.Incarnation, onDisk)
		s.endIncarnation(trusted)
		s.boot = req.Boot
		if req.LastSerial <= s.Compared && !k.hasEntries(s.ID, Span{s.Compared, s.Began()}) {
			s.Compared = s.Began() // neither side has anything to compare
		}
	})
	return s, k.close()
}

// Heard records a heartbeat from a store in the given incarnation. It changes
// nothing if that one is over, as it is once the store has been given up.
func Heard(tx kv.Txn, id uint32, incarnation uint64, room Room) (*Store, error) {
	return changeStore(tx, id, func(_ *txnContext, s *Store) {
		if s.Incarnation == incarnation && !s.GivenUp() {
			s.State, s.ReadOnly, s.Room = Up, false, room
		}
	})
}

// MarkDown records that a store is silent, or that its disk is failing.
func MarkDown(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *txnContext, s *Store) { s.State = max(s.State, Down) })
}

// SetReadOnly records whether a store that is down or gone still serves reads.
func SetReadOnly(tx kv.Txn, id uint32, readOnly bool) (*Store, error) {
	return changeStore(tx, id, func(_ *txnContext, s *Store) {
		if s.State == Up || s.State == Removed || s.ReadOnly == readOnly {
			return
		}
		s.ReadOnly = readOnly
		if s.GivenUp() {
			s.endIncarnation(0) // it has an inventory again, or has none any longer
		}
	})
}

// GiveUp stops counting on the copies of a store that is down: until it registers
// again, its inventory is taken to be empty, unless its disk can still be read.
func GiveUp(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *txnContext, s *Store) {
		if s.State == Down {
			s.State = Gone
			s.endIncarnation(0)
		}
	})
}

// Remove gives a store up for good.
func Remove(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *txnContext, s *Store) {
		s.State, s.ReadOnly = Removed, false
		s.endIncarnation(0)
	})
}

// Drain has a store's copies moved to others.
func Drain(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *txnContext, s *Store) { s.setDraining(true) })
}

// Reinstate undoes Drain and Remove.
func Reinstate(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *txnContext, s *Store) {
		s.setDraining(false)
		s.State = min(s.State, Gone)
	})
}

func (s *Store) setDraining(draining bool) {
	if s.Draining != draining {
		s.Draining, s.marked = draining, 0
	}
}

// KeepOrphans is for a catalog that may be behind a site's disks, as after a restore
// or a forced promotion. What looks abandoned there may belong to files that it does
// not know, so nothing is deleted until ReleaseOrphans. And the history that it missed
// may have deleted copies, so every inventory is compared again.
func KeepOrphans(tx kv.Txn, site int) {
	tx.Put(keepKey(site), newValue(1))
	k := writing(tx)
	table, _ := Table(tx) // a damaged row is refused wherever it is used
	for _, s := range table {
		if s.Site == site && !s.GivenUp() {
			k.alter(s, func() { s.endIncarnation(FirstSerial) })
		}
	}
}

// Kept reports whether deletion is stopped at a site.
func Kept(r kv.Reader, site int) bool {
	_, ok := r.Get(keepKey(site))
	return ok
}

// StandIn writes a row for s that accepts receipts with serials below FirstSerial.
// A bulk load, whose files have no real contents, makes its saves against such rows.
func StandIn(tx kv.Txn, s *Store) {
	tx.Put(storeKey(s.ID), (&Store{ID: s.ID, Name: s.Name, Site: s.Site, marked: everything.Through}).encode())
}
