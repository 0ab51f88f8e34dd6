package namespace

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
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
		case len(key) == keyHead && key[0] == inodeTable && value != nil:
			r := codec.NewReader(value)
			r.Uint() // the flags
			if (&inode{mode: r.Uint32()}).isDir() {
				visit(idOf(key))
			}
		}
	})
}
