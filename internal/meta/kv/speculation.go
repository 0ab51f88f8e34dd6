package kv

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/twinfs/twinfs/internal/base/prefetch"
)

// A transaction can be run ahead of its turn, on a snapshot. When its turn comes, its writes are still
// right if nothing that it read has been written since. By that rule alone no two saves could be run ahead together:
//
//  1. Saves A and B both read their user's count of files, which is 7, and both write 8.
//  2. A has its turn.
//  3. B has read a key that A wrote, and must be run again from the start.
//
// So a rule puts each update of such a counter in a Difference. In step 3 only B's Difference is run again,
// which reads 8 and writes 9. If the Difference fails then, as it does at a quota's limit, the
// speculation is given up, and the whole transaction is run in its turn.

// A Difference is the part of a transaction that updates keys which most other transactions update too. It
// may be run a second time, on a later state, so it must keep nothing from one run to the next. The rest of the
// transaction may learn from it only that it succeeded, and what the keys that it wrote now hold.
type Difference func(Txn) error

// Add runs a Difference as part of tx. If the Difference fails, so must the transaction.
func Add(tx Txn, d Difference) error {
	draft := draftOf(tx)
	if draft == nil || draft.speculation == nil {
		return d(tx)
	}
	draft.differences++
	return draft.speculation.add(d)
}

// AddLast is Add for a Difference whose keys the rest of the transaction leaves alone from then on. If the keys are
// warm, a speculation does not run it at all before its turn. That run would only have brought them into memory.
func AddLast(tx Txn, warm bool, d Difference) error {
	draft := draftOf(tx)
	if !warm || draft == nil || draft.speculation == nil {
		return Add(tx, d)
	}
	s := draft.speculation
	draft.differences++
	s.differences = append(s.differences, difference{run: d, unrun: true, reads: len(s.theirReads), writes: len(s.theirWrites)})
	return nil
}

// Foresee tells a speculation of an object that its Differences will touch in its turn. That only saves time.
func Foresee[T any](r Reader, object *T) {
	if draft := draftOf(r); draft != nil && draft.speculation != nil {
		prefetch.Add(draft.speculation.lines, object)
	}
}

// IsSpeculative reports whether a transaction is being run ahead of its turn.
func IsSpeculative(r Reader) bool {
	draft := draftOf(r)
	return draft != nil && draft.speculation != nil
}

// Record returns the number of the record that tx is part of, given the number that the rule was told.
// A rule may use that number only through Record, as a speculation is told a guess.
func Record(tx Txn, told uint64) uint64 {
	switch tx := tx.(type) {
	case *inDifference:
		tx.current().usesRecord = true
	case *Settlement:
		return tx.record
	default:
		if draft := draftOf(tx); draft != nil && draft.speculation != nil {
			draft.speculation.usesRecord = true
		}
	}
	return told
}

// A Hash stands for a key. Two keys that share one cost a needless run, and never a wrong result.
type Hash uint64

// HashOf is the same in every process, so that a simulation can be replayed.
func HashOf(key []byte) Hash { return Hash(xxhash.Sum64(key)) }

// A Speculation is one transaction's run on a snapshot: what it read, and what it wrote.
type Speculation struct {
	snapshot   Reader // nil once the run has ended
	asOf       uint64 // the snapshot's last record
	draft      Draft
	reads      []Hash
	usesRecord bool
	spoiled    bool // the run did something that Settle could not check

	lines *prefetch.List // that its turn will touch; it may be nil

	known    *Findings
	findings []use

	differences []difference
	theirReads  []Hash
	theirWrites []write

	room struct { // for a small save, which then needs no further allocation
		reads       [16]Hash
		findings    [5]use
		differences [6]difference
		theirReads  [12]Hash
		theirWrites [8]write
	}
}

type difference struct {
	run        Difference
	unrun      bool // see AddLast
	usesRecord bool
	// Its reads and writes end here in the speculation's lists, and begin where those of the one before it end.
	reads, writes int
}

// Speculate runs a transaction on a snapshot that ends with record asOf. The transaction should be told that it is part of the next.
// Speculate returns nil if do reports false, or if the run cannot be used: it scanned, wrote a Difference's key outside of that, or wrote a finding's.
// known must belong to the Written that will settle it.
func Speculate(snapshot Reader, asOf uint64, known *Findings, do func(Txn) bool) *Speculation {
	return speculate(snapshot, asOf, known, nil, do)
}

// SpeculateFor is Speculate for a run that another processor will settle. It lists the memory which that will touch.
func SpeculateFor(written *Written, lines *prefetch.List, snapshot Reader, asOf uint64, do func(Txn) bool) *Speculation {
	s := speculate(snapshot, asOf, &written.Findings, lines, do)
	if s == nil || lines == nil {
		return s
	}
	prefetch.Add(lines, s)
	prefetch.AddSlice(lines, s.draft.writes)
	for _, writes := range [...][]write{s.draft.writes, s.theirWrites} {
		for _, w := range writes {
			prefetch.AddSlice(lines, w.key)
			prefetch.AddSlice(lines, w.value)
			slot, _ := written.slot(w.hash)
			prefetch.Add(lines, slot)
		}
	}
	for _, d := range s.differences {
		prefetch.AddFunc(lines, d.run)
	}
	for _, f := range s.findings {
		prefetch.Add(lines, &f.state)
	}
	return s
}

