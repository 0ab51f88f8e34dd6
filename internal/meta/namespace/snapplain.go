package namespace

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// isPlain reports whether a restore may use an inode again. Its rights must not have changed, as someone may have it
// open by the newer ones. And it must have been deleted from the tree, or have no name but its old ones there.
func (r *restoration) isPlain(at site, p place, n, then *inode) bool {
	written := n.isDir() || n.stamps.saved != then.stamps.saved
	switch {
	case n.isTop() || !n.hasRightsOf(then), at.unsealed && written && !n.isDir():
		return false
	case n.links <= 1 && n.parent == at.now && bytes.Equal(n.name, p.name):
		return true
	case n.parent != at.now && r.breachesPrivacy(n.parent, at.now, written):
		return false
	case n.links > 0:
		return !n.isDir() && !n.misplacedIn(p.dir) && r.hasOnlyOldNames(n)
	}
	return r.isInTree(r.whereIs(n.parent, maxWalked), n.name)
}

// breachesPrivacy reports whether an inode would bring what has been written to it out of a private directory, or whoever has it open into one.
func (r *restoration) breachesPrivacy(from, to uint64, written bool) bool {
	if r.whereIs(from, maxWalked).private {
		return written
	}
	return r.whereIs(to, maxWalked).private
}

func (r *restoration) hasOnlyOldNames(n *inode) bool {
	if has, known := r.confined[n.ino]; known {
		return has
	}
	names := [][]byte{aliasKey(n.ino, n.parent, n.name)}
	if n.links > 1 {
		r.r.Scan(key(aliasTable, n.ino, nil), key(aliasTable, n.ino+1, nil), func(key, _ []byte) bool {
			names = append(names, bytes.Clone(key))
			return true
		})
	}
	r.budget -= len(names) / namesAtOnce / visitsPerChange
	r.confined[n.ino] = !slices.ContainsFunc(names, func(alias []byte) bool {
		dir, name := r.whereIs(binary.BigEndian.Uint64(alias[keyHead:]), maxWalked), alias[keyHead+8:]
		had := r.from.child(dir.then, name)
		return had == nil || had.ino != n.ino || !r.isInTree(dir, name)
	})
	return r.confined[n.ino]
}

// A whereabouts is the path that a directory has in the project, or had when it was deleted. That is empty if there is none.
type whereabouts struct {
	path    string
	then    *inode // what the snapshot has there, if the way is still guarded as it was
	private bool   // the way keeps out some whom the top lets in
	exposed bool   // a directory on the way, below the top, has been since the snapshot
	ajar    bool   // the top has, and no directory on the way kept the newcomers out
}

func (r *restoration) whereIs(ino uint64, height int) whereabouts {
	w, known := r.places[ino]
	if known {
		return w
	}
	if dir, err := loadAnyInode(r.r, ino); ino == r.from.project {
		w.path = "."
		w.then, _ = r.from.inode(ino)
		w.ajar = r.topWasExposed() || !r.counted && w.then.revision != r.top.revision
	} else if err == nil && !dir.isTop() && ino != wire.RootIno && height > 0 {
		if above := r.whereIs(dir.parent, height-1); above.path != "" {
			was, _ := r.from.inode(ino) // if it is new, what came into it has counted that itself
			w = whereabouts{
				path: joinPath(above.path, dir.name), then: r.from.child(above.then, dir.name), private: above.private || !r.top.guardsLike(dir),
				exposed: above.exposed || was != nil && (was.exposures != dir.exposures || !r.counted && r.hidFromMembers(was, mayExec)),
				ajar:    above.ajar && (was == nil || r.admitsNewcomers(was)),
			}
		}
		if w.then != nil && !dir.guardsLike(w.then) {
			w.then = nil
		}
	}
	r.places[ino] = w
	return w
}

// forgetPlaces is for whenever a directory may have changed.
func (r *restoration) forgetPlaces() {
	clear(r.places)
	clear(r.confined)
}

func (r *restoration) isInTree(dir whereabouts, name []byte) bool {
	return dir.path != "" && (r.tree == "" || strings.HasPrefix(joinPath(dir.path, name)+"/", r.tree+"/"))
}

// hasRightsOf reports whether all but its owner can open an inode, or enter it, just as they could another.
func (n *inode) hasRightsOf(other *inode) bool {
	matter := uint32(0o066)
	if n.isDir() || n.access != nil {
		matter = sticky | 0o077
	}
	return n.uid == other.uid && n.gid == other.gid && (n.mode^other.mode)&matter == 0 && n.namesSamePeople(other)
}

func (n *inode) namesSamePeople(other *inode) bool {
	return slices.Equal(n.access.WithMode(0), other.access.WithMode(0))
}

// guardsLike reports whether a directory surely shows its files to nobody whom another keeps out.
func (n *inode) guardsLike(other *inode) bool { return n.givesNoMore(other, mayRead|mayExec) }

// narrows reports whether a directory's owner, mode and ACL would surely give nobody a new right over another.
func (n *inode) narrows(other *inode) bool {
	losesSticky := other.mode&^n.mode&sticky != 0 && n.mode&0o022 != 0
	return n.uid == other.uid && !losesSticky && n.givesNoMore(other, mayRead|mayWrite|mayExec)
}

// givesNoMore reports whether all who have any of some rights over n surely have those over another inode too.
// An owner counts as having them all.
func (n *inode) givesNoMore(other *inode, some rights) bool {
	withheld := uint32(some) &^ (other.leastOfGroups() & other.mode)
	groups, others := n.mode>>3&withheld, n.mode&withheld
	switch {
	case n.uid != other.uid:
		return withheld == 0
	case groups|others == 0:
		return true
	case n.gid != other.gid, others&^other.mode != 0:
		return false
	case n.access == nil && other.access != nil:
		return (groups|others)&^other.leastOfGroups() == 0
	case n.access != nil && (n.mode&0o070 == 0) != (other.mode&0o070 == 0): // Linux ignores an ACL whose mask is empty
		return false
	}
	return n.namesSamePeople(other) && groups&^(other.mode>>3) == 0
}

// leastOfGroups returns the rights that the inode's group and all whom its ACL names have in common.
func (n *inode) leastOfGroups() uint32 {
	least := n.mode >> 3 & 0o7
	for _, e := range n.access {
		if e.Tag != acl.Owner && e.Tag != acl.Other {
			least &= uint32(e.Perm)
		}
	}
	return least
}
