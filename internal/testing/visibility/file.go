// Package visibility says what programs on several mounts may see of one file's
// contents. It is the model against which tests judge reads and sizes, and does no I/O.
//
// The rule is that of one local disk, with one difference: a change made through
// one mount may stay unseen at another until the writer has saved it (Save), and
// the reader has then caught up (Refresh). So an answer is right if a local disk
// could have given it, had some of the changes that may be unseen been left out.
// Appends from different mounts that are unsaved together may land in any order.
//
// Invariants:
//   - A mount sees all of its own changes, through every handle.
//   - An earlier change never undoes a later one.
//   - A byte that a mount has read never goes back to an older value there.
//   - Each append lands whole, once, after every append that was saved before it
//     was made, and after its mount's earlier ones. All mounts see one order.
//
// A mount is free to save or catch up sooner than it must. Calls are given one at
// a time, in the order in which they happened. The cost of a check grows with the
// file's history, so a long test should go on to new files.
//
// Why it is built this way:
//   - journal/081-differential-testing.md
package visibility

import (
	"math"
	"slices"
)

// Mount identifies a mount. Negative numbers are reserved.
type Mount int

// bystander is a mount that has changed nothing.
const bystander Mount = -1

// Writer is one open of the file, which dup and fork may share out.
type Writer struct {
	Mount  Mount
	Handle int
}

// Kind is a way to change a file's contents.
type Kind int

const (
	Write    Kind = iota // Data at Offset
	Store                // Data at Offset, through a shared mapping
	Append               // Data at the end
	Truncate             // to the size Offset; it is saved at once
	Extend               // to the size Offset, unless the file is as long already
	Punch                // Data, which is all zeros, at Offset, without extending the file
)

// Change is one successful call that changes the contents.
type Change struct {
	By     Writer
	Kind   Kind
	Offset int64
	Data   []byte
}

// change is a Change in a file's history. An append's Offset is the lowest at
// which it can land.
type change struct {
	Change
	saved int64 // the time by which it had to be saved, or unsaved
}

const unsaved = math.MaxInt64

// resize returns the size that the change gives to a file, and where its data goes.
func (c *Change) resize(size int64) (after, at int64) {
	switch c.Kind {
	case Append:
		return size + int64(len(c.Data)), size
	case Truncate:
		return c.Offset, c.Offset
	case Punch:
		return size, c.Offset
	}
	return max(size, c.Offset+int64(len(c.Data))), c.Offset
}

// span returns the range of bytes that the change can affect.
func (c *Change) span() (from, to int64) {
	switch c.Kind {
	case Append, Truncate:
		return c.Offset, math.MaxInt64
	case Extend:
		return c.Offset - 1, c.Offset
	}
	return c.Offset, c.Offset + int64(len(c.Data))
}

// history is a file's changes, in an order in which they may have taken effect.
type history []*change

// File is the model of one file.
type File struct {
	now       int64   // counts saves
	calls     history // in the order of the calls, as on a local disk
	histories []history
	refreshed map[Mount]int64
	seen      map[Mount][]sighting
}

// NewFile returns the model of an empty file.
func NewFile() *File {
	return &File{histories: []history{nil}, refreshed: map[Mount]int64{}, seen: map[Mount][]sighting{}}
}

// Apply records a change.
func (f *File) Apply(made Change) {
	c := &change{f.place(made), unsaved}
	if c.Kind == Truncate {
		f.now++
		c.saved = f.now
	}
	f.calls = append(f.calls, c)
	var histories []history
	for _, h := range f.histories {
		for _, i := range h.placesFor(c) {
			histories = append(histories, slices.Insert(slices.Clone(h), i, c))
		}
	}
	f.histories = histories
}

// place gives an append its lowest offset, which is the saved size.
func (f *File) place(c Change) Change {
	if c.Kind == Append {
		c.Offset = f.Latest(bystander).Sizes()[0]
	}
	return c
}

// placesFor returns the indexes at which a new change can join the history. Only
// an append has a choice: it can overtake other mounts' unsaved appends.
func (h history) placesFor(c *change) []int {
	places := []int{len(h)}
	if c.Kind != Append {
		return places
	}
	for i, earlier := range slices.Backward(h) {
		_, end := earlier.span()
		switch {
		case earlier.Kind == Append && earlier.saved == unsaved && earlier.By.Mount != c.By.Mount:
			places = append(places, i)
		case end > c.Offset:
			return places
		}
	}
	return places
}

// Save records a call that must save what was written through a handle: a close,
// or an unlock.
func (f *File) Save(w Writer) { f.save(func(c Change) bool { return c.By == w }) }

// SaveWrites records a synchronous write. As on a local disk, that need not save what
// was stored through a mapping.
func (f *File) SaveWrites(w Writer) {
	f.save(func(c Change) bool { return c.By == w && c.Kind != Store })
}

// SaveMount records a call that must save all that a mount has written to the
// file: an fsync, a rename or a link.
func (f *File) SaveMount(m Mount) { f.save(func(c Change) bool { return c.By.Mount == m }) }

func (f *File) save(covers func(Change) bool) {
	f.now++
	for _, c := range f.calls {
		if covers(c.Change) {
			c.saved = min(c.saved, f.now)
		}
	}
}

// Refresh records a call after which a mount must see all that has been saved: an
// open, an fsync, an fstat, or the taking of a lock.
func (f *File) Refresh(m Mount) { f.refreshed[m] = f.now }

// Overlaps returns the unsaved changes of other mounts that c would write over or
// cut off. Two appends never overlap. The model wants the later call to win, so a
// test must not make c if one of them is a store, which has no place until it is saved.
func (f *File) Overlaps(c Change) []Change {
	c = f.place(c)
	from, to := c.span()
	var found []Change
	for _, other := range f.calls {
		if other.saved != unsaved || other.By.Mount == c.By.Mount || other.Kind == Append && c.Kind == Append {
			continue
		}
		if otherFrom, otherTo := other.span(); from < otherTo && otherFrom < to {
			found = append(found, other.Change)
		}
	}
	return found
}

// Unsaved reports whether any change has yet to be saved.
func (f *File) Unsaved() bool {
	return slices.ContainsFunc(f.calls, func(c *change) bool { return c.saved == unsaved })
}

// Orders returns in how many orders the appends may have landed. Each append that
// meets another mount's multiplies it, and reads bring it down again.
func (f *File) Orders() int { return len(f.histories) }

// Local returns what the file would hold on a local disk.
func (f *File) Local() []byte {
	var contents []byte
	for _, c := range f.calls {
		size, at := c.resize(int64(len(contents)))
		contents = append(contents, make([]byte, max(0, size-int64(len(contents))))...)[:size]
		copy(contents[min(at, size):], c.Data)
	}
	return contents
}
