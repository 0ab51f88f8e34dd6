package metadb

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The history is what a database has in memory: how far each stage has got, and the
// records that lie between Pebble and the end.
//
//	        in Pebble         │         in the tail and the overlay
//	──────────────────────── base ──────── committed ────────── last
//	                          └──────── synced ──── durable ─────┘
type history struct {
	lifetime *engine.Lifetime
	rows     rows
	rosters  rosters
	// gatherBytes of records are worth a batch in Pebble.
	gatherBytes             int
	wakeWriter, wakeApplier wait.Notifier
	keysViewed              atomic.Uint64

	mu        sync.Mutex
	base      *base   // Pebble as of the applied record
	overlay   overlay // replaced, never changed in place
	epochs    epochs  // likewise
	tail      tail
	durable   uint64 // synced in the journal
	synced    uint64 // durable, as far as back-pressure lets it be told
	committed uint64
	retained  uint64 // every server has the records up to here
	pins      []*pin
	applied   chan struct{} // closed when base changes; nil unless someone waits
}

// Last returns the end of the history, synced or not.
func (h *history) Last() (epoch, seq uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.epochs.of(h.tail.last()), h.tail.last()
}

// begun returns where each epoch began.
func (h *history) begun() epochs {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.epochs
}

// Synced returns how far the history is durable. It is held back while too much
// waits to be applied, which slows the primary to this server's pace.
func (h *history) Synced() uint64 { return h.locked(&h.synced) }

// Committed returns how far the history is known to be committed. A restart may
// lower it.
func (h *history) Committed() uint64 { return h.locked(&h.committed) }

// Retained returns the highest value given to Retain. A restart may lower it.
func (h *history) Retained() uint64 { return h.locked(&h.retained) }

func (h *history) locked(field *uint64) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return *field
}

// Epochs returns the first record of every epoch in the history. The positions
// must not be changed.
func (h *history) Epochs() []*wire.Position {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.epochs)
}

// Append adds records after Last. Views see them on return, and they are synced
// in the background. They must not be changed afterwards. A record that is out
// of order or malformed stops the database.
func (h *history) Append(records []*wire.Record) {
	for _, r := range records {
		if err := h.add(r); err != nil {
			h.lifetime.Stop(err)
			return
		}
	}
	h.wakeWriter.Notify()
}

func (h *history) add(r *wire.Record) error {
	h.mu.Lock()
	last := h.tail.last()
	epoch, err := h.epochs.of(last), h.lifetime.Err()
	h.overlay = h.overlay.withRoom(last)
	top := h.overlay[0].layer
	h.mu.Unlock()
	if err != nil {
		return err
	}
	if r.Seq != last+1 || r.Epoch < epoch {
		return invariant.Errorf("record %d of epoch %d cannot follow record %d of epoch %d", r.Seq, r.Epoch, last, epoch)
	}
	// No lock is needed: views ignore what is newer than they are.
	if err := top.add(r); err != nil {
		return invariant.Errorf("a malformed record was appended: %v", err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.epochs = h.epochs.with(r)
	h.tail.push(r)
	return nil
}

// Commit notes that the records through seq are committed.
func (h *history) Commit(seq uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	seq = min(seq, h.tail.last())
	if seq <= h.committed {
		return
	}
	h.tail.wake(h.committed, seq)
	h.committed = seq
	h.servePins()
	h.wakeWriter.Notify()
	if h.gathered() {
		h.wakeApplier.Notify()
	}
}

// Recent returns records from memory, starting at from, and no more once they
// reach maxBytes. It returns nil if from is not there. They must not be changed.
func (h *history) Recent(from uint64, maxBytes int) []*wire.Record {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tail.records(from, h.tail.last(), maxBytes)
}

// Retain notes that every server has the records through seq, so that they need
// not be kept for anyone.
func (h *history) Retain(seq uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.retained = max(h.retained, seq)
}

// cut drops the records after the given one.
func (h *history) cut(after uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tail.cut(after)
	h.epochs = h.epochs.through(after)
	h.durable, h.synced = min(h.durable, after), min(h.synced, after)
	// Open views still read the old layers, so the survivors get new ones.
	h.overlay = nil
	for _, r := range h.tail.records(h.base.seq+1, after, h.tail.bytes(h.base.seq, after)) {
		h.overlay = h.overlay.withRoom(r.Seq - 1)
		_ = h.overlay[0].add(r) // it was accepted before
	}
}

// restart makes it a history that ends at a base, with all of it committed.
func (h *history) restart(next *base, begun epochs) {
	h.mu.Lock()
	previous := h.setBase(next)
	h.overlay, h.epochs, h.tail = nil, begun, tail{before: next.seq}
	h.durable, h.synced, h.committed, h.retained = next.seq, next.seq, next.seq, next.retained
	h.servePins()
	h.mu.Unlock()
	previous.release()
}

// position returns which state Pebble holds, with what is now retained.
func (h *history) position() position {
	h.mu.Lock()
	defer h.mu.Unlock()
	return position{era: h.base.era, seq: h.base.seq, retained: h.retained}
}

// unapplied returns the end of the history, and the records that Pebble lacks.
func (h *history) unapplied() (end position, records []*wire.Record) {
	h.mu.Lock()
	defer h.mu.Unlock()
	end = position{era: h.base.era, seq: h.tail.last()}
	return end, h.tail.records(h.base.seq+1, end.seq, math.MaxInt)
}

// close gives up the base. It is for a database that has stopped, so that no view can begin.
func (h *history) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.base.release()
}

// gathered reports whether the applier should not wait for its next tick. It needs mu.
func (h *history) gathered() bool {
	through := min(h.committed, h.durable)
	return through > h.base.seq && (h.applied != nil || h.tail.bytes(h.base.seq, through) >= h.gatherBytes ||
		len(h.overlay) > gatherLayers && h.overlay[len(h.overlay)-1-gatherLayers].after <= through)
}

// setBase needs mu. The caller must release the base that it returns.
func (h *history) setBase(next *base) (previous *base) {
	previous, h.base = h.base, next
	if h.applied != nil {
		close(h.applied)
		h.applied = nil
	}
	return previous
}

// waitApplied returns once Pebble has all that was committed when it was called.
func (h *history) waitApplied(ctx context.Context) error {
	for target := h.Committed(); ; {
		h.mu.Lock()
		if h.base.seq >= min(target, h.committed) {
			h.mu.Unlock()
			return nil
		}
		if h.applied == nil {
			h.applied = make(chan struct{})
		}
		applied := h.applied
		h.mu.Unlock()
		h.wakeApplier.Notify()
		if err := h.lifetime.Await(ctx, applied); err != nil {
			return err
		}
	}
}
