package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// Reclaim frees the room of deleted keys, for as long as that is wanted. Pebble would only as new writes arrived, and
// a full disk gets few. Each step is the range of one table, so that it may fit what room there is.
func (e *Engine) Reclaim(wanted func() bool) error {
	if err := e.Flush(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		_ = e.lifetime.Await(ctx, nil) // it ends with the database, or with this call
		cancel()
	}()
	levels, err := e.SSTables(pebble.WithProperties())
	if err != nil {
		return e.lifetime.Blame(err)
	}
	tables := slices.Concat(levels...)
	slices.SortStableFunc(tables, func(a, b pebble.SSTableInfo) int {
		return cmp.Compare(b.Properties.NumDeletions, a.Properties.NumDeletions)
	})
	for _, table := range tables {
		if table.Properties.NumDeletions == 0 || !wanted() {
			break
		}
		if !slices.Contains(e.Tables(), e.pathOf(table)) {
			continue // an earlier step took it along
		}
		err := e.Compact(ctx, table.Smallest.UserKey, append(slices.Clone(table.Largest.UserKey), 0), true)
		if err != nil && !errors.Is(err, syscall.ENOSPC) {
			break // if it is the disk's fault, the listener has stopped the database
		}
	}
	return e.lifetime.Err()
}
