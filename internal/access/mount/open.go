package mount

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// openFile is one open of a regular file, which dup and fork may share out.
type openFile struct {
	kernelcache.File
	node    *node
	process uint32        // the opener's, if it is mappable, since the thread may end
	uid     uint32        // of its opener
	maker   atomic.Uint32 // the thread whose open made the file, if one did
	losses  leases.Mark

	writesThrough bool // it was opened to save each write

	staleStat  atomic.Bool // a stat of the file has had a possibly stale answer since this open
	locked     atomic.Bool // a lock has been asked for through it
	held       heldLocks   // those that are exclusive
	lastWriter atomic.Pointer[writerSeen]
	released   chan struct{}                  // closed once its locks have gone too
	gathered   atomic.Pointer[gatheredRecord] // of an append that the kernel has cut

	clock  stages.Clock                 // of its calls since the last save
	logged atomic.Pointer[stages.Clock] // that save's
}

func (f *openFile) used() { f.Used() }

func (l *live) open(c *call, flags uint32) (_ file, _ kernelcache.Terms, err error) {
	var f *openFile
	if made := c.node().takeMade(c.from.Pid); made != nil {
		c.patience = untilKilled
		f, err = made.open(c, flags)
	} else {
		f, err = l.openExisting(c, flags)
	}
	if err != nil {
		return nil, kernelcache.Terms{}, err
	}
	return f, f.Terms(), nil
}

func (l *live) openExisting(c *call, kernelFlags uint32) (_ *openFile, err error) {
	fs, n, began := l.fs, c.node(), time.Now()
	if kernelFlags&unix.O_TRUNC != 0 {
		c.patience = untilKilled
	}
	flags := fs.locks.openFlags(c, kernelFlags)
	fs.names.retries.End(c.from.Pid)
	if err := fs.names.checkOpen(c, n); err != nil {
		return nil, err
	}
	switch {
	case !flags.Write:
		flags.Stale, err = fs.paths.revalidateToRead(c, n)
	case n.plantedFor.has(c.from.Uid): // the kernel does not pass O_CREAT on
		err = wire.AccessDenied
	default:
		err = fs.paths.revalidateToChange(c, n)
	}
	if err != nil {
		return nil, err
	}
	if err := c.inKernel(n).BeforeOpen(flags.Truncate); err != nil {
		return nil, err
	}
	var handle *files.Handle
	if err := c.asCaller(n, func(caller *wire.Caller) (err error) {
		handle, err = fs.engine.Open(c, caller, n.ref(), flags)
		return err
	}); err != nil {
		return nil, fs.names.lookError(c, err)
	}
	f := newOpenFile(c, n, handle, kernelFlags)
	f.clock.Since(stages.Open, began)
	return f, nil
}

func newOpenFile(c *call, n *node, handle *files.Handle, kernelFlags uint32) *openFile {
	fs := c.fs
	f := &openFile{node: n, uid: c.from.Uid, released: make(chan struct{})}
	f.writesThrough = kernelFlags&(unix.O_DSYNC|unix.O_DIRECT) != 0
	f.Init(f, handle, c.from.Pid, kernelFlags)
	if f.Mappable {
		f.process, _ = c.thread().Process()
	}
	f.losses = fs.router.Leases().Losses().Mark()
	fs.untold.take(c.from.Pid) // the handle has it
	fs.doubts.noteOpened(c, f)
	if f.Writable {
		fs.writable.Add(f)
	}
	c.inKernel(n).Opened(&f.File, kernelFlags)
	return f
}

// forget undoes newOpenFile, for a file that has been saved and unlocked.
func (f *openFile) forget(c *call) {
	fs := c.fs
	if f.Writable {
		fs.writable.Remove(f)
	}
	if f.locked.Load() {
		fs.locks.locked.Remove(f)
		fs.locks.letGo(f, func(*lockFile) bool { return true })
		f.node.lockers.Add(-1)
	}
	close(f.released)
}
