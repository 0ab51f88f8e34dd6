// Package fetch reads saved bytes from the stores, through the client's cache, and fetches ahead of
// a program that reads a file in order (streak.go), by strides (stride.go) or along its blobs (trail.go), works through a directory's
// small files (prefetch.go), or walks a tree (walk.go).
package fetch

import (
	"context"
	"sort"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// RenewAfter is well within a grant's life. It is timed by the client's own
// clock, which need not agree with the one that grants expire by.
const RenewAfter = 2 * time.Minute

// A Reader reads blobs from the stores, through the cache.
type Reader struct {
	router  *metaclient.Router
	blobs   *storeclient.Client
	cache   *blockcache.Cache
	grid    string // its ID
	workers *wait.Workers
	scans   [61]scan   // of the directories that were read in last; two that share a slot only lose the gain
	walkers [61]walker // by user, likewise
}

// NewReader returns a client's Reader.
func NewReader(router *metaclient.Router, blobs *storeclient.Client, cache *blockcache.Cache, grid string, workers *wait.Workers) *Reader {
	return &Reader{router: router, blobs: blobs, cache: cache, grid: grid, workers: workers}
}

// MostAhead returns how far ahead of one reader the cache can afford to fetch.
// A window as large as the cache would evict the very blocks that a slow reader needs next.
func (r *Reader) MostAhead() int64 {
	limit := r.cache.Limit()
	return min(max(limit/16, UsualAhead), limit/2)
}

// Habit is for Streak.Begin.
func (r *Reader) Habit(caller *wire.Caller) *atomic.Int64 { return &r.walkerOf(caller).habit }

// Source returns one of a file's blobs. The function gives a grant for the file.
func (r *Reader) Source(ino uint64, blob *wire.Blob, grant func(context.Context) *wire.Grant) *Source {
	return &Source{r, ino, blob, grant}
}

// A Source is a blob on the stores, with the right to read it. Only these name blobs to the
// cache, so nobody gets from there what a server has not let them open.
type Source struct {
	contents *Reader
	ino      uint64
	blob     *wire.Blob
	grant    func(context.Context) *wire.Grant
}

func (s *Source) name() blockcache.Blob { return blockcache.Name(s.contents.grid, s.ino, s.blob) }

// ReadAt implements blockcache.Source.
func (s *Source) ReadAt(ctx context.Context, p []byte, at int64) error {
	grant := s.grant(ctx)
	if !grant.MayRead(s.blob, uint64(at), uint64(len(p))) {
		return wire.ErrHidden // as each store would say. The cache then asks for just what is wanted.
	}
	return s.contents.blobs.ReadAt(ctx, grant, s.ino, s.blob, p, at)
}

// ReadRanges implements blockcache.PartialSource.
func (s *Source) ReadRanges(ctx context.Context, p []byte, set ranges.Set) error {
	return s.contents.blobs.ReadRanges(ctx, s.grant(ctx), s.ino, s.blob, p, set)
}

// Readable implements blockcache.PartialSource.
func (s *Source) Readable(within ranges.Range) ranges.Set {
	passes := s.blob.Passes
	if len(passes) == 0 || s.blob.PassFor(within.From, within.To-within.From) != nil {
		return ranges.Set{within}
	}
	after := sort.Search(len(passes), func(i int) bool { return len(passes[i].Bounds) > 0 && passes[i].Bounds[0] > within.From })
	var parts []ranges.Range
	for _, pass := range passes[max(after-1, 0):] {
		for bounds := pass.GetBounds(); len(bounds) >= 2; bounds = bounds[2:] {
			if bounds[0] >= within.To {
				return ranges.New(parts...)
			}
			parts = append(parts, ranges.Range{From: max(bounds[0], within.From), To: min(bounds[1], within.To)})
		}
	}
	return ranges.New(parts...)
}

// Go implements blockcache.Source.
func (s *Source) Go(work func(context.Context)) {
	s.contents.workers.SpawnAlways(func() { work(s.contents.workers.Context()) })
}

// Read goes through the cache, unless the bytes came with the layout.
func (s *Source) Read(ctx context.Context, p []byte, at int64, block int64) error {
	if len(s.blob.Inline) > 0 {
		return s.contents.blobs.ReadAt(ctx, nil, s.ino, s.blob, p, at)
	}
	return s.contents.cache.ReadAt(ctx, s.name(), s, p, at, block)
}

// Prefetch starts to fetch a range, in blocks of a size.
func (s *Source) Prefetch(blockSize, at, length int64) (hadRoom bool) {
	return s.contents.cache.Prefetch(s.name(), s, blockSize, at, length)
}

// PrefetchRanges starts to fetch some ranges, and nothing around them.
func (s *Source) PrefetchRanges(set ranges.Set) (hadRoom bool) {
	return s.contents.cache.PrefetchRanges(s.name(), s, set)
}

// PrefetchRuns starts to fetch what a reader will ask for a little at a time.
func (s *Source) PrefetchRuns(set ranges.Set) { s.contents.cache.PrefetchRuns(s.name(), s, set) }
