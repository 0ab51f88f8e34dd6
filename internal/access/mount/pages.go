package mount

import (
	"os"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// This file has the pages that programs can store to. The kernel does not say whether it wants a page for
// a mapping or for a read, so that is every page of a file that is open for reading and writing.

// addMapper counts an open through which the node could be mapped for writing.
func (fs *fileSystem) addMapper(f *openFile) {
	n := f.node
	n.mapping.Lock()
	defer n.mapping.Unlock()
	n.mappers++
	if n.mappers == 1 {
		n.pages.Store(f.NewPages(func(r ranges.Range) { fs.kernel.DropPages(n.id, r) }))
		n.cache.spoil() // the pages that there are have no twins, and no lease
	} else {
		n.pages.Load().Join(f.Handle)
	}
}

func (fs *fileSystem) removeMapper(n *node) {
	n.mapping.Lock()
	defer n.mapping.Unlock()
	n.mappers--
	if n.mappers == 0 {
		fs.mapped.remove(n)
		n.pages.Swap(nil).Close()
	}
}

// dropRanges has the kernel write back and forget some pages, none of which the caller may hold.
func (c *call) dropRanges(n *node, set ranges.Set) {
	for _, r := range set {
		c.stepAside()
		c.fs.kernel.DropPages(n.id, r)
	}
}

// dropWritten follows a write through the page cache to a file that could be mapped. The whole
// pages that it leaves there could be stored to with no read, and so with no mapping lease.
func (c *call) dropWritten(n *node, offset, length uint64, dropped func()) {
	page := uint64(os.Getpagesize())
	switch whole := (ranges.Range{From: (offset + page - 1) / page * page, To: (offset + length) / page * page}); {
	case whole.From >= whole.To:
		dropped()
	case c.fs.unlocksWritten:
		c.dropRanges(n, ranges.Set{whole})
		dropped()
	default:
		c.fs.dropping.Go(func() { // it waits for this call's reply
			c.fs.kernel.DropPages(n.id, whole)
			dropped()
		})
	}
}

// dropRefused follows a write through the page cache that failed. The kernel put the bytes in its pages
// before it asked, and may keep them there, or write them back as a mapping's stores.
func (c *call) dropRefused(n *node, offset, length uint64) {
	n.paged.Store(true)
	n.cache.spoil()
	dropped := n.pages.Load().Refuse(ranges.Of(offset, length))
	c.dropWritten(n, offset, length, func() {})
	c.fs.dropping.Go(func() { // a page at either end may be locked until the reply
		c.fs.kernel.DropPages(n.id, ranges.Of(offset, length))
		dropped()
	})
}

// dropOverwritten follows a write past the page cache. The kernel dropped the range before it sent
// the write, but a mapping may have filled it again since, and an append may land elsewhere.
func (c *call) dropOverwritten(n *node, written ranges.Range) {
	if n.paged.Load() {
		c.dropRanges(n, ranges.Set{written})
	}
	c.catchUpSisters(n)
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
