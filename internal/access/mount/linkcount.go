package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel lowers its own count of a file's links when it removes a name, and refuses to link a file for which
// that is zero. The look-up before would put the count right, but that of an open file is often voided.
// See journal/bugs/X202-a-link-refused-for-a-false-count.md.

// linkedNames has those of a directory's names that last led to an open file with several links. The kernel
// does not say which file a removal is of, but has just looked it up.
type linkedNames struct{ nodes atomic.Pointer[sync.Map] }

func (l *linkedNames) note(name string, found *node, a *wire.Attr) {
	if a.Nlink < 2 || found.open.empty() {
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

// countLinks comes before a name is removed. If its file has others, it has stats made until the kernel knows that.
// The kernel has the directory locked meanwhile, and those that are given. Call answered just before the reply.
func (l liveChanges) countLinks(c *call, dir *node, name string, locked ...*node) (answered func()) {
	n := dir.linked.take(name)
	if n == nil {
		return func() {}
	}
	rootLocked := slices.ContainsFunc(append(locked, dir), func(d *node) bool { return d.ID == wire.RootIno })
	c.stepAside()
	wanted := c.inKernel(n).wanted()
	reach := func() caller.Inode {
		f := n.anyOpen()
		if f == nil {
			return nil
		}
		switch inode := c.fs.inodes.Among(f.opener, wanted); {
		case inode != nil:
			return inode
		case rootLocked:
			return c.fs.findLeaving(wanted, dir, name, findWithin)
		}
		return c.fs.inodes.Find(findersName(n.ID), wanted, findWithin)
	}
	if c.fs.names.sightings.JustFound(c.from.Pid, &dir.Node, name, &n.Node) { // so it is the inode that the kernel has locked
		c.inKernel(n).settleSize(reach)
	}
	inTime(findWithin, func() bool { // the removal is right in any case
		inode := reach()
		if inode == nil {
			return false
		}
		defer inode.Close()
		for began := time.Now(); inode.Links() < 2 && n.Attr.Load().Nlink > 1 && time.Since(began) < findWithin; {
			if ended, err := inode.Stat(caller.Asker); err != nil || ended() != nil {
				return false
			}
		}
		return true
	})
	n.losingNames.Add(1)
	return func() { time.AfterFunc(takenIn, func() { n.losingNames.Add(-1) }) }
}

// settleSize lets stats take effect beside a descriptor that writes through the page cache. Their replies are voided while the kernel's
// size is in doubt, and only a holder of the inode's lock can end the doubt. The caller must hold that lock, as a removal does.
func (k kernelInode) settleSize(reach func() caller.Inode) {
	f := k.n.anyOpen()
	if f == nil || !k.MayBeWriting() {
		return
	}
	k.locked, k.reach = true, reach
	k.n.cache.Closed(func() bool { return true }) // no write is under way
	k.lowerCeiling(f)
}

// lowerCeiling tries to end any doubt that the kernel's size is beyond the file's.
func (k kernelInode) lowerCeiling(f *openFile) {
	if size := k.c.fs.engine.Overlay(k.n.Attr.Load()).Size; k.n.cache.Bounds().Ceiling > size && f.Refresh(k.c) == nil {
		_ = k.shrink(f, size, findWithin) // the stats that follow show whether it worked
	}
}
