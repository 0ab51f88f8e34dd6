package mount

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// node is an inode of the live tree that the kernel knows.
type node struct {
	nodes.Node
	name       atomic.Pointer[string] // by which a regular file was last found
	nameIn     atomic.Pointer[node]   // that name's directory, which stays until the next look-up has ended
	stalePaths stalePaths
	made       atomic.Pointer[newFile] // between the two halves of the open that created it
	plantedFor userSet                 // those whose last look-up found it as a third party's, in a sticky directory
	linked     linkedNames             // of a directory
	renames    atomic.Int32            // into or out of a directory, that are under way

	open       fileSet
	lockers    atomic.Int32 // of those, how many have asked for a lock
	staleOpens atomic.Int32 // of a directory: opens that have had a possibly stale answer

	cache       pagecache.Cache
	readers     pageReaders
	starvation  pagecache.Starvation
	resizing    atomic.Pointer[resize] // the last
	shrinking   sync.Mutex             // held through shrink
	shrinksTo   atomic.Pointer[smallerSize]
	losingNames atomic.Int32 // removals for which the kernel may have yet to lower its count; see countLinks

	rightsShown   atomic.Pointer[wire.Attr] // in the last reply
	rightsInDoubt atomic.Uint32             // changes of those that the kernel may have missed; see settleRights
	askers        atomic.Int32              // children whose stats the mount has yet to answer; see awaitRights
	doubting      sync.Mutex                // held to add to those, and by dropACLs
	searchedFor   atomic.Uint32             // see amongHolders
	gaveACL       atomic.Bool               // the kernel has asked for one, and would keep it
	lister        atomic.Uint32             // the thread that opened a directory, when no other had it open

	writtenBy        atomic.Uint32 // the thread that last wrote to it
	lostCapabilities atomic.Bool   // they were removed, and no change of attributes has followed

	mapping sync.Mutex                  // held to change the next two
	mappers int                         // opens through which it could be mapped for writing
	pages   atomic.Pointer[files.Pages] // nil if there are none
}

func newNode() *nodes.Node {
	n := new(node)
	n.Owner = n
	return &n.Node
}

// whole returns the node of which the table has a part, or nil for nil.
func whole(n *nodes.Node) *node {
	if n == nil {
		return nil
	}
	return n.Owner.(*node)
}

// parent returns the directory in which the node was last found, or nil for the root.
func (n *node) parent() *node { return whole(n.Parent.Load()) }

// lineage returns the directories above a file.
func (n *node) lineage() (dirs files.Lineage) {
	for i, dir := 0, n.parent(); i < len(dirs) && dir != nil; i, dir = i+1, dir.parent() {
		dirs[i] = dir.ref()
	}
	return dirs
}

// Outgrown implements nodes.Owner. Two nodes' mappings would be as if on two
// machines, so a node that could have any that are stored to is kept.
func (n *node) Outgrown() bool { return (n.flagged() || n.hadStaleStat()) && n.pages.Load() == nil }

// flagged reports whether some open of the node has had a possibly stale answer.
func (n *node) flagged() bool {
	return n.staleOpens.Load() > 0 || slices.ContainsFunc(n.open.list(), func(f *openFile) bool {
		return !f.releasing.Load() && f.Stale()
	})
}

func (n *node) ref() *wire.Ref {
	a := n.Attr.Load()
	if a.Signature == 0 { // it was opened before it was committed, and its handle may know better by now
		for _, f := range n.open.list() {
			return f.Attr().Ref()
		}
	}
	return a.Ref()
}

// anyOpen leaves out a file that has been released, which may have a vnode that later opens do not share.
func (n *node) anyOpen() *openFile {
	for _, f := range n.open.list() {
		if !f.releasing.Load() {
			return f
		}
	}
	return nil
}

// lastName returns the name by which a regular file was last found, or nothing.
func (n *node) lastName() string {
	if name := n.name.Load(); name != nil {
		return *name
	}
	return ""
}

func (n *node) foundBy(dir *node, name string) {
	n.nameIn.Store(dir)
	if known := n.name.Load(); known == nil || *known != name {
		n.name.Store(new(name))
	}
}
