package kernelcache

import (
	"context"
	"os"
	"slices"

	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file has the pages that programs can store to. The kernel does not say whether it wants a page for
// a mapping or for a read, so that is every page of a file that is open for reading and writing.

// addMapper counts an open through which the node could be mapped for writing.
func (m *Mount) addMapper(f *File) {
	n := f.node
	n.mapping.Lock()
	defer n.mapping.Unlock()
	n.mappers++
	if n.mappers == 1 {
		n.pages.Store(f.NewPages(nodePages{m, n}))
		n.cache.Spoil() // the pages that there are have no twins, and no lease
	} else {
		n.pages.Load().Join(f.Handle)
	}
}

func (m *Mount) removeMapper(n *Node) {
	n.mapping.Lock()
	defer n.mapping.Unlock()
	n.mappers--
	if n.mappers == 0 {
		m.mapped.remove(m.stIno(n.Ino), n)
		n.cache.Spare(false)
		n.pages.Swap(nil).Close()
	}
}

// drop makes a correction's Drop. A flagged open may be of other bytes than the twins, so then no page is spared.
func (k Inode) drop(todo pagecache.Correction) {
	pages, open := k.n.pages.Load(), k.n.open.List()
	i := slices.IndexFunc(open, func(f *File) bool { return f.Mappable && !f.Releasing.Load() })
	if !todo.Sparing || pages == nil || i < 0 || k.n.Flagged() {
		k.c.mount.kernel.DropPages(k.n.ID, ranges.Range{From: todo.From, To: ranges.End})
		return
	}
	k.dropRanges(ranges.New(ranges.Of(todo.Cut, ranges.End)))
	pages.DropChanged(context.WithoutCancel(k.c), open[i].Handle)
}

var pageSize = uint64(os.Getpagesize())

// pageAt returns the page that has an offset.
func pageAt(offset uint64) ranges.Range { return ranges.Of(offset/pageSize*pageSize, pageSize) }

// writing returns the inode with the pages that a write may keep locked: its last, unless it fills that one.
func (k Inode) writing(t Transfer, length uint64) Inode {
	switch last := pageAt(t.Offset + length - 1); {
	case !t.Cached:
	case !k.c.mount.unlocksWritten:
		return k.holding(ranges.Range{From: pageAt(t.Offset).From, To: last.To})
	case t.Offset > last.From || t.Offset+length < last.To:
		return k.holding(last)
	}
	return k
}

// wrote prepares the kernel for the end of a write that has been made.
func (k Inode) wrote(t Transfer, length uint64) {
	k.n.cache.GoneOn(k)
	if t.Cached {
		k.n.cache.MayLeaveGap(t.Offset)
	}
	k.n.cache.Extend(k.writing(t, length), ranges.Of(t.Offset, length))
}

// cover comes before the reply to a read of pages that has found n bytes. The kernel gets none of them beyond its size.
func (k Inode) cover(f *File, buf []byte, offset uint64, n int) {
	covered := k.n.cache.Cover(k, ranges.Of(offset, uint64(len(buf))), offset+uint64(n), f.size)
	if pages, beyond := k.n.pages.Load(), buf[covered-offset:n]; pages != nil && len(beyond) > 0 {
		clear(beyond)
		pages.Wrote(beyond, int64(covered))() // for the twins
	}
}

// allocated is wrote for an allocation. That must not wait for a read, which may be waiting for it: see pagecache.Starvation.
func (k Inode) allocated(r ranges.Range) {
	k.n.cache.MayLeaveGap(r.To)
	k.n.cache.Extend(k.holding(ranges.All), r)
}

// dropRanges has the kernel write back and forget some pages, for a write through the page cache. That
// write may hold a page at either end, which must not be among them.
func (k Inode) dropRanges(set ranges.Set) {
	if len(set) == 0 {
		return
	}
	k.c.stepAside()
	if pages := k.n.pages.Load(); pages != nil {
		pages.Drop(context.WithoutCancel(k.c), set)
		return
	}
	for _, r := range set {
		k.c.mount.kernel.DropPages(k.n.ID, r)
	}
}

// dropWritten follows a write through the page cache to a file that could be mapped. The whole
// pages that it leaves there could be stored to with no read, and so with no mapping lease.
func (k Inode) dropWritten(offset, length uint64, dropped func()) {
	page := pageSize
	switch whole := (ranges.Range{From: (offset + page - 1) / page * page, To: (offset + length) / page * page}); {
	case whole.From >= whole.To:
		dropped()
	case k.c.mount.unlocksWritten:
		k.dropRanges(ranges.Set{whole})
		dropped()
	default:
		k.c.mount.dropping.Go(func() { // it waits for this call's reply
			k.c.mount.kernel.DropPages(k.n.ID, whole)
			dropped()
		})
	}
}

// dropRefused follows a write through the page cache that failed. The kernel put the bytes in its pages
// before it asked, and may keep them there, or write them back as a mapping's stores.
func (k Inode) dropRefused(offset, length uint64) {
	k.n.cache.Written(offset + length)
	k.n.cache.Spoil()
	dropped := k.n.pages.Load().Refuse(ranges.Of(offset, length))
	k.dropWritten(offset, length, func() {})
	k.c.mount.dropping.Go(func() { // a page at either end may be locked until the reply
		k.c.mount.kernel.DropPages(k.n.ID, ranges.Of(offset, length))
		dropped()
	})
}

// dropOverwritten follows a write past the page cache. The kernel dropped the range before it sent
// the write, but a mapping may have filled it again since, and an append may land elsewhere.
func (k Inode) dropOverwritten(written ranges.Range) {
	if k.n.cache.Paged() {
		k.c.stepAside()
		k.c.mount.kernel.DropPages(k.n.ID, written)
	}
	k.Saved()
}

// growToShow comes before a reply that may have a larger size. The kernel may have made up
// pages beyond its end, and it would drop all pages if it took the size from the reply.
func (k Inode) growToShow(a *wire.Attr) {
	if k.n.cache.Paged() && k.n.cache.Bounds().Floor < a.Size {
		_ = k.catchUpToShow(a, false) // whoever reads will meet the failure
	}
}
