package kv

import "encoding/binary"

// A small file's head, which is the catalog's, lodges in the value of its inode, which is the namespace's. A key
// costs every server far more than its bytes do. Each owner changes only its own part. See journal/468-four-keys.md.
//
// Such a value is lodgedVersion, the head's length and the head, and then the inode as it would be alone.

// InodeTable is the first byte of an inode's key.
const InodeTable = 'i'

const (
	aloneVersion  = 1
	lodgedVersion = 2
)

// InodeKey returns the key of an inode, and of the head that may lodge with it.
func InodeKey(ino uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, inodeKeyLen), InodeTable), ino)
}

// SplitInode takes such a key's value apart. Either part may be empty: a new file's head comes a moment before its inode.
// A malformed value is returned as the inode, which its decoder then refuses.
func SplitInode(value []byte) (inode, head []byte, sound bool) {
	if len(value) == 0 || value[0] != lodgedVersion {
		return value, nil, len(value) == 0 || value[0] == aloneVersion
	}
	size, n := binary.Uvarint(value[1:])
	if n <= 0 || size == 0 || size > uint64(len(value)-1-n) {
		return value, nil, false
	}
	end := 1 + n + int(size)
	return value[end:], value[1+n : end : end], true
}

// JoinInode is the inverse of SplitInode.
func JoinInode(inode, head []byte) []byte {
	if len(head) == 0 {
		return inode
	}
	value := append(make([]byte, 0, 3+len(head)+len(inode)), lodgedVersion)
	return append(append(binary.AppendUvarint(value, uint64(len(head))), head...), inode...)
}

// PutInode replaces the inode under a key, or with nil deletes it. A head that lodges there stays.
func PutInode(tx Txn, key, inode []byte) {
	value, _ := tx.Get(key)
	_, head, _ := SplitInode(value)
	putParts(tx, key, inode, head)
}

// PutHead is PutInode for the other part.
func PutHead(tx Txn, key, head []byte) {
	value, _ := tx.Get(key)
	inode, _, _ := SplitInode(value)
	putParts(tx, key, inode, head)
}

func putParts(tx Txn, key, inode, head []byte) {
	if value := JoinInode(inode, head); len(value) > 0 {
		tx.Put(key, value)
	} else {
		tx.Delete(key)
	}
}
