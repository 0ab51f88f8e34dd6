package kernelcache

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Transfer is one request of a read or a write.
type Transfer struct {
	Offset      uint64
	Flags       uint32 // the open file's
	Cached      bool   // it goes through the page cache
	WriteBack   bool   // it has pages that were stored to through a mapping
	ClearsSetID bool
}

// Read answers a request for a file's bytes, whether for the page cache or past it.
func (k Inode) Read(f *File, t Transfer, into []byte) (n int, err error) {
	if !t.Cached {
		n, err = f.readDirect(k.c, t, into)
	} else if n, err = f.pageSource().readPages(k.c, t, into); err == nil {
		err = k.n.checkStandIns()
	}
	if err != nil {
		return 0, files.BeyondReach(err, f.Stale())
	}
	return n, nil
}

// readDirect is read(2), past the page cache.
func (f *File) readDirect(c *Call, t Transfer, buf []byte) (int, error) {
	if err := f.node.pages.Load().Settle(c); err != nil {
		return 0, err
	}
	// O_DIRECT asks for what the servers have. And one who reads on after finding the end
	// is following the file.
	if t.Flags&unix.O_DIRECT != 0 || f.atEnd.Load() && t.Offset >= f.Attr().Size {
		if err := f.Refresh(c); err != nil {
			return 0, err
		}
		f.catchUp(c)
	}
	off := int64(t.Offset)
	n, err := f.node.pages.Load().ReadOver(buf, off, func() (int, error) { return f.ReadPlaced(c, buf, off) })
	f.atEnd.Store(n == 0 && err == nil)
	if err == nil {
		err = c.mount.mapped.storeIfMapped(c, f.node, buf[:n], t.Offset)
	}
	return n, err
}

// A Write is one request with bytes for a file. If it IsStores, TakeStores does all. Otherwise Make writes them, and End must follow.
type Write struct {
	k      Inode
	f      *File
	t      Transfer
	data   []byte // nil for a copy
	length uint64
	sizes  pagecache.Bounds // the kernel's, at the start
	pages  *files.Pages     // the node's, likewise
}

// BeginWrite comes before anything that the request waits for.
func (k Inode) BeginWrite(f *File, t Transfer, data []byte) Write {
	return Write{k, f, t, data, uint64(len(data)), k.n.cache.Bounds(), k.n.pages.Load()}
}

// MayCopyFrom reports whether bytes may go from another inode to this one without the kernel's seeing them. Mappings may have newer ones.
func (k Inode) MayCopyFrom(from Inode) bool {
	return (from.n.pages.Load() == nil || !from.n.cache.Paged()) && !k.n.cache.Paged()
}

// BeginCopy is BeginWrite for such bytes. The transfer must not be Cached.
func (k Inode) BeginCopy(f *File, t Transfer, length uint64) Write {
	return Write{k, f, t, nil, length, k.n.cache.Bounds(), k.n.pages.Load()}
}

// IsStores reports whether the kernel is writing back what has been stored through a mapping.
func (w Write) IsStores() bool { return w.pages != nil && w.t.WriteBack }

// TakeStores takes such stores, which may have been made under some locks.
func (w Write) TakeStores(under files.Guards) error {
	w.pages.WorkUnder(under)
	return w.pages.WriteBack(w.k.c, w.f.Handle, w.data, int64(w.t.Offset))
}

// IsAtKernelsEnd reports whether the write begins where the kernel may take the file to end.
func (w Write) IsAtKernelsEnd() bool { return w.t.Offset == w.k.n.cache.Bounds().Ceiling }

// Make has the bytes written by a function that says where they may have landed. It keeps the kernel's size and pages in step.
func (w Write) Make(write func() (ranges.Range, error)) error {
	k, t, data, length := w.k, w.t, w.data, w.length
	m, pages := k.c.mount, k.n.pages.Load()
	var endWatch func() ranges.Set
	if t.Cached && pages != nil {
		endWatch = pages.Watch(ranges.Of(t.Offset, length))
	}
	var written ranges.Range
	err := pages.Save(k.c)
	if err == nil {
		written, err = write()
	}
	if endWatch != nil {
		k.dropRanges(endWatch())
	}
	if err != nil {
		return err
	}
	k.wrote(t, length)
	if !t.Cached {
		k.dropOverwritten(written)
		return nil
	}
	k.n.cache.Written(t.Offset + length)
	if id := k.n.ID; k.n.checkStandIns() != nil { // a page at either end may be locked until the reply
		m.dropping.Go(func() { m.kernel.DropPages(id, ranges.All) })
	}
	if pages != nil {
		if !m.unlocksWritten {
			data = bytes.Clone(data) // the drop outlasts the request's buffer
		}
		k.dropWritten(t.Offset, length, pages.Wrote(data, int64(t.Offset)))
	}
	return nil
}

// End comes just before the reply.
func (w Write) End(err error) {
	k, t, length := w.k, w.t, w.length
	if err != nil && t.Cached {
		k.dropRefused(t.Offset, length)
	}
	if t.WriteBack {
		return
	}
	if err != nil {
		k.n.cache.WriteFailed(k.writing(t, length), t.Offset)
	}
	w.f.refused.Note(&k.n.cache, w.sizes, err != nil)
	k.n.cache.EndWrite(w.sizes, t.Offset+length, err != nil)
}

// MayUndoTo reports whether a truncation through the file may be the kernel's own, after a write that failed.
func (f *File) MayUndoTo(size uint64) bool {
	return f.refused.Explains(&f.node.cache, size) || f.node.cache.MayUndoTo(size)
}

var errReadIsStarved = wire.Errorf(wire.Interrupted, "a read is waiting for allocations to pause")

// Allocate is fallocate(2). If that succeeds, it calls the function before the reply.
func (k Inode) Allocate(f *File, offset, length uint64, zero, extend bool, then func() error) (err error) {
	n := k.n
	if extend && !n.starvation.Admits(time.Now()) {
		return errReadIsStarved
	}
	defer k.beginResize(zero && extend)()
	sizes := n.cache.Bounds()
	if zero { // the kernel would zero parts of pages, unknown to their twins
		k.dropRanges(ranges.New(ranges.Of(offset, length)))
		err = k.SaveStores()
	}
	if err == nil {
		err = f.Allocate(k.c, int64(offset), int64(length), zero, extend)
	}
	if err != nil {
		n.cache.Spoil() // it may be saved all the same, and the kernel will keep its pages
	} else if extend {
		k.allocated(ranges.Of(offset, length))
	}
	if err == nil {
		err = then()
	}
	if extend {
		n.cache.EndWrite(sizes, offset+length, err != nil)
	}
	return err
}
