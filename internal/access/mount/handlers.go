package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// handlers translates the kernel's requests into calls on a vfs, and their results into replies. It decides nothing.
// Requests that name an open file or directory are in handles.go.
type handlers struct {
	fuse.RawFileSystem // refuses what is not implemented here

	fs                            *fileSystem
	live, past, snapshots, finder vfs
	files                         handleTable[file]
	streams                       handleTable[listing]
	unopenedFiles                 spareOpens[file]
	unopenedDirs                  spareOpens[listing]
}

func newHandlers(fs *fileSystem) *handlers {
	past := &past{fs: fs}
	snapshots := newSnapshots(fs)
	live := &live{fs, past, snapshots}
	return &handlers{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), fs: fs,
		live: withSnapshots{live}, past: past, snapshots: snapshots, finder: finderTree{live},
	}
}

func (h *handlers) String() string { return subtype }

// Admits implements device.Gate.
func (h *handlers) Admits(from fuse.Caller) bool { return h.fs.admits(from.Pid, from.Uid) }

// treeOf returns the tree that answers a caller about some nodes.
func (h *handlers) treeOf(pid uint32, node, other uint64) vfs {
	switch {
	case inSnapshot(node), inSnapshot(other), h.fs.frozen != nil:
		return h.snapshots
	case (node|other)&pastBit != 0:
		return h.past
	case h.fs.inodes.RoleOf(pid) == caller.Finder:
		return h.finder
	}
	return h.live
}

// begin starts a call, which must be ended.
func (h *handlers) begin(interrupted <-chan struct{}, in *fuse.InHeader, p patience) (*call, vfs) {
	tree := h.treeOf(in.Pid, in.NodeId, 0)
	from := origin{Uid: in.Uid, Gid: in.Gid, Pid: in.Pid}
	return h.fs.begin(&call{unique: in.Unique, nodeID: in.NodeId, ino: tree.subject(in.NodeId), from: from, patience: p, interrupted: interrupted}), tree
}

// status turns an error into what the kernel is told. An errno cannot say why a
// call failed, so the reason for a serious one is logged.
func (h *handlers) status(err error) fuse.Status {
	if own, ok := err.(errno); ok || err == nil {
		return fuse.Status(own)
	}
	status := fuse.Status(wire.ShownKind(err).Errno())
	callErrors.WithLabelValues(unix.ErrnoName(unix.Errno(status))).Inc()
	if status == fuse.EIO || errors.Is(err, wire.Lapse{}) {
		h.fs.log.Warn("a call failed", "error", err)
	}
	return status
}

func (h *handlers) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	c, tree := h.begin(cancel, in, untilCtrlC)
	defer c.end()
	c.cache.Heard()
	s, err := tree.lookup(c, name)
	return h.fs.submounts.spare(c, name, h.status(fillEntry(out, c, s, err)))
}

func (h *handlers) Forget(id, lookups uint64) { h.treeOf(0, id, 0).forget(id, lookups) }

func (h *handlers) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	c, tree := h.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	c.cache.Heard()
	s, err := tree.stat(c, in.Flags()&fuse.FUSE_GETATTR_FH != 0) // a program's fstat names no descriptor
	return h.status(fillAttrOut(out, c, s, err))
}

func (h *handlers) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	c, tree := h.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	change, err := attrChangeOf(in, h.fs.ids)
	if err != nil {
		return h.status(err)
	}
	if id, ok := in.GetFh(); ok {
		change.through = h.file(id)
	}
	s, err := tree.changes().setAttr(c, change)
	return h.status(fillAttrOut(out, c, s, err))
}

func (h *handlers) Access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	c, tree := h.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	return h.status(tree.access(c, in.Mask))
}

func (h *handlers) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	const block = 4096
	c, tree := h.begin(cancel, in, untilCtrlC)
	defer c.end()
	s, err := tree.space(c)
	*out = fuse.StatfsOut{
		Blocks: s.capacity / block, Bfree: s.free / block, Bavail: s.available / block, Files: s.files, Ffree: s.freeFiles,
		Bsize: block, Frsize: block, NameLen: wire.MaxName,
	}
	return h.status(err)
}

func (h *handlers) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	c, tree := h.begin(cancel, in, untilCtrlC)
	defer c.end()
	target, err := tree.readlink(c)
	return target, h.status(err)
}

func (h *handlers) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	c, tree := h.begin(cancel, in, untilCtrlC)
	defer c.end()
	c.cache.Heard()
	value, err := tree.getXattr(c, usualName(name), len(dest))
	return fit(dest, value, h.status(err))
}

func (h *handlers) ListXAttr(cancel <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	c, tree := h.begin(cancel, in, untilCtrlC)
	defer c.end()
	names, err := tree.listXattr(c)
	var list []byte
	for _, name := range names {
		list = append(append(list, name...), 0)
	}
	return fit(dest, list, h.status(err))
}

func fit(dest, value []byte, status fuse.Status) (uint32, fuse.Status) {
	switch {
	case !status.Ok():
		return 0, status
	case len(value) > len(dest):
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(copy(dest, value)), fuse.OK
}

// change runs a request that changes a node, and perhaps another.
func (h *handlers) change(cancel <-chan struct{}, in *fuse.InHeader, other uint64, do func(*call, changes) error) fuse.Status {
	c, _ := h.begin(cancel, in, untilKilled)
	defer c.end()
	return h.status(do(c, h.treeOf(in.Pid, in.NodeId, other).changes()))
}

func (h *handlers) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	set := &wire.SetXattr{
		Value:      append([]byte(nil), value...), // the kernel's buffer is reused, and an abandoned request may outlive this call
		MustCreate: in.Flags&unix.XATTR_CREATE != 0, MustReplace: in.Flags&unix.XATTR_REPLACE != 0,
	}
	return h.change(cancel, &in.InHeader, 0, func(c *call, tree changes) error { return tree.setXattr(c, name, set) })
}

func (h *handlers) RemoveXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return h.change(cancel, in, 0, func(c *call, tree changes) error { return tree.setXattr(c, name, &wire.SetXattr{Remove: true}) })
}

func (h *handlers) create(cancel <-chan struct{}, in *fuse.InHeader, name string, create *wire.Create, out *fuse.EntryOut) fuse.Status {
	return h.change(cancel, in, 0, func(c *call, tree changes) error {
		s, err := tree.create(c, name, create)
		return fillEntry(out, c, s, err)
	})
}

func (h *handlers) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return h.create(cancel, &in.InHeader, name, &wire.Create{Mode: unix.S_IFDIR | in.Mode&0o7777, Umask: in.Umask}, out)
}

func (h *handlers) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return h.create(cancel, &in.InHeader, name, &wire.Create{Mode: in.Mode, Umask: in.Umask, Rdev: in.Rdev}, out)
}

func (h *handlers) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return h.create(cancel, in, name, &wire.Create{Mode: unix.S_IFLNK | 0o777, Target: []byte(target)}, out)
}

func (h *handlers) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return h.change(cancel, &in.InHeader, in.Oldnodeid, func(c *call, tree changes) error {
		s, err := tree.link(c, in.Oldnodeid, name)
		return fillEntry(out, c, s, err)
	})
}

func (h *handlers) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return h.change(cancel, in, 0, func(c *call, tree changes) error { return tree.remove(c, name, false) })
}

func (h *handlers) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return h.change(cancel, in, 0, func(c *call, tree changes) error { return tree.remove(c, name, true) })
}

func (h *handlers) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	return h.change(cancel, &in.InHeader, in.Newdir, func(c *call, tree changes) error { return tree.rename(c, from, in.Newdir, to, in.Flags) })
}
