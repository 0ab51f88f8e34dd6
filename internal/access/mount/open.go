package mount

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/metaclient"
)

// openFile is one open of a regular file, which dup and fork may share out.
type openFile struct {
	*files.Handle
	node     *node
	opener   thread
	uid      uint32 // of its opener
	writable bool
	appends  bool
	mappable bool          // for writing, which needs the right to read too
	maker    atomic.Uint32 // the thread whose open made the file, if one did
	losses   metaclient.LossMark

	atEnd      atomic.Bool                // the last read found nothing
	refused    atomic.Pointer[sizeBounds] // of the kernel's size, if its last write failed and no truncation has followed
	emptying   atomic.Bool                // its open truncates, and may not have returned
	locked     atomic.Bool                // a lock has been asked for through it
	lockFile   atomic.Pointer[lockFile]   // the last exclusive one of the whole file
	lastWriter atomic.Pointer[writerSeen]
	releasing  atomic.Bool                    // the kernel has let go of it
	released   chan struct{}                  // closed once its locks have gone too
	gathered   atomic.Pointer[gatheredRecord] // of an append that the kernel has cut

	clock  stages.Clock                 // of its calls since the last save
	logged atomic.Pointer[stages.Clock] // that save's
}

// file returns the open file that a request names, or nil.
func (fs *fileSystem) file(handle uint64) *openFile {
	f := fs.files.get(handle)
	if f != nil {
		f.noteUse()
	}
	return f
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

// fillOpen hands the kernel an open file.
//
// Without FOPEN_KEEP_CACHE the kernel would drop pages that are current, and that may be pinned.
func (c *call) fillOpen(out *fuse.OpenOut, n *node, handle *files.Handle, kernelFlags uint32) *openFile {
	fs, access := c.fs, kernelFlags&unix.O_ACCMODE
	f := &openFile{
		Handle: handle, node: n, opener: c.thread(), uid: c.from.Uid, writable: access != unix.O_RDONLY, mappable: access == unix.O_RDWR,
		appends: kernelFlags&unix.O_APPEND != 0, released: make(chan struct{}),
	}
	f.losses.Store(fs.router.Losses())
	fs.untold.take(c.thread()) // the handle has it
	c.noteOpened(f)
	n.open.add(f)
	if f.writable {
		fs.writable.add(f)
	}
	if f.mappable {
		fs.addMapper(f)
	}
	if kernelFlags&unix.O_TRUNC != 0 { // the kernel discards its pages, whose stores must not be written back
		c.noteImposed(n, func() uint64 { return 0 })
		n.cache.emptied()
		f.emptying.Store(true)
		n.cache.assume(f.View())
	} else {
		c.catchUp(f)
	}
	out.Fh, out.OpenFlags = fs.files.add(f), fuse.FOPEN_KEEP_CACHE
	if c.bypassesCache(f) {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	return f
}

// bypassesCache chooses direct I/O for a new descriptor. See journal/154-the-page-cache-returns.md.
//
// A descriptor that could be mapped should use the page cache, because the kernel drops all of a file's pages,
// pinned or not, whenever a direct descriptor is mapped. But the page cache cuts an append at a page's end, and
// fcntl can make an appender of any writer. The mount joins the parts only if it can trace the caller (see gather).
func (c *call) bypassesCache(f *openFile) bool {
	switch {
	case !f.writable:
		return false
	case f.appends:
		return true
	}
	return c.fs.direct && (!f.mappable || c.systemCall() == unknownCall)
}

// forgetOpen undoes fillOpen, for a file that has been saved and unlocked.
func (fs *fileSystem) forgetOpen(f *openFile) {
	f.noteUse()
	f.node.open.remove(f)
	if f.writable {
		fs.writable.remove(f)
	}
	if f.mappable {
		fs.removeMapper(f.node)
	}
	if f.locked.Load() {
		fs.locked.remove(f)
		f.node.lockers.Add(-1)
	}
	close(f.released)
}

// flagged reports whether some open of the node has had a possibly stale answer.
func (n *node) flagged() bool {
	return n.staleOpens.Load() > 0 || slices.ContainsFunc(n.open.list(), func(f *openFile) bool {
		return !f.releasing.Load() && f.Stale()
	})
}
