package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// handlers sends each of the kernel's requests to the present or to the past, by its node's id.
// A request that fileSystem learns to answer needs a case here.
type handlers struct {
	*fileSystem
	past *past
}

func newHandlers(fs *fileSystem) handlers { return handlers{fs, &past{fs: fs}} }

func (h handlers) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.lookup(cancel, in, name, out)
	}
	if h.finders.has(in.Pid) {
		n := h.findersNode(in, name)
		if n == nil { // it must open nothing else
			return fuse.ENOENT
		}
		out.NodeId = n.id
		h.showToFinder(n, &out.Attr)
		return fuse.OK
	}
	status := h.fileSystem.Lookup(cancel, in, name, out)
	if status == fuse.ENOENT && name == history.DirName {
		return h.past.enter(cancel, in, out)
	}
	return status
}

func (h handlers) Forget(id, lookups uint64) {
	if isPast(id) {
		h.past.nodes.forget(id, lookups)
	} else {
		h.fileSystem.Forget(id, lookups)
	}
}

func (h handlers) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	if isPast(in.Fh) {
		h.past.release(in)
	} else if in.Fh != findersHandle {
		h.fileSystem.Release(cancel, in)
	}
}

func (h handlers) ReleaseDir(in *fuse.ReleaseIn) {
	if isPast(in.Fh) {
		h.past.streams.remove(in.Fh &^ pastBit)
	} else {
		h.fileSystem.ReleaseDir(in)
	}
}

func (h handlers) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if isPast(in.NodeId) {
		in = &fuse.InHeader{Unique: in.Unique, NodeId: wire.RootIno, Caller: in.Caller}
	}
	return h.fileSystem.StatFs(cancel, in, out)
}

func (h handlers) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if isPast(in.NodeId) {
		*out = fuse.AttrOut{}
		h.past.fillAttr(&out.Attr, h.past.nodes.get(in.NodeId))
		return fuse.OK
	}
	if in.NodeId != wire.RootIno && h.finders.has(in.Pid) { // the kernel checks permissions
		h.showToFinder(h.nodes.get(in.NodeId), &out.Attr)
		return fuse.OK
	}
	return h.fileSystem.GetAttr(cancel, in, out)
}

func (h handlers) Access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.access(cancel, in)
	}
	return h.fileSystem.Access(cancel, in)
}

func (h handlers) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	if isPast(in.NodeId) {
		return h.past.readlink(in)
	}
	return h.fileSystem.Readlink(cancel, in)
}

func (h handlers) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if isPast(in.NodeId) {
		return h.past.getXattr(cancel, in, name, dest)
	}
	return h.fileSystem.GetXAttr(cancel, in, name, dest)
}

func (h handlers) ListXAttr(cancel <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	if isPast(in.NodeId) {
		return h.past.listXattr(cancel, in, dest)
	}
	return h.fileSystem.ListXAttr(cancel, in, dest)
}

func (h handlers) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.openDir(cancel, in, out)
	}
	return h.fileSystem.OpenDir(cancel, in, out)
}

func (h handlers) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.readDir(in, out)
	}
	return h.fileSystem.ReadDir(cancel, in, out)
}

func (h handlers) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.open(cancel, in, out)
	}
	if h.finders.has(in.Pid) {
		out.Fh, out.OpenFlags = findersHandle, fuse.FOPEN_KEEP_CACHE|fuse.FOPEN_NOFLUSH
		return fuse.OK
	}
	return h.fileSystem.Open(cancel, in, out)
}

func (h handlers) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	if isPast(in.NodeId) {
		return h.past.read(cancel, in, buf)
	}
	return h.fileSystem.Read(cancel, in, buf)
}

func (h handlers) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.lseek(cancel, in, out)
	}
	return h.fileSystem.Lseek(cancel, in, out)
}

// Nothing of the past changes, so there is nothing to save, and no writer for a lock to keep out.
// But a close or an fsync is a barrier like any other.

func (h handlers) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.barrier(cancel, &in.InHeader, metaclient.CloseReadOnly, &h.past.files.get(in.Fh&^pastBit).losses)
	}
	if in.Fh == findersHandle {
		return fuse.OK
	}
	return h.fileSystem.Flush(cancel, in)
}

func (h handlers) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.barrier(cancel, &in.InHeader, metaclient.Sync, &h.past.files.get(in.Fh&^pastBit).losses)
	}
	return h.fileSystem.Fsync(cancel, in)
}

func (h handlers) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if isPast(in.NodeId) {
		return h.past.barrier(cancel, &in.InHeader, metaclient.Sync, &h.past.streams.get(in.Fh&^pastBit).losses)
	}
	return h.fileSystem.FsyncDir(cancel, in)
}

func (h handlers) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if isPast(in.NodeId) {
		out.Lk = fuse.FileLock{Typ: unix.F_UNLCK}
		return fuse.OK
	}
	return h.fileSystem.GetLk(cancel, in, out)
}

func (h handlers) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if isPast(in.NodeId) {
		return lockPast(in)
	}
	return h.fileSystem.SetLk(cancel, in)
}

func (h handlers) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if isPast(in.NodeId) {
		return lockPast(in)
	}
	return h.fileSystem.SetLkw(cancel, in)
}

// lockPast refuses an exclusive flock, which would keep nobody out.
func lockPast(in *fuse.LkIn) fuse.Status {
	if in.Lk.Typ == unix.F_WRLCK {
		return fuse.EBADF
	}
	return fuse.OK
}

// The rest are changes. Those that need a file open for writing cannot come.

func (h handlers) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if h.finders.has(in.Pid) {
		h.fences.touched(in.NodeId)
		return fuse.EPERM
	}
	if isPast(in.NodeId) {
		return fuse.EROFS
	}
	return h.fileSystem.SetAttr(cancel, in, out)
}

func (h handlers) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if isPast(in.NodeId) {
		return fuse.EROFS
	}
	return h.fileSystem.SetXAttr(cancel, in, name, value)
}

func (h handlers) RemoveXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if isPast(in.NodeId) {
		return fuse.EROFS
	}
	return h.fileSystem.RemoveXAttr(cancel, in, name)
}

func (h handlers) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if isPast(in.NodeId) {
		return fuse.EROFS
	}
	return h.fileSystem.Mknod(cancel, in, name, out)
}

func (h handlers) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if isPast(in.NodeId) {
		return fuse.EROFS
	}
	return h.fileSystem.Mkdir(cancel, in, name, out)
}

func (h handlers) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if isPast(in.NodeId) {
		return fuse.EROFS
	}
	return h.fileSystem.Symlink(cancel, in, target, name, out)
}

func (h handlers) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if isPast(in.NodeId) {
		return fuse.EROFS
	}
	return h.fileSystem.Unlink(cancel, in, name)
}

func (h handlers) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if isPast(in.NodeId) {
		return fuse.EROFS
	}
	return h.fileSystem.Rmdir(cancel, in, name)
}

func (h handlers) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	if isPast(in.NodeId) || isPast(in.Newdir) {
		return fuse.EROFS
	}
	return h.fileSystem.Rename(cancel, in, from, to)
}

func (h handlers) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	if isPast(in.NodeId) || isPast(in.Oldnodeid) {
		return fuse.EXDEV
	}
	return h.fileSystem.Link(cancel, in, name, out)
}
