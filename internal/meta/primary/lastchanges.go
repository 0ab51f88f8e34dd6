package primary

import (
	"sync/atomic"
	"time"
)

// lastChanges is when a target was last changed, and when by another stream than that, within one generation.
type lastChanges struct {
	by          uint64
	at, otherAt time.Duration
}

func (l lastChanges) apartFrom(stream uint64) time.Duration {
	if l.by == stream {
		return l.otherAt
	}
	return l.at
}

// A changeTable is a map from hashes to lastChanges. Unlike Go's own, it can say where an entry will be, so that the entry
// can be fetched ahead. Anyone may ask for a home; all else is for one goroutine. The zero changeTable is empty.
type changeTable struct {
	// Each part grows by itself, so that no job waits long for that. It is at most half full.
	parts [1 << partBits]atomic.Pointer[[]changeSlot]
	used  [1 << partBits]int
}

const partBits = 8

type changeSlot struct {
	hash uint64 // zero if the slot is free
	lastChanges
}

func partOf(hash uint64) uint64 { return hash >> (64 - partBits) }

// home returns the slot where the search for a hash begins just now, or nil. It is only to be fetched. A nil table has none.
func (t *changeTable) home(hash uint64) *changeSlot {
	if t == nil {
		return nil
	}
	if slots := t.parts[partOf(hash)].Load(); slots != nil {
		return &(*slots)[hash>>1&uint64(len(*slots)-1)]
	}
	return nil
}

// search returns the slot that has a hash, or else the free one that it would take.
func search(slots []changeSlot, hash uint64) *changeSlot {
	for i := hash >> 1; ; i++ {
		if s := &slots[i&uint64(len(slots)-1)]; s.hash == hash|1 || s.hash == 0 {
			return s
		}
	}
}

// get allows a nil table.
func (t *changeTable) get(hash uint64) (last lastChanges) {
	if t == nil {
		return last
	}
	if slots := t.parts[partOf(hash)].Load(); slots != nil {
		last = search(*slots, hash).lastChanges
	}
	return last
}

// note records a change by a stream.
func (t *changeTable) note(hash, stream uint64, now time.Duration) {
	part := partOf(hash)
	slots := t.parts[part].Load()
	if slots == nil || 2*t.used[part] >= len(*slots) {
		slots = grown(slots)
		t.parts[part].Store(slots)
	}
	s := search(*slots, hash)
	if s.hash == 0 {
		t.used[part]++
	}
	*s = changeSlot{hash | 1, lastChanges{by: stream, at: now, otherAt: s.apartFrom(stream)}}
}

func grown(old *[]changeSlot) *[]changeSlot {
	if old == nil {
		return new(make([]changeSlot, 4))
	}
	slots := make([]changeSlot, 2*len(*old))
	for _, s := range *old {
		if s.hash != 0 {
			*search(slots, s.hash) = s
		}
	}
	return &slots
}
