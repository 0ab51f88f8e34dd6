package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A site that is away has none of the paths below a directory that has moved since. Those files are too many
// to mark, so one key lists the directories, and whoever reads a mark looks above the file.

// maxMoved bounds that list. Once it is full, no mark names the site until that is back.
const maxMoved = 1024

// loadMoved returns the directories that have moved in the absence that began with a record.
func loadMoved(r kv.Reader, parted uint64) (dirs []uint64) {
	value, ok := r.Get(kv.MovedTable.Key())
	if fields := codec.NewReader(value); ok && fields.Uint() == parted {
		for fields.More() {
			dirs = append(dirs, fields.Uint())
		}
	}
	return dirs
}

// NoteAltered has the marks follow a change of names or attributes that a site which is away may not know.
func (v *Vouched) NoteAltered(tx kv.Txn, env catalog.Env) error {
	if env.Parted != 0 && len(v.moved) > 0 {
		if dirs := loadMoved(tx, env.Parted); len(dirs) < maxMoved {
			w := codec.NewWriter(8 * len(dirs)).Uint(env.Parted)
			for _, dir := range slices.Compact(slices.Sorted(slices.Values(append(dirs, v.moved...)))) {
				w = w.Uint(dir)
			}
			tx.Put(kv.MovedTable.Key(), w)
		}
	}
	return catalog.NoteAltered(tx, env, v.Altered)
}

// markLayout applies markOf. A client must still learn from a stale answer whether its own site has the contents.
func (c *call) markLayout(n *inode, layout *wire.Layout) {
	contents := layout.Sites
	layout.Sites = uint32(c.markOf(n, wire.Sites(contents)))
	if stale := c.env.accounts != nil; stale {
		layout.Pathless = contents &^ layout.Sites
	}
}

// markOf takes the sites that have a file's contents, and returns those that have its paths too.
func (c *call) markOf(n *inode, contents wire.Sites) wire.Sites {
	if c.env.Parted == 0 || c.snapshot != nil || contents != wire.BothSites {
		return contents
	}
	moved := loadMoved(c.r, c.env.Parted)
	isBelowMoved := func(ino uint64) bool {
		var dir inode
		for range maxClimbed {
			if slices.Contains(moved, ino) {
				return true
			} else if ino == wire.RootIno || !dir.glance(c.r, ino) {
				return false
			}
			ino = dir.parent
		}
		return true
	}
	if len(moved) >= maxMoved || len(moved) > 0 && slices.ContainsFunc(c.dirsOf(n), isBelowMoved) {
		return c.env.Sites
	}
	return contents
}
