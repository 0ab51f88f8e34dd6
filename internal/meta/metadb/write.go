package metadb

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Limits on one batch.
const (
	writeBytes = 4 << 20
	applyBytes = 1 << 20
)

// The applier lets records gather, and gives Pebble only their net effect. Most of
// what a busy journal holds is soon replaced: counters, directories' times, and above
// all the contents that go inline in it until they have settled.
const (
	gatherTime   = 500 * time.Millisecond
	gatherLayers = 4
)

// work repeats a step while it finds something to do, each time that it is woken.
func (l *DB) work(wake wait.Notifier, tick <-chan time.Time, step func() (more bool, err error)) {
	for {
		select {
		case <-l.stopped:
			return
		case <-wake:
		case <-tick:
		}
		more, err := step()
		if err != nil {
			l.stop(err)
			return
		}
		if more {
			wake.Notify()
		}
	}
}

// writeBatch is the writer's step. Records that arrive during one sync share the next.
func (l *DB) writeBatch() (more bool, err error) {
	if more, err = l.write(); err != nil {
		return false, err
	}
	l.mu.Lock()
	backlog := l.tail.bytes(l.base.seq, min(l.committed, l.durable))
	rises := l.synced < l.durable && backlog <= maxBacklogBytes && l.err == nil
	if rises {
		l.synced = l.durable
	}
	l.mu.Unlock()
	if rises {
		l.options.OnSynced()
	}
	return more, nil
}

// writeAll makes every record durable without waiting for the writer, which may
// be in OnSynced, waiting for a lock that the caller holds.
func (l *DB) writeAll() (err error) {
	defer l.wakeWriter.Notify()
	for more := true; more && err == nil; {
		more, err = l.write()
	}
	return err
}

// write puts the next records and the commit mark in the journal. A mark alone is
// not worth a sync.
func (l *DB) write() (more bool, err error) {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	l.mu.Lock()
	records := l.tail.records(l.durable+1, l.tail.last(), min(writeBytes, int(l.options.segmentBytes()/2)))
	end := l.durable + uint64(len(records))
	commit, more, err := min(l.committed, end), end < l.tail.last(), l.err
	l.mu.Unlock()
	if err != nil || len(records) == 0 && commit == l.marked {
		return false, err
	}

	start := time.Now()
	if err := l.journal.Write(records, commit); err != nil {
		return false, l.stop(err)
	}
	l.marked = commit
	if len(records) == 0 {
		return false, nil
	}
	if err := l.journal.Sync(); err != nil {
		return false, l.stop(err)
	}
	l.counters.syncs.Add(1)
	took := uint64(time.Since(start))
	l.counters.syncNanos.Add(took)
	l.counters.lastSyncNanos.Store(took)

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unkeptBytes += l.tail.bytes(l.durable, end); l.unkeptBytes > int(l.options.segmentBytes()/2) {
		l.unkeptBytes, l.lastHalfSegment, l.halfSegmentBegan = 0, time.Since(l.halfSegmentBegan), time.Now()
		l.wakeStoreWorker.Notify()
	}
	if l.durable = end; l.gathered() {
		l.wakeApplier.Notify()
	}
	return more, nil
}

// gathered reports whether the applier should not wait for its next tick. It needs mu.
func (l *DB) gathered() bool {
	through := min(l.committed, l.durable)
	return through > l.base.seq && (l.applied != nil || l.tail.bytes(l.base.seq, through) >= l.options.gatherBytes() ||
		len(l.overlay) > gatherLayers && l.overlay[len(l.overlay)-1-gatherLayers].after <= through)
}

// applyBatch is the applier's step.
func (l *DB) applyBatch() (more bool, err error) {
	l.mu.Lock()
	through := min(l.committed, l.durable)
	if n := len(l.overlay); n > gatherLayers+1 {
		through = min(through, l.overlay[n-2-gatherLayers].after)
	}
	records := l.tail.records(l.base.seq+1, through, l.options.gatherBytes())
	l.mu.Unlock()
	if records == nil {
		return false, nil
	}
	if err := l.apply(records); err != nil {
		return false, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.gathered(), nil
}

// apply puts the records that follow the base in Pebble, with their position.
func (l *DB) apply(records []*wire.Record) error {
	l.mu.Lock()
	old := l.base.position
	p := position{era: old.era, seq: records[len(records)-1].Seq, retained: l.retained}
	begun, committed, durable := l.epochs.through(p.seq), l.committed, l.durable
	l.mu.Unlock()
	// Nothing can be taken back out of Pebble, and a restart replays only what follows its position.
	if first := records[0].Seq; first != old.seq+1 || p.seq > min(committed, durable) {
		return invariant.Errorf("applying records %d to %d after %d, with %d committed and %d durable", first, p.seq, old.seq, committed, durable)
	}

	net := kv.NewDraft(nil)
	net.Reserve(min(64*len(records), gatherLayers*layerVersions))
	for _, r := range records {
		if err := net.Replay(r.Changes); err != nil {
			return invariant.Errorf("record %d has changed since it was appended: %v", r.Seq, err)
		}
	}
	// A batch that has no index fails only when it is committed.
	batch := l.db.NewBatchWithSize(net.Size() + net.Size()/8)
	defer batch.Close()
	net.Each(func(key, value []byte) {
		l.rows.apply(key, value, p)
		if value == nil {
			_ = batch.Delete(key, nil)
		} else {
			_ = batch.Set(key, value, nil)
		}
	})
	_ = batch.Set(positionKey, p.encode(), nil)
	if begun[len(begun)-1].Seq > old.seq {
		_ = batch.Set(epochsKey, begun.encode(), nil)
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}

	next := l.newBase(p)
	l.mu.Lock()
	previous := l.setBase(next)
	l.overlay = l.overlay.without(p.seq)
	l.tail.trim(p.seq, int(min(recentBytes, l.options.CacheBytes/16)))
	if l.synced < l.durable {
		l.wakeWriter.Notify()
	}
	l.mu.Unlock()
	l.release(previous)
	return nil
}

// setBase needs mu. The caller must release the base that it returns.
func (l *DB) setBase(next *base) (previous *base) {
	previous, l.base = l.base, next
	if l.applied != nil {
		close(l.applied)
		l.applied = nil
	}
	return previous
}

// waitApplied returns once Pebble has all that was committed when it was called.
func (l *DB) waitApplied(ctx context.Context) error {
	for target := l.Committed(); ; {
		l.mu.Lock()
		if l.base.seq >= min(target, l.committed) {
			l.mu.Unlock()
			return nil
		}
		if l.applied == nil {
			l.applied = make(chan struct{})
		}
		applied := l.applied
		l.mu.Unlock()
		l.wakeApplier.Notify()
		if err := l.await(ctx, applied); err != nil {
			return err
		}
	}
}
