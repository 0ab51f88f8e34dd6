package catalog

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// What an administrator's tools read.

// EachFile visits the inodes that have contents.
func EachFile(r kv.Reader, visit func(ino uint64)) {
	reading(r).eachFile(func(ino uint64) bool {
		visit(ino)
		return true
	})
}

// EachExtent visits a file's extents in order.
func EachExtent(r kv.Reader, ino uint64, visit func(Extent) bool) error {
	f, _ := reading(r).open(ino)
	f.eachExtent(0, visit)
	return f.close()
}

// FindBlob returns a blob's record, or nil if it is dead.
func FindBlob(r kv.Reader, name BlobName) (*Blob, error) {
	k := reading(r)
	_, b := k.openBlob(name)
	return b, k.close()
}

// CheckContents fails unless an inode's summary agrees with its extents, and its
// inline bytes with their checksums.
func CheckContents(r kv.Reader, ino uint64, c Contents) error {
	f := reading(r).openContents(ino, c)
	var stored, end uint64
	f.eachExtent(0, func(e Extent) bool {
		stored, end = stored+e.Length, e.end()
		return true
	})
	if f.short.undestaged > 0 {
		f.eachBlob(func(b *Blob) bool {
			if b.Inline != 0 && wire.Checksum(0, f.inlineBytes(b)) != b.Checksum {
				f.broken(inlineKey(ino, b.ID))
			}
			return true
		})
	}
	if f.err == nil && (stored != c.Stored || end > c.Size) {
		return wire.Errorf(wire.Damaged, "its extents hold %d bytes and end at %d, but its inode says %d of %d", stored, end, c.Stored, c.Size)
	}
	return f.close()
}

// FileKeys returns the range of keys for heads that do not lodge. Whatever changes a file's extents writes its key there, or its inode's.
func FileKeys() (lo, hi []byte) { return headKey(0), kv.PrefixEnd(headKey(0)[:1]) }

// LodgesUnsavedSince reports whether a file's head lodges with its inode, and surely no record after the given one has changed its contents.
func LodgesUnsavedSince(r kv.Reader, ino, record uint64) bool {
	f, found := reading(r).open(ino)
	return found && f.err == nil && f.lodges && f.version <= record
}

// FileOf returns the number of the inode that has a key in that range.
func FileOf(key []byte) uint64 {
	if len(key) != inoPrefix {
		return 0
	}
	return binary.BigEndian.Uint64(key[1:])
}
