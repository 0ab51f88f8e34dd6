package mount

import (
	"bytes"
	"errors"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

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

func (fs *fileSystem) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n, flags, patience := fs.nodes.get(in.NodeId), openFlags(in.Flags), untilCtrlC
	made := n.takeMade(in.Pid)
	if flags.Truncate || made != nil {
		patience = untilKilled
	}
	c := fs.begin(cancel, &in.InHeader, patience)
	defer c.end()
	if made != nil {
		return c.openMade(n, made, in, out)
	}
	began := time.Now()
	flags = c.openFlags(in.Flags)
	fs.retries.end(in.Pid)
	if status := c.refuseSecondNode(n); !status.Ok() {
		return status
	}
	if flags.Write && n.plantedFor.has(in.Uid) { // the kernel does not pass O_CREAT on
		return fs.status(wire.AccessDenied)
	}
	var status fuse.Status
	if flags.Write {
		status = c.revalidateToChange(n)
	} else {
		flags.Stale, status = c.revalidateToRead(n)
	}
	if !status.Ok() {
		return status
	}
	if err := n.pages.Load().Save(c); err != nil && flags.Truncate {
		return fs.status(err)
	}
	var handle *files.Handle
	err := c.asCaller(n, func(caller *wire.Caller) (err error) {
		handle, err = fs.engine.Open(c, caller, n.ref(), flags)
		return err
	})
	if err != nil {
		return c.lookStatus(err)
	}
	c.fillOpen(out, n, handle, in.Flags).clock.Since(stages.Open, began)
	return fuse.OK
}

func (fs *fileSystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	f := fs.file(in.Fh)
	read, patience := f.read, untilCtrlC
	if in.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		read, patience = f.readPages, untilCtrlCInRead
	}
	c := fs.begin(cancel, &in.InHeader, patience)
	defer c.end()
	if name := f.node.name.Load(); in.Offset == 0 && name != nil {
		f.ReadingIn(f.node.parent.Load().ref(), *name)
	}
	n, err := read(c, in, buf[:in.Size])
	if err != nil {
		return nil, fs.status(files.BeyondReach(err, f.Stale()))
	}
	return fuse.ReadResultData(buf[:n]), fuse.OK
}

// read is read(2), past the page cache.
func (f *openFile) read(c *call, in *fuse.ReadIn, buf []byte) (int, error) {
	if err := f.node.pages.Load().Settle(c); err != nil {
		return 0, err
	}
	// O_DIRECT asks for what the servers have. And one who reads on after finding the end
	// is following the file.
	if in.Flags&unix.O_DIRECT != 0 || f.atEnd.Load() && in.Offset >= f.Attr().Size {
		if err := f.Refresh(c); err != nil {
			return 0, err
		}
		c.catchUp(f)
	}
	n, err := f.ReadPlaced(c, buf, int64(in.Offset))
	f.atEnd.Store(n == 0 && err == nil)
	if err == nil {
		err = c.storeIfMapped(f.node, buf[:n], in.Offset)
	}
	return n, err
}

// readPages fills the kernel's page cache.
func (f *openFile) readPages(c *call, in *fuse.ReadIn, buf []byte) (n int, err error) {
	f.node.cache.filling(f.View(), &f.node.paged)
	for round := 0; ; round++ {
		if pages := f.node.pages.Load(); pages != nil {
			c.fs.mapped.add(f.node)
			n, err = pages.Read(c, f.Handle, buf, int64(in.Offset))
		} else {
			n, err = f.ReadAt(c, buf, int64(in.Offset))
		}
		end := in.Offset + uint64(n)
		if err != nil || n == len(buf) || f.node.cache.pad(end, false) {
			return n, err
		}
		if round == maxCorrections {
			break
		}
		if err := c.shrink(f, end, findForPagesWithin); errors.Is(err, errOutOfSight) {
			break
		} else if err != nil {
			return 0, err // the kernel asks again for a page that it needs
		}
	}
	// The kernel has to take the end from this reply, as it will unless that is voided. One that is wholly beyond
	// the end would give a false one, and void the true one. Several pages are only ever read ahead, which may fail.
	if n == 0 && len(buf) > os.Getpagesize() {
		return 0, errBeyondTheEnd
	}
	f.node.cache.pad(in.Offset+uint64(n), true)
	return n, nil
}

var errBeyondTheEnd = wire.Errorf(wire.Invalid, "reading ahead beyond the end of the file")

