package ledger

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync/atomic"
)

const (
	maxRowBytes = 512
	// There is a slot for each this many bytes of Options.CacheBytes.
	bytesPerSlot = 2048
	// maxSlots bounds the collector's work: rows are on the heap, and blocks are not.
	maxSlots = 1 << 18
)

// rows remembers what Pebble holds for recently used keys, and which it lacks. A
// look-up in Pebble takes microseconds even from memory, and most of a request's
// are of a few keys: its credential, its session, its directory.
//
// Each key has one slot, which notes the last record that wrote to any of the slot's
// keys. A row serves a snapshot if no such record lies between the two. So nothing
// takes a lock, and a row that a slow reader stores late is simply not believed.
type rows []rowSlot

type rowSlot struct {
	written atomic.Uint64
	row     atomic.Pointer[row]
	used    atomic.Bool // the row has served since another was last offered
}

type row struct {
	key   []byte
	value []byte // nil if there is none
	asOf  uint64
}

func newRows(cacheBytes int64) rows {
	return make(rows, min(max(cacheBytes/bytesPerSlot, 16), maxSlots))
}

func (r rows) slot(key []byte) *rowSlot { return &r[maphash.Bytes(hashSeed, key)%uint64(len(r))] }

// find returns the key's row as of a record, or nil.
func (s *rowSlot) find(key []byte, seq uint64) *row {
	found := s.row.Load()
	if found == nil || !bytes.Equal(found.key, key) || s.written.Load() > min(seq, found.asOf) {
		return nil
	}
	// An absent key is as a rule asked for twice: ahead of its change, and by it.
	if found.value != nil && !s.used.Load() {
		s.used.Store(true)
	}
	return found
}

// offer is keep, except that a row in use gets a second chance. Otherwise files that
// are each read once would push out the directories above them.
func (s *rowSlot) offer(key, value []byte, seq uint64) []byte {
	if s.used.Swap(false) {
		return bytes.Clone(value)
	}
	return s.keep(key, value, seq)
}

// keep remembers a key's value as of a record, if it is small, and returns a copy.
func (s *rowSlot) keep(key, value []byte, seq uint64) []byte {
	both := slices.Concat(key, value)
	if value != nil {
		value = both[len(key):len(both):len(both)]
	}
	if len(both) <= maxRowBytes {
		s.row.Store(&row{key: both[:len(key)], value: value, asOf: seq})
	}
	return value
}

// apply must be called for each change before a snapshot can include it.
func (r rows) apply(key, value []byte, seq uint64) {
	s := r.slot(key)
	s.written.Store(seq)
	if value != nil && len(key)+len(value) <= maxRowBytes {
		s.keep(key, value, seq)
	} else {
		s.row.Store(nil)
	}
}
