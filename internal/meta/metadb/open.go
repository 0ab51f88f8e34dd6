package metadb

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/metadb/engine"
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

// segmentBytes cuts a small journal into fewer segments, down to those that are kept and a spare.
// Beginning one costs syncs that commits wait for, and a batch is at most half of one.
func (o Options) segmentBytes() int64 {
	least := min(o.JournalBytes/(keptSegments+1), 32<<10)
	return min(max(o.JournalBytes/32, least, 8<<10), 16<<20)
}

// Open opens the database in dir, or begins one. Records that are not known to be
// committed come back as pending, and all are durable on return.
func Open(fs vfs.FS, dir string, o Options) (*DB, error) {
	d, err := open(fs, dir, o.withDefaults())
	if err != nil {
		return nil, err
	}
	d.workers.Go(func() { d.work(d.wakeWriter, nil, d.writer.step) })
	d.workers.Go(func() { d.work(d.wakeApplier, time.Tick(gatherTime), d.applier.step) })
	d.workers.Go(func() { d.work(d.trimmer.wake, time.Tick(time.Second), d.trimmer.step) })
	d.workers.Go(func() { d.work(nil, time.Tick(time.Second), (&reclaimer{DB: d}).step) })
	d.workers.Go(d.report)
	d.trimmer.wake.Notify()
	return d, nil
}

// OpenReadOnly opens the database of a server that is not running, for its views,
// getters and Read. It changes none of the data.
func OpenReadOnly(fs vfs.FS, dir string) (*DB, error) {
	return open(fs, dir, Options{CacheBytes: 64 << 20, readOnly: true}.withDefaults())
}

func open(fs vfs.FS, dir string, o Options) (*DB, error) {
	d := &DB{fs: fs, dir: dir, options: o, history: &history{
		lifetime: engine.NewLifetime(), rows: newRows(o.rowBytes()), rosters: rosters{asking: make(chan *directory, mostAsking)},
		gatherBytes: o.gatherBytes(),
		wakeWriter:  wait.NewNotifier(), wakeApplier: wait.NewNotifier(),
	}}
	err := d.load()
	if err := cmp.Or(d.lifetime.Err(), err); err != nil {
		d.lifetime.Stop(err)
		return nil, errors.Join(fmt.Errorf("opening the database in %s: %w", dir, err), d.closeFiles())
	}
	return d, nil
}

func (d *DB) path(name string) string { return d.fs.PathJoin(d.dir, name) }

func (d *DB) load() error {
	o, wakeTrimmer := d.options, wait.NewNotifier()
	if err := d.openFiles(wakeTrimmer); err != nil {
		return err
	}
	span, spanErr := readFlushed(d.engine.DB, indexKey, decodeIndexSpan)
	begun, epochsErr := readFlushed(d.engine.DB, epochsKey, decodeEpochs)
	flushed, positionErr := readFlushed(d.engine.DB, positionKey, decodePosition)
	if err := cmp.Or(spanErr, epochsErr, positionErr); err != nil {
		return err
	}
	d.trimmer = &trimmer{
		history: d.history, journal: d.journal, db: d.engine, lifetime: d.lifetime, options: o, wake: wakeTrimmer,
		index: changeIndex{db: d.engine, journal: d.journal, log: o.Log, allowance: uint64(o.JournalBytes), span: span},

		foundAtOpen: d.journal.Extent().Last,
	}
	d.writer = &writer{
		history: d.history, journal: d.journal, lifetime: d.lifetime, batchBytes: min(writeBytes, int(o.segmentBytes()/2)),
		onSynced: o.OnSynced, onWritten: d.trimmer.written,
	}
	d.applier = &applier{history: d.history, db: d.engine, lifetime: d.lifetime, recentBytes: int(min(16<<20, o.CacheBytes/16))}
	d.restart(newBase(d.engine, d.lifetime, flushed), begun)
	return d.replay(flushed)
}

func (d *DB) openFiles(flushed wait.Notifier) (err error) {
	o := d.options
	if !o.readOnly {
		if err := d.fs.MkdirAll(d.path(journalDir), 0o700); err != nil {
			return err
		}
	}
	if err := d.loadWhole(); err != nil {
		return err
	}
	// Pebble's lock keeps a second process away from the rest too.
	d.engine, err = engine.Open(engine.Config{
		FS: d.fs, Dir: d.path(stateDir), StagingDir: d.path(stagingDir), ReadOnly: o.readOnly, MustExist: d.Whole(),
		CacheBytes: o.CacheBytes - o.rowBytes(), MemtableBytes: o.memtableBytes(), StagedBytes: o.JournalBytes / 16,
		OnFlush: flushed.Notify, Log: o.Log,
	}, d.lifetime)
	if err != nil {
		return err
	}
	if !o.readOnly {
		err := errors.Join(d.fs.RemoveAll(d.path(stagingDir)), d.fs.MkdirAll(d.path(stagingDir), 0o700),
			durable.SyncDirVia(d.fs.OpenDir, d.dir), durable.SyncDirVia(d.fs.OpenDir, d.fs.PathDir(d.dir)))
		if err != nil {
			return err
		}
		d.Checkpoints = &Checkpoints{
			fs: d.fs, dir: d.path(checkpointDir), stagingDir: d.path(stagingDir), history: d.history, source: d.engine, lifetime: d.lifetime, log: o.Log,
		}
		if err := d.Checkpoints.load(); err != nil {
			return err
		}
	}
	d.journal, err = journal.Open(d.fs, d.path(journalDir), journal.Options{SegmentBytes: o.segmentBytes(), ReadOnly: o.readOnly, Frugal: o.NearlyFull()})
	return err
}

