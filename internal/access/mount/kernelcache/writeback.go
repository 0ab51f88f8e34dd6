package kernelcache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
)

// An unlock, a rename and the like must save the stores that are still in the kernel's pages. FUSE's one message for that
// also drops the pages, which can lose bytes: see package mmap. So the mount reaches the inode from outside, as a program would.

// maxOpenersTried bounds the threads among whose files the inode is looked for.
const maxOpenersTried = 4

// nodePages is a node's mmap.Kernel.
type nodePages struct {
	mount *Mount
	n     *Node
}

func (p nodePages) Drop(r ranges.Range)              { p.mount.kernel.DropPages(p.n.ID, r) }
func (p nodePages) WriteBack(ctx context.Context)    { p.writeBack(ctx, 0, caller.Unlocked) }
func (p nodePages) AwaitReplies(ctx context.Context) { p.mount.kernel.AwaitPages(ctx, p.n.ID, true) }

func (p nodePages) Cached(ctx context.Context, r ranges.Range) uint64 {
	return p.mount.kernel.Cached(ctx, p.n.ID, r)
}

// writeBack returns once the mount has had all the stores that have been made so far.
//
// Before Linux 6.16 only a Locked flush waits for the writes that the kernel holds back during another's fsync or
// truncation. There is neither while the calling thread has the inode's lock, and then the flush must be Unlocked.
func (p nodePages) writeBack(ctx context.Context, thread uint32, how caller.Flush) {
	if p.mount.awaitsWriteBack {
		how = caller.Unlocked
	}
	err := errOutOfSight
	if inode := p.reach(thread); inode != nil {
		defer inode.Close()
		err = inode.WriteBack(how)
	}
	if err != nil {
		p.Drop(ranges.All) // the stores must be saved all the same
	} else if !p.mount.awaitsWriteBack {
		p.mount.kernel.AwaitPages(ctx, p.n.ID, false)
	}
}

// reach returns the kernel's inode, or nil. It tries a new name last, as the calling thread may have the root locked.
func (p nodePages) reach(thread uint32) caller.Inode {
	m, n := p.mount, p.n
	wanted, threads := caller.Wanted{Node: n.ID, Ino: m.stIno(n.Ino)}, []uint32{thread}
	for _, f := range n.open.List() {
		if len(threads) <= maxOpenersTried && !slices.Contains(threads, f.Opener) {
			threads = append(threads, f.Opener)
		}
	}
	var ways []func() caller.Inode
	for _, thread := range threads {
		ways = append(ways, func() caller.Inode { return m.inodes.Among(thread, wanted) })
	}
	if dir, name := n.Parent.Load(), n.Name.Load(); dir != nil && name != nil {
		ways = append(ways, func() caller.Inode { return m.findLeaving(wanted, dir, *name, findWithin) })
	}
	ways = append(ways, func() caller.Inode { return m.inodes.Find(FindersName(n.ID), wanted, findWithin) })
	for _, way := range ways {
		var found caller.Inode // one that is found too late is closed as garbage
		if wait.InTime(findWithin, func() bool { found = way(); return found != nil }) {
			return found
		}
	}
	return nil
}

// WriteBack returns once the mount has had all that has been stored through the node's mappings.
func (k Inode) WriteBack(how caller.Flush) {
	if k.n.pages.Load().MayHaveStores() {
		k.c.stepAside()
		nodePages{k.c.mount, k.n}.writeBack(context.WithoutCancel(k.c), k.c.from, how)
	}
}

// SaveStores saves all that has been stored through the node's mappings, for a call that may have the inode's lock.
func (k Inode) SaveStores() error {
	k.WriteBack(caller.Unlocked)
	return k.n.pages.Load().Save(k.c)
}

// SettleStores is SaveStores for a call that another's failure is not to fail.
func (k Inode) SettleStores(how caller.Flush) error {
	k.WriteBack(how)
	return k.n.pages.Load().Settle(k.c)
}

// SettleKnownStores is SettleStores for those that the kernel has written back already.
func (k Inode) SettleKnownStores() error { return k.n.pages.Load().Settle(k.c) }

// SaveKnownStores saves the stores that the kernel has written back already.
func (n *Node) SaveKnownStores(ctx context.Context) error { return n.pages.Load().Save(ctx) }

// AwaitHeldBack comes before SaveStores in a call that does not have the inode's lock, and so can wait for the writes that older kernels hold back.
func (k Inode) AwaitHeldBack() {
	if !k.c.mount.awaitsWriteBack {
		k.WriteBack(caller.Locked)
	}
}

// HasStores reports whether the kernel had stores that the mount had not seen.
func (k Inode) HasStores() bool {
	stored := k.n.pages.Load().WatchStores()
	k.WriteBack(caller.Unlocked)
	return stored()
}

// BeforeSeek reports whether the file's holes can be told. Stores that could not be saved may lie in them.
func (k Inode) BeforeSeek() (holesKnown bool, err error) {
	err = k.SettleStores(caller.Unlocked)
	return err == nil && !k.n.pages.Load().KeepsStores(), err
}

// CollectStores is for the mount's end. It has the kernel write back the stores to some nodes, and perhaps drop their pages.
func (m *Mount) CollectStores(of []*Node, drop bool, within time.Duration) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var collected sync.WaitGroup
	asked := map[*Node]bool{}
	for _, n := range of {
		if asked[n] || !n.MayHaveStores() {
			continue
		}
		asked[n] = true
		if p := (nodePages{m, n}); drop {
			collected.Go(func() { p.Drop(ranges.All) })
		} else {
			collected.Go(func() { p.WriteBack(ctx) })
		}
	}
	if !wait.InTime(within, func() bool { collected.Wait(); return true }) {
		return errors.New("the kernel did not write back mapped files in time, so stores to them may be lost")
	}
	return nil
}
