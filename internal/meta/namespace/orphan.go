package namespace

import (
	"encoding/binary"
	"math"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (n *inode) isOrphan() bool { return n.links == 0 && !n.trashed() }

// setOrphan lists an inode as an orphan. The caller stores it.
func (n *inode) setOrphan(tx kv.Txn, inUse bool) {
	var value []byte
	n.inUse = inUse
	if inUse {
		value = codec.NewWriter(1)
	}
	tx.Put(key(orphanTable, n.ino, nil), value)
}

// SetInUse says whether an orphan is open, and so counts against its quotas. It
// leaves any other inode alone.
func SetInUse(tx kv.Txn, ino uint64, inUse bool) error {
	return amend(tx, ino, func(tx *quota.Txn, n *inode) error {
		if n.isOrphan() && n.inUse != inUse && !isUnfinished(tx, ino) {
			n.setOrphan(tx, inUse)
			n.store(tx)
		}
		return nil
	})
}

// amend is the primary's own change to an inode, if that still exists. No limit applies.
func amend(tx kv.Txn, ino uint64, do func(*quota.Txn, *inode) error) error {
	n, err := loadInode(tx, ino)
	if err == wire.Gone {
		return nil
	} else if err != nil {
		return err
	}
	return quota.Transact(tx, func(tx *quota.Txn) error {
		tx.Lenient = true
		return do(tx, n)
	})
}

// Orphans visits, in order, the inodes above after that have no name and are neither in
// the trash, nor on the way to it, nor unfinished uploads.
func Orphans(r kv.Reader, after uint64, visit func(ino uint64, inUse bool) bool) {
	if after == math.MaxUint64 {
		return
	}
	r.Scan(key(orphanTable, after+1, nil), []byte{orphanTable + 1}, func(key, value []byte) bool {
		return marksUnfinished(value) || len(value) > 0 && leadsToTrash(r, idOf(key)) || visit(idOf(key), len(value) > 0)
	})
}

// Reclaim makes an orphan unusable at once, and does a bounded share of the work
// of deleting it. Call it until it is done. It leaves any other inode alone.
func Reclaim(tx kv.Txn, env catalog.Env, ino uint64) (done bool, err error) {
	value, ok := tx.Get(inodeKey(ino))
	if !ok {
		return true, nil
	}
	n, err := decodeInode(ino, value)
	if err != nil || !n.isOrphan() || isUnfinished(tx, ino) || n.isDir() && leadsToTrash(tx, ino) {
		return err == nil, err
	}
	if n.inUse {
		return false, amend(tx, ino, func(tx *quota.Txn, n *inode) error {
			n.reclaiming = true // or a save could put it in use again before each step
			n.setOrphan(tx, false)
			n.store(tx)
			return nil
		})
	}
	if n.kept.count > 0 {
		n.reclaiming = true
		return false, quota.Transact(tx, func(tx *quota.Txn) error { return n.discardVersions(tx) })
	}
	if shown, err := n.hasImages(tx); err != nil {
		return false, err
	} else if shown {
		return true, quota.Transact(tx, n.park)
	}
	if n.kind() == typeFile {
		if done, err := catalog.Drop(tx, env, ino, &n.contents); err != nil {
			return false, err
		} else if !done {
			n.reclaiming = true
			return false, quota.Transact(tx, func(tx *quota.Txn) error { n.store(tx); return nil })
		}
		if err := writers.Drop(tx, ino); err != nil {
			return false, err
		}
	}
	if n.isDir() {
		tx.Delete(key(activityTable, ino, nil))
		n.leaveTrail(tx)
		deleteIfThere(tx, kv.SnapshotPolicyTable.Key(ino))
		deleteIfThere(tx, splitKey(ino))
	}
	if n.hasXattrs {
		tx.Delete(key(xattrTable, ino, nil))
	}
	if n.mayHavePast() {
		deleteIfThere(tx, crossingKey(ino))
	}
	n.forgetArrival(tx, n.parent, n.name)
	if isNoted(tx, ino) {
		tx.Delete(key(notedTable, ino, nil))
	}
	if wasCopied(tx, ino) {
		tx.Delete(copiedKey(ino))
	}
	kv.PutInode(tx, inodeKey(ino), nil)
	tx.Delete(key(orphanTable, ino, nil))
	return true, retire(tx, ino)
}

// A reclaimed inode, or a delegation that has ended, leaves one bit behind for as long as its session
// lives, so that the session cannot use the number again. A key holds this many bits.
const retiredPerKey = 512

func retiredBit(session, ino uint64) (k []byte, index uint64, bit byte) {
	offset := ino % retiredPerKey
	return key(retiredTable, session, binary.BigEndian.AppendUint64(nil, ino-offset)), offset / 8, 1 << (offset % 8)
}

func loadRetired(r kv.Reader, key []byte) (bits [retiredPerKey / 8]byte, err error) {
	value, ok := r.Get(key)
	if !ok {
		return bits, nil
	}
	fields := codec.NewReader(value)
	copy(bits[:], fields.Bytes())
	return bits, fields.Close("set of inode numbers")
}

func isRetired(r kv.Reader, session, ino uint64) bool {
	k, index, bit := retiredBit(session, ino)
	bits, err := loadRetired(r, k)
	return err != nil || bits[index]&bit != 0
}

func retire(tx kv.Txn, ino uint64) error {
	session := sessionOf(tx, ino)
	if s, found, err := loadSession(tx, session); err != nil || !found || s.state == SessionEnded {
		return err
	}
	k, index, bit := retiredBit(session, ino)
	bits, err := loadRetired(tx, k)
	if err != nil {
		return err
	}
	bits[index] |= bit
	tx.Put(k, codec.NewWriter(2+len(bits)).Bytes(bits[:]))
	return nil
}
