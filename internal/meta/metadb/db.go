// Package metadb is a metadata server's disk: the journal, the keys in Pebble,
// and the records in memory that lie between the two.
//
// A record is appended to the history, in memory, where views see it at once. The writer then
// syncs it to the journal, and once it is also committed the applier puts it in
// Pebble, together with many others. The trimmer drops journal segments that are no longer needed.
// Each of those three is one goroutine.
//
// Invariants:
//   - flushed <= applied <= min(committed, durable), and both of those <= last.
//   - The journal is the write-ahead log; Pebble's own is off. Pebble holds the
//     effect of exactly the records up to the position stored in it, and the
//     journal holds every record after the position that Pebble has flushed.
//   - The tail and the overlay hold every record after applied.
//   - After a failure of the disk the database stops for good: Synced never rises, and
//     Pebble changes nothing more on the disk (package engine).
//
// Append, Commit, Cut, Retain, SetWhole and Import are for one caller at a time.
// Anyone may call the rest.
//
// Lock order: the trimmer's, the writer's, the history's. Only the first two are held
// during I/O. No other lock is taken under a bucket of rows.
//
// Why it is built this way:
//   - journal/014-index-of-changed-keys.md
//   - journal/016-multi-version-overlay.md
//   - journal/057-a-namespace-larger-than-memory.md
//   - journal/067-checkpoints-for-stale-reads.md
//   - journal/075-slow-restarts.md
package metadb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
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
	ErrClosed = engine.ErrClosed
)

// A DB is a history of records and the keys that they add up to.
type DB struct {
	*history
	// Checkpoints is nil if the database is read-only.
	Checkpoints *Checkpoints

	fs      vfs.FS
	dir     string
	options Options
	journal *journal.Journal
	engine  *engine.Engine

	writer  *writer
	applier *applier
	trimmer *trimmer
	workers sync.WaitGroup

	whole, closed atomic.Bool
	transfers     transferCounters
}

// First returns the lowest record that Read can return, or Last+1 if none.
func (d *DB) First() uint64 { return d.journal.First() }

// Check returns why a record from elsewhere must not be appended.
func (d *DB) Check(r *wire.Record) error { return kv.Changes(r.Changes).Check() }

// Cut durably drops the records after the given one, none of which may be committed.
func (d *DB) Cut(after uint64) error { return d.writer.cut(after) }

// Read is Recent that also looks on disk. A record that is damaged there counts
// as trimmed too, since a copy of the database can make up for it.
func (d *DB) Read(from uint64, maxBytes int) ([]*wire.Record, error) {
	if records := d.Recent(from, maxBytes); records != nil {
		return records, nil
	}
	if d.trimmer.followerAwaited() {
		d.trimmer.awaitFollower()
	}
	records, err := d.journal.Read(from, maxBytes)
	if errors.Is(err, ErrDamaged) {
		d.options.Log.Error("old journal records are unreadable", "error", err)
		err = fmt.Errorf("%w: %w", ErrTrimmed, err)
	}
	return records, err
}

// Scrub reads all of Pebble's tables over and over, until ctx ends. Damage stops the database.
func (d *DB) Scrub(ctx context.Context, bytesPerSecond int64, rest time.Duration) {
	d.engine.Scrub(ctx, bytesPerSecond, rest)
}

// work repeats a step while it finds something to do, each time that it is woken.
func (d *DB) work(wake wait.Notifier, tick <-chan time.Time, step func() (more bool, err error)) {
	for {
		select {
		case <-d.lifetime.Stopped():
			return
		case <-wake:
		case <-tick:
		}
		more, err := step()
		if err != nil {
			d.lifetime.Stop(err)
			return
		}
		if more {
			wake.Notify()
		}
	}
}

// report tells the owner of a failure, from a goroutine that holds no lock.
func (d *DB) report() {
	<-d.lifetime.Stopped()
	if err := d.lifetime.Err(); err != ErrClosed {
		d.options.Log.Error("the database has stopped", slog.String("dir", d.dir), slog.Any("error", err))
		d.options.OnError(err)
	}
}
