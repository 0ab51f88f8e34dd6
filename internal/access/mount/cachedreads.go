package mount

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A large file that nobody here is writing is read through the page cache, though the kernel could bypass that. This file keeps such
// a reader's answers the same as a direct one's, should the file change after all. See journal/265-reading-through-the-page-cache.md.

const (
	// cachedFrom is the size of such a file. One direct read can take all of a smaller one, and so never mixes two of its generations.
	cachedFrom = maxTransfer
	// A file that has had a save for less than each bulkSave of its size must first be left alone for settledAfter.
	bulkSave     = 4 << 20
	settledAfter = 10 * time.Minute
)

// isWorthCaching leaves out what may be a log, as each growth under a cached reader is costly: see silentReaders. No answer depends on this guess.
func isWorthCaching(a *wire.Attr, now time.Time) bool {
	const savesToMake = 3
	return a.Size >= cachedFrom &&
		(a.Size%pageSize == 0 || a.Generation <= savesToMake+a.Size/bulkSave || now.Sub(time.Unix(0, a.Mtime)) > settledAfter)
}

// mayElect reports whether a new descriptor that could bypass the page cache is to use it.
func (f *openFile) mayElect(kernelFlags uint32) bool {
	n := f.node
	return !f.writable && kernelFlags&unix.O_TRUNC == 0 && isWorthCaching(f.Attr(), time.Now()) && !n.readers.overtaken.Load() && !n.flagged() &&
		!slices.ContainsFunc(n.open.list(), func(other *openFile) bool { return other.writable && !other.releasing.Load() })
}

func (n *node) hasElected() bool {
	return slices.ContainsFunc(n.open.list(), func(f *openFile) bool { return f.elected.Load() && !f.releasing.Load() })
}

// silentReaders returns the threads that may have a page that has just been dropped, and may not have asked the mount anything:
//
//  1. A sendfile takes the padded last page from the cache, and loses its processor.
//  2. The file grows. The mount drops the page, and the kernel takes the larger size.
//  3. The sendfile looks at the size, and sends the padding.
//
// Between steps 1 and 3 that thread is runnable, and has the file open. Finding such threads takes a look at every thread of the machine.
// So a file that has needed it once is read directly from then on.
func (k kernelInode) silentReaders() []thread {
	if !k.n.hasElected() {
		return nil
	}
	k.n.readers.overtaken.Store(true)
	k.c.stepAside()
	threads, ino := k.c.fs.threads, k.c.fs.stIno(k.n.Ino)
	return slices.DeleteFunc(threads.Runnable(), func(id thread) bool { return !threads.OpenInodes(id)[ino] })
}

// sizeForRead answers the question that the kernel asks before a cached read reaches past its size, or returns nil.
//
// A full answer would bring the file up to date. A program that read it from start to end would then get the end of a newer generation, and
// would wait for the metadata servers. So, as in readDirect, only one who reads on after finding the end is following the file.
func (k kernelInode) sizeForRead() *wire.Attr {
	c, n, f := k.c, k.n, k.n.anyOpen()
	mustAsk := func(f *openFile) bool { return !f.direct.Load() && !f.elected.Load() }
	if f == nil || !n.hasElected() || slices.ContainsFunc(n.open.list(), mustAsk) || n.flagged() || f.MayBeGivenUp() {
		return nil
	}
	call, a := c.systemCall(), f.Attr()
	if !call.Reads() {
		return nil
	}
	offset, ok := c.thread().ReadsFrom(call, c.fs.stIno(n.Ino))
	follows := offset >= a.Size && n.readers.foundEnd.Swap(a.Size+1) == a.Size+1
	found := n.Attr.Load()
	if !ok || follows || a.Unsaved || found.Generation > a.Generation || found.Ctime > a.Ctime || !n.cache.Bounds().Are(a.Size) {
		return nil
	}
	return k.show(a)
}
