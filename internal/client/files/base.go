package files

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// base is a committed generation, and as much of its layout as has been needed.
// Pages of one generation may be mixed freely: compaction and repair change
// where its bytes are, never what they are.
type base struct {
	attr    *wire.Attr
	adopted time.Time
	unsure  bool // a stale server showed it, so it may yet be cut, and its number used again
	sites   wire.Sites
	held    uint64                 // the oldest layout version among the pages
	seen    uint64                 // the newest layout version that the vnode has ever had
	pages   []page                 // in order, and none overlaps another
	moved   map[blobKey]*wire.Blob // newer copies of blobs, learned from later generations

	outdated bool // it is unsure, and attributes of a later change have been seen under its number

	counted, few bool // see countExtents
}

// page is the layout between two offsets.
type page struct {
	from, to int64
	*wire.Layout
}

type blobKey struct{ session, number uint64 }

func keyOf(b *wire.Blob) blobKey { return blobKey{b.Id.GetSession(), b.Id.GetNumber()} }

func (b *base) size() int64        { return int64(b.attr.GetSize()) }
func (b *base) generation() uint64 { return b.attr.GetGeneration() }

// isRival reports whether attributes have the base's generation, and yet may be of other bytes. If a stale server
// showed either, the number may have been given twice, and they count as one only if nothing else has changed.
func (b *base) isRival(a *wire.Attr, stale bool) bool {
	if b.attr == nil || a.GetGeneration() != b.generation() {
		return false
	}
	touched := a.GetMtime() != b.attr.Mtime || a.GetCtime() != b.attr.Ctime
	return a.GetSize() != b.attr.Size || touched && (stale || b.unsure)
}

// add records the layout from an offset on, in place of what was known there. One
// that is withheld is of no use to a reader, and is not kept.
func (b *base) add(from int64, layout *wire.Layout) {
	if !layout.Withheld {
		p := page{from, int64(cmp.Or(layout.MoreFrom, math.MaxInt64)), layout}
		first, last := b.pagesUpTo(p.from-1), b.pagesUpTo(p.to)
		replacement := []page{p}
		if old, found := b.pageAt(p.to); found {
			replacement = append(replacement, page{p.to, old.to, old.Layout})
		}
		if first > 0 { // or a read that begins in that page would not come to the new one
			b.pages[first-1].to = min(b.pages[first-1].to, p.from)
		}
		b.pages = slices.Replace(b.pages, first, last, replacement...)
	}
	b.sites, b.held = wire.Sites(layout.Sites), layout.Version
	b.seen = max(b.seen, layout.Version)
	for _, p := range b.pages {
		b.held = min(b.held, p.Version)
	}
}

// pagesUpTo returns how many pages start at or before off.
func (b *base) pagesUpTo(off int64) int {
	return sort.Search(len(b.pages), func(i int) bool { return b.pages[i].from > off })
}

// pageAt returns the page that covers off, if it has been fetched.
func (b *base) pageAt(off int64) (page, bool) {
	if i := b.pagesUpTo(off); i > 0 && off < b.pages[i-1].to {
		return b.pages[i-1], true
	}
	return page{}, false
}

// firstGap returns the first offset whose page has not been fetched.
func (b *base) firstGap() (off int64, found bool) {
	for off < b.size() {
		p, ok := b.pageAt(off)
		if !ok {
			return off, true
		}
		off = p.to
	}
	return 0, false
}

// learnCopies notes where a later generation has the blobs that it shares with this one.
func (b *base) learnCopies(layout *wire.Layout) {
	if b.moved == nil {
		b.moved = map[blobKey]*wire.Blob{}
	}
	for _, blob := range layout.GetBlobs() {
		b.moved[keyOf(blob)] = blob
	}
}

// locator returns a locator over the generation. If that meets a page which has
// not been fetched, its result is incomplete, and it sets gap, which starts as -1, to an
// offset in it. It keeps the first such offset, since a page is fetched from there on.
func (b *base) locator(gap *int64) locator {
	return func(found []piece, from, to int64) []piece {
		for from < to {
			p, ok := b.pageAt(from)
			if !ok {
				if *gap < 0 {
					*gap = from
				}
				break
			}
			found = b.locate(found, p, from, min(to, p.to))
			from = p.to
		}
		return found
	}
}

func (b *base) locate(found []piece, p page, from, to int64) []piece {
	first := sort.Search(len(p.Extents), func(i int) bool { return int64(p.Extents[i].Offset+p.Extents[i].Length) > from })
	for _, x := range p.Extents[first:] {
		if int64(x.Offset) >= to {
			break
		}
		blob := p.Blobs[x.Blob]
		if later := b.moved[keyOf(blob)]; later != nil {
			blob = blob.MovedTo(later)
		}
		found = append(found, piece{off: int64(x.Offset), length: int64(x.Length), blob: blob, at: int64(x.BlobOffset)}.clip(from, to))
	}
	return found
}

// guard makes each write conditional on its range's being as the generation has it. The
// whole layout must have been fetched.
func (b *base) guard(edits []*wire.Edit) {
	for _, e := range edits {
		var over wire.Fingerprint
		for _, p := range b.locator(new(int64))(nil, int64(e.Offset), int64(e.Offset+e.Length)) {
			over.Add(uint64(p.off), uint64(p.length), p.blob.Id.GetSession(), p.blob.Id.GetNumber(), uint64(p.at))
		}
		e.Over = new(uint64(over))
	}
}
