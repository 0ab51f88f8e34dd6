package mount

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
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
	}
}

func (f *openFile) read(c *call, t transfer, into []byte) (int, error) {
	if name := f.node.name.Load(); t.offset == 0 && name != nil {
		f.ReadingUnder(f.node.lineage(), *name)
	}
	read := f.readDirect
	if t.cached {
		read = f.pageSource().readPages
	}
	n, err := read(c, t, into)
	if err == nil && t.cached {
		err = f.node.checkStandIns()
	}
	if err != nil {
		return 0, files.BeyondReach(err, f.Stale())
	}
	return n, nil
}

// readDirect is read(2), past the page cache.
func (f *openFile) readDirect(c *call, t transfer, buf []byte) (int, error) {
	if err := f.node.pages.Load().Settle(c); err != nil {
		return 0, err
	}
	// O_DIRECT asks for what the servers have. And one who reads on after finding the end
	// is following the file.
	if t.flags&unix.O_DIRECT != 0 || f.atEnd.Load() && t.offset >= f.Attr().Size {
		if err := f.Refresh(c); err != nil {
			return 0, err
		}
		f.catchUp(c)
	}
	off := int64(t.offset)
	n, err := f.node.pages.Load().ReadOver(buf, off, func() (int, error) { return f.ReadPlaced(c, buf, off) })
	f.atEnd.Store(n == 0 && err == nil)
	if err == nil {
		err = c.fs.mapped.storeIfMapped(c, f.node, buf[:n], t.offset)
	}
	return n, err
}

func (f *openFile) write(c *call, t transfer, data []byte) (err error) {
	defer f.clock.Since(stages.Write, time.Now())
	n, length := f.node, uint64(len(data))
	sizes := n.cache.Bounds()
	if pages := n.pages.Load(); pages != nil && t.writeBack {
		pages.WorkUnder(c.fs.locks.locksOverStores(c, n))
		err = pages.WriteBack(c, f.Handle, data, int64(t.offset))
	} else if err = f.writeBytes(c, t, data); err != nil && t.cached {
		c.inKernel(n).dropRefused(t.offset, length)
	}
	if !t.writeBack {
		n.writtenBy.Store(c.from.Pid)
		if err != nil {
			n.cache.WriteFailed(c.inKernel(n).writing(t, length), t.offset)
		}
		f.refused.Note(&n.cache, sizes, err != nil)
		n.cache.EndWrite(sizes, t.offset+length, err != nil)
	}
	return err
}

// writeBytes is write(2).
func (f *openFile) writeBytes(c *call, t transfer, data []byte) error {
	if c.fs.stopping.Load() { // the last saves have begun
		return errno(unix.ENOTCONN)
	}
	if err := f.guardWriter(c); err != nil {
		return err
	}
	pages := f.node.pages.Load()
	var endWatch func() ranges.Set
	if t.cached && pages != nil {
		endWatch = pages.Watch(ranges.Of(t.offset, uint64(len(data))))
	}
	err, written := pages.Save(c), ranges.Of(t.offset, uint64(len(data)))
	switch in := c.systemCall(); {
	case err != nil:
	case isAppend(in, t.flags):
		written = ranges.Range{From: min(t.offset, f.Attr().Size), To: ranges.End}
		err = f.append(c, t, data)
	case t.offset == f.node.cache.Bounds().Ceiling && c.thread().MayAppendUnseen(in):
		// It may have RWF_APPEND, which FUSE does not pass on. The next try has the right size.
		if err = f.WriteAtEnd(c, data, int64(t.offset)); err == files.ErrOverUnseen && !t.cached {
			f.catchUp(c)
			if in.Number == unix.SYS_IO_URING_ENTER && t.flags&unix.O_DIRECT != 0 {
				err = errno(unix.EAGAIN) // the kernel makes that try by itself
			}
		}
	default:
		err = f.WriteAt(c, data, int64(t.offset))
	}
	if endWatch != nil {
		c.inKernel(f.node).dropRanges(endWatch())
	}
	if err != nil {
		return err
	}
	c.inKernel(f.node).wrote(t, uint64(len(data)))
	if t.cached {
		f.node.cache.Written(t.offset + uint64(len(data)))
		if f.node.checkStandIns() != nil { // a page at either end may be locked until the reply
			c.fs.dropping.Go(func() { c.fs.kernel.DropPages(f.node.ID, ranges.All) })
		}
		if pages != nil {
			if !c.fs.unlocksWritten {
				data = bytes.Clone(data) // the drop outlasts the request's buffer
			}
			c.inKernel(f.node).dropWritten(t.offset, uint64(len(data)), pages.Wrote(data, int64(t.offset)))
		}
	} else {
		c.inKernel(f.node).dropOverwritten(written)
	}
	if t.clearsSetID {
		if err := f.clearSetID(c); err != nil {
			return err
		}
	}
	// The kernel leaves O_SYNC to the mount on a direct write. After a write through the page cache it sends an fsync,
	// once it has sent the last of the parts into which it may have cut the write.
	switch {
	case t.flags&unix.O_DSYNC != 0 && !t.cached:
		return f.SyncWrite(c)
	case t.flags&unix.O_DIRECT != 0:
		return f.Save(c)
	}
	return nil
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
func (f *openFile) allocate(c *call, mode uint32, offset, length uint64) (err error) {
	const zeroing = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if mode&^(zeroing|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return errno(unix.ENOTSUP)
	}
	if err := f.guardWriter(c); err != nil {
		return err
	}
	n, zero, extend := f.node, mode&zeroing != 0, mode&unix.FALLOC_FL_KEEP_SIZE == 0
	if extend && !n.starvation.Admits(time.Now()) {
		return errReadIsStarved
	}
	defer c.inKernel(n).beginResize(zero && extend)()
	sizes := n.cache.Bounds()
	if zero { // the kernel would zero parts of pages, unknown to their twins
		c.inKernel(n).dropRanges(ranges.New(ranges.Of(offset, length)))
		err = c.inKernel(n).savePages()
	}
	if err == nil {
		err = f.Allocate(c, int64(offset), int64(length), zero, extend)
	}
	if err != nil {
		n.cache.Spoil() // it may be saved all the same, and the kernel will keep its pages
	} else if extend {
		c.inKernel(n).allocated(ranges.Of(offset, length))
	}
	if err == nil && c.from.Uid != 0 { // the kernel has no flag for it here
		err = f.clearSetID(c)
	}
	if extend {
		n.cache.EndWrite(sizes, offset+length, err != nil)
	}
	return err
}

var errReadIsStarved = wire.Errorf(wire.Interrupted, "a read is waiting for allocations to pause")

func (f *openFile) seek(c *call, from int64, toHole bool) (int64, error) {
	if err := c.inKernel(f.node).settlePages(caller.Unlocked); err != nil {
		return 0, err
	}
	if f.node.pages.Load().KeepsStores() { // they may lie in holes, and a file may always be shown as having none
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
