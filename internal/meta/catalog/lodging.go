package catalog

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

// This file alone knows where a file's head is. One that is made once protocol 7 is retired lodges with its inode
// (kv/lodging.go), until it outgrows that. Any other has a key of its own. No head ever moves in.

// maxLodged keeps an inode within a row of the database's cache, and a listing from reading many extents.
const maxLodged = 200

// mayLodge is for a file's first save.
func (k *txnContext) mayLodge() bool {
	isRetired := func(r kv.Reader) *bool { return new(gate.Retired(r)) }
	if retired, _ := kv.Find(k.r, kv.NameOf(byte(kv.ProtocolTable), 0, 0, 0), func(*bool) bool { return true }, isRetired); retired != nil {
		return *retired
	}
	return gate.Retired(k.r)
}

// storedHead returns nil if a file has none. A damaged inode must not pass for that, or the file's copies would be taken for dead.
func (k *txnContext) storedHead(ino uint64) (key, head []byte, lodges bool) {
	key = kv.InodeKey(ino)
	value, _ := k.r.Get(key)
	_, head, sound := kv.SplitInode(value)
	if head != nil {
		return key, head, true
	}
	own := headKey(ino)
	head, found := k.r.Get(own)
	if !found && !sound {
		k.broken(key)
	}
	return own, head, false
}

// putHead stores the head, and returns it as it is encoded.
func (f *file) putHead(tx kv.Txn) []byte {
	head := f.encode(f.ino)
	if f.lodges && len(head) <= maxLodged {
		kv.PutHead(tx, kv.InodeKey(f.ino), head)
		return head
	}
	if f.lodges {
		kv.PutHead(tx, kv.InodeKey(f.ino), nil)
		f.lodges = false
	}
	tx.Put(headKey(f.ino), head)
	return head
}

func (f *file) deleteHead() {
	if f.lodges {
		kv.PutHead(f.tx, kv.InodeKey(f.ino), nil)
	} else {
		f.tx.Delete(headKey(f.ino))
	}
}

// eachFile visits those that have a head: first the ones with a key of their own, and then the rest.
func (k *txnContext) eachFile(visit func(ino uint64) bool) {
	more := true
	k.scan(headKey(0), 1, func(key, _ []byte) bool {
		more = len(key) != inoPrefix || visit(binary.BigEndian.Uint64(key[1:]))
		return more
	})
	k.scan(kv.InodeKey(0), 1, func(key, value []byte) bool {
		if _, head, _ := kv.SplitInode(value); more && head != nil && len(key) == inoPrefix {
			more = visit(binary.BigEndian.Uint64(key[1:]))
		}
		return more
	})
}
