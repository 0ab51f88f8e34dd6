package mount

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/fileio"
	"github.com/twinfs/twinfs/internal/wire"
)

// openForExec is the flag with which the kernel opens a program to run it.
const openForExec = 0x20

// openFile is one open of a regular file, which dup and fork may share out.
type openFile struct {
	*fileio.Handle
	node     *node
	writable bool
	opener   thread

	atEnd  atomic.Bool // the last read found nothing
	locked atomic.Bool // a lock was taken through it

	mu      sync.Mutex
	closing closeState
}

func openFlags(flags, pid uint32) fileio.Flags {
	access, truncate := flags&unix.O_ACCMODE, flags&unix.O_TRUNC != 0
	execute := flags&openForExec != 0
	return fileio.Flags{
		Read:      access != unix.O_WRONLY && !execute,
		Write:     access != unix.O_RDONLY || truncate,
		Execute:   execute,
		Truncate:  truncate,
		Exclusive: flags&unix.O_EXCL != 0,
		Pid:       pid,
	}
}

func (fs *fileSystem) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilCtrlC) // a truncation happens only at the close
	defer c.end()
	n, flags, changes := fs.nodes.get(in.NodeId), openFlags(in.Flags, in.Pid), fs.changes.now()
	var status fuse.Status
	if flags.Write {
		status = c.retraceToChange(n)
	} else {
		flags.Stale, status = c.retraceToRead(n)
	}
	if !status.Ok() {
		return status
	}
	var handle *fileio.Handle
	err := c.asCaller(n, func(caller *wire.Caller) (err error) {
		if flags.Read && !flags.Write {
			if early, ok := fs.foresight.take(in.Pid, n.ino, &fs.changes); ok && early.caller.EqualVT(caller) {
				handle, err = fs.engine.OpenAs(c, caller, early.reply, early.asked, flags)
				return err
			}
		}
		handle, err = fs.engine.Open(c, caller, n.ref(), flags)
		return err
	})
	if err != nil {
		return fs.status(err)
	}
	fs.recent.put(in.Pid, handle.Attr(), changes)
	fs.fillOpen(out, n, handle, in.Flags, flags)
	return fuse.OK
}

func (fs *fileSystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.endChange()
	dir, flags, changes := fs.nodes.get(in.NodeId), openFlags(in.Flags, in.Pid), fs.changes.now()
	if status := c.retraceToCreate(dir, name); !status.Ok() {
		return status
	}
	file := fileio.NewFile{Dir: dir.ref(), Name: []byte(name), Mode: in.Mode & 0o7777, Umask: in.Umask}
	file.Vacancy, file.DirParent = c.takeVacancy(dir, name), dir.parent.Load()
	var handle *fileio.Handle
	create := func(caller *wire.Caller) (err error) {
		handle, err = fs.engine.Create(c, caller, file, flags)
		return err
	}
	var err error
	if in.Mode&unix.S_ISGID != 0 {
		err = create(c.caller())
	} else {
		err = c.asCaller(dir, create)
	}
	if errors.Is(err, wire.Exists) && !flags.Exclusive {
		// A symbolic link or special file took the name after the look-up. This
		// makes the kernel follow the path again.
		fs.rematches.begin(in.Pid)
		return fuse.Status(unix.ESTALE)
	}
	if err != nil {
		return fs.dirStatus(err)
	}
	attr := handle.Attr()
	fs.recent.put(in.Pid, attr, changes)
	fs.fillOpen(&out.OpenOut, fs.fillEntry(&out.EntryOut, dir, name, attr), handle, in.Flags, flags)
	return fuse.OK
}

// fillOpen hands the kernel an open file.
//
// It never sets FOPEN_KEEP_CACHE, so the kernel drops the inode's pages and
// mappings when the reply arrives, which is after the view has moved. A page
// being read is locked, and the kernel waits for it and drops it too.
func (fs *fileSystem) fillOpen(out *fuse.OpenOut, n *node, handle *fileio.Handle, kernelFlags uint32, flags fileio.Flags) {
	n.pagesAsOf.Store(handle.Moves())
	if flags.Write {
		n.writers.Add(1)
	}
	out.Fh = fs.files.add(&openFile{
		Handle: handle, node: n, writable: flags.Write, opener: thread(flags.Pid),
		closing: closeState{truncated: flags.Truncate && (!handle.Created() || handle.Early())},
	})
	// Through the page cache, an append would be cut at page boundaries and kept at
	// an offset that is only the kernel's guess.
	if fs.direct || kernelFlags&unix.O_APPEND != 0 {
		out.OpenFlags = fuse.FOPEN_DIRECT_IO
	}
}

func (fs *fileSystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	f, patience := fs.files.get(in.Fh), untilCtrlC
	forPages := in.ReadFlags&fuse.READ_LOCKOWNER == 0
	if forPages {
		f.node.paged.Store(true)
		f.OutOfOrder()         // the kernel has the newest size that it has seen, and wants pages to match
		patience = untilKilled // any error would be SIGBUS to a mapping
	}
	c := fs.begin(cancel, &in.InHeader, patience)
	defer c.end()
	n, err := f.ReadAt(c, buf[:in.Size], int64(in.Offset))
	// A program that reads to the end gets one generation. One that then reads on
	// is following the file, and gets what others have saved since.
	if atEnd := n == 0 && err == nil && !forPages; f.atEnd.Swap(atEnd) && atEnd {
		if err = f.Refresh(c); err == nil {
			n, err = f.ReadAt(c, buf[:in.Size], int64(in.Offset))
		}
	}
	if err != nil {
		return nil, fs.status(beyondReach(err, f.Stale()))
	}
	return fuse.ReadResultData(buf[:n]), fuse.OK
}

func (fs *fileSystem) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	f := fs.files.get(in.Fh)
	mapped := in.WriteFlags&fuse.WRITE_CACHE != 0
	var err error
	if in.Flags&unix.O_APPEND != 0 && !mapped {
		err = f.Append(c, data)
	} else {
		err = f.WriteAt(c, data, int64(in.Offset))
	}
	switch {
	case mapped:
		f.node.mappedDirty.Store(true)
	case in.WriteFlags&fuse.WRITE_LOCKOWNER != 0:
		f.noteWriter(in.LockOwner)
	default:
		f.node.paged.Store(true)
		f.noteWriter(anyProcess)
	}
	// The kernel leaves O_SYNC to us on a direct write. It is a save, too, that
	// clears a file's set-ID bits.
	if err == nil && (in.Flags&unix.O_DSYNC != 0 ||
		in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 && f.node.attr.Load().Mode&(unix.S_ISUID|unix.S_ISGID) != 0) {
		err = f.sync(c)
	}
	if err != nil {
		return 0, fs.status(err)
	}
	return uint32(len(data)), fuse.OK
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
	f := fs.files.get(in.Fh)
	f.noteWriter(anyProcess)
	var err error
	if in.Mode&zeroing != 0 {
		err = f.Zero(c, int64(in.Offset), int64(in.Length))
	}
	if err == nil && in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
		err = f.Extend(c, int64(in.Offset+in.Length))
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
	f := fs.files.get(in.Fh)
	seek := f.SeekData
	if in.Whence == unix.SEEK_HOLE {
		seek = f.SeekHole
	}
	offset, err := seek(c, int64(in.Offset))
	if err == nil && offset < 0 {
		return fuse.Status(unix.ENXIO)
	}
	out.Offset = uint64(offset)
	return fs.status(err)
}