func speculate(snapshot Reader, asOf uint64, known *Findings, lines *prefetch.List, do func(Txn) bool) *Speculation {
	s := &Speculation{snapshot: snapshot, asOf: asOf, known: known, lines: lines}
	s.reads, s.findings, s.differences = s.room.reads[:0], s.room.findings[:0], s.room.differences[:0]
	s.theirReads, s.theirWrites = s.room.theirReads[:0], s.room.theirWrites[:0]
	s.draft = Draft{base: (*watched)(s), speculation: s}
	succeeded := do(&s.draft)
	s.snapshot = nil
	// A Difference that has not reached the outermost draft belongs to a nested transaction that was dropped.
	if !succeeded || s.spoiled || s.draft.differences != len(s.differences) {
		return nil
	}
	for _, w := range s.draft.writes {
		if slices.Contains(s.theirReads, w.hash) {
			return nil
		}
	}
	for _, f := range s.findings {
		isRead := func(w write) bool { return slices.Contains(f.reads, w.hash) }
		if slices.ContainsFunc(s.draft.writes, isRead) || slices.ContainsFunc(s.theirWrites, isRead) {
			return nil
		}
	}
	return s
}

// Size returns about how many bytes of reads and writes the speculation keeps.
func (s *Speculation) Size() int {
	size := s.draft.Size() + 8*len(s.reads)
	for _, w := range s.theirWrites {
		size += len(w.key) + len(w.value)
	}
	for _, f := range s.findings {
		size += 8 * len(f.reads)
	}
	return size
}

func (s *Speculation) add(d Difference) error {
	s.differences = append(s.differences, difference{run: d})
	err := d((*inDifference)(s))
	last := (*inDifference)(s).current()
	last.reads, last.writes = len(s.theirReads), len(s.theirWrites)
	s.spoiled = s.spoiled || err != nil
	return err
}

// get reads the snapshot as the Differences have left it.
func (s *Speculation) get(key []byte, hash Hash) (value []byte, ok, byDifference bool) {
	for i := len(s.theirWrites) - 1; i >= 0; i-- {
		if w := &s.theirWrites[i]; w.hash == hash && bytes.Equal(w.key, key) {
			return w.value, w.value != nil, true
		}
	}
	value, ok = s.snapshot.Get(key)
	return value, ok, false
}

// watched is the Reader under a speculation's drafts.
type watched Speculation

func (w *watched) Get(key []byte) ([]byte, bool) {
	hash := HashOf(key)
	value, ok, byDifference := (*Speculation)(w).get(key, hash)
	if byDifference { // so no Difference so far may come out otherwise
		w.reads = append(w.reads, w.theirReads...)
		w.usesRecord = w.usesRecord || slices.ContainsFunc(w.differences, func(d difference) bool { return d.usesRecord })
	} else {
		w.reads = append(w.reads, hash)
	}
	return value, ok
}

func (w *watched) Peek(key []byte) ([]byte, bool) { return w.Get(key) }

func (w *watched) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	w.spoiled = true
	w.snapshot.Scan(lo, hi, visit)
}

// inDifference is the Txn of a Difference's first run.
type inDifference Speculation

func (t *inDifference) current() *difference { return &t.differences[len(t.differences)-1] }

func (t *inDifference) Get(key []byte) ([]byte, bool) {
	hash := HashOf(key)
	t.note(hash)
	value, ok, _ := (*Speculation)(t).get(key, hash)
	return value, ok
}

// note counts a key as read by the present Difference.
func (t *inDifference) note(hash Hash) {
	from := 0
	if n := len(t.differences); n > 1 {
		from = t.differences[n-2].reads
	}
	if !slices.Contains(t.theirReads[from:], hash) {
		t.theirReads = append(t.theirReads, hash)
	}
}

func (t *inDifference) Peek(key []byte) ([]byte, bool) { return t.Get(key) }

func (t *inDifference) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	(*watched)(t).Scan(lo, hi, visit)
}

func (t *inDifference) Put(key, value []byte) { t.write(newWrite(key, notNil(value))) }

func (t *inDifference) Delete(key []byte) { t.write(newWrite(key, nil)) }

func (t *inDifference) write(w write) {
	t.note(w.hash)
	t.theirWrites = append(t.theirWrites, w)
}

// A Settlement holds a speculation's writes as they are in its turn. It can be used for one after another.
type Settlement struct {
	Draft
	record uint64
}

// Settle reports whether a speculation can stand for a run on the present state, as part of the given record.
// If so, the settlement has just the writes that such a run would make. written must know of every write since the snapshot.
func (t *Settlement) Settle(s *Speculation, present Reader, record uint64, written *Written) bool {
	t.Restart(present)
	t.record = record
	renumbered := record != s.asOf+1
	if !written.vouchFor(s, present) || s.usesRecord && renumbered || written.AnySince(s.asOf, s.reads) {
		return false
	}
	for _, w := range s.draft.writes {
		t.write(w)
	}
	var before difference
	for _, d := range s.differences {
		reads, earlier := s.theirReads[before.reads:d.reads], s.theirReads[:before.reads]
		follows := slices.ContainsFunc(reads, func(h Hash) bool { return slices.Contains(earlier, h) })
		if !d.unrun && !follows && !(d.usesRecord && renumbered) && !written.AnySince(s.asOf, reads) {
			for _, w := range s.theirWrites[before.writes:d.writes] {
				t.write(w)
			}
		} else if d.run(t) != nil {
			return false
		}
		before = d
	}
	return true
}
