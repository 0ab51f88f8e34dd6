package catalog

import (
	"math"
	"slices"
	"sort"

	"github.com/twinfs/twinfs/internal/net/wire"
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
	pageLimit = 64 // extents or children in a page
	pageFill  = 48 // in one that has just been split off
	maxLevel  = 16
	// cutPages is how many pages one call reads only to empty them. It detaches the rest unread.
	cutPages = 16
	infinity = math.MaxUint64
)

// A page is a node of a file's B+tree of extents. The root is kept in the head, so a file
// of few extents has no other. A parent sums up each child, which lets a cut of any size
// take whole subtrees out of the file without reading them. Pages are split when they are
// full and removed when they are empty, but never joined.
type page struct {
	level    int
	extents  []Extent // at level zero
	children []child  // above it
	dirty    bool
}

type child struct {
	summary
	id   uint64 // in its key; zero until it is first written
	page *page  // once it has been read for a change
}

// A summary describes some extents: where the first begins, where the last ends, and
// how many bytes they have.
type summary struct{ from, end, stored uint64 }

func (p *page) len() int { return len(p.extents) + len(p.children) }

func (p *page) summary() (s summary) {
	add := func(part summary) {
		if s.end == 0 {
			s.from = part.from
		}
		s.end, s.stored = part.end, s.stored+part.stored
	}
	for _, e := range p.extents {
		add(summary{e.Offset, e.end(), e.Length})
	}
	for _, c := range p.children {
		add(c.summary)
	}
	return s
}

// search returns the index of the first extent or child that ends after offset.
func (p *page) search(offset uint64) int {
	if p.level > 0 {
		return sort.Search(len(p.children), func(i int) bool { return p.children[i].end > offset })
	}
	return sort.Search(len(p.extents), func(i int) bool { return p.extents[i].end() > offset })
}

func (p *page) append(v []byte, ino uint64) []byte {
	v = appendUints(v, uint64(p.level), uint64(p.len()))
	var at uint64
	for _, e := range p.extents {
		v = e.Blob.append(appendUints(v, e.Offset-at, e.Length, e.BlobOffset), ino)
		at = e.end()
	}
	for _, c := range p.children {
		v = appendUints(v, c.from-at, c.end-c.from, c.end-c.from-c.stored, c.id)
		at = c.end
	}
	return v
}

func (d *decoder) page(ino uint64) *page {
	p, at := &page{level: int(d.upTo(maxLevel))}, uint64(0)
	next := func() (from, length uint64) {
		from = at + d.upTo(MaxFileSize-at)
		length = d.upTo(MaxFileSize - from)
		at = from + length
		return from, length
	}
	if p.level == 0 {
		p.extents = make([]Extent, d.count())
		for i := range p.extents {
			e := &p.extents[i]
			e.Offset, e.Length = next()
			e.BlobOffset, e.Blob = d.upTo(wire.MaxBlob), d.blobID(ino)
		}
		return p
	}
	p.children = make([]child, d.count())
	for i := range p.children {
		from, length := next()
		p.children[i] = child{summary: summary{from, at, length - d.upTo(length)}, id: d.Uint()}
	}
	if len(p.children) == 0 {
		d.Fail()
	}
	return p
}

// readPage returns an empty page in the place of one that is damaged.
func (k *txnContext) readPage(ino, id uint64) *page {
	p, key := new(page), pageKey(ino, id)
	value, _ := k.r.Get(key)
	k.pageBytes += len(value)
	if !k.decode(key, value, func(d *decoder) { p = d.page(ino) }) {
		return new(page)
	}
	return p
}

// peek returns one of a page's children.
func (f *file) peek(parent *page, c *child) *page {
	if c.page != nil {
		return c.page
	}
	p := f.readPage(f.ino, c.id)
	if p.level != parent.level-1 || p.summary() != c.summary {
		f.broken(pageKey(f.ino, c.id))
		return new(page)
	}
	return p
}

// descend is peek for a child that may be changed.
func (f *file) descend(parent *page, i int) *page {
	c := &parent.children[i]
	c.page = f.peek(parent, c)
	return c.page
}

// eachExtent visits the extents that end after offset.
func (f *file) eachExtent(offset uint64, visit func(Extent) bool) {
	f.visitPage(f.root, offset, f.peek, visit)
}

func (f *file) visitPage(p *page, offset uint64, read func(*page, *child) *page, visit func(Extent) bool) (more bool) {
	more = true
	for i := p.search(offset); more && i < p.len() && f.err == nil; i++ {
		if p.level == 0 {
			more = visit(p.extents[i])
		} else {
			more = f.visitPage(read(p, &p.children[i]), offset, read, visit)
		}
	}
	return more
}

