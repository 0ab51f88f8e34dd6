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
	dir, project uint64
	keptFrom     int64
	usage        quota.Usage
	moved        bool // it has been renamed since
}

// heirOf returns the project that takes over a legacy, or zero if none does. What has been renamed since, or is below
// a directory that was made or came out of the trash since, may have been put in any project. So that pays
// only if a split or a dissolution could have brought it there, and only within its limit.
func heirOf(r kv.Reader, l legacy, now int64) (uint64, error) {
	heir, born, err := projectAbove(r, l.dir)
	if heir == 0 {
		return 0, err
	}
	account, err := quota.Load(r.Get, quota.Project(heir))
	if err != nil || !account.Trash || l.keptFrom < now-account.Retention {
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
	err = quota.Charge{Project: heir, Usage: l.usage}.FitsWithoutGrace(r.Get)
	if wire.KindOf(err) == wire.OverQuota {
		return 0, nil
	}
	return heir, err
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
	r.project, tx.Lenient = project, true
	tx.Put(r.expiryKey(key), append([]byte(nil), sampled...))
	tx.Delete(was)
	tx.Move(before, r.charge())
}

// noteExpired is for a former entry that has expired, and so leaves no trace. If that was by another
// project's keeping time, its directory's would otherwise vouch for a time that it lacks.
func noteExpired(tx *quota.Txn, ino uint64, e former) error {
	dir, err := loadInode(tx, ino)
	if err == wire.Gone {
		return nil
	} else if err == nil && dir.project != e.project && dir.stamps.filled < e.until {
		dir.stamps.filled = e.until
		dir.store(tx)
	}
	return err
}
