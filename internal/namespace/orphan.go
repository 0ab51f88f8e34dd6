package namespace

import (
	"math"

	"github.com/twinfs/twinfs/internal/catalog"
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/namespace/compact"
	"github.com/twinfs/twinfs/internal/wire"
)

// Orphans visits, in order, the inodes above after that have no name.
func Orphans(r kv.Reader, after uint64, visit func(ino uint64) bool) {
	if after == math.MaxUint64 {
		return
	}
	r.Scan(key(orphanTable, after+1, nil), []byte{orphanTable + 1}, func(key, _ []byte) bool { return visit(idOf(key)) })
}

// Reclaim makes an orphan unusable at once, and does a bounded share of the work
// of deleting it. Call it until it is done. It leaves any other inode alone.
func Reclaim(tx kv.Txn, env catalog.Env, ino uint64) (done bool, err error) {
	value, ok := tx.Get(inodeKey(ino))
	if !ok {
		return true, nil
	}
	n, err := decodeInode(ino, value)
	if err != nil || n.links > 0 {
		return err == nil, err
	}
	if n.kind() == typeFile {
		if done, err := catalog.Drop(tx, env, ino, &n.contents); err != nil {
			return false, err
		} else if !done {
			n.reclaiming = true
			n.store(tx)
			return false, nil
		}
	}
	if n.isDir() {
		tx.Delete(key(activityTable, ino, nil))
	}
	if n.hasXattrs {
		tx.Delete(key(xattrTable, ino, nil))
	}
	tx.Delete(inodeKey(ino))
	tx.Delete(key(orphanTable, ino, nil))
	return true, retire(tx, ino)
}

// A reclaimed inode leaves one bit behind for as long as its session lives, so
// that the session cannot use the number again. A key holds this many bits.
const retiredPerKey = 512

func retiredBit(ino uint64) (k []byte, index uint64, bit byte) {
	offset := ino % retiredPerKey
	return key(retiredTable, ino-offset, nil), offset / 8, 1 << (offset % 8)
}

func loadRetired(r kv.Reader, key []byte) (bits [retiredPerKey / 8]byte, err error) {
	value, ok := r.Get(key)
	if !ok {
		return bits, nil
	}
	fields := compact.NewReader(value)
	copy(bits[:], fields.Bytes())
	return bits, fields.Close("set of inode numbers")
}

func isRetired(r kv.Reader, ino uint64) bool {
	k, index, bit := retiredBit(ino)
	bits, err := loadRetired(r, k)
	return err != nil || bits[index]&bit != 0
}

func retire(tx kv.Txn, ino uint64) error {
	if s, found, err := loadSession(tx, wire.SessionOf(ino)); err != nil || !found || s.ended {
		return err
	}
	k, index, bit := retiredBit(ino)
	bits, err := loadRetired(tx, k)
	if err != nil {
		return err
	}
	bits[index] |= bit
	tx.Put(k, compact.NewWriter(2+len(bits)).Bytes(bits[:]))
	return nil
}
