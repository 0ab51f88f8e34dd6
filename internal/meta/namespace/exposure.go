package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

// A descriptor outlives the rights by which it was opened:
//
//  1. A snapshot has a private file's secret, which is then overwritten.
//  2. The file is public for a while, by a mode or a name of its own or of a directory's, and someone opens it.
//  3. A restore puts the secret back into that inode.
//
// So an inode that a snapshot may show counts its exposures, and step 3 makes a copy if any count
// on the way differs from the snapshot's. See journal/366-what-a-restore-may-reveal.md.

// A guarding is what decided who could open an inode when it was last stored. It is zero for a new one.
type guarding struct {
	mode, uid, gid uint32
	access         acl.List
	moved          bool // it has since been given a name in another directory
}

func (n *inode) guarding() guarding {
	return guarding{mode: n.mode, uid: n.uid, gid: n.gid, access: n.access}
}

// countExposure is for an inode that is being stored.
func (n *inode) countExposure() {
	was := n.guarded
	if n.guarded = n.guarding(); was.mode == 0 || n.imaging.stamp == 0 {
		return
	}
	lets := mayRead
	if n.isDir() {
		lets = mayExec
	}
	if was.moved || !n.givesNoMore(&inode{mode: was.mode, uid: was.uid, gid: was.gid, access: was.access}, lets) {
		n.exposures++
	}
}

// countedKey has the number of the first snapshot that was taken while exposures were counted, which began in release 0.4.0.
var countedKey = kv.ExposuresTable.Key()

func noteCounted(tx kv.Txn, snapshot uint64) error {
	first, err := loadNumber(tx, countedKey)
	if first == 0 && err == nil {
		storeNumber(tx, countedKey, snapshot)
	}
	return err
}

// isCounted reports whether every exposure since a snapshot has been counted. If not, any change may have been one.
func isCounted(r kv.Reader, snapshot uint64) bool {
	first, err := loadNumber(r, countedKey)
	return err == nil && first != 0 && snapshot >= first
}

// hidFromMembers reports whether an inode of the snapshot's may withhold a right from someone whom its top lets in.
func (r *restoration) hidFromMembers(then *inode, right rights) bool {
	top, _ := r.from.inode(r.from.project)
	switch {
	case top == nil, then.leastOfGroups()&uint32(right) == 0:
		return true
	case then.mode&uint32(right) != 0:
		return false
	}
	return top.mode&uint32(mayExec) != 0 || top.gid != then.gid || slices.ContainsFunc(top.access, then.lacksEntryFor)
}

// wasExposed reports whether someone whom the snapshot keeps from a file may have opened it since.
func (r *restoration) wasExposed(n, then *inode) bool {
	if !r.counted && (n.stamps.named != then.stamps.named || r.hidFromMembers(then, mayRead)) {
		return true
	}
	dirs := []uint64{n.parent}
	if n.links > 1 {
		dirs = r.dirsOf(n)
	}
	return n.exposures != then.exposures || slices.ContainsFunc(dirs, func(dir uint64) bool {
		w := r.whereIs(dir, maxWalked)
		return w.exposed || w.ajar && r.admitsNewcomers(then) && (then.links < 2 || r.topWasExposed()) // a mere doubt splits no links
	})
}

func (r *restoration) topWasExposed() bool {
	then, _ := r.from.inode(r.from.project)
	return then == nil || then.exposures != r.top.exposures || !r.top.givesNoMore(then, mayExec)
}

// The project's top keeps its present rights, since they say who belongs to the project now. If those admit newcomers,
// what comes back is closed to them, at the first directory or file that the restore can give a mode.

// withheldFromNewcomers returns the bits of an inode's mode that could admit someone whom the snapshot's top keeps out.
func (r *restoration) withheldFromNewcomers(n *inode) uint32 {
	top, _ := r.from.inode(r.from.project)
	switch {
	case top == nil:
		return 0o077
	case top.leastOfGroups()&top.mode&uint32(mayExec) != 0:
		return 0
	case top.leastOfGroups()&uint32(mayExec) != 0 && n.gid == top.gid && !slices.ContainsFunc(n.access, top.lacksEntryFor):
		return 0o007
	}
	return 0o077
}

func (n *inode) lacksEntryFor(e acl.Entry) bool {
	return e.Tag.Named() && !slices.ContainsFunc(n.access, func(own acl.Entry) bool { return acl.Compare(own, e) == 0 })
}

func (r *restoration) admitsNewcomers(n *inode) bool {
	return n.mode&r.withheldFromNewcomers(n) != 0 || r.keptOwnerOut(n)
}

func (r *restoration) keptOwnerOut(n *inode) bool {
	top, _ := r.from.inode(r.from.project)
	if top != nil && top.gid != r.top.gid && n.gid == top.gid && top.leastOfGroups()&uint32(mayExec) != 0 {
		return false // the members may have left that group with the project
	}
	return top == nil || !r.letsOwnerIn(top, n)
}

// isNewcomers reports whether a newcomer owns an inode, and so could undo any narrowing of its mode.
func (r *restoration) isNewcomers(at site, n *inode) bool {
	return at.ajar && r.keptOwnerOut(n) && r.letsOwnerIn(r.top, n)
}

// letsOwnerIn reports whether n's owner may search a directory. An owner who has no account is taken to be in n's group alone.
func (r *restoration) letsOwnerIn(dir, n *inode) bool {
	if n.uid == dir.uid {
		return true
	} else if n.uid == r.who.UID {
		return r.permits(dir, mayExec)
	}
	owner, known := accounts.Numbered(r.r, n.uid)
	if !known {
		owner = accounts.Principal{UID: n.uid, GID: n.gid}
	}
	return (&call{who: owner}).permits(dir, mayExec)
}

// closeToNewcomers narrows what is to be given to a file at a site that they can reach.
func (r *restoration) closeToNewcomers(at site, l looks) looks {
	if at.ajar {
		l.mode &^= r.withheldFromNewcomers(l.inode)
		l.access = l.access.WithMode(l.mode)
	}
	return l
}
