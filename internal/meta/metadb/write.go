package metadb

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
	"github.com/twinfs/twinfs/internal/meta/metadb/journal"
)

// Limits on one batch.
const (
	writeBytes = 4 << 20
	applyBytes = 1 << 20
)

// maxBacklogBytes of committed records may wait for Pebble before Synced is held.
const maxBacklogBytes = 64 << 20

// The writer owns the journal's new end.
type writer struct {
	history    *history
	journal    *journal.Journal
	lifetime   *engine.Lifetime
	batchBytes int
	onSynced   func()
	onWritten  func(bytes int)

	syncs, syncNanos, lastSyncNanos atomic.Uint64

	mu     sync.Mutex
	marked uint64 // the commit mark in the journal
}

// step writes one batch. Records that arrive during one sync share the next.
func (w *writer) step() (more bool, err error) {
	h := w.history
	if more, err = w.write(); err != nil {
		return false, err
	}
	h.mu.Lock()
	backlog := h.tail.bytes(h.base.seq, min(h.committed, h.durable))
	rises := h.synced < h.durable && backlog <= maxBacklogBytes && w.lifetime.Err() == nil
	if rises {
		h.synced = h.durable
	}
	h.mu.Unlock()
	if rises {
		w.onSynced()
	}
	return more, nil
}

// writeAll makes every record durable without waiting for the writer, which may
// be in OnSynced, waiting for a lock that the caller holds.
func (w *writer) writeAll() (err error) {
	defer w.history.wakeWriter.Notify()
	for more := true; more && err == nil; {
		more, err = w.write()
	}
	return err
}

// write puts the next records and the commit mark in the journal. A mark alone is
// not worth a sync.
func (w *writer) write() (more bool, err error) {
	h := w.history
	w.mu.Lock()
	defer w.mu.Unlock()
	h.mu.Lock()
	records := h.tail.records(h.durable+1, h.tail.last(), w.batchBytes)
	end := h.durable + uint64(len(records))
	commit, more, err := min(h.committed, end), end < h.tail.last(), w.lifetime.Err()
	h.mu.Unlock()
	if err != nil || len(records) == 0 && commit == w.marked {
		return false, err
	}

	start := time.Now()
	if err := w.journal.Write(records, commit); err != nil {
		return false, w.lifetime.Stop(err)
	}
	w.marked = commit
	if len(records) == 0 {
		return false, nil
	}
	if err := w.journal.Sync(); err != nil {
		return false, w.lifetime.Stop(err)
	}
	w.syncs.Add(1)
	took := uint64(time.Since(start))
	w.syncNanos.Add(took)
	w.lastSyncNanos.Store(took)

	h.mu.Lock()
	defer h.mu.Unlock()
	w.onWritten(h.tail.bytes(h.durable, end))
	h.durable = end
	if h.gathered() {
		h.wakeApplier.Notify()
	}
	return more, nil
}

// cut durably drops the records after the given one, none of which may be committed.
func (w *writer) cut(after uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, last := w.history.Last()
	switch committed, err := w.history.Committed(), w.lifetime.Err(); {
	case err != nil || after >= last:
		return err
	case after < committed:
		return invariant.Errorf("cannot cut after record %d: %d is committed", after, committed)
	}
	if err := w.journal.Cut(after); err != nil {
		return w.lifetime.Stop(err)
	}
	w.history.cut(after)
	return nil
}

// finish writes all records, and then an empty batch that vouches for them, so that damage to the last is noticed.
func (w *writer) finish() error {
	if err := w.writeAll(); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.journal.Write(nil, w.marked)
	if err == nil {
		err = w.journal.Sync()
	}
	if err != nil {
		w.lifetime.Stop(err)
	}
	return err
}
