package mount

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file keeps the kernel's size and pages of an open file in step with its vnode. Reads, mappings, sendfile and
// splice go by them. See journal/bugs/L7-the-kernels-size-and-pages.md.
//
// The kernel takes a reply's size some time after it is sent, and ignores it if anything has touched the inode since
// the request. So the mount counts on no reply, but keeps bounds on the size. Its own messages are done when
// they return, and void every reply that is on its way, but for an imposedSize. There are two rules:
//   - When a call that brings a reader up to date returns, the kernel has no older page, and no smaller size.
//   - The kernel fills out a short read with zeros. It never has such a page and a size that reaches into them.

const (
	// maxDrops bounds the calls that wait in the kernel for pages, each of which has a thread.
	maxDrops = 256
	// maxCorrections bounds how often a call starts again because the file has changed meanwhile.
	maxCorrections = 16
)

// kernelCache is what the kernel may have of one file.
type kernelCache struct {
	mu sync.Mutex
	// The kernel's size lies between these, whichever replies it takes. The floor is unset until it is given one.
	floor, ceiling uint64
	sized          bool
	likely         uint64 // its size, unless it has ignored a reply
	unvoided       uint64 // the largest in a reply that it may yet take
	lately         uint64 // the largest that it has been given since it was last measured
	growing        uint64 // what a Grow that is under way gives it
	imposed        *imposedSize
	undo           undoSizes

	view   files.View // which every page is of, unless it is zero
	padded bool       // some page may be filled out with zeros,
	zeros  uint64     // from here on

	drops uint64        // how many have begun
	busy  chan struct{} // nil unless a correction is under way; closed when it is done

	shrinking sync.Mutex // held through shrink, and taken before mu
	shrinksTo atomic.Pointer[smallerSize]
}

// A correction is the messages that put the kernel right.
type correction struct {
	drop, void bool
	grow       uint64
}

// toldLocked notes a size that the kernel may take from a reply.
func (k *kernelCache) toldLocked(size uint64) {
	if !k.sized {
		k.floor, k.sized = math.MaxUint64, true
		k.undo.sizeBounds = exactly(size)
	}
	k.floor, k.unvoided = min(k.floor, size), max(k.unvoided, size)
	k.undo.fallsTo(size)
	k.raise(size)
}

func (k *kernelCache) raise(size uint64) {
	k.ceiling, k.lately = max(k.ceiling, size), max(k.lately, size)
	k.undo.ceiling = max(k.undo.ceiling, size)
	k.likely = max(k.likely, size)
}

// show returns the attributes for a reply. They are either noted before a correction
// is planned, or no older than the vnode was then.
func (k *kernelCache) show(engine *files.Engine, a *wire.Attr) *wire.Attr {
	k.mu.Lock()
	defer k.mu.Unlock()
	a = engine.Overlay(a)
	k.toldLocked(a.Size)
	return a
}

// reaches notes the end of a write or an allocation, which the kernel is sure to take.
func (k *kernelCache) reaches(end uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.floor = max(k.floor, end)
	k.raise(end)
}

// truncated notes the size after a change of attributes, which it will take, but has yet to.
func (k *kernelCache) truncated(size uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.floor, k.likely = min(k.floor, size), size
	k.undo.sizeBounds = sizeBounds{size, max(size, k.growing)}
	k.undo.atLeast(size)
}

// emptied is truncated for an open. Until that is known to have returned, the kernel may do it at any moment.
func (k *kernelCache) emptied() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.floor = 0
	k.likely = 0
	k.undo.emptying++
	k.undo.fallsTo(0)
}

// pad notes a short read of pages, and reports true, if the kernel's size cannot be beyond its end or that is to be risked.
func (k *kernelCache) pad(end uint64, risk bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.ceiling > end && !risk {
		return false
	}
	if !k.padded || end < k.zeros {
		k.padded, k.zeros = true, end
	}
	k.floor = min(k.floor, end) // the kernel takes it for the end
	k.undo.fallsTo(end)
	return true
}

// exposes reports whether a size would reach into zeros that the file may not have. The caller holds the lock.
func (k *kernelCache) exposes(size uint64) bool { return k.padded && size > k.zeros }

func (k *kernelCache) covers(size uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.floor >= size
}

func (k *kernelCache) bounds() sizeBounds {
	k.mu.Lock()
	defer k.mu.Unlock()
	return sizeBounds{k.floor, k.ceiling}
}

func (k *kernelCache) mayExceed(size uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.ceiling > size
}

// exceeds reports whether the kernel's size seems to be larger.
func (k *kernelCache) exceeds(size uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.likely > size
}

// spoil notes that the pages may be of no view at all.
func (k *kernelCache) spoil() { k.assume(files.View{}) }

func (k *kernelCache) assume(view files.View) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.view = view
}

// filling notes a read of pages. A flagged open may have a vnode of its own.
func (k *kernelCache) filling(from files.View, paged *atomic.Bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !paged.Swap(true) {
		k.view = from
	} else if from.Vnode != k.view.Vnode || from.Moves < k.view.Moves && k.drops == 0 {
		k.view = files.View{}
	}
}

