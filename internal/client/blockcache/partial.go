package blockcache

import (
	"context"

	"github.com/tidwall/btree"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// A reader may not see a blob's bytes that have since been overwritten, and one who skips about wants only a few of the rest.
// So a block may be partial: it has some ranges of its blob, packed together, and knows which. It is kept in memory alone.
// No two partial blocks share a byte. See journal/530-lists-of-ranges.md.

// spanOverhead is charged for each range of a partial block.
const spanOverhead = 96

// A PartialSource may be able to read only some of its blob.
type PartialSource interface {
	Source
	// Readable returns the parts of a range that it can read.
	Readable(within ranges.Range) ranges.Set
	// ReadRanges fills p with the ranges, one after another.
	ReadRanges(ctx context.Context, p []byte, set ranges.Set) error
}

// A span is bytes that lie together both in a blob and in a block. The zero span is in none.
type span struct {
	*block
	from, to int64 // in the blob
	start    int64 // in the block's data
}

// spans are those of one blob's partial blocks, by their ends.
type spans = btree.Map[int64, span]

// spanAfter returns the first span of a partial block that ends after an offset. The caller holds c.mu.
func (c *Cache) spanAfter(blob Blob, at int64) (first span) {
	if all := c.partial[blob]; all != nil {
		all.Ascend(at+1, func(_ int64, s span) bool {
			first = s
			return false
		})
	}
	return first
}

// PrefetchRanges starts to fetch those of the ranges that are not here, and nothing around them. It reports whether there was room.
func (c *Cache) PrefetchRanges(blob Blob, from PartialSource, set ranges.Set) (hadRoom bool) {
	started, hadRoom := c.loadRanges(blob, from, set, nil)
	prefetched.Add(float64(started))
	return hadRoom
}

// PrefetchRuns is PrefetchRanges for what a reader will ask for by itself, and so may ask for again. A disk keeps only whole blocks.
func (c *Cache) PrefetchRuns(blob Blob, from PartialSource, set ranges.Set) {
	if c.disk == nil && blob.Size > Whole {
		c.PrefetchRanges(blob, from, set)
		return
	}
	for _, r := range set {
		size, length := Medium, int64(r.To-r.From)
		if blob.Size <= Whole || length >= Large {
			size = Large
		}
		c.Prefetch(blob, from, size, int64(r.From), length)
	}
}

func (c *Cache) loadRanges(blob Blob, from PartialSource, set ranges.Set, guesser *Ledger) (started int64, hadRoom bool) {
	blocks, hadRoom := c.claimRanges(blob, set, guesser)
	for _, b := range blocks {
		started += b.size
		from.Go(func(ctx context.Context) { c.fill(b, func() error { return from.ReadRanges(ctx, b.data, b.has) }) })
	}
	return started, hadRoom
}

// claimRanges adds blocks for the bytes that are missing. The caller must fill them.
func (c *Cache) claimRanges(blob Blob, set ranges.Set, guesser *Ledger) (blocks []*block, hadRoom bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for rest := c.missing(blob, set); len(rest) > 0; {
		var has ranges.Set
		has, rest = rest.Cut(uint64(Large))
		b := &block{blockKey: blockKey{blob, int64(has[0].From), int64(has.Size())}, has: has, guesser: guesser}
		if !c.admit(b) {
			return blocks, false
		}
		if c.partial[blob] == nil {
			c.partial[blob] = new(spans)
		}
		var start int64
		for _, r := range has {
			c.partial[blob].Set(int64(r.To), span{b, int64(r.From), int64(r.To), start})
			start += int64(r.To - r.From)
		}
		blocks = append(blocks, b)
	}
	return blocks, true
}

// missing may count bytes that are in whole blocks of less than Medium. The caller holds c.mu.
func (c *Cache) missing(blob Blob, set ranges.Set) ranges.Set {
	var gaps []ranges.Range
	for _, r := range set {
		for at, end := int64(r.From), min(int64(r.To), blob.Size); at < end; {
			if s := c.findLocked(blob, at); s.block != nil {
				at = s.to
				continue
			}
			to := min(end, keyOf(blob, Medium, at).end())
			if next := c.spanAfter(blob, at); next.block != nil {
				to = min(to, next.from)
			}
			gaps, at = append(gaps, ranges.Range{From: uint64(at), To: uint64(to)}), to
		}
	}
	return ranges.New(gaps...)
}

// unlistSpans is for a partial block that leaves. The caller holds c.mu.
func (c *Cache) unlistSpans(b *block) {
	all := c.partial[b.blob]
	for _, r := range b.has {
		all.Delete(int64(r.To))
	}
	if all.Len() == 0 {
		delete(c.partial, b.blob)
	}
}

// read copies from a span whose block is ready. It copies nothing if the block could not be
// fetched, or has been evicted and its memory put to other use.
func (s span) read(p []byte, at int64) int {
	s.reuse.RLock()
	defer s.reuse.RUnlock()
	if s.err != nil || s.data == nil || at < s.from {
		return 0
	}
	return copy(p, s.data[s.start:][at-s.from:s.to-s.from])
}
