package namespace

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
)

// What is in the trash is found, and its rights are judged, by way of the directories that it was in. Those may
// have no trash, or a shorter one. So each directory lists what needs it, and stays as an orphan until nothing does.

func (n *inode) trailKey() []byte {
	return key(trailTable, n.parent, binary.BigEndian.AppendUint64(nil, n.ino))
}

// trailMark is there for any directory that has had such keys, which spares other removals a scan.
func trailMark(dir uint64) []byte { return key(trailTable, dir, nil) }

func (n *inode) joinTrail(tx kv.Txn) {
	tx.Put(trailMark(n.parent), nil)
	tx.Put(n.trailKey(), nil)
}

// leadsToTrash reports whether anything in the trash needs a directory. A primary
// of release 0.1.0 removes none of these keys, so each is checked.
func leadsToTrash(r kv.Reader, dir uint64) bool { return firstOnTrail(r, dir) != nil }

// firstOnTrail returns one inode that needs a directory, or nil.
func firstOnTrail(r kv.Reader, dir uint64) (first *inode) {
	if _, marked := r.Get(trailMark(dir)); !marked {
		return nil
	}
	r.Scan(append(trailMark(dir), 0), trailMark(dir+1), func(k, _ []byte) bool {
		n, err := loadInode(r, binary.BigEndian.Uint64(k[keyHead:]))
		if err == nil && n.links == 0 && n.parent == dir {
			first = n
		}
		return first == nil
	})
	return first
}

// abandon makes an orphan of an inode that the trash does not keep. One that
// has to stay goes on counting against its quotas. The caller stores it.
func (n *inode) abandon(tx kv.Txn) {
	needed := n.isDir() && leadsToTrash(tx, n.ino)
	if n.setOrphan(tx, needed); needed {
		n.joinTrail(tx)
	}
}

// releaseTrail stops counting the removed directories, from one upwards, that nothing needs any more.
// Whatever it does not reach stops counting when it is reclaimed.
func releaseTrail(tx *quota.Txn, ino uint64) {
	for range pathCacheDepth {
		dir, err := loadInode(tx, ino)
		if err != nil || !dir.isOrphan() || !dir.inUse || leadsToTrash(tx, ino) {
			return
		}
		tx.Delete(dir.trailKey())
		dir.setOrphan(tx, false)
		dir.store(tx)
		ino = dir.parent
	}
}

// leaveTrail is for a directory that is being reclaimed.
func (n *inode) leaveTrail(tx kv.Txn) {
	if _, marked := tx.Get(trailMark(n.ino)); marked {
		tx.Delete(trailMark(n.ino))
		tx.Delete(n.trailKey())
	}
	if _, marked := tx.Get(lostLinksKey(n.ino)); marked {
		tx.Delete(lostLinksKey(n.ino))
	}
}
