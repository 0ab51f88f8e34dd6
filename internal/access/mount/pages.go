package mount

import (
	"math"
	"os"
	"slices"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file keeps the kernel's pages of a file in step with its vnode. There are pages only
// if the file is mapped, or read through the page cache.

// addMapper counts an open through which the node could be mapped for writing.
func (fs *fileSystem) addMapper(f *openFile) {
	n := f.node
	n.mapping.Lock()
	defer n.mapping.Unlock()
	n.mappers++
	if n.mappers == 1 {
		n.pages.Store(f.NewPages(func(r ranges.Range) { fs.kernel.DropPages(n.id, r) }))
	} else {
		n.pages.Load().Join(f.Handle)
	}
}

func (n *node) removeMapper() {
	n.mapping.Lock()
	defer n.mapping.Unlock()
	n.mappers--
	if n.mappers == 0 {
		n.pages.Swap(nil).Close()
	}
}

// dropPages has the kernel write back the node's dirty pages, and forget them all. The caller
// must hold no page, which is true of every request but a read or write of pages.
func (c *call) dropPages(n *node) {
	if n.paged.Load() {
		c.stepAside()
		c.fs.kernel.DropPages(n.id, ranges.All)
	}
}

// dropRanges is dropPages for some pages, none of which the caller may hold.
func (c *call) dropRanges(n *node, set ranges.Set) {
	for _, r := range set {
		c.stepAside()
		c.fs.kernel.DropPages(n.id, r)
	}
}

// dropWritten follows a write through the page cache to a file that could be mapped. The whole
// pages that it leaves there could be stored to with no read, and so with no mapping lease.
func (c *call) dropWritten(n *node, offset, length uint64) {
	page := uint64(os.Getpagesize())
	whole := ranges.Range{From: (offset + page - 1) / page * page, To: (offset + length) / page * page}
	if whole.From >= whole.To {
		return
	}
	if c.fs.unlocksWritten {
		c.dropRanges(n, ranges.Set{whole})
	} else {
		c.fs.dropping.Go(func() { c.fs.kernel.DropPages(n.id, whole) }) // it waits for this call's reply
	}
}

// savePages saves all that has been stored through the node's mappings.
func (c *call) savePages(n *node) error {
	pages := n.pages.Load()
	if pages != nil {
		c.dropPages(n)
	}
	return pages.Save(c)
}

// settlePages is savePages for a call that another's failure is not to fail.
func (c *call) settlePages(n *node) error {
	if err := c.savePages(n); c.Err() != nil {
		return err
	}
	return nil
}

// dropOldPages drops the pages if the vnode has moved since they were read.
func (c *call) dropOldPages(f *openFile) {
	if moves := f.Moves(); f.node.pagesAsOf.Load() != moves {
		c.growTo(f.node, f.Attr().Size)
		c.dropPages(f.node)
		f.node.pagesAsOf.Store(moves)
	}
}

// opensAsOf notes the Moves of a vnode that is being opened, and whether the pages are known to
// be of that. If not, the kernel drops them, but only once it has the reply. That is soon enough
// for this open, and may be too late for another that is brought up to date meanwhile.
func (n *node) opensAsOf(moves uint64, current bool) {
	if current || n.open.empty() {
		n.pagesAsOf.Store(moves)
	} else if n.pagesAsOf.Load() != moves {
		n.pagesAsOf.Store(math.MaxUint64) // its old count may be an earlier vnode's, which this one could reach
	}
}

// growTo tells the kernel of a size that it has not asked for. Without a question to the
// mount, it gives SIGBUS beyond the end that it knows, and puts an appender's offset there.
func (c *call) growTo(n *node, size uint64) {
	c.stepAside()
	c.fs.kernel.Grow(n.id, size)
	n.grewTo(size)
}

// followStat brings a node's pages up to the generation that stat is about to show.
// Other reads need no such help, since they ask the vnode.
func (c *call) followStat(n *node, shown *wire.Attr) error {
	// A file that has been released may have a vnode that later opens do not share.
	open := slices.DeleteFunc(n.open.list(), func(f *openFile) bool { return f.releasing.Load() })
	if !n.paged.Load() || len(open) == 0 {
		return nil
	}
	f := open[0]
	if shown.Generation > f.Attr().Generation {
		if err := f.Refresh(c); err != nil {
			return err
		}
	}
	// Told of a smaller size, the kernel drops the pages itself. If the mount did, the kernel
	// would take the reply for older than that, and keep the old size.
	if f.Attr().Size >= n.size.Load() {
		c.dropOldPages(f)
	}
	return nil
}

// grewTo notes that a write or an allocation may have moved the end that the kernel knows.
func (n *node) grewTo(end uint64) {
	for size := n.size.Load(); size < end && !n.size.CompareAndSwap(size, end); {
		size = n.size.Load()
	}
}
