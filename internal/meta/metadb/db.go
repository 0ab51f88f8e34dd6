// Package metadb is a metadata server's disk: the journal, the keys in Pebble,
// and the records in memory that lie between the two.
//
// A record is appended to memory, where views see it at once. The writer then
// syncs it to the journal, and once it is also committed the applier puts it in
// Pebble, together with many others. The keeper drops journal segments that are no longer needed.
//
// Invariants:
//   - flushed <= applied <= min(committed, durable), and both of those <= last.
//   - The journal is the write-ahead log; Pebble's own is off. Pebble holds the
//     effect of exactly the records up to the position stored in it, and the
//     journal holds every record after the position that Pebble has flushed.
//   - The tail and the overlay hold every record after applied.
//   - After a failure of the disk the database stops for good: Synced never rises, and
//     Pebble changes nothing more on the disk (guard.go).
//
// Append, Commit, Cut, Retain, SetWhole and Import are for one caller at a time.
// Anyone may call the rest.
//
// Lock order: keepMu, writeMu, mu. Only the first two are held during I/O. No other lock
// is taken under a bucket of rows.
package metadb

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/compactor"
	"github.com/twinfs/twinfs/internal/meta/metadb/journal"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	// ErrTrimmed reports that a record, or the state as of one, is no longer kept.
	ErrTrimmed = journal.ErrTrimmed
	// ErrDamaged reports that something which had been synced cannot be read.
	ErrDamaged = journal.ErrDamaged
	// ErrCut reports that a record was dropped before it was known to be committed.
	ErrCut = wire.Errorf(wire.Deposed, "the record was cut from the journal")
	// ErrClosed reports the use of a database that has been closed.
	ErrClosed = wire.Errorf(wire.Unreachable, "the database is closed")
)

const (
	// recentBytes of applied records stay in memory, for followers that lag a little.
	recentBytes = 16 << 20
	// maxBacklogBytes of committed records may wait for Pebble before Synced is held.
	maxBacklogBytes = 64 << 20
)

// A DB is a history of records and the keys that they add up to.
type DB struct {
	fs          vfs.FS
	dir         string
	options     Options
	journal     *journal.Journal
	db          *pebble.DB
	tuning      *pebble.Options
	compactions *compactor.Scheduler
	rows        rows

	checkpoints checkpoints

	wakeWriter, wakeApplier, wakeStoreWorker wait.Notifier
	workers                                  sync.WaitGroup
	stopped                                  chan struct{}  // closed when err is set
	users                                    sync.WaitGroup // snapshots and calls that need db open
	whole                                    atomic.Bool
	failed                                   atomic.Bool               // something has gone wrong; err is set by then
	followerSeen                             atomic.Pointer[time.Time] // when a snapshot, or the reads after one, last got on
	counters                                 counters

	keepMu sync.Mutex // over the journal's old end, and the index of changed keys
	index  indexSpan

	writeMu sync.Mutex // over the journal's new end
	marked  uint64     // the commit mark in the journal

	mu          sync.Mutex
	err         error
	closed      bool
	base        *base   // Pebble as of the applied record
	overlay     overlay // replaced, never changed in place
	epochs      epochs  // likewise
	tail        tail
	durable     uint64 // synced in the journal
	synced      uint64 // durable, as far as back-pressure lets it be told
	committed   uint64
	retained    uint64
	unkeptBytes int // written since the keeper was last woken
	pins        []*pin
	applied     chan struct{} // closed when base changes; nil unless someone waits

	halfSegmentBegan time.Time     // when unkeptBytes was zero
	lastHalfSegment  time.Duration // how long the one before took
}

// Last returns the end of the history, synced or not.
func (l *DB) Last() (epoch, seq uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.epochs.of(l.tail.last()), l.tail.last()
}

// Synced returns how far the history is durable. It is held back while too much
// waits to be applied, which slows the primary to this server's pace.
func (l *DB) Synced() uint64 { return l.locked(&l.synced) }

// Committed returns how far the history is known to be committed. A restart may
// lower it.
func (l *DB) Committed() uint64 { return l.locked(&l.committed) }

// Retained returns the highest value given to Retain. A restart may lower it.
func (l *DB) Retained() uint64 { return l.locked(&l.retained) }

func (l *DB) locked(field *uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return *field
}

