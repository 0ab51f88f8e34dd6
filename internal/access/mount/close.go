package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// flush is close(2). The kernel sends one for every copy of a descriptor, and does not
// say which is the last. So each saves, as in NFS.
func (f *openFile) flush(c *call, lockOwner uint64) error {
	kind := leases.CloseReadOnly
	if f.Writable {
		kind = leases.CloseWritable
	}
	earlier := c.barrier(f.node.Ino, kind, &f.losses)
	k := c.inKernel(f.node)
	var err error
	if f.Writable {
		began := time.Now()
		err = k.SaveStoresOf(&f.File)
		err = cmp.Or(f.Flush(c), err)
		c.fs.timeSave(f, began)
		k.Saved()
		c.fs.doubts.noteCurrent(c, f.node.Ino) // it may have been opened before a flagged description of it
	}
	err = cmp.Or(earlier.Wait(c), err)
	c.fs.journals.note(f, c.from.Pid)
	// Closing any descriptor of a file gives up the process's fcntl locks on it.
	if f.node.lockers.Load() > 0 {
		c.fs.locks.refuseStores(c, f.node)
		c.fs.locks.noteUnlock(f.node, lockOwner, false, ranges.Set{ranges.All})
		err = cmp.Or(err, k.SettleKnownStores())
		err = errors.Join(err, f.Unlock(c, lockOwner, false))
	}
	return err
}

// sync is also msync. It saves all that this mount has written to the file, and shows
// the caller what others have saved.
func (f *openFile) sync(c *call) error {
	defer c.fs.timeSave(f, time.Now())
	earlier := c.barrier(f.node.Ino, leases.Sync, &f.losses)
	k := c.inKernel(f.node)
	err := k.SaveStoresOf(&f.File)
	if err = cmp.Or(f.Sync(c), err); err == nil {
		k.Refreshed(&f.File)
		k.Saved()
	}
	return cmp.Or(earlier.Wait(c), err)
}

func (f *openFile) closing() {
	f.Releasing.Store(true)
	for _, l := range f.held.list() {
		l.Release()
	}
}

// release follows the last close and the last munmap. Nobody waits for it, so it
// can only log a failure to save what was written through a mapping since.
func (f *openFile) release(c *call) {
	if err := c.inKernel(f.node).Release(&f.File); err != nil {
		c.fs.log.Warn("a closed file was not saved", "inode", f.node.Ino, "error", err)
	}
	f.forget(c)
}

// saveBeforeChange saves all that this mount has written to a file, before its names or
// attributes change.
func (l liveChanges) saveBeforeChange(c *call, n *node) error {
	if err := l.savePagesBeforeChange(c, n); err != nil {
		return err
	}
	return c.fs.engine.SaveBeforeChange(c, n.Ino)
}

func (l liveChanges) savePagesBeforeChange(c *call, n *node) error {
	if err := c.guardFile(n.Ino); err != nil {
		return err
	}
	return c.inKernel(n).SaveStores()
}

// barrier is the changes that the call is to make safe, if the mount writes behind. An inode of the past is zero.
func (c *call) barrier(ino uint64, kind leases.BarrierKind, mark *leases.Mark) leases.Barrier {
	return c.fs.router.Leases().Barrier(c.callerWithoutGroups, ino, kind, mark)
}

// saveBeforeRename saves the file that has a name, or the open files below the directory
// that has it, and notes where it is going. Many programs publish a file by renaming it
// before they close it.
func (l liveChanges) saveBeforeRename(c *call, dir *node, name string, toDir *node, moves *[]func()) error {
	if c.fs.writable.Empty() && c.fs.locks.locked.Empty() {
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
	for _, f := range c.fs.writable.List() {
		n := f.node
		isDir := found.Mode&unix.S_IFMT == unix.S_IFDIR
		switch {
		case seen[n]:
		case n.Ino == found.Ino, isDir && n.IsBelow(found.Ino):
			if n.Ino == found.Ino {
				*moves = append(*moves, func() { n.Parent.Store(&toDir.Node) })
			} else if n.Attr.Load().Nlink == 1 { // so this rename does not have its lock
				c.inKernel(n).AwaitHeldBack()
			}
			if err := cmp.Or(l.saveOrStartAgain(c, n), n.failedWriter()); err != nil {
				return err
			}
		case isDir && n.Attr.Load().Nlink > 1:
			// Another of its names may be there. But it may as well be a stranger's, so its
			// failure is for its own close to report, and must not stop this rename.
			if c.inKernel(n).SaveStores() == nil {
				_ = c.fs.engine.SaveBeforeChange(c, n.Ino)
			}
		}
		seen[n] = true
	}
	return nil
}

// checkReplacement refuses to put a file that has lost bytes in the place of another.
func (l liveChanges) checkReplacement(c *call, fromDir *node, from string, toDir *node, to string) error {
	if !c.fs.router.Leases().Losses().AnyUnheard() {
		return nil
	}
	moved, err := c.lookupBeforeChange(fromDir, from)
	if moved == nil {
		return err
	}
	loss := c.fs.router.Leases().Losses().Unheard(moved.Ino)
	if loss == nil {
		return nil
	}
	if old, err := c.lookupBeforeChange(toDir, to); old == nil {
		return err
	}
	return loss
}

// collectStores has the kernel write back what has been stored through mappings, for saveOpenFiles, and perhaps drop the pages.
func (fs *fileSystem) collectStores(drop bool) error {
	var open []*kernelcache.Node
	for _, f := range fs.writable.List() {
		open = append(open, &f.node.kernel)
	}
	return fs.cache.CollectStores(open, drop, LastChangesTime)
}

// saveOpenFiles is for the mount's end. It takes in the pages that the kernel wrote back at a munmap,
// since the kernel drops the Release that would have saved them.
func (fs *fileSystem) saveOpenFiles(ctx context.Context) error {
	open := fs.writable.List()
	failures := make([]error, len(open))
	var saves sync.WaitGroup
	for i, f := range open {
		saves.Go(func() {
			if err := errors.Join(f.node.kernel.SaveKnownStores(ctx), fs.engine.SaveBeforeChange(ctx, f.node.Ino)); err != nil {
				failures[i] = fmt.Errorf("%q (inode %d) was not saved: %w", f.node.LastName(), f.node.Ino, err)
			}
		})
	}
	saves.Wait()
	return errors.Join(failures...)
}

// failedWriter fails while the file is open to one whose bytes have been dropped. A close may have said
// so, but that may have been a child's, and a new name would publish half a file.
func (n *node) failedWriter() error {
	for _, f := range n.opens() {
		if err := f.Failure(); err != nil && !f.Releasing.Load() {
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
func (t *lockTable) guardName(c *call, dir *node, name string) error {
	return c.guard(func() error { return t.checkLocksAt(c, dir, name) })
}

func (t *lockTable) checkLocksAt(c *call, dir *node, name string) error {
	for _, f := range t.locked.List() {
		if c.fs.engine.CheckLocks(f.node.Ino) == nil {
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