// replay brings back the records after the position that Pebble had flushed.
func (d *DB) replay(p position) error {
	e := d.journal.Extent()
	switch {
	case e.Era+1 == p.era && d.options.readOnly:
		return nil
	case e.Era+1 == p.era: // an import was cut short after the point of no return
		return d.journal.Reset(p.era, p.seq)
	case e.Era != p.era || e.First > p.seq+1 || e.Last < p.seq:
		return fmt.Errorf("%w: it has records %d to %d, but the namespace is at %d", ErrDamaged, e.First, e.Last, p.seq)
	}
	d.writer.marked, d.committed = e.Commit, max(e.Commit, p.seq)
	d.durable, d.synced = e.Last, e.Last
	for d.tail.last() < e.Last {
		records, err := d.journal.Read(d.tail.last()+1, applyBytes)
		if err != nil {
			return err
		}
		for _, r := range records {
			// No other server took it in this form, so they have what it should have been.
			if err := d.Check(r); err != nil {
				return fmt.Errorf("%w: record %d: %v", ErrDamaged, r.Seq, err)
			}
		}
		if n := min(uint64(len(records)), d.committed-d.base.seq); n > 0 && !d.options.readOnly {
			// Going straight to Pebble spares building an overlay that nobody reads.
			for _, r := range records[:n] {
				d.epochs = d.epochs.with(r)
				d.tail.push(r)
			}
			if err := d.applier.apply(records[:n]); err != nil {
				return err
			}
			records = records[n:]
		}
		for _, r := range records {
			if err := d.add(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// Whole reports whether SetWhole has ever been called on this disk.
func (d *DB) Whole() bool { return d.whole.Load() }

func (d *DB) loadWhole() error {
	if _, err := d.fs.Stat(d.path(wholeFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if names, err := d.fs.List(d.path(journalDir)); err != nil || !slices.ContainsFunc(names, journal.IsSegment) {
		return cmp.Or(err, fmt.Errorf("%w: its files are missing", ErrDamaged))
	}
	d.whole.Store(true)
	return nil
}

// SetWhole syncs the history, then durably notes that it is whole.
func (d *DB) SetWhole() error {
	if d.Whole() {
		return nil
	}
	if err := d.writer.writeAll(); err != nil {
		return err
	}
	file, err := d.fs.Create(d.path(wholeFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), durable.SyncDirVia(d.fs.OpenDir, d.dir))
	}
	if err != nil {
		return d.lifetime.Stop(err)
	}
	d.whole.Store(true)
	return nil
}

// Close syncs what was appended, waits for open views and transfers, and closes
// the files. It returns the failure, if the database had stopped for one.
func (d *DB) Close() error {
	if again := d.closed.Swap(true); again {
		return nil
	}
	done := make(chan error, 1)
	go func() {
		if !d.options.readOnly && d.lifetime.Err() == nil {
			d.lifetime.Stop(cmp.Or(d.finish(), ErrClosed))
		}
		d.lifetime.Stop(ErrClosed)
		d.workers.Wait()
		done <- d.closeFiles()
	}()
	<-d.lifetime.Stopped()
	failure := d.lifetime.Err()
	if failure == ErrClosed {
		return <-done
	}
	// Work that waits for a disk that hangs has to be abandoned.
	select {
	case <-done:
	case <-time.After(engine.CloseTimeout):
	}
	return failure
}

// Abandon stops the database as a crash would. A Close that is under way then waits only briefly.
func (d *DB) Abandon(reason error) { d.lifetime.Stop(reason) }

// finish leaves the next Open little to replay.
func (d *DB) finish() error {
	if err := d.writer.finish(); err != nil {
		return err
	}
	return d.engine.Flush()
}

// closeFiles closes as much as has been opened.
func (d *DB) closeFiles() (err error) {
	if d.trimmer != nil {
		d.trimmer.mu.Lock() // an import may be replacing the base
		d.history.close()
		d.trimmer.mu.Unlock()
	}
	d.lifetime.AwaitUsers()
	if d.Checkpoints != nil {
		d.Checkpoints.close()
	}
	if d.writer != nil {
		d.writer.mu.Lock() // a cut may be under way
		defer d.writer.mu.Unlock()
	}
	if d.journal != nil {
		err = d.journal.Close()
	}
	if d.engine != nil {
		err = errors.Join(err, d.engine.Close())
	}
	return err
}
