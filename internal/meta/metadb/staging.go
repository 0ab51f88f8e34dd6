package metadb

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBytes is the size at which another table is started. A table's filter is one
// block, and must stay small beside one shard of the cache.
const tableBytes = 32 << 20

// A staging turns changes, given in order of key, into tables that Pebble takes
// in one atomic and durable step. Its first error is kept for seal.
type staging struct {
	database   *DB
	tableBytes uint64
	paths      []string
	table      *sstable.Writer
	clearFrom  []byte // the part of a cleared range that no finished table covers
	clearTo    []byte
	err        error
}

func (l *DB) newStaging() *staging {
	return &staging{database: l, tableBytes: uint64(min(tableBytes, l.options.JournalBytes/16))}
}

// clear deletes what Pebble holds from lo up to hi, but not what is staged there.
// It uses range tombstones: excising the range would take it from open views too.
func (s *staging) clear(lo, hi []byte) {
	s.finishTable(nil)
	s.clearFrom, s.clearTo = lo, hi
	s.startTable()
}

// put stages a value, or a delete if that is nil.
func (s *staging) put(key, value []byte) {
	if s.table != nil && s.table.Raw().EstimatedSize() >= s.tableBytes {
		s.finishTable(key)
	}
	switch s.startTable(); {
	case s.err != nil:
	case value == nil:
		s.err = s.table.Delete(key)
	default:
		s.err = s.table.Set(key, value)
	}
}

func (s *staging) startTable() {
	if s.table != nil || s.err != nil {
		return
	}
	l := s.database
	path := l.fs.PathJoin(l.path(stagingDir), fmt.Sprintf("%d.sst", l.counters.tables.Add(1)))
	var file vfs.File
	if file, s.err = l.fs.Create(path, vfs.WriteCategoryUnspecified); s.err != nil {
		return
	}
	s.paths = append(s.paths, path)
	// Syncing as it goes keeps the journal's syncs from queueing behind a whole table.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: l.tuning.BytesPerSync})
	// Not the last level's options: with those, readers skip the table's deletes.
	options := l.tuning.MakeWriterOptions(0, l.db.TableFormat())
	s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
}

// finishTable ends the table before the next key, which is nil if none follows.
// Tables must not overlap, so each gets its own share of the cleared range.
func (s *staging) finishTable(next []byte) {
	if s.table == nil {
		return
	}
	if s.clearFrom != nil && s.err == nil {
		if next != nil && bytes.Compare(next, s.clearTo) < 0 {
			next = bytes.Clone(next)
			s.err, s.clearFrom = s.table.DeleteRange(s.clearFrom, next), next
		} else {
			s.err, s.clearFrom = s.table.DeleteRange(s.clearFrom, s.clearTo), nil
		}
	}
	if err := s.table.Close(); s.err == nil {
		s.err = err
	}
	s.table = nil
}

// seal finishes the tables.
func (s *staging) seal() error {
	s.finishTable(nil)
	return s.err
}

// ingest hands the sealed tables to Pebble. After a failure nobody knows whether
// it has them, so the database stops.
func (s *staging) ingest() error {
	if err := s.database.db.Ingest(context.Background(), s.paths); err != nil {
		return s.database.stop(err)
	}
	s.paths = nil
	return s.database.reason()
}

// discard removes whatever was not ingested. What it misses goes at the next Open.
func (s *staging) discard() {
	s.finishTable(nil)
	for _, path := range s.paths {
		_ = s.database.fs.Remove(path)
	}
}
