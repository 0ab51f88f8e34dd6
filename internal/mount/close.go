package mount

import (
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// anyProcess stands for a writer that the kernel does not name.
	anyProcess = 0
	// maxWriters bounds the writers that an open file tells apart.
	maxWriters = 16
	// procPatience bounds a question to /proc about a process that is closing a
	// file. If it is closing it for an exec, the answer may wait for the close.
	procPatience = 100 * time.Millisecond
)

// closeState is what decides whether a flush saves.
//
// A flush is the only close that can report an error, but the kernel sends one
// for every copy of a descriptor. Saving at each would publish files that nobody
// has finished: empty ones above all, in place of good contents. So a flush is
// passed over if it is sure that the closing process wrote nothing and that
// another flush is to come. In any doubt it saves.
type closeState struct {
	truncated bool     // the open emptied a file that existed, or that yet may
	writers   []uint64 // the kernel's lock owners: one for each process
	saved     bool     // an earlier flush has saved, and may have been the opener's last
}

func (f *openFile) noteWriter(owner uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch writers := f.closing.writers; {
	case slices.Contains(writers, owner):
	case len(writers) == maxWriters:
		writers[0] = anyProcess
	default:
		f.closing.writers = append(writers, owner)
	}
}

// savesAt reports whether a flush by the given process is to save the file.
func (f *openFile) savesAt(c *call, owner uint64) bool {
	closer := thread(c.from.Pid)
	f.mu.Lock()
	state := f.closing
	wrote := slices.Contains(state.writers, owner) || slices.Contains(state.writers, anyProcess)
	f.mu.Unlock()

	if !wrote && !state.saved && closer.isApartFrom(f.opener) {
		return false // a child that exits or execs
	}
	// With one writable open, any descriptor that can write is a copy of this one.
	if state.truncated && len(state.writers) == 0 && !state.saved && f.node.writers.Load() == 1 {
		if c.stepAside(); inTime(procPatience, func() bool { return closer.redirectsTo(c.fs.dir, f.node.ino) }) {
			return false // a shell's "> file": open, dup2, close
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closing.saved = true
	return true
}

// Flush is close(2).
func (fs *fileSystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.files.get(in.Fh)
	var err error
	switch {
	case !f.writable:
	case f.node.mappedDirty.Load():
		// The kernel writes mapped pages back through any open file that it likes.
		err = f.sync(c)
	case f.savesAt(c, in.LockOwner):
		defer timeSave(time.Now())
		err = f.Flush(c)
		fs.changes.note(f.node.ino)
	}
	// Closing any descriptor of a file gives up the process's fcntl locks on it.
	return fs.status(errors.Join(err, f.Unlock(c, in.LockOwner, false)))
}

// Fsync is also msync.
func (fs *fileSystem) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	return fs.status(fs.files.get(in.Fh).sync(c))
}

// sync saves all that this mount has written to the file.
func (f *openFile) sync(c *call) error {
	defer timeSave(time.Now())
	defer c.fs.changes.note(f.node.ino)
	return f.Sync(c)
}

// Release follows the last close and the last munmap. Nobody waits for it, so it
// can only log a failure to save what was written through a mapping since.
func (fs *fileSystem) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.files.remove(in.Fh)
	if f.writable && f.node.writers.Add(-1) == 0 {
		f.node.mappedDirty.Store(false)
	}
	if f.locked.Load() {
		f.node.unlocking.Add(1)
		defer f.node.unlocking.Add(-1)
	}
	if err := f.Close(c); err != nil {
		fs.log.Warn("a closed file was not saved", "inode", f.node.ino, "error", err)
	}
	if f.writable {
		fs.changes.note(f.node.ino)
	}
}
