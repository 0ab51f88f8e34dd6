// Package pagecache keeps the kernel's size and pages of one file in step with the file. Reads, mappings,
// sendfile and splice go by that size and those pages. The package does no I/O and reads no clock: it
// decides which messages the kernel needs, and a Link sends them.
//
// The kernel takes the size in a reply some time after the reply is sent, and ignores that size if anything has
// touched the inode since the request. Nobody is told which happened. So a Cache counts on no reply, and keeps bounds
// on the kernel's size. The mount's own messages are done when they return, and void every reply that is on its
// way, but for an Imposed size.
//
// Invariants:
//   - When a call that brings a reader up to date returns, the kernel has no older page, and no smaller size.
//   - The kernel never has a page that it has filled out with zeros, and a size that reaches into those zeros.
//   - The kernel's size does not grow over bytes that its pages already have: see Cover.
//
// Without the second, a reader gets bytes that the file never had:
//
//  1. The kernel reads the last page. The answer is short, and the kernel fills the rest of the page with zeros.
//  2. Another machine appends to the file.
//  3. A stat's reply gives the larger size. The kernel sets that size first, and only then drops its pages.
//  4. In between, a read finds the page of step 1, and takes the zeros for the appended bytes.
//
// So a padded page is dropped before the size grows (see padding), and a short read is not answered while the
// kernel's size may be beyond its end (Pad). See journal/bugs/L7-the-kernels-size-and-pages.md.
package pagecache

import (
	"math"
	"os"
	"sync"
	"sync/atomic"
)

var pageSize = uint64(os.Getpagesize())

// A View names the contents that pages were read from. No file has the zero View.
type View struct{ Vnode, Moves uint64 }

// Bounds are the least and the most that the kernel's size may be.
type Bounds struct{ Floor, Ceiling uint64 }

func (b Bounds) or(other Bounds) Bounds {
	return Bounds{min(b.Floor, other.Floor), max(b.Ceiling, other.Ceiling)}
}

func (b Bounds) has(size uint64) bool { return b.Floor <= size && size <= b.Ceiling }

// A Cache is what the kernel may have of one file. The zero value is for a file of which the kernel has nothing.
// Functions that are passed to its methods run under its lock.
type Cache struct {
	paged atomic.Bool // the kernel may have pages

	mu       sync.Mutex
	size     Bounds // hold whichever replies the kernel takes
	sized    bool   // the kernel has been given a size
	likely   uint64 // the kernel's size, unless it has ignored a reply
	unvoided uint64 // the largest size in a reply that the kernel may yet take
	lately   uint64 // the largest size that the kernel has been given since it was last measured
	imposed  *Imposed
	undo     undoSizes

	reached uint64    // no write-back finds a smaller size; the floor also counts sizes that the kernel is yet to take
	growths []*Bounds // the sizes that messages under way are giving, each with the least that a reply has given since

	extension *extension // the last, unless the kernel has surely taken its end
	wroteTo   uint64     // that end, in either case

	view     View   // of every page, unless it is zero
	filled   uint64 // no page has been given bytes beyond this offset
	paddings []*padding
	kept     kept
	cut      uint64 // how far below the largest of all sizes a reply has cut the file, since the last drop
	sparing  bool   // see Spare

	drops uint64        // how many have begun
	busy  chan struct{} // nil unless a correction is under way; closed when that is done
}

// told notes a size that the kernel may take from a reply.
func (k *Cache) told(size uint64) {
	if !k.sized {
		k.size.Floor, k.reached, k.sized = math.MaxUint64, size, true
		k.undo.Bounds = Bounds{size, size}
	}
	if size < k.likely && k.Paged() { // the kernel may make up pages of zeros for the reads that it has begun
		k.cut = max(k.cut, math.MaxInt64-size)
	}
	k.fallsTo(size)
	k.unvoided = max(k.unvoided, size)
	k.raise(size)
}

func (k *Cache) fallsTo(size uint64) {
	k.size.Floor, k.undo.Floor = min(k.size.Floor, size), min(k.undo.Floor, size)
	k.reached = min(k.reached, size)
	for _, growth := range k.growths {
		growth.Floor = min(growth.Floor, size)
	}
}

func (k *Cache) raise(size uint64) {
	k.size.Ceiling, k.undo.Ceiling = max(k.size.Ceiling, size), max(k.undo.Ceiling, size)
	k.lately, k.likely = max(k.lately, size), max(k.likely, size)
}

// Tell notes the size in a reply that cannot wait for pages. That size is either noted before a correction is
// planned, or no older than the file was then.
func (k *Cache) Tell(size func() uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.told(size())
}

// Bounds returns those of the kernel's size.
func (k *Cache) Bounds() Bounds {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.size
}

// SeemsToExceed reports whether the kernel's size is larger, unless the kernel has ignored a reply.
func (k *Cache) SeemsToExceed(size uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.likely > size
}

// Spoil notes that the pages may be of no view at all.
func (k *Cache) Spoil() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.view = View{}
}

// Spare says whether every page has a twin, by which to tell if it has changed.
func (k *Cache) Spare(sparing bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sparing = sparing
}

// Paged reports whether the kernel may have pages.
func (k *Cache) Paged() bool { return k.paged.Load() }

// Written notes a write through the page cache, by its end.
func (k *Cache) Written(end uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.paged.Store(true)
	k.kept = kept{}
	k.filled = max(k.filled, end)
}

// Filling comes before a read of pages. A flagged open may have a vnode of its own, and two first reads may cross.
func (k *Cache) Filling(from View) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.kept = kept{}
	if !k.paged.Swap(true) {
		k.view = from
	} else if from.Vnode != k.view.Vnode || from.Moves < k.view.Moves && k.drops == 0 {
		k.view = View{}
	}
}

// Measure brings the ceiling down to the size that the kernel has. The function must void the replies that are on
// their way, and then look; it runs without the lock.
func (k *Cache) Measure(sizeInKernel func() uint64) {
	k.mu.Lock()
	k.lately = k.unvoidable()
	k.mu.Unlock()
	size := sizeInKernel()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.size.Ceiling = max(size, k.lately)
}

// TellSmaller is Tell for a reply that is meant to lower the kernel's size. The page at which the kernel will cut must have been
// dropped. So it notes nothing, and reports false, if the file no longer ends within the given bounds, or a larger size is on its way.
func (k *Cache) TellSmaller(l Link, within Bounds, size func() uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.tellSmaller(l, within, size())
}

func (k *Cache) tellSmaller(l Link, within Bounds, now uint64) bool {
	if !within.has(now) || k.unvoidable() > now {
		return false
	}
	k.mayCut(l, now)
	k.told(now)
	k.likely = now
	return true
}
