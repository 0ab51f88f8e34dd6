package kernelcache

import (
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/wait"
)

// The kernel lowers its own count of a file's links when it removes a name, and refuses to link a file for which
// that is zero. The look-up before would put the count right, but that of an open file is often voided.
// See journal/bugs/X202-a-link-refused-for-a-false-count.md.

// LosingName comes before the removal of one of an open file's names. It has stats made until the kernel knows of the others.
// It is told whether the kernel has the mount's root locked, and this inode. Call answered just before the reply.
func (k Inode) LosingName(dir *nodes.Node, name string, rootLocked, locked bool) (answered func()) {
	c, n, wanted := k.c, k.n, k.wanted()
	c.stepAside()
	reach := func() caller.Inode {
		f := n.anyOpen()
		if f == nil {
			return nil
		}
		switch inode := c.mount.inodes.Among(f.Opener, wanted); {
		case inode != nil:
			return inode
		case rootLocked:
			return c.mount.findLeaving(wanted, dir, name, findWithin)
		}
		return c.mount.inodes.Find(FindersName(n.ID), wanted, findWithin)
	}
	if locked {
		k.settleSize(reach)
	}
	wait.InTime(findWithin, func() bool { // the removal is right in any case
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
func (k Inode) settleSize(reach func() caller.Inode) {
	f := k.n.anyOpen()
	if f == nil || !k.MayBeWriting() {
		return
	}
	k.locked, k.reach = true, reach
	k.n.cache.Closed(func() bool { return true }) // no write is under way
	k.lowerCeiling(f)
}

// lowerCeiling tries to end any doubt that the kernel's size is beyond the file's.
func (k Inode) lowerCeiling(f *File) {
	if size := k.c.mount.engine.Overlay(k.n.Attr.Load()).Size; k.n.cache.Bounds().Ceiling > size && f.Refresh(k.c) == nil {
		_ = k.shrink(f, size, findWithin) // the stats that follow show whether it worked
	}
}
