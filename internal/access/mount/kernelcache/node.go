package kernelcache

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A NodeOwner is a nodes.Owner that has a Node.
type NodeOwner interface{ InKernel() *Node }

// A Node is what the kernel may have of one inode of the live tree.
type Node struct {
	*nodes.Node
	open nodes.Set[*File]

	cache       pagecache.Cache
	readers     pageReaders
	starvation  pagecache.Starvation
	resizing    atomic.Pointer[resize] // the last
	shrinking   sync.Mutex             // held through shrink
	shrinksTo   atomic.Pointer[smallerSize]
	losingNames atomic.Int32 // removals for which the kernel may have yet to lower its count; see LosingName

	rightsShown   atomic.Pointer[wire.Attr] // in the last reply
	rightsInDoubt atomic.Uint32             // changes of those that the kernel may have missed; see settleRights
	askers        atomic.Int32              // children whose stats the mount has yet to answer; see awaitRights
	doubting      sync.Mutex                // held to add to those, and by dropACLs
	searchedFor   atomic.Uint32             // see amongHolders
	gaveACL       atomic.Bool               // the kernel has asked for one, and would keep it
	lister        atomic.Uint32             // the thread that opened a directory, when no other had it open

	links *links // of a directory; guarded by the lock of the chain

	lostCapabilities atomic.Bool // they were removed, and no change of attributes has followed

	mapping sync.Mutex                  // held to change the next two
	mappers int                         // opens through which it could be mapped for writing
	pages   atomic.Pointer[files.Pages] // nil if there are none
}

// Opens returns a regular file's opens.
func (n *Node) Opens() []*File { return n.open.List() }

// IsOpen reports whether it has any.
func (n *Node) IsOpen() bool { return !n.open.Empty() }

// Flagged reports whether one of them has had a possibly stale answer.
func (n *Node) Flagged() bool {
	return slices.ContainsFunc(n.open.List(), func(f *File) bool { return !f.Releasing.Load() && f.Stale() })
}

// MayBeMapped reports whether the file could have a mapping that is stored to.
func (n *Node) MayBeMapped() bool { return n.pages.Load() != nil }

// MayHaveStores reports whether the kernel's pages may have bytes that the mount has not seen.
func (n *Node) MayHaveStores() bool { return n.pages.Load().MayHaveStores() }

// anyOpen leaves out a file that has been released, which may have a vnode that later opens do not share.
func (n *Node) anyOpen() *File {
	for _, f := range n.open.List() {
		if !f.Releasing.Load() {
			return f
		}
	}
	return nil
}
