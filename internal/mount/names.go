package mount

import (
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/wire"
)

// Lookup is one step of a path. The server checks the right to search.
func (fs *fileSystem) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	dir, changes := fs.nodes.get(in.NodeId), fs.changes.now()

	stale, toLink := false, c.linkBehind(dir, name)
	attr, scanned, err := fs.scans.of(in.Pid).lookup(c, dir, name)
	if err == nil && !scanned {
		attr, stale, err = c.lookup(dir, name)
	}
	if err == nil {
		err = c.guardSpecialFile(attr)
	}
	if err != nil {
		return fs.dirStatus(err)
	}
	// A directory's times may lag in a look-up, so stat must ask again.
	if scanned || attr.Mode&unix.S_IFMT != unix.S_IFDIR {
		fs.recent.put(in.Pid, attr, changes)
	}
	if n := fs.fillEntry(out, dir, name, attr); !scanned { // a scan leads to no open or change
		n.trails.set(c.thread(), c.step(dir, name, attr, stale, toLink))
	}
	return fuse.OK
}

func (c *call) lookup(dir *node, name string) (found *wire.Attr, stale bool, err error) {
	if err := c.fs.engine.SyncName(c, dir.ino, name); err != nil {
		return nil, false, err
	}
	var reply *wire.Reply
	err = c.asCaller(dir, func(caller *wire.Caller) (err error) {
		early := earlyOpen{caller: caller, asked: time.Now(), changes: c.fs.changes.now()}
		op := &wire.Lookup{Dir: dir.ref(), Names: [][]byte{[]byte(name)}, Open: c.fs.foresight.expectsOpen(c.from.Pid)}
		if reply, err = c.fs.router.Step(c, caller, op); op.Open && reply.GetGrant() != nil {
			early.reply, early.came = reply, time.Now()
			c.fs.foresight.put(c.from.Pid, early)
		}
		return err
	})
	if errors.Is(err, wire.NotFound) && c.fs.rematches.has(c.from.Pid) {
		if taken := c.reserve(dir, name); taken != nil {
			return taken, false, nil
		}
		reply = nil // so that the creation is committed before it is answered
	}
	c.noteVacancy(dir, name, reply)
	return reply.GetAttr(), reply.GetStale(), err
}

// guardSpecialFile checks the permission to open a FIFO or a socket. The kernel
// opens those by itself and checks nothing, so the look-up is the only chance.
func (c *call) guardSpecialFile(a *wire.Attr) error {
	kind := a.Mode & unix.S_IFMT
	if kind != unix.S_IFIFO && kind != unix.S_IFSOCK || !c.fs.seeSyscall {
		return nil
	}
	mask := c.systemCall().needs()
	if mask == 0 {
		return nil
	}
	_, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Access{Access: &wire.Access{File: a.Ref(), Mask: mask}}})
	return err
}

// fillEntry hands the kernel one reference to an inode.
func (fs *fileSystem) fillEntry(out *fuse.EntryOut, dir *node, name string, a *wire.Attr) *node {
	n := fs.remember(dir, name, a)
	out.NodeId = n.id
	fs.fillAttr(&out.Attr, a)
	return n
}

func (fs *fileSystem) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, &in.InHeader, name, &wire.Create{Mode: unix.S_IFDIR | in.Mode&0o7777, Umask: in.Umask}, out)
}

func (fs *fileSystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, &in.InHeader, name, &wire.Create{Mode: in.Mode, Umask: in.Umask, Rdev: in.Rdev}, out)
}

func (fs *fileSystem) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, in, name, &wire.Create{Mode: unix.S_IFLNK | 0o777, Target: []byte(target)}, out)
}

// make creates an inode without opening it.
func (fs *fileSystem) make(cancel <-chan struct{}, in *fuse.InHeader, name string, create *wire.Create, out *fuse.EntryOut) fuse.Status {
	c := fs.begin(cancel, in, untilKilled)
	defer c.endChange()
	dir := fs.nodes.get(in.NodeId)
	if status := c.retraceToChange(dir); !status.Ok() {
		return status
	}
	create.Dir, create.Name, create.Exclusive = dir.ref(), []byte(name), true
	reply, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Create{Create: create}})
	if err == nil {
		fs.fillEntry(out, dir, name, reply.Attr)
	}
	return fs.dirStatus(err)
}

func (fs *fileSystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.endRenaming()
	file, dir := fs.nodes.get(in.Oldnodeid), fs.nodes.get(in.NodeId)
	if status := c.retraceToChange(file, dir); !status.Ok() {
		return status
	}
	reply, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Link{Link: &wire.Link{
		File: file.ref(), Dir: dir.ref(), Name: []byte(name),
	}}})
	if err == nil {
		fs.fillEntry(out, dir, name, reply.Attr)
	}
	return fs.dirStatus(err)
}

func (fs *fileSystem) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return fs.remove(cancel, in, &wire.Remove{Name: []byte(name)})
}

func (fs *fileSystem) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return fs.remove(cancel, in, &wire.Remove{Name: []byte(name), Directory: true})
}

func (fs *fileSystem) remove(cancel <-chan struct{}, in *fuse.InHeader, remove *wire.Remove) fuse.Status {
	c := fs.begin(cancel, in, untilKilled)
	defer c.endRenaming()
	dir := fs.nodes.get(in.NodeId)
	if status := c.retraceToChange(dir); !status.Ok() {
		return status
	}
	remove.Dir = dir.ref()
	_, err := c.ask(dir, &wire.Request{Op: &wire.Request_Remove{Remove: remove}})
	return fs.dirStatus(err)
}

func (fs *fileSystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.endRenaming()
	fromDir, toDir := fs.nodes.get(in.NodeId), fs.nodes.get(in.Newdir)
	if status := c.retraceToChange(fromDir, toDir); !status.Ok() {
		return status
	}
	moved := fs.places.renaming(place{in.NodeId, from}, place{in.Newdir, to}, in.Flags&unix.RENAME_EXCHANGE != 0)
	_, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Rename{Rename: &wire.Rename{
		FromDir: fromDir.ref(), FromName: []byte(from),
		ToDir: toDir.ref(), ToName: []byte(to),
		NoReplace: in.Flags&unix.RENAME_NOREPLACE != 0,
		Exchange:  in.Flags&unix.RENAME_EXCHANGE != 0,
	}}})
	if err == nil {
		moved()
	}
	return fs.dirStatus(err)
}

func (fs *fileSystem) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	c.follow(n)
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_ReadLink{ReadLink: &wire.ReadLink{File: n.ref()}}})
	return reply.GetData(), fs.status(err)
}
