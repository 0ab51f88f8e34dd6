package mount

import (
	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// With Options.DefaultPermissions the kernel judges callers by its own copy of a file's owner and mode, which a voided reply does not update.
// Beside a descriptor that writes through the page cache, every reply is voided for as long as the kernel's size is in doubt. So a stat
// that has new rights to show first ends the doubt. See journal/bugs/X1981-an-old-mode-beside-a-cached-writer.md.

// noteRights is for the attributes in a regular file's reply.
func (k kernelInode) noteRights(shown *wire.Attr) {
	if k.c.fs.kernelJudges && !k.c.corrected {
		k.n.rightsShown.Store(shown)
	}
}

// settleForRights is for a stat. If it fails the kernel may refuse a caller wrongly, but the servers still make their own check.
func (k kernelInode) settleForRights(f *openFile, a *wire.Attr, size uint64) {
	n := k.n
	if last := n.rightsShown.Load(); !k.c.fs.kernelJudges || !k.MayBeWriting() ||
		last != nil && last.Mode == a.Mode && last.Uid == a.Uid && last.Gid == a.Gid {
		return
	}
	if n.cache.Bounds().Ceiling > size {
		if f.Refresh(k.c) == nil { // shrink's child is shown the descriptor's attributes
			_ = k.shrink(f, size, findWithin)
		}
		return
	}
	k.c.stepAside()
	n.shrinking.Lock()
	defer n.shrinking.Unlock()
	inode, err := k.find(findWithin)
	if err != nil {
		return
	}
	defer inode.Close()
	lock := newInodeLock()
	defer lock.release()
	n.shrinksTo.Store(&smallerSize{of: f, lock: lock, within: pagecache.Bounds{Floor: 1}}) // no size is within those, so a late child sets none
	_ = k.take(lock, inode)
}
