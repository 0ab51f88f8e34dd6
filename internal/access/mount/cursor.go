package mount

import "github.com/twinfs/twinfs/internal/net/wire"

// maxMarks bounds the names that a cursor keeps for seekdir.
const maxMarks = 8192

// cursor joins the kernel's way of listing, by number, to the servers', by name.
// Each page starts after the last name of the one before, so an entry that stays
// in the directory is listed exactly once, whatever happens to the others.
//
// The kernel often asks again for the end of its last reply. A reply therefore
// never spans two pages, and that request is always within the page in hand. Any
// other offset is a seekdir, which starts after the name that had that number. In
// a large directory only some names are kept, and it counts on from the nearest.
type cursor struct {
	page  []*wire.Entry
	first uint64 // the number of the page's first entry
	ended bool   // no page follows

	marks []string // marks[i] is the name before entry (i+1)<<shift
	shift uint
}

type fetchPage func(after []byte) (entries []*wire.Entry, more bool, err error)

// rewind makes the next list ask the servers again.
func (c *cursor) rewind() { c.page, c.first, c.ended = nil, 0, false }

// list offers entries to add, from number at on, until it declines one or the
// page ends. It offers none only at the end of the directory.
func (c *cursor) list(at uint64, fetch fetchPage, add func(*wire.Entry) bool) error {
	for end := c.first + uint64(len(c.page)); at < c.first || at >= end; end = c.first + uint64(len(c.page)) {
		if at >= end && c.ended {
			return nil
		}
		first, after := c.markBefore(at)
		if len(c.page) > 0 && first <= end && end <= at {
			first, after = end, c.page[len(c.page)-1].Name
		}
		page, more, err := fetch(after)
		if err != nil {
			return err
		}
		c.page, c.first, c.ended = page, first, !more || len(page) == 0
	}
	for _, entry := range c.page[at-c.first:] {
		if !add(entry) {
			break
		}
		at++
		c.mark(at, entry.Name)
	}
	return nil
}

// markBefore returns the last marked number that is not after at, and the name
// that comes before it.
func (c *cursor) markBefore(at uint64) (uint64, []byte) {
	i := min(at>>c.shift, uint64(len(c.marks)))
	if i == 0 {
		return 0, nil
	}
	return i << c.shift, []byte(c.marks[i-1])
}

// mark notes that name comes before entry number at.
func (c *cursor) mark(at uint64, name []byte) {
	i := at >> c.shift
	switch {
	case i<<c.shift != at:
	case i <= uint64(len(c.marks)):
		c.marks[i-1] = string(name)
	case i == uint64(len(c.marks))+1:
		c.marks = append(c.marks, string(name))
	}
	if len(c.marks) == maxMarks {
		for i := range maxMarks / 2 {
			c.marks[i] = c.marks[2*i+1]
		}
		c.marks = c.marks[:maxMarks/2]
		c.shift++
	}
}
