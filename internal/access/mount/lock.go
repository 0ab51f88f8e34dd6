package mount

import (
	"cmp"
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func lockOf(in *fuse.LkIn) *wire.Lock {
	lock := &wire.Lock{
		Flock: in.LkFlags&fuse.LK_FLOCK != 0,
		Start: in.Lk.Start, End: in.Lk.End, Owner: in.Owner, Pid: in.Lk.Pid,
	}
	switch in.Lk.Typ {
	case unix.F_RDLCK:
		lock.Kind = wire.Lock_SHARED
	case unix.F_WRLCK:
		lock.Kind = wire.Lock_EXCLUSIVE
	}
	return lock
}

func (fs *fileSystem) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	held, err := fs.file(in.Fh).conflict(c, lockOf(in))
	out.Lk = fuse.FileLock{Typ: unix.F_UNLCK}
	if held != nil {
		out.Lk = fuse.FileLock{Typ: unix.F_RDLCK, Start: held.Start, End: held.End, Pid: held.Pid}
		if held.Kind == wire.Lock_EXCLUSIVE {
			out.Lk.Typ = unix.F_WRLCK
		}
	}
	return fs.status(err)
}

func (fs *fileSystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	return fs.status(fs.file(in.Fh).tryLock(c, lockOf(in)))
}

// SetLkw waits for a lock. As on a local disk any signal ends the wait, and the
// kernel starts it again if the signal's handler asks for that.
func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.file(in.Fh)
	// The first try is not interrupted, since a lock that is free involves no wait.
	if err := f.lock(c, c, lockOf(in), false); !errors.Is(err, wire.Locked) {
		return fs.status(err)
	}
	wait, stop := context.WithCancel(c)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		select {
		case <-cancel:
			stop()
		case <-fs.kernel.Ended(): // the holder may be on this mount, and can never let go
			stop()
		case <-wait.Done():
		}
	}()
	err := f.lock(wait, c, lockOf(in), true)
	stop()
	<-watched
	if errors.Is(err, wire.Unknown) && c.Err() == nil {
		// The signal left a request unanswered. Asking again settles it.
		if err = f.lock(c, c, lockOf(in), false); errors.Is(err, wire.Locked) {
			return fuse.EINTR
		}
	}
	return fs.status(err)
}

// maxLockRaces bounds how often a lock is asked for again, because others keep taking it
// and letting it go.
const maxLockRaces = 8

// tryLock takes a lock unless it has a live holder.
func (f *openFile) tryLock(c *call, lock *wire.Lock) error {
	for races := 0; ; races++ {
		refusal := f.lock(c, c, lock, false)
		if !errors.Is(refusal, wire.Locked) || races == maxLockRaces {
			return refusal
		}
		if held, err := f.conflict(c, lock); held != nil || err != nil {
			return cmp.Or(err, refusal)
		}
	}
}

// conflict returns a lock that stands in the way of another, or nil. The kernel tells a mount
// of a file's last close only after close has returned, so a lock may outlive the close that
// freed it. It counts only once its holder has been asked.
func (f *openFile) conflict(c *call, lock *wire.Lock) (*wire.Lock, error) {
	asked := map[uint64]bool{}
	for {
		held, err := f.TestLock(c, lock)
		if held == nil || err != nil || asked[held.Session] {
			return held, err
		}
		asked[held.Session] = true
		if session, _ := c.fs.router.Session(c); session != nil && session.ID() == held.Session {
			c.stepAside()
			c.fs.releaseClosed(c)
		} else if err := c.fs.router.AskHolder(c, held.Session); errors.Is(err, wire.ReadOnly) {
			return held, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// releaseClosed returns once the locks of the files that have been closed are gone.
func (fs *fileSystem) releaseClosed(ctx context.Context) {
	locked := fs.locked.list()
	// Any node will do that the kernel has not forgotten, as it may have once it was released.
	for _, f := range locked {
		if fs.kernel.Drain(ctx, f.node.id) {
			break
		}
	}
	for _, f := range locked {
		if f.releasing.Load() {
			select {
			case <-f.released:
			case <-ctx.Done():
			}
		}
	}
}

// lock sets a lock. Taking one brings the vnode up to date, and the kernel's pages
// must follow it. Releasing or weakening one saves, which takes in what is still in those pages.
func (f *openFile) lock(ctx context.Context, c *call, lock *wire.Lock, wait bool) error {
	held := f.node.lockers.Load() > 0
	if !f.locked.Swap(true) {
		f.node.lockers.Add(1)
		c.fs.locked.add(f)
	}
	if lock.Kind != wire.Lock_EXCLUSIVE {
		c.refuseStores(f.node)
		f.node.noteUnlock(lock.Owner, lock.Flock)
	}
	var unsaved error
	if held && lock.Kind != wire.Lock_EXCLUSIVE {
		unsaved = c.settlePages(f.node) // Lock tells the holder of an exclusive lock of what is dropped
		c.catchUpSisters(f.node)
	}
	request := files.LockRequest{Lock: lock, Wait: wait, OfOpenFile: func() bool { return c.systemCall().locksOpenFile() }}
	if err := f.Lock(ctx, request); err != nil || lock.Kind == wire.Lock_UNLOCK {
		return cmp.Or(err, unsaved)
	}
	f.noteLock(c, lock)
	c.catchUp(f)
	c.shrinkForAppenders(f, f.Attr().Size)
	return nil
}
