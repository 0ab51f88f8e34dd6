package namespace

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
)

// A safety net also has what the gateways replace, and so may have many files of one name.

// replacedWhatIsKept reports whether a file took its name from one that a safety net has. The net
// must then take this one too, or a restore would give the older for the last.
func (c *call) replacedWhatIsKept(n *inode) (did bool) {
	if n.kind() != typeFile {
		return false
	}
	if net, err := quota.Load(c.r.Peek, quota.Project(quota.SafetyNet(n.uid))); err != nil || net.DeletedFiles == 0 {
		return false
	}
	c.r.Scan(formerKey(n.parent, n.name, n.stamps.named, 0), kv.PrefixEnd(formerPrefix(n.parent, n.name)), func(key, value []byte) bool {
		e, err := decodeFormer(key, value)
		did = err == nil && quota.IsSafetyNet(e.project)
		return false
	})
	return did
}

// supersedeWhatIsKept is for a file that is deleted and not kept. An older one of its name must not then pass for the last.
func (c *call) supersedeWhatIsKept(n *inode) {
	if _, keepsAny := c.r.Peek(trailMark(n.parent)); keepsAny && !n.isDir() && c.lastEnding(place{dir: &inode{ino: n.parent}, name: n.name}) == removed {
		c.addFormer(n, n.parent, n.name, quota.SafetyNet(n.uid), n.stamps.named, superseding)
	}
}

// maxSearched bounds how many of a net's oldest files are read in a search for outdated ones.
const maxSearched = 1 << 14

// outdatedIn returns a net's files that a later one of the same name follows. They are given up
// first, so that a key which is overwritten again and again pushes out nothing else.
func outdatedIn(r kv.Reader, net uint64, most int) (outdated []caught, err error) {
	last, read := map[string]caught{}, 0
	r.Scan(key(trashTable, net, nil), key(trashTable, net+1, nil), func(key, _ []byte) bool {
		var n *inode
		if n, err = loadInode(r, trashedIno(key)); err == nil && !n.isDir() {
			name := string(entryKey(n.parent, n.name))
			if earlier, seen := last[name]; seen {
				outdated = append(outdated, earlier)
			}
			last[name] = caught{Due(key), n.deleted, n.charge().Usage}
		}
		read++
		return err == nil && len(outdated) < most && read < maxSearched
	})
	return outdated, err
}
