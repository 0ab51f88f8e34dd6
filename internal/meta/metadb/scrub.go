package metadb

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// Scrub reads all of Pebble's tables over and over, until ctx ends, resting before each
// pass. Damage stops the database. Without it, rot in what nobody reads would be found only
// when this server was needed to restore another, by when it might be the last.
func (l *DB) Scrub(ctx context.Context, bytesPerSecond int64, rest time.Duration) {
	if bytesPerSecond <= 0 || l.enter() != nil {
		return
	}
	defer l.users.Done()
	for l.sleep(ctx, rest) {
		for _, table := range l.tables() {
			size, err := l.verifyTable(ctx, table)
			// A compaction may have replaced it.
			if errors.Is(err, fs.ErrNotExist) && !slices.Contains(l.tables(), table) {
				continue
			}
			if err != nil {
				l.stop(l.blame(fmt.Errorf("scrubbing %s: %w", table, err)))
			}
			if !l.sleep(ctx, time.Duration(float64(size)/float64(bytesPerSecond)*float64(time.Second))) {
				return
			}
		}
		l.counters.scrubs.Add(1)
	}
}

// sleep reports whether there is still reason to go on.
func (l *DB) sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	case <-l.stopped:
	}
	return ctx.Err() == nil && l.reason() == nil
}

// tables returns the paths of the tables that Pebble is using.
func (l *DB) tables() (paths []string) {
	levels, _ := l.db.SSTables() // it fails only for options
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, l.fs.PathJoin(l.path(stateDir), fmt.Sprintf("%s.sst", table.BackingSSTNum)))
	}
	return paths
}

// verifyTable uses a reader of its own, so as to bypass Pebble's cache and not to fill it.
func (l *DB) verifyTable(ctx context.Context, path string) (size int64, err error) {
	file, err := l.tuning.FS.Open(path)
	if err != nil {
		return 0, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	size = readable.Size()
	reader, err := sstable.NewReader(context.WithoutCancel(ctx), readable, l.tuning.MakeReaderOptions())
	if err != nil {
		return 0, errors.Join(err, readable.Close())
	}
	return size, errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
