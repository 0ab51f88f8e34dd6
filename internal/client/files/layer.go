package files

import (
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// piece says where the bytes of a range of a file are: at an offset in a buffer or
// in a blob. With neither, the range is a hole.
type piece struct {
	off, length int64
	buffer      *unsaved.Buffer
	blob        *wire.Blob
	at          int64
	appended    bool // it is shown at the end of the file, where its save may not put it
}

func (p piece) end() int64 { return p.off + p.length }

// clip returns the part of the piece between from and to, which must overlap it.
func (p piece) clip(from, to int64) piece {
	skip := max(from-p.off, 0)
	p.length = min(p.end(), to) - p.off - skip
	p.off += skip
	p.at += skip
	return p
}

// continues reports whether next follows p both in the file and in its source.
func (p piece) continues(next piece) bool {
	return p.end() == next.off && p.buffer == next.buffer && (p.buffer == nil || p.at+p.length == next.at)
}

const keepAll = math.MaxInt64

// layer is a run of edits in a normal form that can be applied to any
// generation: a truncation, then writes and holes that do not overlap, then an
// extension, then appends. Any other edit after an append needs a new layer,
// since the append's place is not known until it commits.
type layer struct {
	keep    int64                   // what is below survives only up to here
	ranges  btree.Map[int64, piece] // by offset
	atLeast int64                   // the size before the appends
	appends []piece                 // with offsets from wherever the first one lands
}

func newLayer() *layer { return &layer{keep: keepAll} }

// appendsAt returns where the appends land on a file of the given size.
func (l *layer) appendsAt(below int64) int64 { return max(min(below, l.keep), l.atLeast) }

func (l *layer) appended() int64 {
	if len(l.appends) == 0 {
		return 0
	}
	return l.appends[len(l.appends)-1].end()
}

// put records a write or a hole, joining it to its neighbours where it can.
func (l *layer) put(p piece) {
	if p.buffer != nil {
		l.extend(p.end())
	}
	l.clear(p.off, p.end())
	if before, ok := l.before(p.off); ok && before.continues(p) {
		before.length += p.length
		p = before
	}
	if after, ok := l.ranges.Get(p.end()); ok && p.continues(after) {
		l.ranges.Delete(after.off)
		p.length += after.length
	}
	l.ranges.Set(p.off, p)
}

func (l *layer) append(p piece) {
	p.off = l.appended()
	if n := len(l.appends); n > 0 && l.appends[n-1].continues(p) {
		l.appends[n-1].length += p.length
	} else {
		l.appends = append(l.appends, p)
	}
}

func (l *layer) extend(size int64) { l.atLeast = max(l.atLeast, size) }

func (l *layer) truncate(size int64) {
	l.clear(size, math.MaxInt64)
	l.keep, l.atLeast = min(l.keep, size), size
}

// clear forgets the ranges between from and to.
func (l *layer) clear(from, to int64) {
	for _, p := range l.overlapping(from, to) {
		if p.off < from {
			l.ranges.Set(p.off, p.clip(p.off, from))
		} else {
			l.ranges.Delete(p.off)
		}
		if p.end() > to {
			l.ranges.Set(to, p.clip(to, p.end()))
		}
	}
}

// before returns the last range that starts below off.
func (l *layer) before(off int64) (last piece, ok bool) {
	l.ranges.Descend(off-1, func(_ int64, p piece) bool {
		last, ok = p, true
		return false
	})
	return last, ok
}

func (l *layer) overlapping(from, to int64) (found []piece) {
	if p, ok := l.before(from); ok && p.end() > from {
		found = append(found, p)
	}
	l.ranges.Ascend(from, func(off int64, p piece) bool {
		if off < to {
			found = append(found, p)
		}
		return off < to
	})
	return found
}

// stack is layers, oldest first.
type stack []*layer

// size returns the size of a file of the given size with the stack applied.
func (s stack) size(below int64) int64 {
	for _, l := range s {
		below = l.appendsAt(below) + l.appended()
	}
	return below
}

// overwrites reports whether the stack writes to any byte of a file of the given size.
func (s stack) overwrites(size int64) bool {
	return slices.ContainsFunc(s, func(l *layer) bool {
		_, some := l.before(size)
		return some
	})
}

func (s stack) hasAppends() bool {
	return slices.ContainsFunc(s, func(l *layer) bool { return len(l.appends) > 0 })
}

// locator appends the pieces between two offsets to a list, in order and without holes.
type locator func(found []piece, from, to int64) []piece

// over returns a locator for a file with the stack applied.
func (s stack) over(below locator, size int64) locator {
	for _, l := range s {
		below = l.over(below, size)
		size = l.appendsAt(size) + l.appended()
	}
	return below
}

func (l *layer) over(below locator, size int64) locator {
	kept, split := min(size, l.keep), l.appendsAt(size)
	return func(found []piece, from, to int64) []piece {
		if next, stop := from, min(to, split); next < stop {
			showThrough := func(until int64) {
				until = min(until, kept)
				if next < until {
					found = below(found, next, until)
				}
			}
			for _, p := range l.overlapping(from, stop) {
				showThrough(p.off)
				if p.buffer != nil {
					found = append(found, p.clip(from, stop))
				}
				next = p.end()
			}
			showThrough(stop)
		}
		first := sort.Search(len(l.appends), func(i int) bool { return split+l.appends[i].end() > from })
		for _, p := range l.appends[first:] {
			p.off, p.appended = p.off+split, true
			if p.off >= to {
				break
			}
			found = append(found, p.clip(from, to))
		}
		return found
	}
}

// count returns an upper bound on the number of edits.
func (s stack) count() (n int) {
	for _, l := range s {
		n += l.ranges.Len() + len(l.appends) + 2
	}
	return n
}

// edits returns the stack as a save carries it, and the buffers that its uploads
// must hold. A buffer that has been wholly overwritten is not among them.
func (s stack) edits() (edits []*wire.Edit, buffers []*unsaved.Buffer) {
	index := map[*unsaved.Buffer]uint32{}
	add := func(kind wire.Edit_Kind, p piece) {
		edit := &wire.Edit{Kind: kind, Offset: uint64(p.off), Length: uint64(p.length)}
		if p.buffer != nil {
			if _, ok := index[p.buffer]; !ok {
				index[p.buffer] = uint32(len(buffers))
				buffers = append(buffers, p.buffer)
			}
			edit.Upload, edit.BlobOffset = index[p.buffer], uint64(p.at)
		}
		edits = append(edits, edit)
	}
	for _, l := range s {
		var reached int64
		if l.keep != keepAll {
			add(wire.Edit_TRUNCATE, piece{off: l.keep})
			reached = l.keep
		}
		l.ranges.Scan(func(_ int64, p piece) bool {
			if p.buffer == nil {
				add(wire.Edit_ZERO, p)
			} else {
				add(wire.Edit_WRITE, p)
				reached = max(reached, p.end())
			}
			return true
		})
		if l.atLeast > reached {
			add(wire.Edit_EXTEND, piece{off: l.atLeast})
		}
		for _, p := range l.appends {
			p.off = 0
			add(wire.Edit_APPEND, p)
		}
	}
	return edits, buffers
}
