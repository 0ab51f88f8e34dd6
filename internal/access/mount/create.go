package mount

import (
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files"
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
	call   systemCall
	caller *wire.Caller
	losses uint64 // of the mount's, before it was made

	began, answered time.Time
}

// makeRegular is the first half of an open that creates, or else mknod(2).
func (fs *fileSystem) makeRegular(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	dir := fs.nodes.get(in.NodeId)
	if status := c.revalidateToCreate(dir, name); !status.Ok() {
		return status
	}
	made := &newFile{thread: in.Pid, name: name, began: time.Now(), call: c.systemCall(), losses: fs.router.Losses()}
	flags, opens := made.call.openFlags()
	secondTry := fs.retries.end(in.Pid)
	if secondTry || !opens || in.Mode&unix.S_ISGID != 0 || groupsMatter(dir.attr.Load(), in.Uid) {
		made.caller = c.caller()
	} else {
		made.caller = c.callerWithoutGroups()
	}
	var plain *files.Flags
	if opens && flags&unix.O_EXCL == 0 && flags&unix.O_ACCMODE != unix.O_RDONLY { // a reader's close waits for nothing
		plain = new(c.openFlags(uint32(flags) &^ openForExec))
	}
	var err error
	made.Creation, err = fs.engine.Make(c, made.caller, files.NewFile{Dir: dir.ref(), Name: []byte(name), Mode: in.Mode & 0o7777, Umask: in.Umask}, plain)
	if err != nil {
		return fs.dirStatus(err)
	}
	if made.Deferred() {
		deferredCreates.Inc()
	}
	attr := made.Attr()
	if !opens { // as far as can be told, so no OPEN can be counted on
		if attr, err = made.Wait(c); err != nil {
			return c.creationStatus(made, err)
		}
	}
	n := fs.fillEntry(out, dir, name, attr, false)
	if !opens { // or else the OPEN notes it
		c.noteCurrent(n.ino)
	}
	if made.call.number != unix.SYS_MKNODAT { // whose thread must not get a maker's rights in a later open
		made.answered = time.Now()
		n.made.Store(made)
	}
	return fuse.OK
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

// openMade is the second half of an open that creates.
func (c *call) openMade(n *node, made *newFile, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	inKernel := time.Since(made.answered)
	handle, err := made.Open(c, c.openFlags(in.Flags))
	if err != nil {
		return c.creationStatus(made, err)
	}
	n.attr.Store(handle.Attr())
	f := c.fillOpen(out, n, handle, in.Flags)
	f.maker.Store(made.thread)
	f.losses.Store(made.losses)
	f.clock.Add(stages.Kernel, inKernel)
	f.clock.Add(stages.Open, time.Since(made.began)-inKernel)
	return fuse.OK
}

// creationStatus has the kernel start the call again, with ESTALE, if it might then succeed.
func (c *call) creationStatus(made *newFile, err error) fuse.Status {
	flags, _ := made.call.openFlags()
	exclusive := flags&unix.O_EXCL != 0 || made.call.number == unix.SYS_MKNODAT
	switch {
	case errors.Is(err, wire.Exists) && !exclusive:
		// Another machine took the name after the look-up. The kernel knows what to make of that.
	case errors.Is(err, wire.AccessDenied) && made.caller.GetGroupsLeftOut(), errors.Is(err, files.ErrTryAgain):
	default:
		return c.fs.dirStatus(err)
	}
	name := made.name
	if flags&unix.O_CREAT != 0 && !exclusive && made.thread != 0 {
		// A symbolic link may have led here, and be gone by the second try. See journal/082-creating-outside-the-lock.md.
		name = anyName
	}
	c.fs.retries.begin(made.thread, made.call, name, retryLife)
	return startAgain
}