// First returns the lowest record that Read can return, or Last+1 if none.
func (l *DB) First() uint64 { return l.journal.First() }

// Epochs returns the first record of every epoch in the history. The positions
// must not be changed.
func (l *DB) Epochs() []*wire.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.epochs)
}

// Check returns why a record from elsewhere must not be appended.
func (l *DB) Check(r *wire.Record) error { return kv.Changes(r.Changes).Check() }

// Append adds records after Last. Views see them on return, and they are synced
// in the background. They must not be changed afterwards. A record that is out
// of order or malformed stops the database.
func (l *DB) Append(records []*wire.Record) {
	for _, r := range records {
		if err := l.add(r); err != nil {
			l.stop(err)
			return
		}
	}
	l.wakeWriter.Notify()
}

func (l *DB) add(r *wire.Record) error {
	l.mu.Lock()
	last := l.tail.last()
	epoch, err := l.epochs.of(last), l.err
	l.overlay = l.overlay.withRoom(last)
	top := l.overlay[0].layer
	l.mu.Unlock()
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
	l.mu.Lock()
	defer l.mu.Unlock()
	l.epochs = l.epochs.with(r)
	l.tail.push(r)
	return nil
}

// Commit notes that the records through seq are committed.
func (l *DB) Commit(seq uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seq = min(seq, l.tail.last())
	if seq <= l.committed {
		return
	}
	l.tail.settle(l.committed, seq)
	l.committed = seq
	l.servePins()
	l.wakeWriter.Notify()
	if l.gathered() {
		l.wakeApplier.Notify()
	}
}

// Cut durably drops the records after the given one, none of which may be
// committed.
func (l *DB) Cut(after uint64) error {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	l.mu.Lock()
	committed, last, err := l.committed, l.tail.last(), l.err
	l.mu.Unlock()
	switch {
	case err != nil || after >= last:
		return err
	case after < committed:
		return invariant.Errorf("cannot cut after record %d: %d is committed", after, committed)
	}
	if err := l.journal.Cut(after); err != nil {
		return l.stop(err)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail.cut(after)
	l.epochs = l.epochs.through(after)
	l.durable, l.synced = min(l.durable, after), min(l.synced, after)
	// Open views still read the old layers, so the survivors get new ones.
	l.overlay = nil
	for _, r := range l.tail.records(l.base.seq+1, after, l.tail.bytes(l.base.seq, after)) {
		l.overlay = l.overlay.withRoom(r.Seq - 1)
		_ = l.overlay[0].add(r) // it was accepted before
	}
	return nil
}

// Recent returns records from memory, starting at from, and no more once they
// reach maxBytes. It returns nil if from is not there. They must not be changed.
func (l *DB) Recent(from uint64, maxBytes int) []*wire.Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tail.records(from, l.tail.last(), maxBytes)
}

// Read is Recent that also looks on disk. A record that is damaged there counts
// as trimmed too, since a snapshot can make up for it.
func (l *DB) Read(from uint64, maxBytes int) ([]*wire.Record, error) {
	if records := l.Recent(from, maxBytes); records != nil {
		return records, nil
	}
	if l.followerAwaited() {
		l.awaitFollower()
	}
	records, err := l.journal.Read(from, maxBytes)
	if errors.Is(err, ErrDamaged) {
		l.options.Log.Error("old journal records are unreadable", "error", err)
		err = fmt.Errorf("%w: %w", ErrTrimmed, err)
	}
	return records, err
}

// Retain notes that every server has the records through seq, so that they need
// not be kept for anyone.
func (l *DB) Retain(seq uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.retained = max(l.retained, seq)
}

// stop ends the database's work for good, and returns the first reason for that.
func (l *DB) stop(reason error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = reason
		close(l.stopped)
	}
	if reason != ErrClosed {
		l.failed.Store(true) // even while it is closing, as a compaction may be ending
	}
	return l.err
}

// reason returns why the database has stopped, or nil.
func (l *DB) reason() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

// report tells the owner of a failure, from a goroutine that holds no lock.
func (l *DB) report() {
	<-l.stopped
	if err := l.reason(); err != ErrClosed {
		l.options.Log.Error("the database has stopped", slog.String("dir", l.dir), slog.Any("error", err))
		l.options.OnError(err)
	}
}
