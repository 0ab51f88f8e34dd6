package mount

import (
	"cmp"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Lookup is one step of a path. The server checks the right to search.
func (fs *fileSystem) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	dir := fs.nodes.get(in.NodeId)
	defer c.beginLookup(name)()
	toLink := c.linkBehind(dir, name)
	sought := fs.retries.seeks(in.Pid, name) // now, since a failover can outlast the record of the try
	seen := sighting{dir: dir, name: name, removals: dir.removals.Load()}
	attr, stale, err := c.lookup(dir, name)
	if status := c.revalidateToLook(dir); !status.Ok() {
		return status
	}
	if (err == nil || errors.Is(err, wire.NotFound)) && (sought || fs.retries.seeks(in.Pid, name)) {
		if taken := c.lookUpAgain(dir, name, attr); taken != nil && err != nil {
			attr, stale, err = taken, false, nil
		}
	}
	if err == nil {
		err = fs.engine.AwaitSave(c, attr)
	}
	if err != nil {
		if errors.Is(err, wire.NotFound) {
			fs.sightings.add(c, seen)
		}
		return fs.dirStatus(err)
	}
	planted, err := c.checkFound(dir, attr)
	if err != nil {
		return fs.dirStatus(err)
	}
	n := c.rememberFound(seen, attr, stale)
	if n.paged.Load() && !n.cache.covers(attr.Size) { // the kernel may have made up pages beyond its end
		_ = c.catchUpToShow(n, attr, false) // whoever reads will meet the failure
	}
	out.NodeId = n.id
	fs.convertAttr(&out.Attr, c.showSafely(n, attr))
	if n.standIn.Load() { // the caller's own, or the kernel might refuse it in a sticky directory without asking
		out.Mode, out.Uid = standInKind(attr)|0o777, in.Uid
	}
	if made := n.takeMade(in.Pid); made != nil {
		made.Abandon()
	}
	n.plantedFor.set(in.Uid, planted)
	if attr.Mode&unix.S_IFMT == unix.S_IFREG {
		n.foundBy(name)
		dir.linked.note(name, n, attr)
	}
	if stale {
		fs.flagged.set(c, new(stalePath))
		c.noteFlaggedLookup(dir, name, attr)
	}
	n.stalePaths.set(c, c.step(dir, name, attr, stale, toLink))
	return fuse.OK
}

func (c *call) lookup(dir *node, name string) (found *wire.Attr, stale bool, err error) {
	op := &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: dir.ref(), Names: [][]byte{[]byte(name)}}}
	last := c.isLastTryToChange()
	reply, err := c.ask(dir, &wire.Request{Op: op})
	// If the answer proves wrong, a last try has no other left. And the kernel may end a rename
	// by itself, with success, so the mount would not be asked again.
	if reply.GetStale() && (last || c.systemCall().followsTwoPaths()) {
		reply, err = c.fs.router.DoBeforeChange(c, &wire.Request{Caller: c.caller(), Op: op})
	}
	return reply.GetAttr(), reply.GetStale(), err
}

// fillEntry hands the kernel one reference to an inode.
func (fs *fileSystem) fillEntry(out *fuse.EntryOut, dir *node, name string, a *wire.Attr, stale bool) *node {
	n := fs.remember(dir, name, a, stale)
	out.NodeId = n.id
	fs.fillAttr(&out.Attr, n, a)
	return n
}

func (fs *fileSystem) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, &in.InHeader, name, &wire.Create{Mode: unix.S_IFDIR | in.Mode&0o7777, Umask: in.Umask}, out)
}

func (fs *fileSystem) Mknod(cancel <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.Mode&unix.S_IFMT == unix.S_IFREG {
		return fs.makeRegular(cancel, in, name, out)
	}
	return fs.make(cancel, &in.InHeader, name, &wire.Create{Mode: in.Mode, Umask: in.Umask, Rdev: in.Rdev}, out)
}

func (fs *fileSystem) Symlink(cancel <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.make(cancel, in, name, &wire.Create{Mode: unix.S_IFLNK | 0o777, Target: []byte(target)}, out)
}

// make creates an inode without opening it.
func (fs *fileSystem) make(cancel <-chan struct{}, in *fuse.InHeader, name string, create *wire.Create, out *fuse.EntryOut) fuse.Status {
	c := fs.begin(cancel, in, untilKilled)
	defer c.end()
	dir := fs.nodes.get(in.NodeId)
	if status := c.revalidateToChange(dir); !status.Ok() {
		return status
	}
	create.Dir, create.Name, create.Exclusive = dir.ref(), []byte(name), true
	reply, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Create{Create: create}})
	if err == nil {
		c.noteCurrent(fs.fillEntry(out, dir, name, reply.Attr, false).ino)
	}
	return fs.dirStatus(err)
}

