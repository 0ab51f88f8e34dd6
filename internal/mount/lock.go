package mount

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/wire"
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
	held, err := fs.files.get(in.Fh).TestLock(c, lockOf(in))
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
	defer c.endChange()
	return fs.status(fs.files.get(in.Fh).tryLock(c, lockOf(in)))
}

// SetLkw waits for a lock. As on a local disk any signal ends the wait, and the
// kernel starts it again if the signal's handler asks for that.
func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.endChange()
	f := fs.files.get(in.Fh)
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

// tryLock takes a lock without waiting for a live holder. The kernel tells of a
// closed file's flock only after close has returned, so a refusal stands only
// once such locks on this mount have been let go.
func (f *openFile) tryLock(c *call, lock *wire.Lock) error {
	for {
		unlocking := f.node.unlocking.Load() > 0
		err := f.lock(c, c, lock, false)
		if !errors.Is(err, wire.Locked) || !unlocking && f.node.unlocking.Load() == 0 {
			return err
		}
		c.stepAside()
		time.Sleep(time.Millisecond)
	}
}

// lock sets a lock. Taking one brings the view up to date, and the kernel's pages
// must follow it. Releasing one saves, which takes in what is still in those pages.
func (f *openFile) lock(ctx context.Context, c *call, lock *wire.Lock, wait bool) error {
	f.locked.Store(true)
	if lock.Kind == wire.Lock_UNLOCK && f.node.paged.Load() && f.node.writers.Load() > 0 {
		// The kernel writes a dirty page back before it drops it. Left for later, the
		// page would be written over the next holder's save.
		c.stepAside()
		c.fs.kernel.DropPages(f.node.ino)
	}
	if err := f.Lock(ctx, lock, wait); err != nil {
		return err
	}
	// The kernel holds no page while it waits for a lock, so this cannot deadlock.
	if moves := f.Moves(); f.node.pagesAsOf.Load() != moves && f.node.paged.Load() {
		c.stepAside()
		c.fs.kernel.DropPages(f.node.ino)
		f.node.pagesAsOf.Store(moves)
	}
	return nil
}
