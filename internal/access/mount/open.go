package mount

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// openFile is one open of a regular file, which dup and fork may share out.
type openFile struct {
	*files.Handle
	node     *node
	opener   thread
	process  uint32 // the opener's, if it is mappable, since the thread may end
	uid      uint32 // of its opener
	writable bool
	appends  bool
	mappable bool          // for writing, which needs the right to read too
	maker    atomic.Uint32 // the thread whose open made the file, if one did
	losses   leases.Mark

	direct     atomic.Bool // its reads and writes bypass the page cache
	atEnd      atomic.Bool // the last read found nothing
	staleStat  atomic.Bool // a stat of the file has had a possibly stale answer since this open
	refused    pagecache.Refusal
	emptying   atomic.Bool // its open truncates, and may not have returned
	locked     atomic.Bool // a lock has been asked for through it
	held       heldLocks   // those that are exclusive
	lastWriter atomic.Pointer[writerSeen]
	releasing  atomic.Bool                    // the kernel has let go of it
	released   chan struct{}                  // closed once its locks have gone too
	gathered   atomic.Pointer[gatheredRecord] // of an append that the kernel has cut

	clock  stages.Clock                 // of its calls since the last save
	logged atomic.Pointer[stages.Clock] // that save's
}

// used is for any request that names the file, and so shows that its open has returned.
func (f *openFile) used() {
	if f.emptying.Load() && f.emptying.Swap(false) {
		f.node.cache.Emptied()
	}
}

// fileSet is some of the open files.
type fileSet struct {
	mu    sync.Mutex
	files map[*openFile]struct{}
	size  atomic.Int32
}

func (s *fileSet) add(f *openFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = map[*openFile]struct{}{}
	}
	s.files[f] = struct{}{}
	s.size.Store(int32(len(s.files)))
}

func (s *fileSet) remove(f *openFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.files, f)
	s.size.Store(int32(len(s.files)))
	if len(s.files) == 0 {
		s.files = nil
	}
}

func (s *fileSet) empty() bool { return s.size.Load() == 0 }

func (s *fileSet) list() []*openFile {
	if s.empty() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.files))
}

// open keeps the kernel's pages. Otherwise the kernel would drop those that are current, and that may be pinned.
func (l *live) open(c *call, flags uint32) (_ file, _ caching, err error) {
	var f *openFile
	if made := c.node().takeMade(c.from.Pid); made != nil {
		c.patience = untilKilled
		f, err = made.open(c, flags)
	} else {
		f, err = l.openExisting(c, flags)
	}
	if err != nil {
		return nil, caching{}, err
	}
	f.direct.Store(f.bypassesCache(c, flags))
	c.inKernel(f.node).dropACLs()
	if f.writable && !f.direct.Load() {
		f.node.cache.AwaitCuts(c.inKernel(f.node))
	}
	return f, caching{keepPages: true, direct: f.direct.Load()}, nil
}

func (l *live) openExisting(c *call, kernelFlags uint32) (_ *openFile, err error) {
	fs, n, began := l.fs, c.node(), time.Now()
	if kernelFlags&unix.O_TRUNC != 0 {
		c.patience = untilKilled
	}
	flags := fs.locks.openFlags(c, kernelFlags)
	fs.names.retries.End(c.from.Pid)
	if err := fs.names.checkOpen(c, n); err != nil {
		return nil, err
	}
	switch {
	case !flags.Write:
		flags.Stale, err = fs.paths.revalidateToRead(c, n)
	case n.plantedFor.has(c.from.Uid): // the kernel does not pass O_CREAT on
		err = wire.AccessDenied
	default:
		err = fs.paths.revalidateToChange(c, n)
	}
	if err != nil {
		return nil, err
	}
	saveStores := n.pages.Load().Settle
	if flags.Truncate {
		saveStores = n.pages.Load().SaveBeforeResize
	}
	if err := saveStores(c); err != nil {
		return nil, err
	}
	var handle *files.Handle
	if err := c.asCaller(n, func(caller *wire.Caller) (err error) {
		handle, err = fs.engine.Open(c, caller, n.ref(), flags)
		return err
	}); err != nil {
		return nil, fs.names.lookError(c, err)
	}
	f := newOpenFile(c, n, handle, kernelFlags)
	f.clock.Since(stages.Open, began)
	return f, nil
}

func newOpenFile(c *call, n *node, handle *files.Handle, kernelFlags uint32) *openFile {
	fs, access := c.fs, kernelFlags&unix.O_ACCMODE
	f := &openFile{
		Handle: handle, node: n, opener: c.from.Pid, uid: c.from.Uid, writable: access != unix.O_RDONLY, mappable: access == unix.O_RDWR,
		appends: kernelFlags&unix.O_APPEND != 0, released: make(chan struct{}),
	}
	if f.mappable {
		f.process, _ = c.thread().Process()
	}
	f.losses = fs.router.Leases().Losses().Mark()
	fs.untold.take(c.from.Pid) // the handle has it
	fs.doubts.noteOpened(c, f)
	n.open.add(f)
	if f.writable {
		fs.writable.add(f)
	}
	if f.mappable {
		fs.addMapper(f)
	}
	if kernelFlags&unix.O_TRUNC != 0 { // the kernel discards its pages, whose stores must not be written back
		n.cache.Empty(c.inKernel(n), f.view())
		f.emptying.Store(true)
	} else {
		if n.cache.Paged() {
			n.cache.Resume(f.version(c))
		}
		f.catchUp(c)
	}
	if f.mappable { // the pages that had no twins are gone
		n.cache.Spare(true)
	}
	return f
}

// bypassesCache chooses direct I/O for a new descriptor. See journal/176-reads-bypass-the-page-cache-again.md.
//
// The page cache cuts a write after a partial page, and each part may be saved alone. And a read of the page cache
// may have to give way to a write: see errGivesWay.
// So the page cache is used only where direct I/O is no cure, or is worse.
func (f *openFile) bypassesCache(c *call, kernelFlags uint32) bool {
	switch {
	case f.writable && f.appends:
		return true
	case !c.fs.direct:
		return false
	case f.node.flagged(), f.writable && !f.mappable: // for the first, see flaggedpages.go
		return true
	case c.systemCall() == caller.Unknown:
		// An untraced reader's pinned buffer would be lost (see storeIfMapped), and an untraced writer's appends torn (see gather).
		return f.writable
	}
	// O_DIRECT passes the cache anyway, and without the flag the kernel asks for the size before AIO reads beyond its own.
	return kernelFlags&unix.O_DIRECT == 0
}

// forgetOpen undoes newOpenFile, for a file that has been saved and unlocked.
func (fs *fileSystem) forgetOpen(f *openFile) {
	f.used()
	f.node.open.remove(f)
	f.node.forgetCallers(f)
	if f.writable {
		fs.writable.remove(f)
	}
	if f.mappable {
		fs.removeMapper(f.node)
	}
	if f.locked.Load() {
		fs.locks.locked.remove(f)
		fs.locks.letGo(f, func(*lockFile) bool { return true })
		f.node.lockers.Add(-1)
	}
	close(f.released)
}
