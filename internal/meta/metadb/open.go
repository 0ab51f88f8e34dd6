package metadb

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/kv/compactor"
	"github.com/twinfs/twinfs/internal/meta/metadb/journal"
)

// What a database's directory holds.
const (
	journalDir    = "journal"
	stateDir      = "state"
	checkpointDir = "checkpoints"
	stagingDir    = "staging"
	wholeFile     = "whole"
)

// closeTimeout bounds how long Close waits for a disk that has failed.
const closeTimeout = 5 * time.Second

// Options say how to run a database. The callbacks come from its own goroutines,
// with none of its locks held, and must not call Close.
type Options struct {
	CacheBytes   int64 // for rows, and Pebble's blocks and memtables; 512 MiB by default
	JournalBytes int64 // the journal's disk; 1 GiB by default
	Log          *slog.Logger
	OnSynced     func()      // Synced has risen
	OnError      func(error) // the database has stopped for good; called at most once
	// NearlyFull says whether the disk is down to its reserve. It may be called under locks.
	NearlyFull func() bool

	readOnly bool
}

func (o Options) withDefaults() Options {
	o.CacheBytes = cmp.Or(o.CacheBytes, 512<<20)
	o.JournalBytes = cmp.Or(o.JournalBytes, 1<<30)
	o.Log = cmp.Or(o.Log, slog.Default())
	if o.OnSynced == nil {
		o.OnSynced = func() {}
	}
	if o.NearlyFull == nil {
		o.NearlyFull = func() bool { return false }
	}
	if o.OnError == nil {
		o.OnError = func(error) {}
	}
	return o
}

// memtableBytes also bounds what a restart has to replay.
func (o Options) memtableBytes() int64 { return min(max(o.CacheBytes/8, 256<<10), 64<<20) }

func (o Options) rowBytes() int64 { return o.CacheBytes / 4 }

func (o Options) gatherBytes() int { return int(min(o.memtableBytes(), maxBacklogBytes/2)) }

func (o Options) segmentBytes() int64 { return min(max(o.JournalBytes/32, 8<<10), 16<<20) }

// Open opens the database in dir, or begins one. Records that are not known to be
// committed come back as pending, and all are durable on return.
func Open(fs vfs.FS, dir string, o Options) (*DB, error) {
	l, err := open(fs, dir, o.withDefaults())
	if err != nil {
		return nil, err
	}
	l.workers.Go(func() { l.work(l.wakeWriter, nil, l.writeBatch) })
	l.workers.Go(func() { l.work(l.wakeApplier, time.Tick(gatherTime), l.applyBatch) })
	l.workers.Go(func() { l.work(l.wakeStoreWorker, time.Tick(time.Second), l.keep) })
	l.workers.Go(l.report)
	l.wakeStoreWorker.Notify()
	return l, nil
}

// OpenReadOnly opens the database of a server that is not running, for its views,
// getters and Read. It changes none of the data.
func OpenReadOnly(fs vfs.FS, dir string) (*DB, error) {
	return open(fs, dir, Options{CacheBytes: 64 << 20, readOnly: true}.withDefaults())
}

func open(fs vfs.FS, dir string, o Options) (*DB, error) {
	l := &DB{
		fs: fs, dir: dir, options: o, rows: newRows(o.rowBytes()), stopped: make(chan struct{}),
		wakeWriter: wait.NewNotifier(), wakeApplier: wait.NewNotifier(), wakeStoreWorker: wait.NewNotifier(),
	}
	err := l.load()
	if err = cmp.Or(l.reason(), err); err != nil {
		l.stop(err)
		return nil, errors.Join(fmt.Errorf("opening the database in %s: %w", dir, err), l.closeFiles())
	}
	return l, nil
}

func (l *DB) path(name string) string { return l.fs.PathJoin(l.dir, name) }

func (l *DB) load() (err error) {
	if !l.options.readOnly {
		if err := l.fs.MkdirAll(l.path(journalDir), 0o700); err != nil {
			return err
		}
	}
	if err := l.loadWhole(); err != nil {
		return err
	}
	// Pebble's lock keeps a second process away from the rest too.
	l.tuning, l.compactions = l.pebbleOptions(), compactor.New()
	l.tuning.Experimental.CompactionScheduler = l.compactions
	if l.db, err = pebble.Open(l.path(stateDir), l.tuning); err != nil {
		return l.blame(err)
	}
	l.compactions.Start()
	if !l.options.readOnly {
		err := errors.Join(l.fs.RemoveAll(l.path(stagingDir)), l.fs.MkdirAll(l.path(stagingDir), 0o700),
			durable.SyncDirVia(l.fs.OpenDir, l.dir), durable.SyncDirVia(l.fs.OpenDir, l.fs.PathDir(l.dir)))
		if err != nil {
			return err
		}
		if err := l.loadCheckpoints(); err != nil {
			return err
		}
	}
	l.journal, err = journal.Open(l.fs, l.path(journalDir),
		journal.Options{SegmentBytes: l.options.segmentBytes(), ReadOnly: l.options.readOnly})
	if err != nil {
		return err
	}
	if l.index, err = readFlushed(l.db, indexKey, decodeIndexSpan); err != nil {
		return err
	}
	if l.epochs, err = readFlushed(l.db, epochsKey, decodeEpochs); err != nil {
		return err
	}
	flushed, err := readFlushed(l.db, positionKey, decodePosition)
	if err != nil {
		return err
	}
	return l.replay(flushed)
}

