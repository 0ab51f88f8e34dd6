package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Scrub reads all of Pebble's tables over and over, until ctx ends, resting before each
// pass. Damage stops the database. Without it, rot in what nobody reads would be found only
// when this server was needed to restore another, by when it might be the last.
func (e *Engine) Scrub(ctx context.Context, bytesPerSecond int64, rest time.Duration) {
	if bytesPerSecond <= 0 {
		return
	}
	if err := e.lifetime.Enter(); err != nil {
		return
	}
	defer e.lifetime.Leave()
	for e.sleep(ctx, rest) {
		for _, table := range e.Tables() {
			size, err := e.verifyTable(ctx, table)
			// A compaction may have replaced it.
			if errors.Is(err, fs.ErrNotExist) && !slices.Contains(e.Tables(), table) {
				continue
			}
			if err != nil {
				e.lifetime.fail(fmt.Errorf("scrubbing %s: %w", table, err))
			}
			if !e.sleep(ctx, time.Duration(float64(size)/float64(bytesPerSecond)*float64(time.Second))) {
				return
			}
		}
		e.scrubs.Add(1)
	}
}

// Scrubs returns how many passes have found nothing.
func (e *Engine) Scrubs() uint64 { return e.scrubs.Load() }

// sleep reports whether there is still reason to go on.
func (e *Engine) sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	case <-e.lifetime.Stopped():
	}
	return ctx.Err() == nil && e.lifetime.Err() == nil
}

// Tables returns the paths of the tables that Pebble is using.
func (e *Engine) Tables() (paths []string) {
	levels, _ := e.SSTables() // it fails only for options
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, e.pathOf(table))
	}
	return paths
}

func (e *Engine) pathOf(table pebble.SSTableInfo) string {
	return e.config.FS.PathJoin(e.config.Dir, fmt.Sprintf("%s.sst", table.BackingSSTNum))
}

// verifyTable uses a reader of its own, so as to bypass Pebble's cache and not to fill it.
func (e *Engine) verifyTable(ctx context.Context, path string) (size int64, err error) {
	file, err := e.options.FS.Open(path)
	if err != nil {
		return 0, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	size = readable.Size()
	reader, err := sstable.NewReader(context.WithoutCancel(ctx), readable, e.options.MakeReaderOptions())
	if err != nil {
		return 0, errors.Join(err, readable.Close())
	}
	return size, errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
