package mount

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Flush is close(2). The kernel sends one for every copy of a descriptor, and does not
// say which is the last. So each saves, as in NFS.
func (fs *fileSystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.file(in.Fh)
	kind := metaclient.CloseReadOnly
	if f.writable {
		kind = metaclient.CloseWritable
	}
	earlier := c.barrier(kind, &f.losses)
	var err error
	if f.writable {
		began := time.Now()
		err = f.node.pages.Load().Save(c)
		err = cmp.Or(f.Flush(c), err)
		fs.timeSave(f, began)
		c.catchUpSisters(f.node)
		c.noteCurrent(f.node.ino) // it may have been opened before a flagged description of it
	}
	err = cmp.Or(earlier.Wait(c), err)
	// Closing any descriptor of a file gives up the process's fcntl locks on it.
	if f.node.lockers.Load() > 0 {
		c.refuseStores(f.node)
		f.node.noteUnlock(in.LockOwner, false)
		err = cmp.Or(err, f.node.pages.Load().Settle(c))
		err = errors.Join(err, f.Unlock(c, in.LockOwner, false))
	}
	return fs.status(err)
}

// Fsync is also msync. It saves all that this mount has written to the file, and shows
// the caller what others have saved.
func (fs *fileSystem) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.file(in.Fh)
	defer fs.timeSave(f, time.Now())
	earlier := c.barrier(metaclient.Sync, &f.losses)
	err := f.node.pages.Load().Save(c)
	if err = cmp.Or(f.Sync(c), err); err == nil {
		c.catchUp(f)
		c.shrinkForAppenders(f, f.Attr().Size)
		c.catchUpSisters(f.node)
	}
	return fs.status(cmp.Or(earlier.Wait(c), err))
}

// Releasing is told of each Release in the kernel's order, before any later request is read.
func (fs *fileSystem) Releasing(handle uint64) {
	if f := fs.files.get(handle); f != nil {
		f.releasing.Store(true)
		if l := f.lockFile.Load(); l != nil {
			l.Release()
		}
	}
}

// Release follows the last close and the last munmap. Nobody waits for it, so it
// can only log a failure to save what was written through a mapping since.
func (fs *fileSystem) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.files.remove(in.Fh)
	err := f.node.pages.Load().Save(c)
	if err = cmp.Or(f.Release(c), err); err != nil {
		fs.log.Warn("a closed file was not saved", "inode", f.node.ino, "error", err)
	}
	fs.forgetOpen(f)
}

// saveBeforeChange saves all that this mount has written to a file, before its names or
// attributes change.
func (c *call) saveBeforeChange(n *node) error {
	if err := c.savePagesBeforeChange(n); err != nil {
		return err
	}
	return c.fs.engine.SaveBeforeChange(c, n.ino)
}

func (c *call) savePagesBeforeChange(n *node) error {
	if err := c.guardFile(n.ino); err != nil {
		return err
	}
	return c.savePages(n)
}

// barrier is the changes that the call is to make safe, if the mount writes behind.
func (c *call) barrier(kind metaclient.BarrierKind, mark *metaclient.LossMark) metaclient.Barrier {
	return c.fs.router.Barrier(c.callerWithoutGroups, kind, mark)
}

// saveBeforeRename saves the file that has a name, or the open files below the directory
// that has it, and notes where it is going. Many programs publish a file by renaming it
// before they close it.
func (c *call) saveBeforeRename(dir *node, name string, toDir *node, moves *[]func()) error {
	if c.fs.writable.empty() && c.fs.locked.empty() {
		return nil
	}
	found, err := c.lookupBeforeChange(dir, name)
	if found == nil {
		return err
	}
	if err := c.guardFile(found.Ino); err != nil {
		return err
	}
	seen := map[*node]bool{}
	for _, f := range c.fs.writable.list() {
		n := f.node
		isDir := found.Mode&unix.S_IFMT == unix.S_IFDIR
		switch {
		case seen[n]:
		case n.ino == found.Ino, isDir && c.fs.isBelow(n, found.Ino):
			if n.ino == found.Ino {
				*moves = append(*moves, func() { n.parent.Store(toDir) })
			}
			if err := cmp.Or(c.saveBeforeChange(n), n.failedWriter()); err != nil {
				return err
			}
		case isDir && n.attr.Load().Nlink > 1:
			// Another of its names may be there. But it may as well be a stranger's, so its
			// failure is for its own close to report, and must not stop this rename.
			if c.savePages(n) == nil {
				_ = c.fs.engine.SaveBeforeChange(c, n.ino)
			}
		}
		seen[n] = true
	}
	return nil
}

// checkReplacement refuses to put a file that has lost bytes in the place of another.
func (c *call) checkReplacement(fromDir *node, from string, toDir *node, to string) error {
	if !c.fs.engine.HasUnheardLosses() {
		return nil
	}
	moved, err := c.lookupBeforeChange(fromDir, from)
	if moved == nil {
		return err
	}
	loss := c.fs.engine.CheckReplacement(moved.Ino)
	if loss == nil {
		return nil
	}
	if old, err := c.lookupBeforeChange(toDir, to); old == nil {
		return err
	}
	return loss
}

// saveUnmapped is for an unmount. Pages that the kernel wrote back at a munmap are saved by the
// Release that follows, which the kernel drops if the mount ends first.
func (fs *fileSystem) saveUnmapped(ctx context.Context) error {
	var failures []error
	for _, f := range fs.writable.list() {
		failures = append(failures, f.node.pages.Load().Save(ctx))
	}
	return errors.Join(failures...)
}

// failedWriter fails while the file is open to one whose bytes have been dropped. A close may have said
// so, but that may have been a child's, and a new name would publish half a file.
func (n *node) failedWriter() error {
	for _, f := range n.open.list() {
		if err := f.Failure(); err != nil && !f.releasing.Load() {
			return err
		}
	}
	return nil
}

// guard makes a check for lost locks now, and again whenever the call's change is sent.
// The loss may come to light only when the primary refuses the first attempt.
func (c *call) guard(check func() error) error {
	c.lockChecks = append(c.lockChecks, check)
	return check()
}

// CheckLocks implements metaclient.LockChecker.
func (c *call) CheckLocks() error {
	for _, check := range c.lockChecks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// guardFile refuses to change a file whose lock has been lost.
func (c *call) guardFile(ino uint64) error {
	return c.guard(func() error { return c.fs.engine.CheckLocks(ino) })
}

// guardName refuses to take a name from a file whose lock has been lost.
func (c *call) guardName(dir *node, name string) error {
	return c.guard(func() error { return c.checkLocksAt(dir, name) })
}

func (c *call) checkLocksAt(dir *node, name string) error {
	for _, f := range c.fs.locked.list() {
		if c.fs.engine.CheckLocks(f.node.ino) == nil {
			continue
		}
		found, err := c.lookupBeforeChange(dir, name)
		if found == nil {
			return err
		}
		return c.fs.engine.CheckLocks(found.Ino)
	}
	return nil
}

// lookupBeforeChange finds the inode that a change names, which the kernel does not say.
// It returns neither attributes nor an error if the change will fail by itself.
func (c *call) lookupBeforeChange(dir *node, name string) (*wire.Attr, error) {
	lookup := &wire.Lookup{Dir: dir.ref(), Names: [][]byte{[]byte(name)}}
	reply, err := c.fs.router.DoBeforeChange(c, &wire.Request{Caller: c.caller(), Op: &wire.Request_Lookup{Lookup: lookup}})
	switch {
	case errors.Is(err, wire.NotFound), errors.Is(err, wire.AccessDenied):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return reply.Attr, nil
}
