package mount

import (
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// node is an inode of the live tree that the kernel knows.
type node struct {
	nodes.Node
	stalePaths stalePaths
	made       atomic.Pointer[newFile] // between the two halves of the open that created it
	plantedFor userSet                 // those whose last look-up found it as a third party's, in a sticky directory
	linked     linkedNames             // of a directory
	renames    atomic.Int32            // into or out of a directory, that are under way

	lockers    atomic.Int32 // of its opens, how many have asked for a lock
	staleOpens atomic.Int32 // of a directory: opens that have had a possibly stale answer

	writtenBy atomic.Uint32 // the thread that last wrote to it
	writers   atomic.Pointer[recentWriters]

	kernel kernelcache.Node
}

func newNode() *nodes.Node {
	n := new(node)
	n.Owner, n.kernel.Node = n, &n.Node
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

// watchParent is for a change to the node. If that would cost the mount its answers about the node's directory, it asks for a watch there.
func (n *node) watchParent() *wire.Watching {
	if dir := n.parent(); dir != nil && !n.IsDir() && n.Attr.Load().Nlink == 1 {
		return &wire.Watching{Parent: dir.ref()}
	}
	return nil
}

// lineage returns the directories above a file.
func (n *node) lineage() (dirs files.Lineage) {
	for i, dir := 0, n.parent(); i < len(dirs) && dir != nil; i, dir = i+1, dir.parent() {
		dirs[i] = dir.ref()
	}
	return dirs
}

// Outgrown implements nodes.Owner. Two nodes' mappings would be as if on two
// machines, so a node that could have any that are stored to is kept.
func (n *node) Outgrown() bool { return (n.flagged() || n.hadStaleStat()) && !n.kernel.MayBeMapped() }

// flagged reports whether some open of the node has had a possibly stale answer.
func (n *node) flagged() bool {
	return n.staleOpens.Load() > 0 || n.kernel.Flagged()
}

func (n *node) ref() *wire.Ref {
	a := n.Attr.Load()
	if a.Signature == 0 { // it was opened before it was committed, and its handle may know better by now
		for _, f := range n.opens() {
			return f.Attr().Ref()
		}
	}
	return a.Ref()
}

// InKernel implements kernelcache.NodeOwner.
func (n *node) InKernel() *kernelcache.Node { return &n.kernel }

// opens returns the opens of a regular file.
func (n *node) opens() (open []*openFile) {
	for _, f := range n.kernel.Opens() {
		open = append(open, f.Owner.(*openFile))
	}
	return open
}
