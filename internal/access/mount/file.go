package mount

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// openForExec is the flag with which the kernel opens a program to run it.
const openForExec = 0x20

func openFlags(flags uint32) files.Flags {
	access, truncate := flags&unix.O_ACCMODE, flags&unix.O_TRUNC != 0
	execute := flags&openForExec != 0
	return files.Flags{
		Read:      access != unix.O_WRONLY && !execute,
		Write:     access != unix.O_RDONLY || truncate,
		Execute:   execute,
		Truncate:  truncate,
		Exclusive: flags&unix.O_EXCL != 0,
		Unnoted:   flags&unix.O_NOATIME != 0,
	}
}

func (f *openFile) read(c *call, t transfer, into []byte) (int, error) {
	if name := f.node.Name.Load(); t.Offset == 0 && name != nil {
		f.ReadingUnder(f.node.lineage(), *name)
	}
	return c.inKernel(f.node).Read(&f.File, t, into)
}

func (f *openFile) write(c *call, t transfer, data []byte) (err error) {
	defer f.clock.Since(stages.Write, time.Now())
	w := c.inKernel(f.node).BeginWrite(&f.File, t, data)
	if w.IsStores() {
		return w.TakeStores(c.fs.locks.locksOverStores(c, f.node))
	}
	err = f.writeBytes(c, w, t, func() (ranges.Range, error) { return f.place(c, w, t, data) })
	if !t.WriteBack {
		f.node.writtenBy.Store(c.from.Pid)
	}
	w.End(err)
	return err
}

// writeBytes is write(2).
func (f *openFile) writeBytes(c *call, w kernelcache.Write, t transfer, place func() (ranges.Range, error)) error {
	if c.fs.stopping.Load() { // the last saves have begun
		return errno(unix.ENOTCONN)
	}
	if err := f.guardWriter(c); err != nil {
		return err
	}
	if err := w.Make(place); err != nil {
		return err
	}
	if t.ClearsSetID {
		if err := f.clearSetID(c); err != nil {
			return err
		}
	}
	// The kernel leaves O_SYNC to the mount on a direct write. After a write through the page cache it sends an fsync,
	// once it has sent the last of the parts into which it may have cut the write.
	switch {
	case t.Flags&unix.O_DSYNC != 0 && !t.Cached:
		return f.SyncWrite(c)
	case t.Flags&unix.O_DIRECT != 0:
		return f.Save(c)
	}
	return nil
}

// place puts a write's bytes at its offset, or else at the file's end.
func (f *openFile) place(c *call, w kernelcache.Write, t transfer, data []byte) (written ranges.Range, err error) {
	written = ranges.Of(t.Offset, uint64(len(data)))
	switch in := c.systemCall(); {
	case isAppend(in, t.Flags):
		written = ranges.Range{From: min(t.Offset, f.Attr().Size), To: ranges.End}
		return written, f.append(c, t, data)
	case w.IsAtKernelsEnd() && c.thread().MayAppendUnseen(in):
		// It may have RWF_APPEND, which FUSE does not pass on. The next try has the right size.
		if err = f.WriteAtEnd(c, data, int64(t.Offset)); err == files.ErrOverUnseen && !t.Cached {
			c.inKernel(f.node).CatchUp(&f.File)
			if in.Number == unix.SYS_IO_URING_ENTER && t.Flags&unix.O_DIRECT != 0 {
				err = errno(unix.EAGAIN) // the kernel makes that try by itself
			}
		}
		return written, err
	}
	f.node.noteWriter(c.from.Pid)
	return written, f.WriteAt(c, data, int64(t.Offset))
}

// clearSetID follows a change to the contents by a caller without privilege. A save clears the
// set-ID bits, but it is made as the user who opened the file, and root's leaves them.
func (f *openFile) clearSetID(c *call) error {
	if !f.MayBeSetID() {
		return nil
	}
	if err := f.Save(c); err != nil {
		return err
	}
	mode := f.Attr().Mode & 0o7777
	cleared := mode &^ unix.S_ISUID
	if mode&unix.S_IXGRP != 0 { // without which set-group-ID gives no privilege
		cleared &^= unix.S_ISGID
	}
	if cleared == mode {
		return nil
	}
	update := files.AttrUpdate{Handle: f.Handle, Change: &wire.AttrChange{Mode: &cleared}, ClearSetID: true}
	_, err := c.fs.engine.SetAttr(c, c.caller(), f.node.ref(), update)
	return err
}

// isAppend reports whether a write is to land at the end of the file. pwritev2 can say
// otherwise than the open file does, and FUSE does not pass that on.
func isAppend(call caller.Call, fileFlags uint32) bool {
	switch flags := call.WriteFlags(); {
	case flags&unix.RWF_APPEND != 0:
		return true
	case flags&unix.RWF_NOAPPEND != 0:
		return false
	}
	return fileFlags&unix.O_APPEND != 0
}

// allocate extends, punches and zeroes. It cannot set space aside, because every write goes to new space.
func (f *openFile) allocate(c *call, mode uint32, offset, length uint64) error {
	const zeroing = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if mode&^(zeroing|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return errno(unix.ENOTSUP)
	}
	if err := f.guardWriter(c); err != nil {
		return err
	}
	zero, extend := mode&zeroing != 0, mode&unix.FALLOC_FL_KEEP_SIZE == 0
	return c.inKernel(f.node).Allocate(&f.File, offset, length, zero, extend, func() error {
		if c.from.Uid == 0 { // the kernel has no flag for it here
			return nil
		}
		return f.clearSetID(c)
	})
}

func (f *openFile) seek(c *call, from int64, toHole bool) (int64, error) {
	if holesKnown, err := c.inKernel(f.node).BeforeSeek(); err != nil {
		return 0, err
	} else if !holesKnown { // a file may always be shown as having none
		return seekWithoutHoles(from, int64(f.Attr().Size), toHole), nil
	}
	return seekIn(c, f.Handle, from, toHole)
}

func seekWithoutHoles(from, size int64, toHole bool) int64 {
	switch {
	case from < 0 || from >= size:
		return -1
	case toHole:
		return size
	}
	return from
}

func seekIn(c *call, f *files.Handle, from int64, toHole bool) (int64, error) {
	if toHole {
		return f.SeekHole(c, from)
	}
	return f.SeekData(c, from)
}
