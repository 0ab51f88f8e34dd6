package blockcache

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// A reader may not see a blob's bytes that have since been overwritten. So a block of such a blob has
// only the ranges that its source may read, and knows which. It is kept in memory alone.

// mostRanges bounds the requests for one block. One in more pieces is left to reads of just what is wanted.
const mostRanges = 32

// A PartialSource may be able to read only some of its blob.
type PartialSource interface {
	Source
	// Readable returns, in order, the parts of a range that it can read, or nil if that is all of it.
	Readable(ctx context.Context, within ranges.Range) []ranges.Range
}

// fetch fills as much of the block as its source may read.
func (b *block) fetch(ctx context.Context, from Source) error {
	if partial, ok := from.(PartialSource); ok {
		b.has = partial.Readable(ctx, ranges.Of(uint64(b.at), uint64(b.size)))
	}
	if len(b.has) == 0 || len(b.has) > mostRanges {
		b.has = nil
		return from.ReadAt(ctx, b.data, b.at)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, r := range b.has {
		group.Go(func() error { return from.ReadAt(ctx, b.data[int64(r.From)-b.at:int64(r.To)-b.at], int64(r.From)) })
	}
	return group.Wait()
}

// from returns the bytes that the block has from an offset, up to the first that it lacks.
func (b *block) from(at int64) []byte {
	if b.has == nil && at >= b.at {
		return b.data[at-b.at:]
	}
	for _, r := range b.has {
		if int64(r.From) <= at && at < int64(r.To) {
			return b.data[at-b.at : int64(r.To)-b.at]
		}
	}
	return nil
}
