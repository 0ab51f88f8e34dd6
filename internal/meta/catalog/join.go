package catalog

import (
	"cmp"
	"slices"
	"sort"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// MaxJoined is the most extents that a file may have when it is joined, and the most ranges.
// S3 allows 10,000 parts, and each is an extent for every GiB.
const MaxJoined = 1 << 15

// Join makes a file's next generation out of ranges of the last, one after another. No byte
// is copied: the extents only get new offsets. It trusts nothing in the ranges, and a failure
// leaves c as it was. See journal/108-multipart-uploads.md.
func Join(tx kv.Txn, env Env, ino uint64, c *Contents, ranges []*wire.Join_Range) error {
	if err := checkDisjoint(ranges, c.Size); err != nil {
		return err
	}
	s := saving{file: writing(tx).openContents(ino, *c), env: env}
	old, err := s.allExtents()
	if err != nil {
		return err
	}
	// Every page has been read, so the cut defers nothing, and no blob's use rises in sum.
	s.splice(0, infinity)
	for _, r := range ranges {
		lo, hi := r.GetOffset(), r.GetOffset()+r.GetLength()
		first := sort.Search(len(old), func(i int) bool { return old[i].end() > lo })
		for i := first; i < len(old) && max(old[i].Offset, lo) < hi; i++ {
			e := old[i].within(lo, hi)
			e.Offset = s.size + e.Offset - lo
			s.splice(e.Offset, e.end(), e)
		}
		s.size += hi - lo
	}
	next := Contents{Size: s.size, Stored: s.root.summary().stored, Generation: max(c.Generation+1, env.LeastGeneration)}
	if err := s.checkSafety(next.Stored); err != nil {
		return err
	}
	s.uses = slices.DeleteFunc(s.uses, func(u use) bool { return u.bytes == 0 })
	s.commit(nil)
	if err := s.close(); err != nil {
		return err
	}
	*c = next
	return nil
}

func checkDisjoint(ranges []*wire.Join_Range, size uint64) error {
	if len(ranges) > MaxJoined {
		return wire.Errorf(wire.TooLarge, "a join may have %d ranges", MaxJoined)
	}
	var end uint64
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b *wire.Join_Range) int {
		return cmp.Or(cmp.Compare(a.GetOffset(), b.GetOffset()), cmp.Compare(a.GetLength(), b.GetLength()))
	}) {
		if r.GetOffset() < end || r.GetOffset() > size || r.GetLength() > size-r.GetOffset() {
			return wire.Errorf(wire.Invalid, "the ranges of a join overlap, or go past the end of the file")
		}
		end = r.GetOffset() + r.GetLength()
	}
	return nil
}

// allExtents returns a file's extents, and keeps their pages for a splice.
func (f *file) allExtents() (all []Extent, err error) {
	keep := func(parent *page, c *child) *page {
		c.page = f.peek(parent, c)
		return c.page
	}
	if !f.visitPage(f.root, 0, keep, func(e Extent) bool {
		all = append(all, e)
		return len(all) <= MaxJoined
	}) {
		return nil, wire.Errorf(wire.TooLarge, "inode %d is in more than %d pieces", f.ino, MaxJoined)
	}
	return all, f.err
}
