package leases

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Callbacks end with their primary, but what clients have cached need not. Each record lists the subjects that it touched, and
// each renewal names a record up to which the client has heard every recall. The next primary grants a callback
// again if no later record has touched its subject. See journal/511-caches-outlive-a-failover.md.
const (
	trailBits = 18
	maxReigns = 16
)

// A Trail is a server's memory of the subjects that its journal's last records touched, whoever was primary. It may take a
// subject for newer than it is, but never for older. It is safe for concurrent use, and its lock is the last in any order.
type Trail struct {
	mu      sync.Mutex
	written *kv.Written
	// It has seen every record after floor, and up to the last reign's.
	floor  uint64
	reigns []*wire.Heard // the last record of each primary, oldest first
}

// NewTrail returns the Trail of a server that has just started.
func NewTrail() *Trail { return &Trail{written: kv.NewWritten(trailBits)} }

func keyOf(s wire.Subject) (key [8]byte) {
	binary.LittleEndian.PutUint64(key[:], uint64(s))
	return key
}

// Note is told of all that is appended to the journal, and of the epoch in which that ended before.
func (t *Trail) Note(endedIn uint64, records []*wire.Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last().GetEpoch() != endedIn { // another server's state has replaced the journal, and may end at the very same number
		t.reigns = nil
	}
	for _, r := range records {
		last := t.last()
		if r.GetTouched() == nil || last == nil || r.GetSeq() != last.GetSeq()+1 { // the journal may have been cut or replaced
			t.floor, t.reigns, last = r.GetSeq(), nil, nil
		}
		if r.GetTouched() == nil {
			continue
		}
		if last.GetEpoch() != r.GetEpoch() || last.GetBoot() != r.GetTouched().GetBoot() {
			last = &wire.Heard{Epoch: r.GetEpoch(), Boot: r.GetTouched().GetBoot()}
			t.reigns = append(t.reigns[max(len(t.reigns)+1-maxReigns, 0):], last)
		}
		last.Seq = r.GetSeq()
		for _, s := range r.GetTouched().GetSubjects() {
			key := keyOf(wire.Subject(s))
			t.written.Note(key[:], r.GetSeq())
		}
	}
}

func (t *Trail) last() *wire.Heard {
	if len(t.reigns) == 0 {
		return nil
	}
	return t.reigns[len(t.reigns)-1]
}

// end returns the last record if it is of the given epoch, and otherwise nil. So does a nil Trail.
func (t *Trail) end(epoch uint64) *wire.Heard {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if last := t.last(); last.GetEpoch() == epoch {
		return last.CloneVT()
	}
	return nil
}

// spans reports whether a record is in this server's history, and the Trail has all from there through another.
func (t *Trail) spans(from *wire.Heard, through uint64) bool {
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	has := func(r *wire.Heard) bool {
		return r.GetEpoch() == from.GetEpoch() && r.GetBoot() == from.GetBoot() && r.GetSeq() >= from.GetSeq()
	}
	return from.GetSeq() >= t.floor && t.last().GetSeq() >= through && slices.ContainsFunc(t.reigns, has)
}

func (t *Trail) touchedSince(s wire.Subject, record uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := keyOf(s)
	return t.written.AnySince(record, []kv.Hash{kv.HashOf(key[:])})
}

// TakeTouched returns the subjects of the changes that have been admitted since it was last called, for their record.
// Those that clients have only been told of ride along. Only the goroutine that calls Admit may call it.
func (t *Table[C]) TakeTouched() (subjects []uint64) {
	subjects, t.touched = slices.Concat(t.touched, t.told.take()), t.touched[:0]
	return subjects
}

// A subjectList has a lock of its own, for which no client queues.
type subjectList struct {
	mu       sync.Mutex
	subjects []uint64
}

func (l *subjectList) add(subjects []wire.Subject) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range subjects {
		l.subjects = append(l.subjects, uint64(s))
	}
}

func (l *subjectList) take() (subjects []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	subjects, l.subjects = l.subjects, nil
	return subjects
}

// canCheck reports whether the table knows all that has changed since a record. One of its own epoch will not do, or a
// client that has lost the right to an answer could have its callbacks again and again.
func (t *Table[C]) canCheck(since *wire.Heard) bool {
	return since.GetEpoch() < t.Epoch && t.Trail.spans(since, t.history.forgotten)
}

// mayGrantAgain is mayGrant for a subject that a client knows up to a record which the table can check.
// The history has the changes that have been admitted, and are not yet in the journal.
func (t *Table[C]) mayGrantAgain(now time.Duration, h *Holder, s wire.Subject, since *wire.Heard) bool {
	_, changed := t.history.last(s)
	return !changed && !s.Drains() && t.mayPromise(now, h, s) && !t.Trail.touchedSince(s, since.GetSeq())
}