func (fs *fileSystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.file(in.Fh)
	defer f.clock.Since(stages.Write, time.Now())
	sizes := f.node.cache.bounds()
	var err error
	if pages := f.node.pages.Load(); pages != nil && in.WriteFlags&fuse.WRITE_CACHE != 0 {
		pages.WorkUnder(fs.locksOverStores(f.node))
		err = pages.WriteBack(c, f.Handle, data, int64(in.Offset))
	} else if err = f.write(c, in, data); err != nil && in.WriteFlags&fuse.WRITE_LOCKOWNER == 0 {
		c.dropRefused(f.node, in.Offset, uint64(len(data)))
	}
	if in.WriteFlags&fuse.WRITE_CACHE == 0 {
		f.noteWrite(sizes, err)
		f.node.cache.endWrite(sizes, in.Offset+uint64(len(data)), err)
	}
	if err != nil {
		return 0, fs.status(err)
	}
	return uint32(len(data)), fuse.OK
}

// write is write(2).
func (f *openFile) write(c *call, in *fuse.WriteIn, data []byte) error {
	if err := f.guardWriter(c); err != nil {
		return err
	}
	pages, cached := f.node.pages.Load(), in.WriteFlags&fuse.WRITE_LOCKOWNER == 0
	var endWatch func() ranges.Set
	if cached && pages != nil {
		endWatch = pages.Watch(ranges.Of(in.Offset, uint64(len(data))))
	}
	err, written := pages.Save(c), ranges.Of(in.Offset, uint64(len(data)))
	switch {
	case err != nil:
	case c.appends(in.Flags):
		written = ranges.Range{From: min(in.Offset, f.Attr().Size), To: ranges.End}
		err = f.append(c, in, data)
	default:
		err = f.WriteAt(c, data, int64(in.Offset))
	}
	if endWatch != nil {
		c.dropRanges(f.node, endWatch())
	}
	if err != nil {
		return err
	}
	c.forgetImposed(f.node)
	f.node.cache.reaches(in.Offset + uint64(len(data)))
	if cached {
		f.node.paged.Store(true)
		if pages != nil {
			if !c.fs.unlocksWritten {
				data = bytes.Clone(data) // the drop outlasts the request's buffer
			}
			c.dropWritten(f.node, in.Offset, uint64(len(data)), pages.Wrote(data, int64(in.Offset)))
		}
	} else {
		c.dropOverwritten(f.node, written)
	}
	if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		if err := f.clearSetID(c); err != nil {
			return err
		}
	}
	// The kernel leaves O_SYNC to us on a direct write.
	switch {
	case in.Flags&unix.O_DSYNC != 0:
		return f.SyncWrite(c)
	case in.Flags&unix.O_DIRECT != 0:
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

// appends reports whether a write is to land at the end of the file. pwritev2 can say
// otherwise than the open file does, and FUSE does not pass that on.
func (c *call) appends(fileFlags uint32) bool {
	switch flags := c.systemCall().writeFlags(); {
	case flags&unix.RWF_APPEND != 0:
		return true
	case flags&unix.RWF_NOAPPEND != 0:
		return false
	}
	return fileFlags&unix.O_APPEND != 0
}

// Fallocate extends, punches and zeroes. It cannot set space aside, because every
// write goes to new space.
func (fs *fileSystem) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	const zeroing = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if in.Mode&^(zeroing|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return fuse.ENOTSUP
	}
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.file(in.Fh)
	if err := f.guardWriter(c); err != nil {
		return fs.status(err)
	}
	zero, extend := in.Mode&zeroing != 0, in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0
	if extend && f.node.isStarved() {
		return fs.status(errReadIsStarved)
	}
	defer c.beginResize(f.node, zero && extend)()
	sizes := f.node.cache.bounds()
	var err error
	if zero { // the kernel would zero parts of pages, unknown to their twins
		err = c.savePages(f.node)
	}
	if err == nil {
		err = f.Allocate(c, int64(in.Offset), int64(in.Length), zero, extend)
	}
	if err != nil {
		f.node.cache.spoil() // it may be saved all the same, and the kernel will keep its pages
	} else if extend {
		f.node.cache.reaches(in.Offset + in.Length)
	}
	if err == nil && in.Uid != 0 { // the kernel has no flag for it here
		err = f.clearSetID(c)
	}
	if extend {
		f.node.cache.endWrite(sizes, in.Offset+in.Length, err)
	}
	return fs.status(err)
}

// Lseek finds data and holes. The kernel does the other kinds of seek.
func (fs *fileSystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if int64(in.Offset) < 0 {
		return fuse.Status(unix.ENXIO)
	}
	c := fs.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	f := fs.file(in.Fh)
	if err := c.settlePages(f.node); err != nil {
		return fs.status(err)
	}
	return c.seek(f.Handle, in, out)
}

func (c *call) seek(f *files.Handle, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	seek := f.SeekData
	if in.Whence == unix.SEEK_HOLE {
		seek = f.SeekHole
	}
	offset, err := seek(c, int64(in.Offset))
	if err == nil && offset < 0 {
		return fuse.Status(unix.ENXIO)
	}
	out.Offset = uint64(offset)
	return c.fs.status(err)
}
