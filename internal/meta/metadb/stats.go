package metadb

import (
	"sync/atomic"
	"time"
)

type counters struct {
	syncs, syncNanos                     atomic.Uint64
	exportKeys, exportBytes, importBytes atomic.Uint64
	viewKeys                             atomic.Uint64
	lastSyncNanos                        atomic.Uint64
	scrubs, tables                       atomic.Uint64
}

// Stats are a database's figures. The totals count from when it was opened.
type Stats struct {
	First, Last, Synced, Committed, Applied, Retained uint64

	UnappliedBytes  int64
	JournalBytes    int64
	StateBytes      uint64 // Pebble's files, the index of changed keys included
	CompactionDebt  uint64 // bytes
	CompactedBytes  uint64 // written by compactions
	CacheBytes      int64
	CacheHits       int64
	CacheMisses     int64
	Syncs           uint64
	SyncTime        time.Duration
	KeysRead        uint64 // by exports, and by views that have been closed
	ExportKeysRead  uint64 // from the index and from the state
	ExportBytesSent uint64
	ImportBytes     uint64
	Scrubs          uint64 // passes that found nothing
}

// LastSync returns how long the latest records took to write and sync.
func (l *DB) LastSync() time.Duration { return time.Duration(l.counters.lastSyncNanos.Load()) }

// Stats returns the figures. It is too slow for a hot path.
func (l *DB) Stats() Stats {
	e := l.journal.Extent()
	l.mu.Lock()
	s := Stats{
		First: e.First, Last: l.tail.last(), Synced: l.synced, Committed: l.committed,
		Applied: l.base.seq, Retained: l.retained,

		UnappliedBytes:  int64(l.tail.bytes(l.base.seq, l.tail.last())),
		JournalBytes:    e.Bytes,
		Syncs:           l.counters.syncs.Load(),
		SyncTime:        time.Duration(l.counters.syncNanos.Load()),
		KeysRead:        l.counters.viewKeys.Load() + l.counters.exportKeys.Load(),
		ExportKeysRead:  l.counters.exportKeys.Load(),
		ExportBytesSent: l.counters.exportBytes.Load(),
		ImportBytes:     l.counters.importBytes.Load(),
		Scrubs:          l.counters.scrubs.Load(),
	}
	l.mu.Unlock()
	if l.enter() == nil {
		defer l.users.Done()
		m := l.db.Metrics()
		s.StateBytes, s.CompactionDebt = m.DiskSpaceUsage(), m.Compact.EstimatedDebt
		s.CompactedBytes = m.Total().TableBytesCompacted
		s.CacheBytes, s.CacheHits, s.CacheMisses = m.BlockCache.Size, m.BlockCache.Hits, m.BlockCache.Misses
	}
	return s
}

// NearlyFull reports that the disk is down to its reserve. A full disk stops the
// database, so from then on only changes that free space should be made. It is cheap.
func (l *DB) NearlyFull() bool { return l.options.NearlyFull() }
