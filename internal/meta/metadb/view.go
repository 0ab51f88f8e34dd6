package metadb

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
)

// A base is a snapshot of Pebble, shared by all the views that begin between one
// applied batch and the next.
type base struct {
	snapshot *pebble.Snapshot
	position
	holders  atomic.Int64
	lifetime *engine.Lifetime
}

// newBase must be called while nothing else writes the state's keys.
func newBase(db *engine.Engine, lifetime *engine.Lifetime, p position) *base {
	lifetime.Extend()
	b := &base{snapshot: db.NewSnapshot(), position: p, lifetime: lifetime}
	b.holders.Store(1)
	return b
}

// release does nothing if there is no base yet.
func (b *base) release() {
	if b == nil {
		return
	}
	if left := b.holders.Add(-1); left == 0 {
		_ = b.snapshot.Close() // it cannot fail
		b.lifetime.Leave()
	}
}

// A Horizon says which records a view includes.
type Horizon int

const (
	// Committed includes the records that are known to be committed.
	Committed Horizon = iota
	// Latest includes every record.
	Latest
)

// A View is a kv.Reader of the keys as of one record. It is for one goroutine at
// a time, and must be closed.
type View struct {
	history      *history
	base         *base // nil once closed, or if the database had stopped
	overlay      overlay
	epochs       epochs
	seq          uint64
	committed    uint64
	needs        uint64
	cursors      *cursors // nil unless ExpectWalk was called
	forCreations bool
	keysRead     uint64
	err          error
}

// View returns the keys as they are now.
func (h *history) View(horizon Horizon) *View {
	h.mu.Lock()
	defer h.mu.Unlock()
	if horizon == Latest {
		return h.viewAt(h.tail.last())
	}
	return h.viewAt(h.committed)
}

// viewApplied returns a view that is all in Pebble.
func (h *history) viewApplied() *View {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.viewAt(h.base.seq)
}

// viewAt needs mu, and a seq that is not before the base.
func (h *history) viewAt(seq uint64) *View {
	v := &View{history: h, epochs: h.epochs, seq: seq, committed: min(seq, h.committed), err: h.lifetime.Err()}
	if v.err == nil {
		v.base, v.overlay = h.base, h.overlay
		v.base.holders.Add(1)
	}
	return v
}

// Seq returns the newest record that the view includes.
func (v *View) Seq() uint64 { return v.seq }

// Needs returns the newest uncommitted record that Get or Scan has depended on,
// or zero.
func (v *View) Needs() uint64 { return v.needs }

func (v *View) dependOn(found *version) {
	if found.seq > v.committed {
		v.needs = max(v.needs, found.seq)
	}
}

// Get implements kv.Reader.
func (v *View) Get(key []byte) ([]byte, bool) { return v.get(key, v.seq) }

// Peek implements kv.Reader.
func (v *View) Peek(key []byte) ([]byte, bool) { return v.get(key, v.committed) }

func (v *View) get(key []byte, seq uint64) ([]byte, bool) {
	v.keysRead++
	if found := v.overlay.find(key, seq); found != nil {
		v.dependOn(found)
		return found.value, found.value != nil
	}
	if v.base == nil || !kv.ValidKey(key) {
		return nil, false
	}
	if v.cursors != nil {
		return v.seek(key)
	}
	rows, isRow := v.history.rows, !kv.IsSeldomRead(key)
	var absent, worthSeeking bool
	if v.forCreations {
		absent, worthSeeking = v.lacks(key)
	}
	if isRow && !absent {
		if value, known := rows.find(key, v.base.position); known {
			return value, value != nil
		}
	}
	if !v.forCreations {
		absent, worthSeeking = v.lacks(key)
	}
	if absent {
		return nil, false
	}
	value, closer, err := v.base.snapshot.Get(key)
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		if value = nil; worthSeeking {
			v.seekVacancy(key)
		}
		v.history.rosters.noteMiss(key)
	case err != nil:
		v.fail(err)
		return nil, false
	default:
		value = append([]byte{}, value...)
		v.fail(closer.Close())
	}
	if isRow {
		rows.offer(key, value, v.base.position)
	}
	return value, value != nil
}

// ExpectCreations prepares the view for look-ups of names and numbers that are mostly unused. The row of such a key is in a cold bucket, if anywhere.
func (v *View) ExpectCreations() { v.forCreations = true }

// lacks is isVacant, or the word of a roster.
func (v *View) lacks(key []byte) (absent, worthSeeking bool) {
	absent, worthSeeking = v.isVacant(key)
	return absent || v.history.rosters.lack(key, v.base.position), worthSeeking
}

// Scan implements kv.Reader.
func (v *View) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(lo, stateStart) < 0 {
		lo = stateStart
	}
	if v.base == nil || bytes.Compare(lo, hi) >= 0 {
		return
	}
	stored, err := v.base.snapshot.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		v.fail(err)
		return
	}
	defer func() { v.fail(stored.Close()) }()
	recent := v.overlay.scan(lo, hi, v.seq)
	key, found := recent.next()
	for more := stored.First(); more || found != nil && stored.Error() == nil; {
		v.keysRead++
		if more && (found == nil || bytes.Compare(stored.Key(), key) < 0) {
			value, err := stored.ValueAndErr()
			v.fail(err)
			if err != nil || !visit(stored.Key(), notNil(value)) {
				return
			}
			more = stored.Next()
			continue
		}
		v.dependOn(found)
		if found.value != nil && !visit(key, found.value) {
			return
		}
		if more && bytes.Equal(stored.Key(), key) {
			more = stored.Next()
		}
		key, found = recent.next()
	}
}

// notNil keeps an empty value from being taken for a delete.
func notNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

func (v *View) fail(err error) {
	if v.err == nil && err != nil {
		v.err = v.base.lifetime.Blame(err)
	}
}

// Err returns the first error in reading.
func (v *View) Err() error { return v.err }

// Close ends the view. If it returns an error, nothing read may be believed.
func (v *View) Close() error {
	if v.base != nil {
		v.closeCursors()
		v.history.keysViewed.Add(v.keysRead)
		v.base.release()
		v.base, v.overlay = nil, nil
	}
	return v.err
}

// Wait returns once all that the view has depended on is committed, or with
// ErrCut. It may be called after Close.
func (v *View) Wait(ctx context.Context) error {
	if v.needs == 0 {
		return nil
	}
	return v.history.WaitCommitted(ctx, v.epochs.of(v.needs), v.needs)
}

// WaitCommitted returns once a record that has been appended is committed, or
// with ErrCut if it is no longer in the history.
func (h *history) WaitCommitted(ctx context.Context, epoch, seq uint64) error {
	for {
		decided, err := h.watch(epoch, seq)
		if decided == nil {
			return err
		}
		if err := h.lifetime.Await(ctx, decided); err != nil {
			return err
		}
	}
}

// watch returns a record's fate, or else a channel that closes when it has one.
func (h *history) watch(epoch, seq uint64) (<-chan struct{}, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case seq == 0:
		return nil, nil
	case seq > h.tail.last() || h.epochs.of(seq) != epoch:
		return nil, ErrCut
	case seq <= h.committed:
		return nil, nil
	}
	e := h.tail.at(seq)
	if e.decided == nil {
		e.decided = make(chan struct{})
	}
	return e.decided, nil
}
