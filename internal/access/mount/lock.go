package mount

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/files/locks"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// setLock may wait for a lock. As on a local disk any signal ends the wait, and the
// kernel starts it again if the signal's handler asks for that.
func (f *openFile) setLock(c *call, lock *wire.Lock, mayWait bool) error {
	if !mayWait {
		return f.tryLock(c, lock)
	}
	// The first try is not interrupted, since a lock that is free involves no wait.
	if err := f.lock(c, c, files.LockRequest{Lock: lock.CloneVT(), Queues: true}); !errors.Is(err, wire.Locked) {
		return err
	}
	wait, stop := context.WithCancel(c)
	ended := make(chan errno, 1)
	go func() {
		defer stop()
		ended <- f.watchWait(wait, c, lock)
	}()
	err := f.lock(wait, c, files.LockRequest{Lock: lock.CloneVT(), Wait: true})
	stop()
	why := <-ended
	if err != nil && c.fs.stopping.Load() {
		return errno(unix.ENOTCONN) // with no signal pending, EINTR would reach the program as the kernel's own ERESTARTSYS
	}
	if (errors.Is(err, wire.Unknown) || err != nil && why == errno(unix.EDEADLK)) && c.Err() == nil {
		// The end of the wait may have left a request unanswered. Asking again settles it.
		if err = f.lock(c, c, files.LockRequest{Lock: lock.CloneVT()}); errors.Is(err, wire.Locked) {
			return why
		}
	}
	return err
}

// watchWait returns when a wait for a lock is to end, with what its caller is told if the lock is still taken.
func (f *openFile) watchWait(wait context.Context, c *call, lock *wire.Lock) errno {
	number := c.fs.locks.waits.Add(1)
	ofProcess := !lock.Flock && lock.Pid != 0 && !c.systemCall().LocksOpenFile()
	for {
		select {
		case <-time.After(deadlockCheckEvery):
			if ofProcess && f.endsDeadlock(wait, c, lock, number) {
				return errno(unix.EDEADLK)
			}
			continue
		case <-c.interrupted:
		case <-c.fs.kernel.Ended(): // the holder may be on this mount, and can never let go
		case <-wait.Done():
		}
		return errno(unix.EINTR)
	}
}

// deadlockCheckEvery spares short waits the search.
const deadlockCheckEvery = time.Second

// endsDeadlock reports whether a wait is to fail, since the primary has found it in a cycle.
func (f *openFile) endsDeadlock(wait context.Context, c *call, lock *wire.Lock, number uint64) bool {
	held, _ := f.TestLock(wait, lock) // a failure shows no holder
	return held != nil && c.fs.router.EndsDeadlock(wait, held.Session, &wire.LockWait{Number: number, Pid: lock.Pid, HolderPid: held.Pid})
}

// maxLockRaces bounds how often a lock is asked for again, because others keep taking it
// and letting it go.
const maxLockRaces = 8

// tryLock takes a lock unless it has a live holder.
func (f *openFile) tryLock(c *call, lock *wire.Lock) error {
	for races := 0; ; races++ {
		refusal := f.lock(c, c, files.LockRequest{Lock: lock})
		if !errors.Is(refusal, wire.Locked) || races == maxLockRaces {
			return refusal
		}
		if held, err := f.testLock(c, lock); held != nil || err != nil {
			return cmp.Or(err, refusal)
		}
	}
}

// testLock returns a lock that stands in the way of another, or nil. The kernel tells a mount
// of a file's last close only after close has returned, so a lock may outlive the close that
// freed it. It counts only once its holder has been asked.
func (f *openFile) testLock(c *call, lock *wire.Lock) (*wire.Lock, error) {
	asked := map[uint64]bool{}
	for {
		held, err := f.TestLock(c, lock)
		if held == nil || err != nil || asked[held.Session] {
			return held, err
		}
		asked[held.Session] = true
		if session, _ := c.fs.router.Session(c); held.Session == 0 || session != nil && session.ID() == held.Session {
			c.stepAside()
			c.fs.releaseClosed(c)
		} else if err := c.fs.router.AskHolder(c, held.Session); errors.Is(err, wire.ReadOnly) {
			return held, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// lock sets a lock. Taking one brings the vnode up to date, and the kernel's pages
// must follow it. Releasing or weakening one saves, which takes in what is still in those pages.
func (f *openFile) lock(ctx context.Context, c *call, request files.LockRequest) error {
	lock, held := request.Lock, f.node.lockers.Load() > 0
	if !f.locked.Swap(true) {
		f.node.lockers.Add(1)
		c.fs.locks.locked.Add(f)
	}
	if lock.Kind != wire.Lock_EXCLUSIVE {
		c.fs.locks.refuseStores(c, f.node)
	}
	if lock.Kind == wire.Lock_UNLOCK || lock.Kind == wire.Lock_SHARED && lock.Flock {
		c.fs.locks.noteUnlock(f.node, lock.Owner, lock.Flock, locks.RangeOf(lock))
	}
	k := c.inKernel(f.node)
	var unsaved error
	if held && lock.Kind != wire.Lock_EXCLUSIVE {
		unsaved = k.SettleStores(caller.Locked) // Lock tells the holder of an exclusive lock of what is dropped
		k.Saved()
	}
	request.OfOpenFile = func() bool { return c.systemCall().LocksOpenFile() }
	if err := f.Lock(ctx, request); err != nil || lock.Kind == wire.Lock_UNLOCK {
		return cmp.Or(err, unsaved)
	}
	if lock.Kind == wire.Lock_SHARED { // an fcntl lock that is refused leaves its owner's others as they were
		c.fs.locks.noteUnlock(f.node, lock.Owner, lock.Flock, locks.RangeOf(lock))
	}
	f.noteLock(c, lock)
	k.Refreshed(&f.File)
	return f.coverDatabase(c, lock)
}
