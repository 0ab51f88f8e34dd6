package catalog

import (
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/wire"
)

// Store is a row in the table of stores.
type Store struct {
	ID      uint32
	Name    string
	Site    int
	Address string
	Life    uint64
	Room

	Down     bool // silent
	Gone     bool // silent for so long that its copies are given up
	Draining bool
	Removed  bool // gone by an operator's word, and not taken back without it

	// Floor is the serial at or below which only spared uploads can be committed.
	// It never falls.
	Floor uint64
	// Swept is the serial through which its disk has been compared with the index.
	Swept uint64

	boot   uint64
	erased uint64 // a disk that has made fewer writes than this has copies that were deleted
	lost   []Span // serials that it came back without
	survey Span   // serials whose blobs have yet to learn of a change in its state
}

// Room is how much a store can take.
type Room struct {
	Capacity, Free uint64
	Full           bool
}

// Surveying reports whether Survey has work to do.
func (s *Store) Surveying() bool { return s.survey.After < s.survey.Through }

// troubled reports whether a blob's record may say too much of a copy here.
func (s *Store) troubled() bool { return s.Down && !s.Gone || s.Surveying() }

func (s *Store) hasLost(serial uint64) bool {
	return s.Gone || slices.ContainsFunc(s.lost, func(l Span) bool { return l.After < serial && serial <= l.Through })
}

func (s *Store) resurvey(span Span) {
	if s.Surveying() {
		span = Span{min(span.After, s.survey.After), max(span.Through, s.survey.Through)}
	}
	s.survey = span
}

var everything = Span{0, math.MaxUint64}

// Info returns what clients know of the store.
func (s *Store) Info() *wire.StoreInfo {
	info := &wire.StoreInfo{
		Id: s.ID, Name: s.Name, Site: uint32(s.Site), Address: s.Address,
		Capacity: s.Capacity, Free: s.Free, Full: s.Full,
	}
	switch {
	case s.Gone:
		info.State = wire.StoreInfo_GONE
	case s.Down:
		info.State = wire.StoreInfo_DOWN
	case s.Draining:
		info.State = wire.StoreInfo_DRAINING
	}
	return info
}

func (s *Store) encode() []byte {
	v := appendUints(newValue(128), uint64(s.ID), uint64(s.Site), s.Life, s.boot, s.Capacity, s.Free,
		s.Floor, s.Swept, s.erased, s.survey.After, s.survey.Through,
		packBits(s.Full, s.Down, s.Gone, s.Draining, s.Removed), uint64(len(s.lost)))
	for _, l := range s.lost {
		v = appendUints(v, l.After, l.Through)
	}
	return appendString(appendString(v, s.Name), s.Address)
}

func (d *decoder) store() *Store {
	s := &Store{ID: uint32(d.upTo(math.MaxUint32)), Site: int(d.upTo(1))}
	d.uints(&s.Life, &s.boot, &s.Capacity, &s.Free, &s.Floor, &s.Swept, &s.erased, &s.survey.After, &s.survey.Through)
	d.bits(&s.Full, &s.Down, &s.Gone, &s.Draining, &s.Removed)
	for range d.count() {
		s.lost = append(s.lost, Span{d.Uint(), d.Uint()})
	}
	s.Name, s.Address = string(d.Bytes()), string(d.Bytes())
	return s
}

// store returns a store, or nil if there is none with that number.
func (k *books) store(id uint32) (s *Store) {
	for _, s := range k.stores {
		if s.ID == id {
			return s
		}
	}
	if !k.load(storeKey(id), func(d *decoder) { s = d.store() }) {
		return nil
	}
	k.stores = append(k.stores, s)
	return s
}

func (k *books) eachStore(visit func(*Store)) {
	k.scan(storeKey(0), 1, func(key, value []byte) bool {
		var s *Store
		if k.decode(key, value, func(d *decoder) { s = d.store() }) {
			visit(s)
		}
		return true
	})
}

func (k *books) troubledStores() (n uint64) {
	k.load(troubleKey, func(d *decoder) { n = d.Uint() })
	return n
}

// troubled reports whether any store is. If none is, blobs' records can be
// believed without a look at the table.
func (k *books) troubled() bool { return k.troubledStores() > 0 }

func (k *books) lost(c Copy) bool {
	s := k.store(c.Store)
	return s == nil || s.hasLost(c.Serial)
}

func (k *books) readable(c Copy) bool { return !k.lost(c) && !k.store(c.Store).Down }

// alter runs do, which changes a store, and writes the result.
func (k *books) alter(s *Store, do func()) {
	before := s.troubled()
	do()
	if !s.Surveying() {
		s.lost = slices.DeleteFunc(s.lost, func(l Span) bool { return l.Through <= s.Floor })
	}
	k.tx.Put(storeKey(s.ID), s.encode())
	if s.troubled() != before {
		k.tx.Put(troubleKey, appendUints(newValue(4), k.troubledStores()+packBits(!before)-packBits(before)))
	}
}

