package mount

import (
	"context"
	"slices"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/ranges"
)

// An unlock, a rename and the like must save the stores that are still in the kernel's pages. FUSE's one message for that
// also drops the pages, which can lose bytes: see package mmap. So the mount reaches the inode from outside, as a program would.

// maxOpenersTried bounds the threads among whose files the inode is looked for.
const maxOpenersTried = 4

// nodePages is a node's mmap.Kernel.
type nodePages struct {
	fs *fileSystem
	n  *node
}

func (p nodePages) Drop(r ranges.Range)              { p.fs.kernel.DropPages(p.n.ID, r) }
func (p nodePages) WriteBack(ctx context.Context)    { p.writeBack(ctx, 0, caller.Unlocked) }
func (p nodePages) AwaitReplies(ctx context.Context) { p.fs.kernel.AwaitPages(ctx, p.n.ID, true) }

func (p nodePages) Cached(ctx context.Context, r ranges.Range) uint64 {
	return p.fs.kernel.Cached(ctx, p.n.ID, r)
}

// writeBack returns once the mount has had all the stores that have been made so far.
//
// Before Linux 6.16 only a Locked flush waits for the writes that the kernel holds back during another's fsync or
// truncation. There is neither while the calling thread has the inode's lock, and then the flush must be Unlocked.
func (p nodePages) writeBack(ctx context.Context, thread uint32, how caller.Flush) {
	if p.fs.awaitsWriteBack {
		how = caller.Unlocked
	}
	err := errOutOfSight
	if inode := p.reach(thread); inode != nil {
		defer inode.Close()
		err = inode.WriteBack(how)
	}
	if err != nil {
		p.Drop(ranges.All) // the stores must be saved all the same
	} else if !p.fs.awaitsWriteBack {
		p.fs.kernel.AwaitPages(ctx, p.n.ID, false)
	}
}

// reach returns the kernel's inode, or nil. It tries a new name last, as the calling thread may have the root locked.
func (p nodePages) reach(thread uint32) caller.Inode {
	fs, n := p.fs, p.n
	wanted, threads := caller.Wanted{Node: n.ID, Ino: fs.stIno(n.Ino)}, []uint32{thread}
	for _, f := range n.open.list() {
		if len(threads) <= maxOpenersTried && !slices.Contains(threads, f.opener) {
			threads = append(threads, f.opener)
		}
	}
	var ways []func() caller.Inode
	for _, thread := range threads {
		ways = append(ways, func() caller.Inode { return fs.inodes.Among(thread, wanted) })
	}
	if dir, name := n.parent(), n.name.Load(); dir != nil && name != nil {
		ways = append(ways, func() caller.Inode { return fs.findLeaving(wanted, dir, *name, findWithin) })
	}
	ways = append(ways, func() caller.Inode { return fs.inodes.Find(findersName(n.ID), wanted, findWithin) })
	for _, way := range ways {
		var found caller.Inode // one that is found too late is closed as garbage
		if inTime(findWithin, func() bool { found = way(); return found != nil }) {
			return found
		}
	}
	return nil
}

func (k kernelInode) writeBack(how caller.Flush) {
	if k.n.pages.Load().MayHaveStores() {
		k.c.stepAside()
		nodePages{k.c.fs, k.n}.writeBack(context.WithoutCancel(k.c), k.c.from.Pid, how)
	}
}

// savePages saves all that has been stored through the node's mappings, for a call that may have the inode's lock.
func (k kernelInode) savePages() error {
	k.writeBack(caller.Unlocked)
	return k.n.pages.Load().Save(k.c)
}

// settlePages is savePages for a call that another's failure is not to fail.
func (k kernelInode) settlePages(how caller.Flush) error {
	k.writeBack(how)
	return k.n.pages.Load().Settle(k.c)
}
