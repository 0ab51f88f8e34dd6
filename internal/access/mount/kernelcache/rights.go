package kernelcache

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/pagecache"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel judges some calls by its own copy of a file's owner and mode, and never tells the mount of those that it refuses:
// link, exec, an open with O_NOATIME, a change of an ACL, and with Options.DefaultPermissions every call. It takes that copy from
// the reply to the call's own look-up or stat. But a reply that is voided for the sake of the size changes nothing:
//
//  1. A file is open here. Another machine gives it to a new owner, and lengthens it.
//  2. The new owner opens it with O_NOATIME. The look-up corrects the kernel's size, which voids the look-up's reply.
//  3. The kernel still has the old owner, and gives EPERM.
//
// Beside a descriptor that writes through the page cache, every reply is voided for as long as the kernel's size is in doubt.
// So a look-up or stat that may be voided is not answered until the mount has seen that the kernel has the owner and mode.
// See journal/bugs/X2120-the-kernel-judged-by-an-old-owner.md.

// longestTry is the most that one try takes from the mount's patience with the kernel. A slower one was waiting for something else.
const longestTry = time.Second

var errKeepsRights = wire.Errorf(wire.Unreachable, "the kernel keeps a file's old owner or mode")

// judged leaves out the rights that the kernel makes no use of.
func (m *Mount) judged(r caller.Rights) caller.Rights {
	if m.kernelJudges {
		return r
	}
	return caller.Rights{UID: r.UID, Mode: r.Mode & (unix.S_ISUID | unix.S_ISGID | 0o111)}
}

func (m *Mount) judgedOf(a *wire.Attr) caller.Rights {
	return m.judged(caller.Rights{UID: m.ids.LocalUID(a.Uid), GID: m.ids.LocalGID(a.Gid), Mode: a.Mode})
}

// RightsShown returns those in the last reply about a node, as far as the kernel judges by them.
func (m *Mount) RightsShown(n *Node) caller.Rights { return m.judgedOf(n.rightsShown.Load()) }

// noteRights is for the attributes in a reply. If the reply is sure, nothing can void it.
func (k Inode) noteRights(shown *wire.Attr, sure bool) {
	switch last := k.n.rightsShown.Swap(shown); {
	case sure:
		k.n.rightsInDoubt.Store(0)
	case last != nil && k.c.mount.judgedOf(last) != k.c.mount.judgedOf(shown):
		k.n.doubting.Lock()
		defer k.n.doubting.Unlock()
		k.n.searchedFor.Store(0)
		k.n.rightsInDoubt.Add(1)
	}
}

func (n *Node) mayVoidReplies() bool { return !n.open.Empty() || n.cache.Paged() }

// settleRights is for a look-up or a program's stat. It has children make stats until one has taken effect.
// It must come before show, after which those stats could wait for this call's reply.
func (k Inode) settleRights(a *wire.Attr) error {
	c, n, m := k.c, k.n, k.c.mount
	if !n.mayVoidReplies() && !n.dropsACLs() {
		return nil
	}
	a = m.engine.Overlay(a)
	k.noteRights(a, false)
	doubts := n.rightsInDoubt.Load()
	if doubts == 0 || n.StandsInAs() != 0 || m.inodes.RoleOf(c.from) != caller.Program {
		return nil
	}
	mayVoid := c.corrected || k.MayBeWriting() || n.cache.Paged() && n.cache.Bounds().Ceiling > a.Size
	search := mayVoid || n.anyWriter() != nil
	if !search && !n.dropsACLs() {
		return nil
	}
	inode := k.amongOpeners()
	if inode == nil && search && !n.IsDir() {
		var err error
		if inode, err = k.find(findForPagesWithin); err != nil && mayVoid { // or only a call that crosses the reply can void it
			return err
		}
	}
	return k.awaitRights(inode, doubts)
}

// awaitRights returns once the kernel's inode, if there is one, has the rights that were last shown. It closes the inode.
func (k Inode) awaitRights(inode caller.Inode, doubts uint32) error {
	if inode == nil {
		return nil
	}
	c, n, m := k.c, k.n, k.c.mount
	defer inode.Close()
	defer n.cache.Void(k) // this call's attributes are older than the children's
	wanted := m.RightsShown(n)
	settled := func() bool {
		has := m.judged(inode.Rights())
		if has == m.RightsShown(n) {
			n.rightsInDoubt.CompareAndSwap(doubts, 0)
			return true
		}
		return has == wanted
	}
	for spent := time.Duration(0); !settled(); {
		began := time.Now()
		switch {
		case spent > findForPagesWithin:
			return errKeepsRights
		case !wait.Sleep(c, min(spent/8, longestPause)):
			return wire.Interrupted
		case k.statWithoutWrites(inode, settled) != nil:
			return errOutOfSight
		}
		// Like any stat, a child's may have to wait out an outage. The kernel has ignored nothing until that is answered.
		for n.askers.Load() > 0 && !settled() {
			if !wait.Sleep(c, min(time.Since(began)/8, longestPause)) {
				return wire.Interrupted
			}
		}
		spent += min(time.Since(began), longestTry)
	}
	return nil
}

// amongOpeners returns the inode, if one of those who opened it still has it.
func (k Inode) amongOpeners() caller.Inode {
	k.c.stepAside()
	var openers []thread
	if k.n.IsDir() {
		openers = append(openers, k.n.lister.Load())
	}
	for _, f := range k.n.open.List() {
		openers = append(openers, f.Opener)
	}
	for _, opener := range append(openers, k.Thread()) {
		var inode caller.Inode // one that is found too late is closed as garbage
		if wait.InTime(findWithin, func() bool { inode = k.c.mount.inodes.Among(opener, k.wanted()); return inode != nil }) {
			return inode
		}
	}
	return nil
}

// statWithoutWrites has children make stats, while no write can void a reply and the kernel's size is not in doubt.
// Any step may fail: the kernel's rights say whether it worked.
func (k Inode) statWithoutWrites(inode caller.Inode, settled func() bool) error {
	if f := k.n.anyWriter(); f != nil {
		if k.locked = k.c.nodeID == k.n.ID && k.c.SystemCall().ChecksRightsUnderLock(); k.locked {
			k.n.cache.Closed(func() bool { return true }) // no write is under way
		} else {
			defer k.keepWritesOut(f, inode).release()
		}
		k.reach = inode.Again
		k.lowerCeiling(f)
	}
	for range 2 { // the first may raise the kernel's size to take in the last writes, and so void its own reply
		ended, err := inode.Stat(caller.Asker)
		// The stat may wait for a page, and the page for the inode's lock.
		if err != nil || !wait.InTime(findWithin, func() bool { return ended() == nil }) || settled() {
			return err
		}
	}
	return nil
}

// keepWritesOut tries to take the inode's lock. The result must be released.
func (k Inode) keepWritesOut(f *File, inode caller.Inode) *inodeLock {
	k.n.shrinking.Lock()
	defer k.n.shrinking.Unlock()
	lock := newInodeLock()
	if last := k.n.shrinksTo.Load(); last != nil && last.lock.share() {
		lock = last.lock
	} else {
		k.n.shrinksTo.Store(&smallerSize{of: f, lock: lock, within: pagecache.Bounds{Floor: 1}}) // no size is within those, so a late child sets none
	}
	if !lock.held.Load() {
		_ = k.take(lock, inode)
	}
	return lock
}

func (n *Node) anyWriter() *File {
	for _, f := range n.open.List() {
		if f.Writable && !f.Releasing.Load() {
			return f
		}
	}
	return nil
}