// changeStore is alter as a call of its own.
func changeStore(tx kv.Txn, id uint32, do func(*books, *Store)) (*Store, error) {
	k := writing(tx)
	s := k.store(id)
	if s == nil {
		return nil, k.noStore(id)
	}
	k.alter(s, func() { do(k, s) })
	return s, k.close()
}

func (k *books) noStore(which any) error {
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
		if !s.Removed {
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

func (k *books) storeNamed(name string) *Store {
	var id uint32
	if !k.load(nameKey(name), func(d *decoder) { id = uint32(d.upTo(math.MaxUint32)) }) {
		return nil
	}
	return k.store(id)
}

// Register begins a store's new life. Whatever serials lie between the last on
// its disk and the new life are lost from this transaction on, be they none,
// as after a restart, or all, as after a wipe.
func Register(tx kv.Txn, name string, site int, req *wire.RegisterStore) (*Store, error) {
	k := writing(tx)
	s := k.storeNamed(name)
	if s == nil {
		s = &Store{ID: 1, Name: name, Site: site}
		k.eachStore(func(other *Store) { s.ID = other.ID + 1 })
	}
	life := max(s.Life, req.LastSerial>>wire.LifeShift) + 1
	switch {
	case s.Removed:
		return nil, wire.Errorf(wire.NotPermitted, "store %s was removed from the grid; `twinfs node add` takes it back", name)
	case s.Site != site || site < 0 || site > 1:
		return nil, wire.Errorf(wire.Invalid, "store %s cannot move to site %d", name, site)
	case life >= 1<<(64-wire.LifeShift):
		return nil, wire.Errorf(wire.OverLimit, "store %s has run out of serials; give it a new name", name)
	}
	if s.Life == 0 {
		tx.Put(nameKey(name), appendUints(newValue(4), uint64(s.ID)))
		if req.LastSerial > 0 {
			KeepStrays(tx, site) // it has copies from a history that this catalog does not know
		}
	}
	k.alter(s, func() {
		s.Address = req.Address
		s.hear(Room{req.Capacity, req.Free, req.Full})
		if s.boot != req.Boot || s.Life == 0 {
			s.boot, s.Life = req.Boot, life
			k.lose(s, Span{req.LastSerial, life << wire.LifeShift})
			if req.LastWrite < s.erased {
				s.Swept = 0
			}
		}
	})
	return s, k.close()
}

func (k *books) lose(s *Store, span Span) {
	s.lost = append(slices.DeleteFunc(s.lost, func(l Span) bool { return l.After >= span.After }), span)
	known := false
	for _, keyOf := range []func(uint32, uint64) []byte{indexKey, spareKey} {
		k.scanSpan(span, func(serial uint64) []byte { return keyOf(s.ID, serial) }, func(_, _ []byte) bool {
			known = true
			return false
		})
	}
	if known {
		s.resurvey(span)
	}
	if known || span.After < s.Floor {
		s.Swept = 0 // an old disk also has copies that were deleted since
	}
}

func (s *Store) hear(room Room) {
	if s.Gone {
		s.Swept = 0 // the sweep takes back the copies that are still of use
	}
	s.Room, s.Down, s.Gone = room, false, false
}

// Heard records a heartbeat from a store in the given life, and takes the store
// back if it was down or gone. It changes nothing if that life is over.
func Heard(tx kv.Txn, id uint32, life uint64, room Room) (*Store, error) {
	return changeStore(tx, id, func(_ *books, s *Store) {
		if s.Life == life && !s.Removed {
			s.hear(room)
		}
	})
}

// MarkDown records that a store is silent.
func MarkDown(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *books, s *Store) { s.Down = true })
}

// GiveUp stops counting on the copies of a store that is down.
func GiveUp(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *books, s *Store) {
		if s.Down && !s.Gone {
			s.Gone = true
			s.resurvey(everything)
		}
	})
}

// Drain has a store's copies moved to others.
func Drain(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *books, s *Store) {
		if !s.Draining {
			s.Draining = true
			s.resurvey(everything)
		}
	})
}

// Remove gives a store up for good.
func Remove(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *books, s *Store) {
		s.Removed, s.Gone, s.Down = true, true, true
		s.resurvey(everything)
	})
}

// Reinstate undoes Drain and Remove.
func Reinstate(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(_ *books, s *Store) {
		if s.Draining {
			s.resurvey(everything)
		}
		s.Draining, s.Removed = false, false
	})
}

// KeepStrays stops all deletion at a site until ReleaseStrays. After a forced
// promotion, what looks abandoned or dead there may belong to files that only
// that site knew of.
func KeepStrays(tx kv.Txn, site int) { tx.Put(keepKey(site), newValue(1)) }

// ReleaseStrays undoes KeepStrays.
func ReleaseStrays(tx kv.Txn, site int) { tx.Delete(keepKey(site)) }

// Kept reports whether KeepStrays is in force.
func Kept(r kv.Reader, site int) bool {
	_, ok := r.Get(keepKey(site))
	return ok
}
