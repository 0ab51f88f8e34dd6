package leases

import (
	"cmp"
	"context"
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
// fsync that directory or one above it. That fsync may be another job's too, so each job that lost a change
// there must have made one, or have ended. See journal/350-a-loss-closes-its-directories.md.

// A Job is the programs that count as told when one of them is. Zero is unknown.
type Job uint32

// JobKey is the context's key for the Job that makes a change or an fsync.
type JobKey struct{}

// Bind returns a context for work that the Job has left to the background.
func (j Job) Bind(ctx context.Context) context.Context { return context.WithValue(ctx, JobKey{}, j) }

// JobOf returns a context's.
func JobOf(ctx context.Context) Job {
	job, _ := ctx.Value(JobKey{}).(Job)
	return job
}

// A closure is why a directory is closed. It is replaced, and never changed.
type closure struct {
	why      error
	untold   []Job // that lost a change there
	reported bool  // by some job's fsync
}

// closedDirs are those directories. Its lock is taken last.
type closedDirs struct {
	// isBelow is nil if the client does not know where inodes are. It is called under no lock.
	isBelow func(ino, dir uint64) bool
	// hasEnded is nil if it knows of no jobs. It too is called under no lock.
	hasEnded func(Job) bool

	mu     sync.Mutex
	byUser map[uint32]map[uint64]*closure // the inner maps are replaced, and never changed
}

func (t *closedDirs) of(uid uint32) map[uint64]*closure {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byUser[uid]
}

func (t *closedDirs) update(uid uint32, change func(dirs map[uint64]*closure)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byUser == nil {
		t.byUser = map[uint32]map[uint64]*closure{}
	}
	dirs := map[uint64]*closure{}
	maps.Copy(dirs, t.byUser[uid])
	change(dirs)
	t.byUser[uid] = dirs
}

// close takes a user's lost changes. The directories that those made do not exist, and are left out.
func (t *closedDirs) close(uid uint32, lost []*change, why error) {
	t.update(uid, func(dirs map[uint64]*closure) {
		for _, c := range slices.Backward(lost) {
			for _, dir := range c.in {
				untold := slices.Clip(cmp.Or(dirs[dir], new(closure)).untold)
				if c.job != 0 && !slices.Contains(untold, c.job) {
					untold = append(untold, c.job)
				}
				dirs[dir] = &closure{why: why, untold: untold}
			}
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
	for dir, closed := range t.of(uid) {
		if ino != 0 && t.isWithin(ino, dir) {
			return closed.why
		}
	}
	return nil
}

func (t *closedDirs) checkChange(req *wire.Request) error {
	uid, refs := req.Caller.GetUid(), req.Refs()
	return cmp.Or(t.check(uid, refs[0].GetIno()), t.check(uid, refs[1].GetIno()))
}

// report is check for a job's fsync, which also opens the directories within the inode, unless another job is yet to be told.
// An fsync above such a directory fails once, and once for each job that lost a change there, so that other jobs can go on.
func (t *closedDirs) report(uid uint32, ino uint64, job Job) error {
	err, ended := t.check(uid, ino), map[Job]bool{}
	reported := map[uint64]*closure{}
	for dir, closed := range t.of(uid) {
		if !t.isWithin(dir, ino) {
			continue
		}
		reported[dir] = closed
		if !closed.reported || slices.Contains(closed.untold, job) {
			err = closed.why
		}
		for _, other := range closed.untold {
			if _, known := ended[other]; !known {
				ended[other] = other == job || t.hasEnded != nil && t.hasEnded(other)
			}
		}
	}
	if len(reported) == 0 {
		return err
	}
	t.update(uid, func(dirs map[uint64]*closure) {
		for dir, seen := range reported {
			now := dirs[dir]
			if now == nil || now.why != seen.why {
				continue // a later loss is yet to be reported
			}
			untold := slices.DeleteFunc(slices.Clone(now.untold), func(other Job) bool { return ended[other] })
			if dirs[dir] = (&closure{now.why, untold, true}); len(untold) == 0 {
				delete(dirs, dir)
			}
		}
	})
	return err
}

// WatchJobsWith names the function that says whether a Job has ended. It must come before the first change.
func (k *Keeper) WatchJobsWith(hasEnded func(Job) bool) { k.closed.hasEnded = hasEnded }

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
	for _, closed := range k.closed.of(caller.GetUid()) {
		return closed.why
	}
	return nil
}
