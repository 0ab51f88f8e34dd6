// Package engine is Pebble as a database uses it: tuned, with its own log off, and on a disk
// that may fail without ending the process (guard.go).
//
// Invariant: once the Lifetime has failed, Pebble changes nothing more on the disk. So its word
// that something is durable counts only if the Lifetime had not stopped when it was given.
package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv/compactor"
	"github.com/twinfs/twinfs/internal/meta/metadb/journal"
)

// fullPause is how long compactions rest after one has run out of space.
const fullPause = 10 * time.Second

// Config says how to run an engine.
type Config struct {
	FS  vfs.FS
	Dir string
	// StagingDir is for tables that are being made. Its owner empties it at each start.
	StagingDir string
	ReadOnly   bool
	// MustExist keeps Pebble from taking a database that has lost its manifest for none, and deleting its tables.
	MustExist     bool
	CacheBytes    int64 // memtables are counted against it
	MemtableBytes int64
	// StagedBytes limits the size of a staged table.
	StagedBytes int64
	OnFlush     func()
	Log         *slog.Logger
}

// An Engine is an open Pebble.
type Engine struct {
	*pebble.DB
	config      Config
	lifetime    *Lifetime
	options     *pebble.Options
	compactions *compactor.Scheduler

	stalls stalls

	staged, scrubs atomic.Uint64 // tables, and passes
}

// Open takes Pebble's lock, which keeps a second process away.
func Open(c Config, lifetime *Lifetime) (_ *Engine, err error) {
	e := &Engine{config: c, lifetime: lifetime, compactions: compactor.New()}
	e.options = e.NewOptions()
	e.options.Experimental.CompactionScheduler = e.compactions
	if e.DB, err = pebble.Open(c.Dir, e.options); err != nil {
		return nil, e.lifetime.Blame(err)
	}
	e.compactions.Start()
	return e, nil
}

// NewOptions returns its settings, for another Pebble to start from.
func (e *Engine) NewOptions() *pebble.Options {
	memtable := e.config.MemtableBytes
	o := &pebble.Options{
		FS:               guardedFS{e.config.FS, e.lifetime},
		ErrorIfNotExists: e.config.MustExist,
		ReadOnly:         e.config.ReadOnly,
		// From this format on, a table's footer has a checksum too.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		CacheSize:          e.config.CacheBytes,
		MemTableSize:       uint64(memtable),
		// One that fills, one that flushes, and one for when that is slow.
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       4,
		// The index's tables pile up in level 0 too, and must not stall the applier.
		L0StopWritesThreshold:      100,
		LBaseMaxBytes:              8 * memtable,
		MaxOpenFiles:               8192,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		Logger:                     pebbleLog{e.config.Log, e.lifetime},
		EventListener: &pebble.EventListener{
			BackgroundError: compactor.WithBackoff(func(err error) {
				if errors.Is(err, syscall.ENOSPC) {
					e.config.Log.Warn("there is no room to compact the namespace", "error", err)
					e.compactions.Pause(fullPause)
				} else {
					e.lifetime.fail(err)
				}
			}),
			DataCorruption:  func(info pebble.DataCorruptionInfo) { e.lifetime.fail(info.Details) },
			FlushEnd:        func(pebble.FlushInfo) { e.config.OnFlush() },
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) { e.stalls.begin(e.config.Log, info.Reason) },
			WriteStallEnd:   e.stalls.end,
		},
	}
	for i := range o.Levels {
		o.TargetFileSizes[i] = min(int64(8<<20)<<i, tableBytes)
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		o.Levels[i].BlockSize = 8 << 10
		o.Levels[i].IndexBlockSize = 128 << 10
	}
	// Pebble's Get never reads the last level's filters. They would be a twentieth of the disk, and most of a large database's cache.
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// An ingestion that is queued like a memtable relies on Pebble's own log.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.EnsureDefaults()
	return o
}

// Blame explains an error of Pebble's. If the disk has given none, the files are at fault.
func (l *Lifetime) Blame(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return cmp.Or(l.Err(), err)
	}
	return cmp.Or(l.Err(), fmt.Errorf("%w: %v", journal.ErrDamaged, err))
}

// fail stops the database for an error of Pebble's.
func (l *Lifetime) fail(err error) { _ = l.Stop(l.Blame(err)) }

// Flush makes all that has been applied durable in Pebble.
func (e *Engine) Flush() error {
	flushed, err := e.AsyncFlush()
	if err != nil {
		return err
	}
	return cmp.Or(e.lifetime.Await(context.Background(), flushed), e.lifetime.Err())
}

type pebbleLog struct {
	log      *slog.Logger
	lifetime *Lifetime
}

func (p pebbleLog) Infof(format string, args ...any) {
	p.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (p pebbleLog) Errorf(format string, args ...any) {
	p.log.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return. It gives the owner time to end the process tidily.
func (p pebbleLog) Fatalf(format string, args ...any) {
	err := fmt.Errorf("pebble: "+format, args...)
	p.lifetime.Stop(err)
	time.Sleep(2 * CloseTimeout)
	panic(err)
}
