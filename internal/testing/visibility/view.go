package visibility

import (
	"fmt"
	"maps"
	"slices"
)

// View is what one mount must see of a file, at one moment.
type View struct {
	file  *File
	mount Mount
	asOf  int64
}

// View returns the view through a mount's open descriptors and mappings.
func (f *File) View(m Mount) View { return View{f, m, f.refreshed[m]} }

// Latest returns the view that a mount would have after a Refresh. It is that of
// a look-up by name.
func (f *File) Latest(m Mount) View { return View{f, m, f.now} }

func (v View) mustSee(c *change) bool { return c.By.Mount == v.mount || c.saved <= v.asOf }

// sighting is a range in which a mount has read a change's bytes.
type sighting struct {
	change   *change
	from, to int64
}

// Sizes returns the sizes that the file may have in this view, smallest first.
func (v View) Sizes() []int64 {
	sizes := map[int64]bool{}
	for s := range v.replay(v.file.calls, 0, nil) { // the order of appends changes no size
		sizes[s.size] = true
	}
	return slices.Sorted(maps.Keys(sizes))
}

// CheckSize returns an error if the file cannot have the size in this view.
func (v View) CheckSize(size int64) error {
	if sizes := v.Sizes(); !slices.Contains(sizes, size) {
		return fmt.Errorf("the size is %d, but must be one of %d", size, sizes)
	}
	return nil
}

// reading is some bytes to be explained.
type reading struct {
	offset  int64
	data    []byte
	toEnd   bool // the file ended where the data does
	earlier []sighting
}

// CheckRead returns an error if a read of length bytes cannot return data.
func (v View) CheckRead(offset int64, length int, data []byte) error {
	if end, sizes := offset+int64(len(data)), v.Sizes(); len(data) < length {
		if fits := slices.Contains(sizes, end) || len(data) == 0 && sizes[0] <= offset; !fits {
			return fmt.Errorf("the read ends at %d, but the size must be one of %d", end, sizes)
		}
	}
	seen, err := v.check(reading{offset, data, len(data) < length, v.file.seen[v.mount]})
	v.file.seen[v.mount] = append(v.file.seen[v.mount], seen...)
	return err
}

// CheckLoad returns an error if a mapping cannot show data. A mapping catches up
// when it must, but need not keep pace with reads that did so sooner.
func (v View) CheckLoad(offset int64, data []byte) error {
	_, err := v.check(reading{offset: offset, data: data})
	return err
}

// check keeps the histories that explain the data, or fails if there is none.
func (v View) check(r reading) (seen []sighting, err error) {
	var kept []history
	for _, h := range v.file.histories {
		var why error
		if seen, why = v.explain(h, r); why == nil {
			kept = append(kept, h)
		} else if err == nil {
			err = why
		}
	}
	if len(kept) == 0 {
		return nil, err
	}
	if len(v.file.histories) > 1 {
		seen = nil // where the bytes came from depends on the order
	}
	v.file.histories = kept
	return seen, nil
}

// explain finds a source in h for each byte. It goes by pieces, within which all
// bytes have the same choice of sources.
func (v View) explain(h history, r reading) (seen []sighting, err error) {
	offset, data, end := r.offset, r.data, r.offset+int64(len(r.data))
	cuts := v.cuts(h, offset, end, r.earlier)
	for i := range len(cuts) - 1 {
		from, to := cuts[i], cuts[i+1]
		sources := map[source]bool{}
		for s := range v.replay(h, from, r.earlier) {
			// Part of a write may be seen before the rest, and before the size that it
			// brings. An append is seen whole, and in the place that the size implies.
			misplaced := s.appended() && r.toEnd && s.size != end
			if from < s.size && !misplaced {
				sources[s.source] = true
			}
		}
		matches := map[source]int64{}
		for at := from; at < to; at++ {
			var allowed []byte
			for s := range sources {
				if allowed = append(allowed, s.byteAt(at)); s.byteAt(at) == data[at-offset] {
					matches[s]++
				}
			}
			if len(allowed) == 0 {
				return nil, fmt.Errorf("there is a byte at %d, which must be beyond the end", at)
			}
			if !slices.Contains(allowed, data[at-offset]) {
				slices.Sort(allowed)
				return nil, fmt.Errorf("the byte at %d is %#x, but must be one of [%# x]", at, data[at-offset], allowed)
			}
		}
		// An append is left out, since it can move once an earlier change is seen.
		for s := range matches {
			if len(matches) == 1 && s.change != nil && !s.appended() && !v.mustSee(s.change) {
				seen = append(seen, sighting{s.change, from, to})
			}
		}
	}
	return seen, nil
}

// cuts returns, in order, from, to, and each offset between them at which a change
// or a sighting may begin or end.
func (v View) cuts(h history, from, to int64, seen []sighting) []int64 {
	cuts, sizes := map[int64]bool{from: true, to: true}, map[int64]bool{0: true}
	for _, c := range h {
		next := map[int64]bool{}
		if !v.mustSee(c) {
			next = maps.Clone(sizes)
		}
		for size := range sizes {
			after, at := c.resize(size)
			next[after], cuts[at], cuts[at+int64(len(c.Data))] = true, true, true
		}
		sizes = next
	}
	for _, s := range seen {
		cuts[s.from], cuts[s.to] = true, true
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(cuts)), func(at int64) bool { return at < from || at > to })
}

// source is where a byte comes from: a change whose data landed at an offset, or
// with no change, a hole.
type source struct {
	change *change
	landed int64
}

func (s source) appended() bool { return s.change != nil && s.change.Kind == Append }

func (s source) byteAt(offset int64) byte {
	if s.change == nil {
		return 0
	}
	return s.change.Data[offset-s.landed]
}

// state is all that matters of a file to someone who will look at one byte.
type state struct {
	size int64
	source
}

func (s state) after(c *change, offset int64) state {
	size, at := c.resize(s.size)
	switch {
	case offset >= size:
		return state{size: size}
	case at <= offset && offset < at+int64(len(c.Data)):
		return state{size, source{c, at}}
	}
	return state{size, s.source}
}

// replay returns the states of the byte at offset, for every choice of the changes
// that may be unseen. There are few such states, however many choices there are.
func (v View) replay(h history, offset int64, seen []sighting) map[state]bool {
	states := map[state]bool{{}: true}
	for _, c := range h {
		next := map[state]bool{}
		sighted := func(s sighting) bool { return s.change == c && s.from <= offset && offset < s.to }
		if !v.mustSee(c) && !slices.ContainsFunc(seen, sighted) {
			next = maps.Clone(states)
		}
		for s := range states {
			next[s.after(c, offset)] = true
		}
		states = next
	}
	return states
}
