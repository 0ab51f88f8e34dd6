package kv

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
)

// Most of what a save reads is what the last one read: its session, its user, its directory and those above, and its stores.
// So a speculation may keep what it has worked out from such keys as a finding, for later ones to use.
//
//  1. A speculation calls Find, which has nothing, and so has the rule do its work on the snapshot.
//  2. In that speculation's turn, none of the keys has been written since. The finding is kept, and its keys are watched.
//  3. Later speculations take it, if their snapshots are no older and no watched key of it has been written.
//  4. In their turns that must still be so.
//
// A finding therefore says just what the keys would. See journal/466-moulds.md.
//
// Some keys are written often, in parts that few transactions look at. Each such write would have most of the queue run again.
// So a rule may give an Excuse, which step 4 then asks. See journal/620-runs-ahead-that-stand.md.

const (
	// findingsRoom bounds their memory. When it is full they are all forgotten, and those in use are found again.
	findingsRoom = 128 << 20
	// These are about what a finding takes besides the values that it has read, and what each of its keys does.
	perFinding, perWatch = 1024, 64
)

// Findings keeps them. Speculations on any goroutine read it, and the Written that it belongs to changes it.
type Findings struct {
	byName sync.Map            // Hash → *finding
	byKey  map[Hash][]*finding // that have read it
	size   int
}

type finding struct {
	state atomic.Uint32
	name  Hash
	value any
	asOf  uint64 // the last record of the snapshot that it was worked out from
	reads []Hash
	size  int
}

// An Excuse knows what one transaction has taken from a finding.
type Excuse interface {
	// Holds reports whether the transaction would do just the same, if it had the present keys in place of what was found.
	Holds(found any, present Reader) bool
}

// A use is a speculation's reliance on a finding. Its excuse may be nil.
type use struct {
	*finding
	excuse Excuse
}

// The states of a finding, in order.
const (
	isNew = iota
	isKept
	hasEnded
)

// NameOf returns a name for Find. kind tells one rule's findings from another's.
func NameOf(kind byte, a, b, c uint64) Hash {
	name := [25]byte{24: kind}
	binary.LittleEndian.PutUint64(name[0:], a)
	binary.LittleEndian.PutUint64(name[8:], b)
	binary.LittleEndian.PutUint64(name[16:], c)
	return HashOf(name[:])
}

// Find returns what work finds out from the keys, now or in an earlier speculation, and says which. Nobody may change the result.
// It returns nil if r is not part of a speculation, or if work does, and the caller must then read for itself.
//
// Names may collide, so fits says whether an earlier result is for the same question. work must not scan. A transaction
// that writes any key which work has read cannot be run ahead.
func Find[T any](r Reader, name Hash, fits func(*T) bool, work func(Reader) *T) (_ *T, earlier bool) {
	return FindExcused(r, name, nil, fits, work)
}

// FindExcused is Find for a speculation that may stand even if the keys are written before its turn.
func FindExcused[T any](r Reader, name Hash, excuse Excuse, fits func(*T) bool, work func(Reader) *T) (_ *T, earlier bool) {
	draft := draftOf(r)
	if draft == nil || draft.speculation == nil {
		return nil, false
	}
	s := draft.speculation
	if f := s.known.standing(name, s.asOf); f != nil {
		if value, ok := f.value.(*T); ok && fits(value) {
			s.findings = append(s.findings, use{f, excuse})
			return value, true
		}
	}
	search := search{s, &finding{name: name, asOf: s.asOf, size: perFinding}}
	value := work(search)
	if value != nil {
		search.value = value
		s.findings = append(s.findings, use{search.finding, excuse})
	}
	return value, false
}

// A search is the Reader of a finding that is being worked out.
type search struct {
	speculation *Speculation
	*finding
}

// Get returns a copy. The snapshot's value may be part of a whole record, which the finding would keep in memory uncounted.
func (s search) Get(key []byte) ([]byte, bool) {
	value, ok := s.speculation.snapshot.Get(key)
	if hash := HashOf(key); !slices.Contains(s.reads, hash) {
		s.reads, s.size = append(s.reads, hash), s.size+perWatch+len(value)
	}
	return slices.Clone(value), ok
}

func (s search) Peek(key []byte) ([]byte, bool) { return s.Get(key) }

func (s search) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	(*watched)(s.speculation).Scan(lo, hi, visit)
}

// standing returns a finding that is true of a snapshot, or nil. A finding ends before any snapshot has the write that ends it.
func (k *Findings) standing(name Hash, asOf uint64) *finding {
	if kept, ok := k.byName.Load(name); ok {
		if f := kept.(*finding); f.asOf <= asOf && f.state.Load() == isKept {
			return f
		}
	}
	return nil
}

// keep is for a new finding that is still true.
func (w *Written) keep(f *finding) {
	k := &w.Findings
	if k.size+f.size > findingsRoom {
		w.forgetFindings()
	}
	if k.size += f.size; k.byKey == nil {
		k.byKey = map[Hash][]*finding{}
	}
	for _, hash := range f.reads {
		slot, _ := w.slot(hash)
		slot.watched, k.byKey[hash] = true, append(k.byKey[hash], f)
	}
	f.state.Store(isKept)
	k.byName.Store(f.name, f)
}

// end ends the findings that have read a key.
func (k *Findings) end(hash Hash) {
	for _, f := range k.byKey[hash] {
		f.state.Store(hasEnded)
	}
	delete(k.byKey, hash)
}

func (w *Written) forgetFindings() {
	k := &w.Findings
	k.byName.Clear()
	for hash := range k.byKey {
		slot, _ := w.slot(hash)
		slot.watched = false
		k.end(hash)
	}
	k.byKey, k.size = nil, 0
}

// vouchFor reports whether a speculation's findings are true or excused in its turn, and keeps the new ones that are true.
// One that has ended may only have been forgotten, so the table has the last word.
func (w *Written) vouchFor(s *Speculation, present Reader) bool {
	for _, f := range s.findings {
		switch state := f.state.Load(); {
		case state == isKept:
		case w.AnySince(s.asOf, f.reads):
			if f.excuse == nil || !f.excuse.Holds(f.value, present) {
				return false
			}
		case state == isNew:
			w.keep(f.finding)
		}
	}
	return true
}
