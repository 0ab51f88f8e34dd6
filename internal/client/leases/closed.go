package leases

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Any of a user's programs may be the one that is told of a loss, so telling once is not enough:
//
//  1. A job's "mv results results.old" is answered, and lost.
//  2. Another job's mkdir, somewhere else, gets the EIO.
//  3. The first job empties "results", which is the only copy.
//
// So a directory that has lost a user's change is closed to that user, with all below it, until they
// fsync that directory or one above it. See journal/350-a-loss-closes-its-directories.md.

// closedDirs are those directories. Its lock is taken last.
type closedDirs struct {
	// isBelow is nil if the client does not know where inodes are. It is called under no lock.
	isBelow func(ino, dir uint64) bool

	mu     sync.Mutex
	byUser map[uint32]map[uint64]error // the inner maps are replaced, and never changed
}

func (t *closedDirs) of(uid uint32) map[uint64]error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byUser[uid]
}

func (t *closedDirs) update(uid uint32, change func(dirs map[uint64]error)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byUser == nil {
		t.byUser = map[uint32]map[uint64]error{}
	}
	dirs := map[uint64]error{}
	maps.Copy(dirs, t.byUser[uid])
	change(dirs)
	t.byUser[uid] = dirs
}

// close takes a user's lost changes. The directories that those made do not exist, and are left out.
func (t *closedDirs) close(uid uint32, lost []*change, why error) {
	t.update(uid, func(dirs map[uint64]error) {
		for _, c := range slices.Backward(lost) {
			dirs[c.in[0]], dirs[c.in[1]] = why, why
			delete(dirs, c.req.GetCreate().GetIno())
		}
		delete(dirs, 0)
	})
}

func (t *closedDirs) isWithin(ino, dir uint64) bool {
	return ino == dir || t.isBelow != nil && t.isBelow(ino, dir)
}

// check fails if an inode is closed to a user.
func (t *closedDirs) check(uid uint32, ino uint64) error {
	for dir, why := range t.of(uid) {
		if ino != 0 && t.isWithin(ino, dir) {
			return why
		}
	}
	return nil
}

func (t *closedDirs) checkChange(req *wire.Request) error {
	uid, refs := req.Caller.GetUid(), req.Refs()
	return cmp.Or(t.check(uid, refs[0].GetIno()), t.check(uid, refs[1].GetIno()))
}

// report is check for an fsync, which also opens the directories within the inode.
func (t *closedDirs) report(uid uint32, ino uint64) error {
	err, reported := t.check(uid, ino), map[uint64]error{}
	for dir, why := range t.of(uid) {
		if t.isWithin(dir, ino) {
			reported[dir], err = why, why
		}
	}
	if len(reported) > 0 {
		t.update(uid, func(dirs map[uint64]error) {
			maps.DeleteFunc(dirs, func(dir uint64, why error) bool { return reported[dir] == why })
		})
	}
	return err
}

// FindInodesWith names the function that says whether an inode is below a directory. It must come before the first change.
func (k *Keeper) FindInodesWith(isBelow func(ino, dir uint64) bool) { k.closed.isBelow = isBelow }

// CheckWritable fails if a file is where one of the caller's changes has been lost, and that has yet to be reported.
func (k *Keeper) CheckWritable(caller *wire.Caller, ino uint64) error {
	if !k.WritesBehind() {
		return nil
	}
	return k.closed.check(caller.GetUid(), ino)
}

// CheckAllWritable fails if CheckWritable would for any file.
func (k *Keeper) CheckAllWritable(caller *wire.Caller) error {
	for _, why := range k.closed.of(caller.GetUid()) {
		return why
	}
	return nil
}
