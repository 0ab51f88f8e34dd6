package kernelcache

import (
	"cmp"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/client/files"
)

// A File is one open of a regular file, which dup and fork may share out.
type File struct {
	*files.Handle
	Owner     any // the rest of what the mount keeps about it
	Opener    thread
	Writable  bool
	Appends   bool
	Mappable  bool        // for writing, which needs the right to read too
	Releasing atomic.Bool // the kernel has let go of it

	node     *Node
	direct   atomic.Bool // its reads and writes bypass the page cache
	atEnd    atomic.Bool // the last read found nothing
	emptying atomic.Bool // its open truncates, and may not have returned
	refused  pagecache.Refusal
}

// Init prepares a File for Inode.Opened.
func (f *File) Init(owner any, handle *files.Handle, opener thread, flags uint32) {
	access := flags & unix.O_ACCMODE
	f.Owner, f.Handle, f.Opener = owner, handle, opener
	f.Writable, f.Mappable, f.Appends = access != unix.O_RDONLY, access == unix.O_RDWR, flags&unix.O_APPEND != 0
}

// BeforeOpen saves what has been stored through mappings, so that the open finds it.
func (k Inode) BeforeOpen(truncates bool) error {
	if truncates {
		return k.n.pages.Load().SaveBeforeResize(k.c)
	}
	return k.n.pages.Load().Settle(k.c)
}

// Opened comes before the reply to an open, which must have the file's Terms. Released must follow.
func (k Inode) Opened(f *File, flags uint32) {
	n := k.n
	f.node = n
	n.open.Add(f)
	if f.Mappable {
		k.c.mount.addMapper(f)
	}
	if flags&unix.O_TRUNC != 0 { // the kernel discards its pages, whose stores must not be written back
		n.cache.Empty(k, f.view())
		f.emptying.Store(true)
	} else {
		if n.cache.Paged() {
			n.cache.Resume(f.version(k.c))
		}
		f.catchUp(k.c)
	}
	if f.Mappable { // the pages that had no twins are gone
		n.cache.Spare(true)
	}
	f.direct.Store(f.bypassesCache(k.c, flags))
	k.dropACLs()
	if f.Writable && !f.direct.Load() {
		n.cache.AwaitCuts(k)
	}
}

// bypassesCache chooses direct I/O for a new descriptor. See journal/176-reads-bypass-the-page-cache-again.md.
//
// The page cache cuts a write after a partial page, and each part may be saved alone. And a read of the page cache
// may have to give way to a write: see errGivesWay.
// So the page cache is used only where direct I/O is no cure, or is worse.
func (f *File) bypassesCache(c *Call, kernelFlags uint32) bool {
	switch {
	case f.Writable && f.Appends:
		return true
	case !c.mount.direct:
		return false
	case f.node.Flagged(), f.Writable && !f.Mappable: // for the first, see flaggedpages.go
		return true
	case c.SystemCall() == caller.Unknown:
		// An untraced reader's pinned buffer would be lost (see storeIfMapped), and an untraced writer's appends torn (see gather).
		return f.Writable
	}
	// O_DIRECT passes the cache anyway, and without the flag the kernel asks for the size before AIO reads beyond its own.
	return kernelFlags&unix.O_DIRECT == 0
}

// Terms returns those of the reply to the file's open.
func (f *File) Terms() Terms {
	if f.direct.Load() {
		return liveDirect.Terms()
	}
	return Live.Terms()
}

// Used is for any request that names the file, and so shows that its open has returned.
func (f *File) Used() {
	if f.emptying.Load() && f.emptying.Swap(false) {
		f.node.cache.Emptied()
	}
}

// SaveStoresOf is for a close or an fsync. The kernel does not say through which open file a page was
// mapped, so stores that cannot be saved are kept for as long as they may be another's.
func (k Inode) SaveStoresOf(f *File) error {
	n := k.n
	n.mapping.Lock()
	alone := f.Mappable && n.mappers == 1
	n.mapping.Unlock()
	if alone {
		return n.pages.Load().SaveOrDrop(k.c)
	}
	return n.pages.Load().Save(k.c)
}

// Refreshed follows a call that has brought a descriptor up to date, as an fsync or a lock does.
func (k Inode) Refreshed(f *File) {
	f.catchUp(k.c)
	k.shrinkForAppenders(f, f.Attr().Size)
}

// CatchUp is Refreshed for a descriptor that the caller may not have.
func (k Inode) CatchUp(f *File) { f.catchUp(k.c) }

// Release follows the last close and the last munmap. It saves the stores, and releases the file's handle.
func (k Inode) Release(f *File) error {
	err := k.SaveStoresOf(f)
	if k.n.cache.Paged() {
		k.n.cache.Keep(f.version(k.c))
	}
	err = cmp.Or(f.Release(k.c), err)
	f.Used()
	k.n.open.Remove(f)
	k.n.forgetCallers(f)
	if f.Mappable {
		k.c.mount.removeMapper(k.n)
	}
	return err
}
