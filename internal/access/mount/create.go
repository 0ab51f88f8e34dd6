package mount

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel holds a directory's lock while it waits for a CREATE, which would let one mount
// make only a hundred files a second there. So the mount does not implement that request. The
// kernel then sends a MKNOD under the lock, which is answered at once, and an OPEN after it
// has let go, which waits for the commit. See journal/082-creating-outside-the-lock.md.

// A newFile is a MKNOD whose OPEN has yet to come.
type newFile struct {
	*files.Creation
	thread uint32
	name   string
	call   caller.Call
	caller *wire.Caller
	losses leases.Mark // of the mount's, before it was made

	began, answered time.Time
}

// makeRegular is the first half of an open that creates, or else mknod(2).
func (l liveChanges) makeRegular(c *call, name string, create *wire.Create) (stat, error) {
	fs, dir := l.fs, c.node()
	if err := fs.paths.revalidateToCreate(c, dir, name); err != nil {
		return stat{}, err
	}
	made := &newFile{thread: c.from.Pid, name: name, began: time.Now(), call: c.systemCall(), losses: fs.router.Leases().Losses().Mark()}
	flags, opens := made.call.OpenFlags()
	secondTry := fs.names.retries.End(c.from.Pid)
	if secondTry || !opens || create.Mode&unix.S_ISGID != 0 || groupsMatter(dir.Attr.Load(), c.from.Uid) {
		made.caller = c.caller()
	} else {
		made.caller = c.callerWithoutGroups()
	}
	var plain *files.Flags
	if opens && flags&unix.O_EXCL == 0 && flags&unix.O_ACCMODE != unix.O_RDONLY { // a reader's close waits for nothing
		plain = new(fs.locks.openFlags(c, uint32(flags)&^openForExec))
	}
	var err error
	file := files.NewFile{Dir: dir.ref(), Name: []byte(name), Mode: create.Mode & 0o7777, Umask: create.Umask, Under: fs.locks.heldOver(c)}
	made.Creation, err = fs.engine.Make(c, made.caller, file, plain)
	if err != nil {
		return stat{}, inDir(err)
	}
	if made.Deferred() {
		deferredCreates.Inc()
	}
	attr := made.Attr()
	if !opens { // as far as can be told, so no OPEN can be counted on
		if attr, err = made.Wait(c); err != nil {
			return stat{}, made.failure(c, err)
		}
	}
	n := l.named(c, name, attr)
	n.FoundBy(&dir.Node, name)
	s := fs.statOf(n, c.inKernel(n).Made(attr))
	if !opens { // or else the OPEN notes it
		fs.doubts.noteCurrent(c, n.Ino)
	}
	if made.call.Number == unix.SYS_MKNODAT { // whose thread must not get a maker's rights in a later open
		made.Abandon() // which ends the lease that was for an OPEN
	} else {
		made.answered = time.Now()
		n.made.Store(made)
	}
	return s, nil
}

// persistIfMaking is for the kernel's questions about permissions. Between a MKNOD and its OPEN, they are part of a change.
func (c *call) persistIfMaking(n *node) {
	if made := n.made.Load(); made != nil && made.thread == c.from.Pid {
		c.patience = untilKilled
	}
}

// failedToMake reports whether a call comes between its thread's MKNOD and OPEN, and the creation has failed. It waits for the outcome.
func (c *call) failedToMake(n *node) bool {
	made := n.made.Load()
	if made == nil || made.thread != c.from.Pid || made.Deferred() {
		return false
	}
	_, err := made.Wait(c)
	return err != nil
}

// takeMade returns the node's MKNOD, once, to the thread that sent it. A look-up by that
// thread takes it too: it has gone on to another call, so there was no OPEN to come.
func (n *node) takeMade(thread uint32) *newFile {
	made := n.made.Load()
	if made == nil || made.thread != thread {
		return nil
	}
	taken := n.made.CompareAndSwap(made, nil)
	if !taken {
		return nil
	}
	return made
}

// open is the second half of an open that creates.
func (made *newFile) open(c *call, flags uint32) (*openFile, error) {
	n := c.node()
	inKernel := time.Since(made.answered)
	handle, err := made.Open(c, c.fs.locks.openFlags(c, flags))
	if err != nil {
		return nil, made.failure(c, err)
	}
	n.Attr.Store(handle.Attr())
	f := newOpenFile(c, n, handle, flags)
	f.maker.Store(made.thread)
	f.losses = made.losses
	f.clock.Add(stages.Kernel, inKernel)
	f.clock.Add(stages.Open, time.Since(made.began)-inKernel)
	return f, nil
}

// failure has the kernel start the call again, with ESTALE, if it might then succeed.
func (made *newFile) failure(c *call, err error) error {
	flags, _ := made.call.OpenFlags()
	exclusive := flags&unix.O_EXCL != 0 || made.call.Number == unix.SYS_MKNODAT
	switch {
	case errors.Is(err, wire.Exists) && !exclusive:
		// Another machine took the name after the look-up. The kernel knows what to make of that.
	case errors.Is(err, wire.AccessDenied) && made.caller.GetGroupsLeftOut(), errors.Is(err, files.ErrTryAgain):
	default:
		return inDir(err)
	}
	name := made.name
	if flags&unix.O_CREAT != 0 && !exclusive && made.thread != 0 {
		// A symbolic link may have led here, and be gone by the second try. See journal/082-creating-outside-the-lock.md.
		name = nodes.AnyName
	}
	c.fs.names.retries.Begin(made.thread, made.call, name, nodes.RetryLife)
	return errno(unix.ESTALE)
}
