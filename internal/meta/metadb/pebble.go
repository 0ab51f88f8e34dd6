package metadb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// fullPause is how long compactions rest after one has run out of space.
const fullPause = 10 * time.Second

func (l *DB) pebbleOptions() *pebble.Options {
	memtable := l.options.memtableBytes()
	o := &pebble.Options{
		FS: guardedFS{l.fs, l},
		// Pebble would take a database that has lost its manifest for none, and delete its tables.
		ErrorIfNotExists: l.Whole(),
		ReadOnly:         l.options.readOnly,
		// From this format on, a table's footer has a checksum too.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		CacheSize:          l.options.CacheBytes - l.options.rowBytes(), // memtables are counted against it
		MemTableSize:       uint64(memtable),
		// One that fills, one that flushes, and one for when that is slow.
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       4,
		// The index's tables pile up in level 0 too, and must not stall the applier.
		L0StopWritesThreshold:      100,
		LBaseMaxBytes:              8 * memtable,
		MaxOpenFiles:               8192,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		Logger:                     pebbleLog{l},
		EventListener: &pebble.EventListener{
			// Pebble would try again at once, and for ever.
			BackgroundError: func(err error) {
				switch {
				case errors.Is(err, pebble.ErrCancelledCompaction):
				case errors.Is(err, syscall.ENOSPC):
					l.options.Log.Warn("there is no room to compact the namespace", "error", err)
					l.compactions.Pause(fullPause)
				default:
					l.stop(l.blame(err))
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { l.stop(l.blame(info.Details)) },
			FlushEnd:       func(pebble.FlushInfo) { l.wakeStoreWorker.Notify() },
		},
	}
	for i := range o.Levels {
		o.TargetFileSizes[i] = min(int64(8<<20)<<i, tableBytes)
		// Creating a file looks up keys that are not there, at the last level too.
		o.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		o.Levels[i].BlockSize = 8 << 10
		o.Levels[i].IndexBlockSize = 128 << 10
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// An ingestion that is queued like a memtable relies on Pebble's own log.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.EnsureDefaults()
	return o
}

// blame explains an error of Pebble's. If the disk has given none, the files are at fault.
func (l *DB) blame(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return cmp.Or(l.reason(), err)
	}
	return cmp.Or(l.reason(), fmt.Errorf("%w: %v", ErrDamaged, err))
}

// flush makes all that has been applied durable in Pebble.
func (l *DB) flush() error {
	flushed, err := l.db.AsyncFlush()
	if err != nil {
		return err
	}
	return cmp.Or(l.await(context.Background(), flushed), l.reason())
}

type pebbleLog struct{ *DB }

func (p pebbleLog) Infof(format string, args ...any) {
	p.options.Log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (p pebbleLog) Errorf(format string, args ...any) {
	p.options.Log.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return. It gives the owner time to end the process tidily.
func (p pebbleLog) Fatalf(format string, args ...any) {
	err := fmt.Errorf("pebble: "+format, args...)
	p.stop(err)
	time.Sleep(2 * closeTimeout)
	panic(err)
}