// replay brings back the records after the position that Pebble had flushed.
func (l *DB) replay(p position) error {
	l.base, l.tail, l.retained = l.newBase(p), tail{before: p.seq}, p.retained
	l.committed, l.durable, l.synced = p.seq, p.seq, p.seq
	e := l.journal.Extent()
	switch {
	case e.Era+1 == p.era && l.options.readOnly:
		return nil
	case e.Era+1 == p.era: // an import was cut short after the point of no return
		return l.journal.Reset(p.era, p.seq)
	case e.Era != p.era || e.First > p.seq+1 || e.Last < p.seq:
		return fmt.Errorf("%w: it has records %d to %d, but the namespace is at %d", ErrDamaged, e.First, e.Last, p.seq)
	}
	l.marked, l.committed = e.Commit, max(e.Commit, p.seq)
	l.durable, l.synced = e.Last, e.Last
	for l.tail.last() < e.Last {
		records, err := l.journal.Read(l.tail.last()+1, applyBytes)
		if err != nil {
			return err
		}
		for _, r := range records {
			// No other server took it in this form, so they have what it should have been.
			if err := l.Check(r); err != nil {
				return fmt.Errorf("%w: record %d: %v", ErrDamaged, r.Seq, err)
			}
		}
		if n := min(uint64(len(records)), l.committed-l.base.seq); n > 0 && !l.options.readOnly {
			// Going straight to Pebble spares building an overlay that nobody reads.
			for _, r := range records[:n] {
				l.epochs = l.epochs.with(r)
				l.tail.push(r)
			}
			if err := l.apply(records[:n]); err != nil {
				return err
			}
			records = records[n:]
		}
		for _, r := range records {
			if err := l.add(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// Whole reports whether SetWhole has ever been called on this disk.
func (l *DB) Whole() bool { return l.whole.Load() }

func (l *DB) loadWhole() error {
	if _, err := l.fs.Stat(l.path(wholeFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if names, err := l.fs.List(l.path(journalDir)); err != nil || !slices.ContainsFunc(names, journal.IsSegment) {
		return cmp.Or(err, fmt.Errorf("%w: its files are missing", ErrDamaged))
	}
	l.whole.Store(true)
	return nil
}

// SetWhole syncs the history, then durably notes that it is whole.
func (l *DB) SetWhole() error {
	if l.Whole() {
		return nil
	}
	if err := l.writeAll(); err != nil {
		return err
	}
	file, err := l.fs.Create(l.path(wholeFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), durable.SyncDirVia(l.fs.OpenDir, l.dir))
	}
	if err != nil {
		return l.stop(err)
	}
	l.whole.Store(true)
	return nil
}

// enter keeps Close waiting until the caller calls users.Done.
func (l *DB) enter() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.users.Add(1)
	}
	return l.err
}

// Close syncs what was appended, waits for open views and transfers, and closes
// the files. It returns the failure, if the database had stopped for one.
func (l *DB) Close() error {
	l.mu.Lock()
	again := l.closed
	l.closed = true
	l.mu.Unlock()
	if again {
		return nil
	}
	done := make(chan error, 1)
	go func() {
		if !l.options.readOnly && l.reason() == nil {
			l.stop(cmp.Or(l.finish(), ErrClosed))
		}
		l.stop(ErrClosed)
		l.workers.Wait()
		done <- l.closeFiles()
	}()
	<-l.stopped
	failure := l.reason()
	if failure == ErrClosed {
		return <-done
	}
	// Work that waits for a disk that hangs has to be abandoned.
	select {
	case <-done:
	case <-time.After(closeTimeout):
	}
	return failure
}

// finish leaves the next Open little to replay.
func (l *DB) finish() error {
	if err := l.writeAll(); err != nil {
		return err
	}
	l.writeMu.Lock()
	// An empty batch vouches for the last records, so damage to them is noticed.
	err := l.journal.Write(nil, l.marked)
	if err == nil {
		err = l.journal.Sync()
	}
	if err != nil {
		l.stop(err)
	}
	l.writeMu.Unlock()
	if err != nil {
		return err
	}
	return l.flush()
}

func (l *DB) closeFiles() (err error) {
	l.keepMu.Lock() // an import may be replacing the base
	if l.base != nil {
		l.release(l.base)
	}
	l.keepMu.Unlock()
	l.users.Wait()
	l.closeCheckpoints()
	if l.journal != nil {
		l.writeMu.Lock()
		err = l.journal.Close()
		l.writeMu.Unlock()
	}
	if l.db != nil {
		err = errors.Join(err, l.db.Close())
	}
	return err
}
