package files

import (
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/client/files/fetch"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// readAhead starts to fetch what the reader will want next, as far as the cache has room.
// It returns the size of block for the read itself.
func (h *reader) readAhead(off, end int64, read []piece) (block int64) {
	h.vnode.mu.Lock()
	size := h.vnode.size()
	h.vnode.mu.Unlock()
	if off == 0 && size > blockcache.Large {
		h.readStreak.Begin(h.vnode.engine.contents.Habit(h.access.caller))
	}
	plan := h.readStreak.Advance(off, end, size)
	if len(read) == 1 && read[0].isStored() && !plan.Exact {
		x := read[0]
		if ahead, following := h.readTrail.Advance(x.blob.Id, x.at, x.off, x.length); following {
			from := h.source(x.blob)
			from.PrefetchRuns(from.Readable(ahead))
			return plan.Block
		}
	}
	if ahead, most := plan.From-end, h.vnode.engine.contents.MostAhead(); plan.Length > 0 && ahead < most {
		length := min(plan.Length, max(most-ahead, blockcache.Large))
		if ahead+length >= fetch.UsualAhead/4 && size-end > fetch.UsualAhead/2 {
			procs.Expect()
		}
		first := plan.From
		if ahead == 0 && size > blockcache.Large { // the read's own bytes must not queue behind the rest
			first = off
		}
		h.readStreak.Reached(plan.From, max(plan.From, h.fetchInOrder(first, plan.From+length-first)))
	}
	if len(plan.Strided) == 0 {
		return plan.Block
	}
	var runs []piece
	for i, run := range plan.Strided {
		pieces, _, gap := h.vnode.locate(int64(run.From), int64(run.To-run.From))
		if gap >= 0 { // the reader fetches that page when it gets there
			h.readStreak.Postpone(len(plan.Strided) - i)
			break
		}
		runs = append(runs, pieces...)
	}
	h.byBlob(runs, (*fetch.Source).PrefetchRuns)
	return plan.Block
}

// fetchInOrder returns how far it has got.
func (h *reader) fetchInOrder(from, length int64) int64 {
	pieces, to, gap := h.vnode.locate(from, length)
	if gap >= 0 {
		to = gap // the reader fetches that page when it gets there
	}
	dense := density(pieces)
	var sparse []piece
	for _, x := range pieces {
		size := blockcache.Medium
		switch {
		case !x.isStored():
			continue
		case x.length >= blockcache.Large/4:
			size = blockcache.Large
		case !dense(x):
			sparse = append(sparse, x)
			continue
		}
		if !h.source(x.blob).Prefetch(size, x.at, x.length) {
			to = x.off
			break
		}
	}
	h.byBlob(sparse, func(s *fetch.Source, set ranges.Set) {
		if !s.PrefetchRanges(set) {
			to = min(to, sparse[0].off)
		}
	})
	return to
}

func (p piece) isStored() bool { return p.blob != nil && len(p.blob.Inline) == 0 }

// byBlob gives the ranges that the pieces use of each stored blob. Two pages of a layout have different passes, and so count as two.
func (h *reader) byBlob(pieces []piece, use func(*fetch.Source, ranges.Set)) {
	var blobs []*wire.Blob
	used := map[*wire.Blob][]ranges.Range{}
	for _, x := range pieces {
		if !x.isStored() {
			continue
		}
		if used[x.blob] == nil {
			blobs = append(blobs, x.blob)
		}
		used[x.blob] = append(used[x.blob], ranges.Of(uint64(x.at), uint64(x.length)))
	}
	for _, blob := range blobs {
		use(h.source(blob), ranges.New(used[blob]...))
	}
}

// density returns a test of whether the pieces use enough of one piece's block
// for all of that to be worth fetching. After random writes they do not: what is
// near in the blob is far away in the file.
func density(pieces []piece) func(piece) bool {
	type block struct {
		blob   blobKey
		number int64
	}
	blockOf := func(x piece) block { return block{keyOf(x.blob), x.at / blockcache.Medium} }
	used := map[block]int64{}
	for _, x := range pieces {
		if x.blob != nil {
			used[blockOf(x)] += x.length
		}
	}
	return func(x piece) bool {
		return x.blob != nil && 4*used[blockOf(x)] >= min(blockcache.Medium, int64(x.blob.Size))
	}
}

func (h *reader) source(blob *wire.Blob) *fetch.Source {
	return h.vnode.engine.contents.Source(h.access.ref().GetIno(), blob, h.access.fresh)
}

// ReadingIn says that the file is about to be read, and where it was found.
func (h *reader) ReadingIn(dir *wire.Ref, name string) {
	if pieces, end, _ := h.vnode.locate(0, blockcache.Whole+1); len(pieces) > 0 && end <= blockcache.Whole {
		h.vnode.engine.contents.ReadingIn(h.access.caller, dir, name, h.source(pieces[0].blob))
	}
}

// Prefetch is fetch.Reader's.
func (e *Engine) Prefetch(entries []*wire.Entry, limit int) (started int, all bool) {
	return e.contents.Prefetch(entries, limit)
}

// Listed is fetch.Reader's.
func (e *Engine) Listed(caller *wire.Caller, dir uint64, parent *wire.Ref, entries []*wire.Entry) {
	e.contents.Listed(caller, dir, parent, entries)
}