// overlapping returns the parts of extents from lo to hi, and keeps their pages for a splice.
func (f *file) overlapping(lo, hi uint64) (parts []Extent) {
	keep := func(parent *page, c *child) *page {
		c.page = f.peek(parent, c)
		return c.page
	}
	f.visitPage(f.root, lo, keep, func(e Extent) bool {
		if e.Offset < hi {
			parts = append(parts, e.within(lo, hi))
		}
		return e.end() < hi
	})
	return parts
}

// splice makes the range from lo to hi a hole, or the given extent if there is
// one. It works in memory: flush writes the result.
func (f *file) splice(lo, hi uint64, with ...Extent) {
	f.cut(f.root, lo, hi)
	f.fitRoot()
	for _, e := range with {
		f.use(e.Blob, int64(e.Length))
		f.insert(f.root, e)
		f.fitRoot()
	}
}

// cut takes the range from lo to hi out of a subtree.
func (f *file) cut(p *page, lo, hi uint64) {
	if p.level == 0 {
		f.cutLeaf(p, lo, hi)
		return
	}
	for i := p.search(lo); i < len(p.children) && p.children[i].from < hi; {
		c := p.children[i]
		if covered := lo <= c.from && c.end <= hi; covered && c.page == nil {
			f.emptied++
			if f.emptied > cutPages {
				f.detached = append(f.detached, c.id)
				p.children, p.dirty = slices.Delete(p.children, i, i+1), true
				continue
			}
		}
		f.cut(f.descend(p, i), lo, hi)
		i += f.fit(p, i)
	}
}

func (f *file) cutLeaf(p *page, lo, hi uint64) {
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
		p.dirty = true
	}
	p.extents = slices.Replace(p.extents, first, last, kept...)
}

// insert puts an extent into a hole, in the same leaf as the extent before it.
func (f *file) insert(p *page, e Extent) {
	i := p.search(e.Offset)
	if p.level > 0 {
		if i == len(p.children) || i > 0 && p.children[i].from > e.Offset {
			i--
		}
		f.insert(f.descend(p, i), e)
		f.fit(p, i)
		return
	}
	p.dirty = true
	if i > 0 && p.extents[i-1].continuedBy(e) {
		p.extents[i-1].Length += e.Length
	} else {
		p.extents = slices.Insert(p.extents, i, e)
	}
}

// fit brings a parent up to date with a child that may have changed, and returns how
// many children there are in its place: none if it is empty, and two if it was too full.
func (f *file) fit(parent *page, i int) int {
	c := &parent.children[i]
	p := c.page
	switch {
	case p.len() == 0:
		f.freed = append(f.freed, c.id)
		parent.children, parent.dirty = slices.Delete(parent.children, i, i+1), true
		return 0
	case p.len() > pageLimit:
		rest := &page{level: p.level, dirty: true}
		if p.level == 0 {
			p.extents, rest.extents = p.extents[:pageFill], slices.Clone(p.extents[pageFill:])
		} else {
			p.children, rest.children = p.children[:pageFill], slices.Clone(p.children[pageFill:])
		}
		c.summary, p.dirty, parent.dirty, f.split = p.summary(), true, true, true
		parent.children = slices.Insert(parent.children, i+1, child{summary: rest.summary(), page: rest})
		return 2
	}
	if now := p.summary(); now != c.summary {
		c.summary, parent.dirty = now, true
	}
	return 1
}

// fitRoot makes the tree as high as it needs to be.
func (f *file) fitRoot() {
	for len(f.root.children) == 1 {
		f.freed = append(f.freed, f.root.children[0].id)
		f.root = f.descend(f.root, 0)
	}
	switch {
	case f.root.len() == 0:
		f.root.level = 0
	case f.root.len() > pageLimit:
		f.root = &page{level: f.root.level + 1, children: []child{{page: f.root}}}
		f.fit(f.root, 0)
	}
}

// flushPages writes what splice has changed below the root, and queues what it has detached.
func (f *file) flushPages() {
	for _, id := range f.freed {
		if id != 0 {
			f.freePage(id)
		}
	}
	f.flushChildren(f.root)
	f.deferRelease(nil, f.detached)
	f.freed, f.detached = nil, nil
}

func (f *file) flushChildren(p *page) {
	for i := range p.children {
		c := &p.children[i]
		if c.page == nil {
			continue
		}
		f.flushChildren(c.page)
		if c.id != 0 && c.page.dirty && f.sharesPage(c.id) {
			f.freePage(c.id)
			c.id = 0
		}
		if c.id == 0 {
			c.id, p.dirty = f.nextPlace(), true // never used again, so a detached page keeps its key
		}
		if c.page.dirty {
			f.tx.Put(pageKey(f.ino, c.id), c.page.append(newValue(16+10*c.page.len()), f.ino))
			c.page.dirty = false
		}
	}
}