// correct sends the messages that plan asks for, and reports whether there were any. A node has one correction
// at a time, so plan, which runs under the cache's lock, can count on all earlier ones. The caller must hold
// no page, which is true of every request but a read or write of pages.
func (c *call) correct(n *node, plan func(*kernelCache) correction) bool {
	k, fs := &n.cache, c.fs
	k.mu.Lock()
	for k.busy != nil {
		busy := k.busy
		k.mu.Unlock()
		c.stepAside()
		<-busy
		k.mu.Lock()
	}
	todo := plan(k)
	if todo == (correction{}) {
		k.mu.Unlock()
		return false
	}
	if todo.drop {
		k.drops, k.padded = k.drops+1, false
	}
	k.busy, k.unvoided, k.growing, c.corrected = make(chan struct{}), 0, todo.grow, true
	k.raise(todo.grow)
	k.mu.Unlock()

	c.stepAside()
	if n.paged.Load() { // or there is nothing to wait for
		fs.drops <- struct{}{}
		defer func() { <-fs.drops }()
	}
	if todo.drop {
		fs.kernel.DropPages(n.id, ranges.All)
	} else {
		fs.voidReplies(n)
	}
	if todo.grow > 0 {
		fs.kernel.Grow(n.id, todo.grow)
	}

	k.mu.Lock()
	defer k.mu.Unlock()
	close(k.busy)
	k.busy, k.growing = nil, 0
	return true
}

// voidReplies has the kernel ignore the size in the reply to any request that it has made so far.
func (fs *fileSystem) voidReplies(n *node) {
	fs.kernel.DropPages(n.id, ranges.Range{From: ranges.End - 1, To: ranges.End}) // where no file has a page
}

// dropPages has the kernel write back the node's dirty pages, and forget them all.
func (c *call) dropPages(n *node) {
	if !n.paged.Load() {
		return
	}
	n.cache.mu.Lock()
	before := n.cache.drops
	n.cache.mu.Unlock()
	c.correct(n, func(k *kernelCache) correction { return correction{drop: k.drops == before} })
}

// catchUp returns once the kernel has no page that is older than the file's vnode, and no smaller size.
func (c *call) catchUp(f *openFile) {
	c.followVnode(f, func() uint64 { return f.Attr().Size })
	// No older reply with a larger size must void the one to the caller's next question.
	c.correct(f.node, func(k *kernelCache) correction { return correction{void: k.unvoided > f.Attr().Size} })
}

func (c *call) followVnode(f *openFile, sizeNow func() uint64) {
	for round, again := 0, true; again; round++ {
		c.awaitImposed(f.node, sizeNow())
		c.correct(f.node, func(k *kernelCache) (todo correction) {
			if view := f.View(); round == 0 {
				todo.drop, k.view = view != k.view && f.node.paged.Load(), view
			}
			size := sizeNow()
			todo.drop = todo.drop || k.exposes(size) && round < maxCorrections
			if again = todo.drop; !again && k.floor < size {
				todo.grow, k.floor = size, size
			}
			return todo
		})
	}
}

// catchUpToShow is catchUp for a reply that is about to show some attributes.
func (c *call) catchUpToShow(n *node, shown *wire.Attr, kernelAsks bool) error {
	f := n.anyOpen()
	if f == nil {
		return nil
	}
	c.fs.engine.Overlay(shown) // which may show that the vnode is outdated
	if f.MayBeGivenUp() {
		if err := f.Refresh(c); err != nil {
			return err
		}
	}
	size := c.fs.engine.Overlay(shown).Size // from now on, a read brings the vnode this far
	c.awaitImposed(n, size)
	mustShrink := (kernelAsks || n.hasAppenders()) && n.cache.mayExceed(size)
	if (n.paged.Load() || mustShrink) && shown.Generation > f.Attr().Generation {
		if err := f.Refresh(c); err != nil {
			return err
		}
	}
	// The kernel asks for itself in order to use its own size, as lseek does, and any caller's message may void the
	// reply. If the reply is all that can make the size smaller, this call sends none. The kernel then drops the pages.
	if kernelAsks && mustShrink && c.shrink(f, size, findWithin) != nil && n.cache.exceeds(size) {
		return nil
	}
	c.followVnode(f, func() uint64 { return c.fs.engine.Overlay(shown).Size })
	if c.corrected && !kernelAsks {
		c.shrinkForAppenders(f, size)
	}
	return nil
}

// showSafely is kernelCache.show for a call that can wait for pages. The kernel would
// drop them too, but only after it had raised its size.
func (c *call) showSafely(n *node, a *wire.Attr) (shown *wire.Attr) {
	if n.losingNames.Load() > 0 { // the count may be the lower one already
		c.correct(n, func(*kernelCache) correction { return correction{void: true} })
	}
	for round := 0; shown == nil; round++ {
		c.correct(n, func(k *kernelCache) correction {
			newest := c.fs.engine.Overlay(a)
			if k.exposes(newest.Size) && round < maxCorrections {
				return correction{drop: true}
			}
			shown = newest
			if k.toldLocked(shown.Size); !c.corrected {
				k.likely = shown.Size
			}
			return correction{}
		})
	}
	return shown
}

// catchUpSisters shows a change that was made through one node of a file to its others.
func (c *call) catchUpSisters(n *node) {
	for _, sister := range c.fs.sistersOf(n) {
		sister.cache.spoil()
		if f := sister.anyOpen(); f != nil {
			c.catchUp(f)
		}
	}
}
