package metadb

import (
	"sync/atomic"
	"time"
)

type transferCounters struct{ exportKeys, exportBytes, importBytes atomic.Uint64 }

// Stats are a database's figures. The totals count from when it was opened.
type Stats struct {
	First, Last, Synced, Committed, Applied, Retained uint64

	UnappliedBytes  int64
	JournalBytes    int64
	StateBytes      uint64        // Pebble's files, the index of changed keys included
	CompactionDebt  uint64        // bytes
	CompactedBytes  uint64        // written by compactions
	Sublevels       int           // of level 0
	Stalled         time.Duration // for so long Pebble has taken no writes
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
func (d *DB) LastSync() time.Duration { return time.Duration(d.writer.lastSyncNanos.Load()) }

// Stats returns the figures. It is too slow for a hot path.
func (d *DB) Stats() Stats {
	e := d.journal.Extent()
	d.mu.Lock()
	s := Stats{
		First: e.First, Last: d.tail.last(), Synced: d.synced, Committed: d.committed,
		Applied: d.base.seq, Retained: d.retained,

		UnappliedBytes:  int64(d.tail.bytes(d.base.seq, d.tail.last())),
		JournalBytes:    e.Bytes,
		Syncs:           d.writer.syncs.Load(),
		SyncTime:        time.Duration(d.writer.syncNanos.Load()),
		KeysRead:        d.keysViewed.Load() + d.transfers.exportKeys.Load(),
		ExportKeysRead:  d.transfers.exportKeys.Load(),
		ExportBytesSent: d.transfers.exportBytes.Load(),
		ImportBytes:     d.transfers.importBytes.Load(),
		Stalled:         d.engine.Stalled(),
		Scrubs:          d.engine.Scrubs(),
	}
	d.mu.Unlock()
	if err := d.lifetime.Enter(); err == nil {
		defer d.lifetime.Leave()
		m := d.engine.Metrics()
		s.StateBytes, s.CompactionDebt = m.DiskSpaceUsage(), m.Compact.EstimatedDebt
		s.CompactedBytes, s.Sublevels = m.Total().TableBytesCompacted, int(m.Levels[0].Sublevels)
		s.CacheBytes, s.CacheHits, s.CacheMisses = m.BlockCache.Size, m.BlockCache.Hits, m.BlockCache.Misses
	}
	return s
}

// NearlyFull reports that the disk is down to its reserve. A full disk stops the
// database, so from then on only changes that free space should be made. It is cheap.
func (d *DB) NearlyFull() bool { return d.options.NearlyFull() }
