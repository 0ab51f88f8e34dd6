package namespace

import (
	"cmp"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Adoption follows names, so it leaves a tree's trash and history with the project of their time. Each part
// of those is adopted only when it is due there, and only if the project that has the tree now keeps it longer.

// A legacy is something that a project has kept of a directory, and that is due there.
type legacy struct {
	ino          uint64 // the file or directory that it moves with
	dir, project uint64
	keptFrom     int64
	usage        quota.Usage
	moved        bool // it has been renamed since
}

// heirOf returns the project that takes over a legacy, or zero if none does. What has been renamed since, or is below
// a directory that was made or came out of the trash since, may have been put in any project. So that pays
// only if a split or a dissolution could have brought it there, and if it is known to have been
// brought from another project, only within its limit.
func heirOf(r kv.Reader, l legacy, now int64) (uint64, error) {
	if quota.IsSafetyNet(l.project) {
		return 0, nil
	}
	heir, born, err := projectAbove(r, l.dir)
	if heir == 0 {
		return 0, err
	}
	account, err := quota.Load(r.Get, quota.Project(heir))
	if err != nil || !account.Trash || l.keptFrom < DueBefore(r, now, account.Retention) {
		return 0, err
	}
	if !l.moved && born <= l.keptFrom {
		return heir, nil
	}
	split, splitErr := liesWithin(r, heir, l.project)
	dissolved, dissolvedErr := liesWithin(r, l.project, heir)
	if !split && !dissolved {
		return 0, cmp.Or(splitErr, dissolvedErr)
	}
	if crossed, err := lastCrossing(r, l.ino); err != nil || crossed < l.keptFrom {
		return heir, err
	}
	err = quota.Charge{Project: heir, Usage: l.usage}.FitsWithoutGrace(r.Get)
	if wire.KindOf(err) == wire.OverQuota {
		return 0, nil
	}
	return heir, err
}

func crossingKey(ino uint64) []byte { return key(crossingTable, ino, nil) }

// mayHavePast reports whether anything that is kept could move with the inode.
func (n *inode) mayHavePast() bool { return n.isDir() || n.kept != keptVersions{} }

// noteCrossing records that an inode is being put in another project. That has a key of its
// own, since release 0.1.0 takes an inode with a further field for damage.
func (c *call) noteCrossing(n *inode) {
	if n.mayHavePast() {
		after, err := c.afterPastOf(n)
		c.tx.Fail(err)
		storeNumber(c.tx, crossingKey(n.ino), uint64(max(c.keptFrom(), after)))
	}
}

// noteRestored is noteCrossing for an inode that is about to leave the trash, if it is going to another
// project or has been taken to one since it was deleted.
func (c *call) noteRestored(n, to *inode) error {
	was, _, wasErr := projectAbove(c.r, n.parent)
	will, _, willErr := projectAbove(c.r, to.ino)
	crossed, err := lastCrossing(c.r, n.ino)
	if was != will || crossed >= n.deleted {
		c.noteCrossing(n)
	}
	return cmp.Or(wasErr, willErr, err)
}

// lastCrossing returns when an inode was last put in another project, or zero. What is in the trash goes with its directory.
func lastCrossing(r kv.Reader, ino uint64) (last int64, err error) {
	for range maxClimbed {
		n, err := loadInode(r, ino)
		if err == wire.Gone {
			break
		} else if err != nil {
			return 0, err
		}
		crossed, err := loadNumber(r, crossingKey(ino))
		if last = max(last, int64(crossed)); err != nil || n.links > 0 {
			return last, err
		}
		ino = n.parent
	}
	return last, nil
}

// projectAbove returns the project that has a directory now, or zero, and the latest birth on the way to it.
func projectAbove(r kv.Reader, ino uint64) (project uint64, born int64, err error) {
	for range maxClimbed {
		dir, err := loadInode(r, ino)
		if err == wire.Gone {
			break
		} else if err != nil {
			return 0, 0, err
		}
		if born = max(born, dir.stamps.born); dir.isTop() {
			return ino, born, nil
		} else if ino == wire.RootIno {
			break
		}
		ino = dir.parent
	}
	return 0, 0, nil
}

func liesWithin(r kv.Reader, ino, top uint64) (bool, error) {
	for climbed := 0; ino != top && ino != wire.RootIno && climbed < maxClimbed; climbed++ {
		dir, err := loadInode(r, ino)
		if err == wire.Gone {
			return false, nil
		} else if err != nil {
			return false, err
		}
		ino = dir.parent
	}
	return ino == top, nil
}

// passTo gives a record to another project. The caller stores it.
func (r *record) passTo(tx *quota.Txn, key []byte, project uint64) {
	before, was := r.charge(), r.expiryKey(key)
	sampled, _ := tx.Get(was)
	noteInherited(tx, r.project, project, r.until)
	r.project, tx.Lenient = project, true
	tx.Put(r.expiryKey(key), append([]byte(nil), sampled...))
	tx.Delete(was)
	tx.Move(before, r.charge())
}

// noteInherited dates a split that an older release made, of which only the keeper that is being replaced has told.
func noteInherited(tx *quota.Txn, keeper, heir uint64, until int64) {
	if quota.IsSafetyNet(heir) {
		return
	}
	dissolved, err := liesWithin(tx, keeper, heir)
	if tx.Fail(err); !dissolved {
		tx.Fail(raiseDate(tx, splitKey(heir), until+1))
	}
}

// noteExpired is for a former entry that has expired, and so leaves no trace. If that was by another
// project's keeping time, its directory's would otherwise vouch for a time that it lacks.
func noteExpired(tx *quota.Txn, ino uint64, e former) error {
	dir, err := loadInode(tx, ino)
	if err == wire.Gone || quota.IsSafetyNet(e.project) {
		return nil
	} else if err == nil && dir.project != e.project && dir.stamps.filled < e.until {
		dir.stamps.filled = e.until
		dir.store(tx)
	}
	return err
}
