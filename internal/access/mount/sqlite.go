package mount

import (
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// In WAL mode SQLite locks only DATABASE-shm, and that guards DATABASE and DATABASE-wal too. The primary gives
// the lasting lock on it to one mount at a time. The next may have had the other two files open all along,
// so they are brought up to date with the lock, and saved before it is given up. See journal/351-sqlite-wal.md.

// coverDatabase follows a lock that has been given.
func (f *openFile) coverDatabase(c *call, lock *wire.Lock) error {
	index := f.node.LastName()
	if !lock.OpensWALIndex(index) {
		return nil
	}
	database, guard := strings.TrimSuffix(index, wire.WALIndexSuffix), f.Guard(lock.Owner, false, false)
	for _, other := range slices.Concat(c.fs.writable.List(), c.fs.locks.locked.List()) {
		name, dir := other.node.LastName(), other.node.NameIn.Load()
		if name != database && name != database+"-wal" || dir == nil || dir.Ino != f.node.NameIn.Load().Ino || other.Releasing.Load() {
			continue
		}
		if err := other.Refresh(c); err != nil {
			return err
		}
		c.inKernel(other.node).CatchUp(&other.File)
		if other.Writable && other.uid == f.uid && guard != nil {
			other.WorkUnder(files.Guards{guard})
		}
	}
	return nil
}
