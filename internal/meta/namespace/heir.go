package namespace

import (
	"cmp"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Adoption follows names, so it leaves a tree's trash and history with the project of their time. Each part
// of those is adopted only when it is due there, and only if the project that has the tree now keeps it longer.

// heirOf returns the project that takes over what has been kept of a directory since a time, or zero if none does.
// A directory that has come out of the trash since may have been put in any project, which is not to pay for its past.
func heirOf(r kv.Reader, ino uint64, keptFrom, now int64) (uint64, error) {
	for range maxClimbed {
		dir, err := loadInode(r, ino)
		switch {
		case err == wire.Gone:
			return 0, nil
		case err != nil:
			return 0, err
		case dir.stamps.born > keptFrom:
			return 0, nil
		case dir.isTop():
			account, err := quota.Load(r.Get, quota.Project(ino))
			if err != nil || !account.Trash || keptFrom < now-account.Retention {
				return 0, err
			}
			return ino, nil
		case ino == wire.RootIno:
			return 0, nil
		}
		ino = dir.parent
	}
	return 0, nil
}

// heirOfVersion is heirOf for one of a file's versions. A file that has been renamed since may have been put in any
// project. So that pays only if a split or a dissolution could have brought the file there, and only within its limit.
func heirOfVersion(r kv.Reader, n *inode, v record, now int64) (uint64, error) {
	heir, err := heirOf(r, n.parent, v.keptFrom, now)
	if heir == 0 || n.stamps.named <= v.keptFrom {
		return heir, err
	}
	split, splitErr := liesWithin(r, heir, v.project)
	dissolved, dissolvedErr := liesWithin(r, v.project, heir)
	if !split && !dissolved {
		return 0, cmp.Or(splitErr, dissolvedErr)
	}
	err = quota.Charge{Project: heir, Usage: quota.Usage{Bytes: v.bytes}}.FitsWithoutGrace(r.Get)
	if wire.KindOf(err) == wire.OverQuota {
		return 0, nil
	}
	return heir, err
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
