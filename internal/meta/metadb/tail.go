package metadb

import (
	"slices"
	"sort"

	"github.com/twinfs/twinfs/internal/meta/metadb/journal"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The tail is the end of the history, in memory.
type tail struct {
	before  uint64 // the record before the first entry
	dropped int    // bytes of all the entries that have left the front
	entries []entry
}

type entry struct {
	record  *wire.Record
	total   int           // bytes up to and including this record
	decided chan struct{} // closed when it is committed or cut; nil unless someone waits
}

func (t *tail) last() uint64 { return t.before + uint64(len(t.entries)) }

func (t *tail) at(seq uint64) *entry { return &t.entries[seq-t.before-1] }

func (t *tail) total(seq uint64) int {
	if seq == t.before {
		return t.dropped
	}
	return t.at(seq).total
}

// bytes returns the size of the records in (after, through].
func (t *tail) bytes(after, through uint64) int { return t.total(through) - t.total(after) }

func (t *tail) push(r *wire.Record) {
	t.entries = append(t.entries, entry{record: r, total: t.total(t.last()) + journal.Size(r)})
}

// records returns those in [from, through], and no more once they reach maxBytes.
func (t *tail) records(from, through uint64, maxBytes int) []*wire.Record {
	if from <= t.before || from > through {
		return nil
	}
	n := 1 + sort.Search(int(through-from), func(i int) bool { return t.bytes(from-1, from+uint64(i)) >= maxBytes })
	records := make([]*wire.Record, n)
	for i := range records {
		records[i] = t.at(from + uint64(i)).record
	}
	return records
}

// wake wakes those who wait for the records in (after, through].
func (t *tail) wake(after, through uint64) {
	for seq := after + 1; seq <= through; seq++ {
		if e := t.at(seq); e.decided != nil {
			close(e.decided)
			e.decided = nil
		}
	}
}

func (t *tail) cut(after uint64) {
	t.wake(after, t.last())
	t.entries = slices.Delete(t.entries, int(after-t.before), len(t.entries))
}

// trim drops all but keepBytes of the records through the given one.
func (t *tail) trim(through uint64, keepBytes int) {
	for t.bytes(t.before, through) > keepBytes {
		t.dropped = t.entries[0].total
		t.entries[0] = entry{}
		t.entries = t.entries[1:]
		t.before++
	}
}

// epochs lists the first record of each epoch. Its methods never change what an
// earlier copy holds.
type epochs []*wire.Position

// through returns the epochs that had begun by seq.
func (e epochs) through(seq uint64) epochs {
	for len(e) > 0 && e[len(e)-1].Seq > seq {
		e = e[:len(e)-1]
	}
	return e
}

// of returns a record's epoch, or zero for the beginning.
func (e epochs) of(seq uint64) uint64 {
	e = e.through(seq)
	if len(e) > 0 {
		return e[len(e)-1].Epoch
	}
	return 0
}

// with returns the epochs of the history that r extends.
func (e epochs) with(r *wire.Record) epochs {
	if len(e) > 0 && e[len(e)-1].Epoch == r.Epoch {
		return e
	}
	return append(slices.Clip(e), &wire.Position{Epoch: r.Epoch, Seq: r.Seq})
}

// describes reports whether e can be the epochs of a history that ends at last.
func (e epochs) describes(last uint64) bool {
	for i, p := range e {
		if p.GetSeq() == 0 || p.Seq > last || i > 0 && (p.Epoch <= e[i-1].Epoch || p.Seq <= e[i-1].Seq) {
			return false
		}
	}
	return (len(e) == 0) == (last == 0)
}
