package mount

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// linkedNames has those of a directory's names that last led to an open file with several links. The kernel
// does not say which file a removal is of, but has just looked it up.
type linkedNames struct{ nodes atomic.Pointer[sync.Map] }

func (l *linkedNames) note(name string, found *node, a *wire.Attr) {
	if a.Nlink < 2 || !found.kernel.IsOpen() {
		l.take(name)
		return
	}
	l.nodes.CompareAndSwap(nil, new(sync.Map))
	l.nodes.Load().Store(name, found)
}

func (l *linkedNames) take(name string) (n *node) {
	if nodes := l.nodes.Load(); nodes != nil {
		found, _ := nodes.LoadAndDelete(name)
		n, _ = found.(*node)
	}
	return n
}

// countLinks comes before a name is removed. The kernel has the directory locked meanwhile, and those that are given.
// Call answered just before the reply.
func (l liveChanges) countLinks(c *call, dir *node, name string, locked ...*node) (answered func()) {
	n := dir.linked.take(name)
	if n == nil {
		return func() {}
	}
	rootLocked := slices.ContainsFunc(append(locked, dir), func(d *node) bool { return d.ID == wire.RootIno })
	justFound := c.fs.names.sightings.JustFound(c.from.Pid, &dir.Node, name, &n.Node) // so it is the inode that the kernel has locked
	return c.inKernel(n).LosingName(&dir.Node, name, rootLocked, justFound)
}
