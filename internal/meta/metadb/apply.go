package metadb

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The applier lets records gather, and gives Pebble only their net effect. Most of
// what a busy journal holds is soon replaced: counters, directories' times, and above
// all the inline contents until they are destaged.
const (
	gatherTime   = 500 * time.Millisecond
	gatherLayers = 4
)

// The applier puts records in Pebble once they are committed and durable.
type applier struct {
	history  *history
	db       *engine.Engine
	lifetime *engine.Lifetime
	// recentBytes of applied records stay in memory, for followers that lag a little.
	recentBytes int
	net         netEffect
	deleted     atomic.Uint64 // keys, since the start
}

// step applies one batch.
func (a *applier) step() (more bool, err error) {
	h := a.history
	h.rosters.makeAsked(h)
	h.mu.Lock()
	through := min(h.committed, h.durable)
	if n := len(h.overlay); n > gatherLayers+1 {
		through = min(through, h.overlay[n-2-gatherLayers].after)
	}
	records := h.tail.records(h.base.seq+1, through, h.gatherBytes)
	h.mu.Unlock()
	if records == nil {
		return false, nil
	}
	if err := a.apply(records); err != nil {
		return false, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.gathered(), nil
}

// apply puts the records that follow the base in Pebble, with their position.
func (a *applier) apply(records []*wire.Record) error {
	h := a.history
	h.mu.Lock()
	old := h.base.position
	p := position{era: old.era, seq: records[len(records)-1].Seq, retained: h.retained}
	begun, committed, durable := h.epochs.through(p.seq), h.committed, h.durable
	h.mu.Unlock()
	// Nothing can be taken back out of Pebble, and a restart replays only what follows its position.
	if first := records[0].Seq; first != old.seq+1 || p.seq > min(committed, durable) {
		return invariant.Errorf("applying records %d to %d after %d, with %d committed and %d durable", first, p.seq, old.seq, committed, durable)
	}

	net := &a.net
	defer net.reset()
	for _, r := range records {
		if err := net.add(r.Changes); err != nil {
			return invariant.Errorf("record %d has changed since it was appended: %v", r.Seq, err)
		}
	}
	// A batch that has no index fails only when it is committed.
	batch := a.db.NewBatchWithSize(net.settle() + 256)
	defer batch.Close()
	names, numbers := enrolment{rosters: &h.rosters}, tenancy{rows: h.rows, at: p}
	net.each(func(key, value []byte) {
		if !kv.IsSeldomRead(key) {
			h.rows.apply(key, value, p)
		}
		if value == nil {
			_ = batch.Delete(key, nil)
			a.deleted.Add(1)
		} else {
			names.add(key)
			numbers.add(key)
			_ = batch.Set(key, value, nil)
		}
	})
	numbers.flush()
	_ = batch.Set(positionKey, p.encode(), nil)
	if begun[len(begun)-1].Seq > old.seq {
		_ = batch.Set(epochsKey, begun.encode(), nil)
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}

	next := newBase(a.db, a.lifetime, p)
	h.mu.Lock()
	previous := h.setBase(next)
	h.overlay = h.overlay.without(p.seq)
	h.tail.trim(p.seq, a.recentBytes)
	if h.synced < h.durable {
		h.wakeWriter.Notify()
	}
	h.mu.Unlock()
	previous.release()
	return nil
}
