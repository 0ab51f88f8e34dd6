package kernelcache

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// lockedOutAfter is how long a child may wait for the inode's lock, whose holder may be waiting for this call.
const lockedOutAfter = 100 * time.Millisecond

// An inodeLock is the kernel's lock of an inode, which keeps writes out. A child takes it by setting the file's times,
// and keeps it for as long as the mount leaves that request unanswered.
//
// Calls share one, since a stat that needs it may be waiting for a page whose read needs it too.
type inodeLock struct {
	held     atomic.Bool
	released chan struct{}

	mu    sync.Mutex
	users int // zero once it is released
}

func newInodeLock() *inodeLock { return &inodeLock{released: make(chan struct{}), users: 1} }

// share adds a user, unless the lock is nil or released.
func (l *inodeLock) share() bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.users > 0 {
		l.users++
	}
	return l.users > 0
}

func (l *inodeLock) release() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.users--; l.users == 0 {
		close(l.released)
	}
}

// take starts the child, and returns once that has the lock.
func (k Inode) take(l *inodeLock, inode caller.Inode) error {
	pid, ended, err := inode.Touch()
	if err != nil {
		return errOutOfSight
	}
	var exited atomic.Bool
	k.c.mount.dropping.Go(func() {
		_ = ended() // it is always refused
		exited.Store(true)
	})
	child := caller.Thread{ID: pid, Of: k.c.mount.threads}
	for began, lastHope := time.Now(), time.Now(); !l.held.Load(); {
		// An allocation that zeroes nothing will give up the lock by itself.
		if r := k.n.resizing.Load(); child.AwaitRun(0) == "" || r != nil && !r.waitsForPages && r.over.Err() == nil {
			lastHope = time.Now()
		}
		switch {
		case exited.Load():
			return errOutOfSight
		case time.Since(lastHope) > lockedOutAfter || time.Since(began) > findForPagesWithin:
			return errGivesWay
		case !wait.Sleep(k.c, min(200*time.Microsecond+time.Since(began)/8, takenIn)):
			return wire.Interrupted
		}
	}
	return nil
}

// AnswerToucher is for a change of attributes by that child. One that comes after its call has given way lowers the size, for the program's next try.
func (k Inode) AnswerToucher() (*wire.Attr, error) {
	goal := k.n.shrinksTo.Load()
	if goal == nil || !goal.lock.share() {
		return k.answerStatter(true)
	}
	k.n.cache.Closed(func() bool { return true }) // no write is under way
	goal.lock.held.Store(true)
	goal.lock.release()
	k.Await(goal.lock.released)
	return nil, wire.NotPermitted
}
