package writers

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// A lease's ranges are kept in pages, under an index that has the span of each. Both are searched as they
// are stored, so another's request reads the index and at most the pages that it falls in, and decodes
// nothing. A range that is added at the end rewrites one page.
//
// Until protocol 7 is retired, the lease's key has all its ranges instead. See journal/457-searching-range-leases.md.
const (
	pageRanges = 64
	rangeBytes = 16
	maxPages   = 1 << 16
)

// A packed is ranges in order, each as two numbers of a fixed width.
type packed []byte

func pack(set []ranges.Range) []byte {
	value := codec.NewWriter(1 + rangeBytes*len(set))
	for _, r := range set {
		value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, r.From), r.To)
	}
	return value
}

func (p packed) count() int { return len(p) / rangeBytes }

func (p packed) at(i int) ranges.Range {
	return ranges.Range{From: binary.BigEndian.Uint64(p[i*rangeBytes:]), To: binary.BigEndian.Uint64(p[i*rangeBytes+8:])}
}

// seek returns the first range from the given one on that ends after an offset. A walk in order mostly takes one step.
func (p packed) seek(from int, offset uint64) int {
	for end := min(from+2, p.count()); from < end; from++ {
		if p.at(from).To > offset {
			return from
		}
	}
	return from + sort.Search(p.count()-from, func(i int) bool { return p.at(from+i).To > offset })
}

func (f *File) pageKey(l *Lease, page int) []byte {
	return binary.BigEndian.AppendUint16(f.rangesKey(l), uint16(page)) //nolint:gosec // an index has at most maxPages
}

// readPacked returns nothing, and notes the damage, unless the key has some ranges.
func (f *File) readPacked(key []byte) packed {
	value, _ := f.r.Get(key)
	fields := codec.NewReader(value)
	p := packed(fields.Rest())
	if len(p) == 0 || len(p)%rangeBytes != 0 || p.count() > maxPages {
		fields.Fail()
		p = nil
	}
	f.err = cmp.Or(f.err, fields.Close("page of a range lease"))
	return p
}

// index returns the span of each of a lease's pages, as they are stored.
func (f *File) index(l *Lease) packed {
	if l.paged && l.index == nil {
		l.index = f.readPacked(f.rangesKey(l))
	}
	return l.index
}

func (f *File) readPages(l *Lease) ranges.Set {
	pages := f.index(l).count()
	all := make([]ranges.Range, 0, pages*pageRanges)
	for number := range pages {
		page := f.readPacked(f.pageKey(l, number))
		for i := range page.count() {
			r := page.at(i)
			all = append(all, ranges.Range{From: min(r.From, ranges.End), To: min(r.To, ranges.End)})
		}
	}
	return ranges.New(all...)
}

// storePages writes those of a lease's pages that have changed, and deletes any that a set no longer needs.
func (f *File) storePages(tx kv.Txn, l *Lease, set ranges.Set) {
	had := slices.Collect(slices.Chunk(l.inPages, pageRanges))
	var index []ranges.Range
	for page := range slices.Chunk(set, pageRanges) {
		if number := len(index); number >= len(had) || !slices.Equal(page, had[number]) {
			tx.Put(f.pageKey(l, number), pack(page))
		}
		index = append(index, ranges.Range{From: page[0].From, To: page.Limit()})
	}
	for number := len(index); number < f.index(l).count(); number++ {
		tx.Delete(f.pageKey(l, number))
	}
	if l.paged, l.index, l.inPages = len(set) > 0, nil, set; l.paged {
		tx.Put(f.rangesKey(l), pack(index))
	}
}

// A cursor searches one lease's ranges, for offsets that only rise.
type cursor struct {
	file  *File
	lease *Lease
	whole ranges.Set // if the lease has been read whole, or has no pages
	index packed

	number, next int // of the page, and of a range in it
	page         packed
}

func (f *File) search(l *Lease) cursor {
	if l.paged && !l.loaded {
		return cursor{file: f, lease: l, index: f.index(l)}
	}
	return cursor{whole: f.Scope(l).Ranges}
}

// freeStart is as for a ranges.Set.
func (c *cursor) freeStart(r ranges.Range) ranges.Range {
	if c.index == nil {
		return c.whole.FreeStart(r)
	}
	if number := c.index.seek(c.number, r.From); number != c.number {
		c.number, c.next, c.page = number, 0, nil
	}
	if c.number == c.index.count() || c.index.at(c.number).From >= r.To {
		return r
	}
	if c.page == nil {
		c.page = c.file.readPacked(c.file.pageKey(c.lease, c.number))
	}
	if c.next = c.page.seek(c.next, r.From); c.next < c.page.count() {
		r.To = max(r.From, min(r.To, c.page.at(c.next).From))
	}
	return r
}

// overlaps reports whether a lease has any of some offsets.
func (f *File) overlaps(l *Lease, set ranges.Set) bool {
	if c := f.search(l); c.index != nil && len(set) <= c.index.count()*pageRanges {
		return slices.ContainsFunc(set, func(r ranges.Range) bool { return c.freeStart(r) != r })
	}
	return f.Scope(l).Ranges.Overlaps(set)
}

// limit returns the end of a lease's last range, or zero.
func (f *File) limit(l *Lease) uint64 {
	c := f.search(l)
	if c.index == nil {
		return c.whole.Limit()
	}
	return c.index.at(c.index.count() - 1).To
}
