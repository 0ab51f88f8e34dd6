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

const (
	// findingsRoom bounds their memory. When it is full they are all forgotten, and those in use are found again.
	findingsRoom = 128 << 20
	// These are about what a finding takes besides the values that it has read, and what each of its keys does.
	perFinding, perWatch = 1024, 64
)

// Findings keeps them. Speculations on any goroutine read it, and the Written that it belongs to changes it.
type Findings struct {
	byName  sync.Map // Hash → *finding
	watches map[Hash]*watch
	size    int
}

// A watch is on one key, for all the findings that have read it.
type watch struct{ ended atomic.Bool }

type finding struct {
	name    Hash
	value   any
	asOf    uint64 // the last record of the snapshot that it was worked out from
	reads   []Hash
	size    int
	watches []*watch // nil until it is kept
}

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
	draft := draftOf(r)
	if draft == nil || draft.speculation == nil {
		return nil, false
	}
	s := draft.speculation
	if f := s.known.standing(name, s.asOf); f != nil {
		if value, ok := f.value.(*T); ok && fits(value) {
			s.findings = append(s.findings, f)
			return value, true
		}
	}
	search := &search{s, finding{name: name, asOf: s.asOf, size: perFinding}}
	value := work(search)
	if value != nil {
		search.value = value
		s.findings = append(s.findings, new(search.finding))
	}
	return value, false
}

// A search is the Reader of a finding that is being worked out.
type search struct {
	speculation *Speculation
	finding
}

func (s *search) Get(key []byte) ([]byte, bool) {
	value, ok := s.speculation.snapshot.Get(key)
	if hash := HashOf(key); !slices.Contains(s.reads, hash) {
		s.reads, s.size = append(s.reads, hash), s.size+perWatch+len(value)
	}
	return value, ok
}

func (s *search) Peek(key []byte) ([]byte, bool) { return s.Get(key) }

func (s *search) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	(*watched)(s.speculation).Scan(lo, hi, visit)
}

// standing returns a finding that is true of a snapshot, or nil. A watch ends before any snapshot has the write.
func (k *Findings) standing(name Hash, asOf uint64) *finding {
	if kept, ok := k.byName.Load(name); ok {
		if f := kept.(*finding); f.asOf <= asOf && f.isWatched() {
			return f
		}
	}
	return nil
}

func (f *finding) isWatched() bool {
	return f.watches != nil && !slices.ContainsFunc(f.watches, func(w *watch) bool { return w.ended.Load() })
}

// keep is for a new finding that is still true.
func (k *Findings) keep(f *finding) {
	if k.size+f.size > findingsRoom {
		k.forgetAll()
	}
	k.size += f.size
	if k.watches == nil {
		k.watches = map[Hash]*watch{}
	}
	f.watches = make([]*watch, len(f.reads))
	for i, hash := range f.reads {
		if f.watches[i] = k.watches[hash]; f.watches[i] == nil {
			f.watches[i] = new(watch)
			k.watches[hash] = f.watches[i]
		}
	}
	k.byName.Store(f.name, f)
}

func (k *Findings) noteWrite(hash Hash) {
	if w := k.watches[hash]; w != nil {
		w.ended.Store(true)
		delete(k.watches, hash)
	}
}

func (k *Findings) forgetAll() {
	k.byName.Clear()
	for _, w := range k.watches {
		w.ended.Store(true)
	}
	k.watches, k.size = nil, 0
}

// vouchFor reports whether a speculation's findings are true in its turn, and keeps the new ones that are.
// One whose watches have ended may only have been forgotten, so the table has the last word.
func (w *Written) vouchFor(s *Speculation) bool {
	for _, f := range s.findings {
		switch {
		case f.isWatched():
		case w.AnySince(s.asOf, f.reads):
			return false
		case f.watches == nil:
			w.Findings.keep(f)
		}
	}
	return true
}