func (fs *fileSystem) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	file, dir := fs.nodes.get(in.Oldnodeid), fs.nodes.get(in.NodeId)
	if file.standIn.Load() {
		return c.findUsualNode()
	}
	if status := c.revalidateBothPaths(file, dir); !status.Ok() {
		return status
	}
	if err := cmp.Or(c.saveBeforeChange(file), file.failedWriter()); err != nil {
		return fs.status(err)
	}
	reply, err := c.askWithGroups(&wire.Request{Op: &wire.Request_Link{Link: &wire.Link{
		File: file.ref(), Dir: dir.ref(), Name: []byte(name),
	}}})
	if err == nil {
		n := fs.remember(dir, name, reply.Attr, false)
		out.NodeId = n.id
		fs.convertAttr(&out.Attr, c.impose(n, c.showSafely(n, reply.Attr)))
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
	defer c.end()
	dir := fs.nodes.get(in.NodeId)
	if status := c.revalidateToChange(dir); !status.Ok() {
		return status
	}
	if err := c.guardName(dir, string(remove.Name)); err != nil {
		return fs.dirStatus(err)
	}
	if err := c.refuseUnread(dir, string(remove.Name)); err != nil {
		return fs.dirStatus(err)
	}
	defer c.countLinks(dir, string(remove.Name))()
	defer dir.removals.Add(1)
	remove.Dir = dir.ref()
	var doomed *node
	if remove.Directory {
		doomed = c.doomedAt(dir, string(remove.Name))
	}
	return c.bury(doomed, c.takeName(doomed, dir, string(remove.Name), func(expect *wire.Expect) error {
		_, err := c.ask(dir, &wire.Request{Expect: expect, Op: &wire.Request_Remove{Remove: remove}})
		return err
	}))
}

func (fs *fileSystem) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	fromDir, toDir := fs.nodes.get(in.NodeId), fs.nodes.get(in.Newdir)
	exchange := in.Flags&unix.RENAME_EXCHANGE != 0
	var doomed *node
	if !exchange {
		doomed = c.doomedAt(toDir, to)
	}
	defer fromDir.removals.Add(1)
	defer toDir.removals.Add(1)
	if status := c.revalidateBothPaths(fromDir, toDir); !status.Ok() {
		return status
	}
	moves := []func(){fs.places.renaming(fromDir, toDir, from, to, exchange)}
	err := c.saveBeforeRename(fromDir, from, toDir, &moves)
	switch {
	case err != nil:
	case exchange:
		if err = c.saveBeforeRename(toDir, to, fromDir, &moves); err == nil {
			err = cmp.Or(c.checkReplacement(fromDir, from, toDir, to), c.checkReplacement(toDir, to, fromDir, from))
		}
	default:
		if err = c.guardName(toDir, to); err == nil && in.Flags&unix.RENAME_NOREPLACE == 0 {
			err = c.checkReplacement(fromDir, from, toDir, to)
		}
	}
	if err != nil {
		return fs.dirStatus(err)
	}
	if !exchange {
		defer c.countLinks(toDir, to, fromDir)()
	}
	rename := &wire.Rename{
		FromDir: fromDir.ref(), FromName: []byte(from),
		ToDir: toDir.ref(), ToName: []byte(to),
		NoReplace: in.Flags&unix.RENAME_NOREPLACE != 0,
		Exchange:  exchange,
	}
	err = c.takeName(doomed, toDir, to, func(expect *wire.Expect) error {
		_, err := c.askWithGroups(&wire.Request{Expect: expect, Op: &wire.Request_Rename{Rename: rename}})
		return err
	})
	if err == nil {
		for _, note := range moves {
			note()
		}
	}
	return c.bury(doomed, err)
}

func (fs *fileSystem) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	if n.standIn.Load() {
		return nil, c.findUsualNode()
	}
	if n.plantedFor.has(in.Uid) && !c.systemCall().readsLink() {
		return nil, fs.status(wire.AccessDenied)
	}
	c.follow(n)
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_ReadLink{ReadLink: &wire.ReadLink{File: n.ref()}}})
	return reply.GetData(), cmp.Or(c.revalidateToShow(n), fs.status(err))
}
