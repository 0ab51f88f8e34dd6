// Package ranges is sets of a file's offsets.
//
// A Set is in order, and none of its ranges is empty or touches another. No method changes
// the Set that it is called on.
package ranges

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// End is beyond every offset.
const End = math.MaxInt64

// A Range is the offsets from From up to, but not including, To.
type Range struct{ From, To uint64 }

// All is the whole of any file.
var All = Range{0, End}

// Of returns the range of the given length, cut off at End.
func Of(offset, length uint64) Range {
	offset = min(offset, End)
	return Range{offset, offset + min(length, End-offset)}
}

// A Set is some offsets. The zero value has none.
type Set []Range

// New returns the union of ranges that may be in any order.
func New(ranges ...Range) Set {
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	s := Set(sorted[:0])
	for _, r := range sorted {
		switch last := len(s) - 1; {
		case r.From >= r.To:
		case last >= 0 && r.From <= s[last].To:
			s[last].To = max(s[last].To, r.To)
		default:
			s = append(s, r)
		}
	}
	return s
}

// FromBounds is the inverse of Bounds. It makes a Set of any input.
func FromBounds(bounds []uint64) Set {
	ranges := make([]Range, len(bounds)/2)
	for i := range ranges {
		ranges[i] = Range{min(bounds[2*i], End), min(bounds[2*i+1], End)}
	}
	return New(ranges...)
}

// Bounds returns the start and end of each range in turn, as messages carry them.
func (s Set) Bounds() []uint64 {
	bounds := make([]uint64, 0, 2*len(s))
	for _, r := range s {
		bounds = append(bounds, r.From, r.To)
	}
	return bounds
}

// from returns the ranges that end after an offset.
func (s Set) from(offset uint64) Set {
	return s[sort.Search(len(s), func(i int) bool { return s[i].To > offset }):]
}

// Limit returns the end of the last range, or zero.
func (s Set) Limit() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].To
}

// Covers reports whether the set has all of a range.
func (s Set) Covers(r Range) bool {
	rest := s.from(r.From)
	return r.From >= r.To || len(rest) > 0 && rest[0].From <= r.From && r.To <= rest[0].To
}

// FreeStart returns the part of a range that comes before any offset of the set.
func (s Set) FreeStart(r Range) Range {
	if rest := s.from(r.From); len(rest) > 0 {
		r.To = max(r.From, min(r.To, rest[0].From))
	}
	return r
}

// Overlaps reports whether two sets share an offset.
func (s Set) Overlaps(other Set) bool {
	if len(other) > len(s) {
		s, other = other, s
	}
	return slices.ContainsFunc(other, func(r Range) bool { return s.FreeStart(r) != r })
}

// Union returns the offsets that are in either set.
func (s Set) Union(other Set) Set { return New(slices.Concat(s, other)...) }

// Without returns the offsets that are not in the other set.
func (s Set) Without(other Set) (left Set) {
	for _, r := range s {
		for _, cut := range other.from(r.From) {
			if cut.From >= r.To {
				break
			}
			if r.From < cut.From {
				left = append(left, Range{r.From, cut.From})
			}
			r.From = cut.To
		}
		if r.From < r.To {
			left = append(left, r)
		}
	}
	return left
}

// Size returns how many offsets the set has.
func (s Set) Size() (size uint64) {
	for _, r := range s {
		size += r.To - r.From
	}
	return size
}

// Cut returns the first so many offsets, and the rest.
func (s Set) Cut(size uint64) (first, rest Set) {
	for i, r := range s {
		if size == 0 {
			return s[:i:i], s[i:]
		}
		if at := r.From + size; size < r.To-r.From {
			return append(s[:i:i], Range{r.From, at}), append(Set{{at, r.To}}, s[i+1:]...)
		}
		size -= r.To - r.From
	}
	return s, nil
}
