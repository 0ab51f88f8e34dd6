package mount

import (
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/client/files"
)

// This file lets the kernel keep a file's pages from one open to the next, while the file
// is unchanged. See journal/091-content-cache.md.

// keepAbove is the size of the largest file that is read past the page cache. Through it, each
// read that reaches a file's end asks for the size, so a smaller file would save no request.
const keepAbove = preferredTransfer

// keptPages knows whether all the kernel's pages of a node are of one version of the file.
type keptPages struct {
	mu      sync.Mutex
	version files.Version
	uniform bool
	doubts  uint64 // how often a page of some other version may have come
}

// spoil notes that the pages may be of no version at all.
func (k *keptPages) spoil() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.uniform, k.doubts = false, k.doubts+1
}

// filled notes a read of pages, between two looks at the vnode. It comes before the reply,
// so the pages are still locked, and a drop that begins later waits for them.
func (k *keptPages) filled(before, after files.Version) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if before != k.version || after != k.version {
		k.uniform, k.doubts = false, k.doubts+1
	}
}

// ensure calls drop, unless every page is known to be of the version.
func (k *keptPages) ensure(version files.Version, drop func()) {
	k.mu.Lock()
	if k.version == version && k.uniform {
		k.mu.Unlock()
		return
	}
	if k.version != version {
		k.version, k.doubts = version, k.doubts+1
	}
	k.uniform = false
	doubts := k.doubts
	k.mu.Unlock()

	drop()

	k.mu.Lock()
	defer k.mu.Unlock()
	k.uniform = k.uniform || k.doubts == doubts
}

// keepPages reports whether an open that only reads is to do so through the pages that the
// kernel has. It drops those of another version itself. If it left that to the kernel, which
// acts after the reply, a second open could overtake the first, and read them.
func (c *call) keepPages(f *openFile) bool {
	n, version := f.node, f.Version()
	if version.Size <= keepAbove {
		return false
	}
	n.keepers.Add(1) // first, so that a writer that is not seen here sees this
	if slices.ContainsFunc(n.open.list(), func(other *openFile) bool { return other.writable && !other.releasing.Load() }) {
		n.keepers.Add(-1)
		return false
	}
	n.kept.ensure(version, func() { c.dropPages(n) })
	return true
}

// dropOverwritten follows a write past the page cache. The kernel dropped the range before it
// sent the write, but a reader may have filled it again since, and an append may land elsewhere.
func (c *call) dropOverwritten(n *node) {
	if n.keepers.Load() == 0 {
		return
	}
	filled := n.filled.Swap(false)
	if filled {
		c.dropPages(n)
	}
}
