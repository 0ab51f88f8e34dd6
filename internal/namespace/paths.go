package namespace

import (
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/kv/codec"
	"github.com/twinfs/twinfs/internal/namespace/accounts"
	"github.com/twinfs/twinfs/internal/wire"
)

// ChangedDirectories visits the directories through which a path may no longer
// lead as it did. Moving or removing a directory, and changing who may search it,
// all write its inode; changing its entries does not. Zero means any directory,
// since users or their groups have changed.
func ChangedDirectories(changes kv.Changes, visit func(ino uint64)) error {
	return changes.Each(func(key, value []byte) {
		switch {
		case accounts.Owns(key):
			visit(0)
		case len(key) == keyHead && key[0] == sharedTable:
			visit(Delegation(idOf(key)))
		case len(key) == keyHead && key[0] == inodeTable && value != nil:
			r := codec.NewReader(value)
			r.Uint() // the flags
			if (&inode{mode: r.Uint32()}).isDir() {
				visit(idOf(key))
			}
		}
	})
}

// Delegation stands, among the directories that a lease depends on, for a directory's
// having only one author. No inode has such a number.
func Delegation(dir uint64) uint64 { return dir | 1<<63 }

// noteAuthor ends a directory's delegation when a name is given there that its maker
// does not know of. The mark has a key of its own: in the inode, it would make every
// look-up in the directory wait for this commit.
func (c *call) noteAuthor(dir *inode) {
	if !dir.delegable || c.naming && c.session == wire.RangeOf(dir.ino) {
		return
	}
	if _, shared := c.r.Get(sharedKey(dir.ino)); !shared {
		c.tx.Put(sharedKey(dir.ino), nil)
	}
}

// hasOneAuthor reports whether only the caller's session has given names in a directory.
// It may be out of date, so it counts only under a lease on the Delegation.
func (c *call) hasOneAuthor(dir *inode) bool {
	if !dir.delegable || c.session != wire.RangeOf(dir.ino) {
		return false
	}
	_, shared := c.r.Peek(sharedKey(dir.ino))
	return !shared
}
