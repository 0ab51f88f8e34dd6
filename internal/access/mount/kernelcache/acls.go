package kernelcache

import (
	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

// Where the kernel checks permissions, it keeps each ACL that it has asked for until the file's next look-up or stat. A call
// on a descriptor makes neither. So the kernel must keep no ACL of an open file or directory. The message that voids
// replies also has it forget them, even one that is on its way. See journal/405-no-one-rule-for-permissions.md.

// BeforeXattr comes before the reply that gives an attribute.
func (k Inode) BeforeXattr(name string) {
	if k.c.mount.kernelJudges && (name == acl.AccessXattr || name == acl.DefaultXattr) {
		k.n.gaveACL.Store(true)
		k.dropACLs()
	}
}

func (n *Node) dropsACLs() bool {
	return n.gaveACL.Load() && (!n.open.Empty() || n.Streams.Load() > 0)
}

// dropACLs voids nothing while the kernel may lack a new mode, or a loop of such calls would keep that from it for ever.
// Whoever ends the doubt sends the same message: see awaitRights.
func (k Inode) dropACLs() {
	n := k.n
	if !n.dropsACLs() || k.c.mount.lendsAttrs(n) { // then they go with the term
		return
	}
	awaited := k.c.replied != nil // as the reply to a truncating open is, by every stat, and so by a child's
	if doubts := n.rightsInDoubt.Load(); doubts > 0 && !awaited && n.StandsInAs() == 0 && k.c.mount.inodes.RoleOf(k.Thread()) == caller.Program {
		_ = k.awaitRights(k.amongHolders(doubts), doubts) // whoever needs the new mode meets the failure
	}
	k.c.mount.dropACLsOf(n)
}

func (m *Mount) dropACLsOf(n *Node) {
	n.doubting.Lock()
	defer n.doubting.Unlock()
	if n.dropsACLs() && n.rightsInDoubt.Load() == 0 {
		m.kernel.DropPages(n.ID, noPages)
	}
}

// amongHolders is amongOpeners, and then a search of all processes, unless another call has begun one for the same doubts.
func (k Inode) amongHolders(doubts uint32) caller.Inode {
	if inode := k.amongOpeners(); inode != nil || k.n.searchedFor.Swap(doubts) == doubts {
		return inode
	}
	var inode caller.Inode // one that is found too late is closed as garbage
	if !wait.InTime(findWithin, func() bool { inode = k.c.mount.inodes.Among(caller.Anyone, k.wanted()); return inode != nil }) {
		return nil
	}
	return inode
}

// OpenedDir comes before the reply to a directory's open. It is told whether nobody else has that open.
func (k Inode) OpenedDir(alone bool) {
	if alone {
		k.n.lister.Store(k.Thread())
	}
	k.dropACLs()
}
