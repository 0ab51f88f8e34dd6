package mount

import (
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// handleTable numbers open files or directories for the kernel.
type handleTable[T any] struct {
	last    atomic.Uint64
	handles sync.Map
}

func (t *handleTable[T]) add(handle T) uint64 {
	id := t.last.Add(1)
	t.handles.Store(id, handle)
	return id
}

// get returns nil if there is no such handle.
func (t *handleTable[T]) get(id uint64) T {
	value, _ := t.handles.Load(id)
	handle, _ := value.(T)
	return handle
}

func (t *handleTable[T]) remove(id uint64) T {
	defer t.handles.Delete(id)
	return t.get(id)
}

// file returns the open file that a request names, or nil.
func (h *handlers) file(id uint64) file {
	f := h.files.get(id)
	if f != nil {
		f.used()
	}
	return f
}

// onFile runs a request about an open file.
func (h *handlers) onFile(cancel <-chan struct{}, in *fuse.InHeader, id uint64, p patience, do func(*call, file) error) fuse.Status {
	c, _ := h.begin(cancel, in, p)
	defer c.end()
	if id == unopened {
		return h.status(h.unopenedFiles.use(c, h.openUnasked, file.release, func(f file) error { return do(c, f) }))
	}
	return h.status(do(c, h.file(id)))
}

// onDir is onFile for a directory.
func (h *handlers) onDir(cancel <-chan struct{}, in *fuse.InHeader, id uint64, p patience, do func(*call, listing) error) fuse.Status {
	c, tree := h.begin(cancel, in, p)
	defer c.end()
	if id == unopened {
		release := func(stream listing, _ *call) { stream.release() }
		return h.status(h.unopenedDirs.use(c, tree.openDir, release, func(stream listing) error { return do(c, stream) }))
	}
	return h.status(do(c, h.streams.get(id)))
}

func (h *handlers) openUnasked(c *call) (file, error) {
	f, _, err := h.snapshots.open(c, unix.O_RDONLY)
	return f, err
}

func (h *handlers) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	c, tree := h.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	if h.fs.doesWithout(fuse.CAP_NO_OPEN_SUPPORT) {
		return fuse.ENOSYS
	}
	f, terms, err := tree.open(c, in.Flags)
	if err == nil {
		out.Fh, out.OpenFlags = h.files.add(f), terms.OpenFlags
	}
	return h.status(err)
}

func (h *handlers) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	t, patience := transfer{Offset: in.Offset, Flags: in.Flags, Cached: in.ReadFlags&fuse.READ_LOCKOWNER == 0}, untilCtrlC
	if t.Cached {
		patience = untilCtrlCInRead
	} else if h.fs.queuesReads && t.Flags&unix.O_DIRECT != 0 {
		patience = untilStoppedInRead
	}
	var n int
	status := h.onFile(cancel, &in.InHeader, in.Fh, patience, func(c *call, f file) (err error) {
		n, err = f.read(c, t, buf[:in.Size])
		return err
	})
	if !status.Ok() {
		return nil, status
	}
	return fuse.ReadResultData(buf[:n]), fuse.OK
}

func (h *handlers) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	t := transfer{
		Offset: in.Offset, Flags: in.Flags, Cached: in.WriteFlags&fuse.WRITE_LOCKOWNER == 0,
		WriteBack: in.WriteFlags&fuse.WRITE_CACHE != 0, ClearsSetID: in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0,
	}
	if status := h.onFile(cancel, &in.InHeader, in.Fh, untilKilled, func(c *call, f file) error { return f.write(c, t, data) }); !status.Ok() {
		return 0, status
	}
	return uint32(len(data)), fuse.OK
}

func (h *handlers) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return h.onFile(cancel, &in.InHeader, in.Fh, untilKilled, func(c *call, f file) error { return f.allocate(c, in.Mode, in.Offset, in.Length) })
}

// Lseek finds data and holes. The kernel does the other kinds of seek.
func (h *handlers) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return h.onFile(cancel, &in.InHeader, in.Fh, untilCtrlC, func(c *call, f file) (err error) {
		offset := int64(in.Offset)
		if offset >= 0 {
			offset, err = f.seek(c, offset, in.Whence == unix.SEEK_HOLE)
		}
		if out.Offset = uint64(offset); err == nil && offset < 0 {
			return errno(unix.ENXIO)
		}
		return err
	})
}

func (h *handlers) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return h.onFile(cancel, &in.InHeader, in.Fh, untilCtrlC, func(c *call, f file) error {
		held, err := f.testLock(c, lockOf(in))
		out.Lk = fuse.FileLock{Typ: unix.F_UNLCK}
		if held != nil {
			out.Lk = fuse.FileLock{Typ: unix.F_RDLCK, Start: held.Start, End: held.End, Pid: held.Pid}
			if held.Kind == wire.Lock_EXCLUSIVE {
				out.Lk.Typ = unix.F_WRLCK
			}
		}
		return err
	})
}

func (h *handlers) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return h.onFile(cancel, &in.InHeader, in.Fh, untilKilled, func(c *call, f file) error { return f.setLock(c, lockOf(in), false) })
}

func (h *handlers) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return h.onFile(cancel, &in.InHeader, in.Fh, untilKilled, func(c *call, f file) error { return f.setLock(c, lockOf(in), true) })
}

func (h *handlers) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if h.fs.frozen != nil {
		return fuse.ENOSYS
	}
	return h.onFile(cancel, &in.InHeader, in.Fh, untilKilled, func(c *call, f file) error { return f.flush(c, in.LockOwner) })
}

func (h *handlers) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return h.onFile(cancel, &in.InHeader, in.Fh, untilKilled, func(c *call, f file) error { return f.sync(c) })
}

// Releasing implements device.ReleaseWatcher.
func (h *handlers) Releasing(handle uint64) {
	if f := h.files.get(handle); f != nil {
		f.closing()
	}
}

func (h *handlers) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	c, _ := h.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	if in.Fh != unopened {
		h.files.remove(in.Fh).release(c)
	}
}

func (h *handlers) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	c, tree := h.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	if h.fs.doesWithout(fuse.CAP_NO_OPENDIR_SUPPORT) {
		return fuse.ENOSYS
	}
	stream, err := tree.openDir(c)
	if err == nil {
		out.Fh, out.OpenFlags = h.streams.add(stream), stream.terms().OpenFlags
	}
	return h.status(err)
}

func (h *handlers) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return h.onDir(cancel, &in.InHeader, in.Fh, untilCtrlC, func(c *call, stream listing) error {
		return stream.list(c, in.Offset, func(e dirEntry) bool {
			return out.AddDirEntry(fuse.DirEntry{Name: e.name, Mode: e.mode, Ino: e.stIno})
		})
	})
}

func (h *handlers) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return h.onDir(cancel, &in.InHeader, in.Fh, untilKilled, func(c *call, stream listing) error { return stream.sync(c) })
}

func (h *handlers) ReleaseDir(in *fuse.ReleaseIn) {
	if stream := h.streams.remove(in.Fh); stream != nil {
		stream.release()
	}
}
