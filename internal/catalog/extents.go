package catalog

import (
	"math"
	"slices"
	"sort"

	"github.com/twinfs/twinfs/internal/wire"
)

// An Extent maps a range of a file to a range of a blob.
type Extent struct {
	Offset, Length uint64
	Blob           BlobID
	BlobOffset     uint64
}

func (e Extent) end() uint64 { return e.Offset + e.Length }

// within returns the part of e from lo to hi, which it must overlap.
func (e Extent) within(lo, hi uint64) Extent {
	lo, hi = max(lo, e.Offset), min(hi, e.end())
	return Extent{lo, hi - lo, e.Blob, e.BlobOffset + lo - e.Offset}
}

func (e Extent) continuedBy(next Extent) bool {
	return e.Blob == next.Blob && e.end() == next.Offset && e.BlobOffset+e.Length == next.BlobOffset
}

const (
	pageLimit = 128 // extents in a page
	pageFill  = 96  // in one that has just been split off
	infinity  = math.MaxUint64
)

// A page holds the extents of one range of a file. The pages' ranges tile all
// offsets. The last page, which ends at infinity, is kept in the head and is the
// only one that may be empty. Any other is keyed by its end, so a forward scan
// finds the page for an offset.
type page struct {
	from, end uint64
	extents   []Extent
	dirty     bool
	encoded   []byte // if it is dirty, once all splices are done
}

// search returns the index of the first extent that ends after offset.
func (p *page) search(offset uint64) int {
	return sort.Search(len(p.extents), func(i int) bool { return p.extents[i].end() > offset })
}

func (p *page) append(v []byte, ino uint64) []byte {
	v = appendUints(v, p.from, uint64(len(p.extents)))
	at := p.from
	for _, e := range p.extents {
		v = e.Blob.append(appendUints(v, e.Offset-at, e.Length, e.BlobOffset), ino)
		at = e.end()
	}
	return v
}

func (d *decoder) page(ino, end uint64) *page {
	p := &page{from: d.upTo(min(end, MaxFileSize)), end: end}
	p.extents = make([]Extent, d.count())
	at, limit := p.from, min(end, MaxFileSize)
	for i := range p.extents {
		e := &p.extents[i]
		e.Offset = at + d.upTo(limit-at)
		e.Length, e.BlobOffset, e.Blob = d.upTo(limit-e.Offset), d.upTo(wire.MaxBlob), d.blobID(ino)
		at = e.end()
	}
	return p
}

// pageAt returns the page whose range has offset, and keeps it for changes.
func (f *file) pageAt(offset uint64) *page {
	if offset >= f.tail.from {
		return f.tail
	}
	var found *page
	f.loaded.Ascend(offset+1, func(_ uint64, p *page) bool {
		found = p
		return false
	})
	if found != nil && found.from <= offset {
		return found
	}
	found = nil
	f.storedPages(offset, func(p *page) bool {
		found = p
		return false
	})
	if found == nil || found.from > offset {
		f.broken(pageKey(f.ino, offset))
		found = &page{from: offset, end: f.tail.from}
	}
	f.loaded.Set(found.end, found)
	return found
}

// storedPages visits the pages that end after offset and have keys of their own.
func (f *file) storedPages(offset uint64, visit func(*page) bool) {
	if offset >= f.tail.from {
		return
	}
	f.scan(pageKey(f.ino, offset+1), inoPrefix, func(key, value []byte) bool {
		var p *page
		return f.decode(key, value, func(d *decoder) { p = d.page(f.ino, lastNumber(key)) }) && visit(p)
	})
}

// eachExtent visits the extents that end after offset, in a file that has not
// been spliced since it was opened.
func (f *file) eachExtent(offset uint64, visit func(Extent) bool) {
	more := true
	each := func(p *page) bool {
		for i := p.search(offset); more && i < len(p.extents); i++ {
			more = visit(p.extents[i])
		}
		return more
	}
	f.storedPages(offset, each)
	each(f.tail)
}

// overlapping returns the parts of extents from lo to hi.
func (f *file) overlapping(lo, hi uint64) (parts []Extent) {
	for at := lo; at < hi; {
		p := f.pageAt(at)
		for i := p.search(lo); i < len(p.extents) && p.extents[i].Offset < hi; i++ {
			parts = append(parts, p.extents[i].within(lo, hi))
		}
		at = p.end
	}
	return parts
}

// splice makes the range from lo to hi a hole, or the given extent if there is
// one. It works in memory: flush writes the result.
func (f *file) splice(lo, hi uint64, with ...Extent) {
	p := f.pageAt(lo)
	p.dirty = true
	f.cut(p, lo, hi)
	for p.end < hi || len(p.extents)+len(with) == 0 && p != f.tail {
		next := f.pageAt(p.end)
		f.cut(next, lo, hi)
		next.from, next.extents, next.dirty = p.from, append(p.extents, next.extents...), true
		f.loaded.Delete(p.end)
		f.merged = append(f.merged, p.end)
		f.pages--
		p = next
	}
	for _, e := range with {
		f.use(e.Blob, int64(e.Length))
		i := p.search(e.Offset)
		if i > 0 && p.extents[i-1].continuedBy(e) {
			p.extents[i-1].Length += e.Length
		} else {
			p.extents = slices.Insert(p.extents, i, e)
		}
	}
	for len(p.extents) > pageLimit {
		end := p.extents[pageFill].Offset
		f.loaded.Set(end, &page{from: p.from, end: end, extents: slices.Clone(p.extents[:pageFill]), dirty: true})
		p.from, p.extents = end, p.extents[pageFill:]
		f.pages++
	}
}

// cut takes the range from lo to hi out of one page.
func (f *file) cut(p *page, lo, hi uint64) {
	var kept []Extent
	first := p.search(lo)
	last := first
	for ; last < len(p.extents) && p.extents[last].Offset < hi; last++ {
		e := p.extents[last]
		f.use(e.Blob, -int64(e.within(lo, hi).Length))
		if e.Offset < lo {
			kept = append(kept, e.within(0, lo))
		}
		if e.end() > hi {
			kept = append(kept, e.within(hi, infinity))
		}
	}
	p.extents = slices.Replace(p.extents, first, last, kept...)
}

// encodePages prepares the pages that splice changed, and returns their size.
func (f *file) encodePages() (size int) {
	f.loaded.Scan(func(_ uint64, p *page) bool {
		if p.dirty && p.encoded == nil {
			p.encoded = p.append(newValue(16+10*len(p.extents)), f.ino)
		}
		size += len(p.encoded)
		return true
	})
	return size
}

// flushPages writes the pages that splice changed, except the one in the head.
func (f *file) flushPages() {
	for _, end := range f.merged {
		f.tx.Delete(pageKey(f.ino, end))
	}
	f.encodePages()
	f.loaded.Scan(func(end uint64, p *page) bool {
		if p.dirty {
			f.tx.Put(pageKey(f.ino, end), p.encoded)
		}
		return true
	})
}
