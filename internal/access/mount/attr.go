package mount

import (
	"cmp"
	"errors"
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// preferredTransfer is st_blksize, by which stdio and others size their
	// buffers. Every read and write is a trip to this process, so it is large.
	preferredTransfer = 128 << 10
	// statfsBlock is the unit in which space is reported.
	statfsBlock    = 4096
	nanosPerSecond = 1_000_000_000
)

// fillAttr describes an inode to the kernel, this mount's unsaved work included.
func (fs *fileSystem) fillAttr(out *fuse.Attr, n *node, a *wire.Attr) {
	fs.convertAttr(out, n.cache.show(fs.engine, a))
}

func (fs *fileSystem) convertAttr(out *fuse.Attr, a *wire.Attr) {
	*out = fuse.Attr{
		Ino:     fs.stIno(a.Ino),
		Size:    a.Size,
		Blocks:  (a.Stored + 511) / 512,
		Mode:    a.Mode,
		Nlink:   a.Nlink,
		Owner:   fuse.Owner{Uid: fs.ids.LocalUID(a.Uid), Gid: fs.ids.LocalGID(a.Gid)},
		Rdev:    a.Rdev,
		Blksize: preferredTransfer,
	}
	out.Atime, out.Atimensec = splitTime(a.Atime)
	out.Mtime, out.Mtimensec = splitTime(a.Mtime)
	out.Ctime, out.Ctimensec = splitTime(a.Ctime)
}

// splitTime gives a time as the kernel has it: signed seconds, rounded down.
func splitTime(t int64) (seconds uint64, nanos uint32) {
	s, ns := t/nanosPerSecond, t%nanosPerSecond
	if ns < 0 {
		s, ns = s-1, ns+nanosPerSecond
	}
	return uint64(s), uint32(ns)
}

// joinTime is the inverse of splitTime. It clamps to the years 1677 to 2262.
func joinTime(seconds uint64, nanos uint32) int64 {
	const limit = math.MaxInt64/nanosPerSecond - 1
	return min(max(int64(seconds), -limit), limit)*nanosPerSecond + int64(nanos)
}

func (fs *fileSystem) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	if n.standIn.Load() {
		return c.findUsualNode()
	}
	if status, own := c.answerOwnStat(n, &out.Attr); own {
		return status
	}
	// A read through the page cache asks this first, with its descriptor. A program's fstat names none.
	kernelAsks, question := in.Flags()&fuse.FUSE_GETATTR_FH != 0, files.SizeAndTimes
	if kernelAsks {
		question = files.SizeOnly
	}
	if expected := fs.engine.Unseen(n.ino); expected != nil {
		stat, err := fs.engine.Stat(c, expected, question)
		if err == nil {
			fs.convertAttr(&out.Attr, n.cache.asOf(stat, n.cache.show(fs.engine, expected)))
		}
		return fs.status(err)
	}
	reply, err := c.getAttr(n, false)
	if status := c.revalidateToShow(n); !status.Ok() {
		return status
	}
	var stat *wire.Attr
	if err == nil {
		stat, err = fs.engine.Stat(c, reply.Attr, question)
	}
	newest := reply.GetAttr()
	if !stat.GetUnsaved() { // it may be the answer to a save
		newest = stat
	}
	if err == nil {
		err = c.catchUpToShow(n, newest, kernelAsks)
	}
	if err == nil { // last, as a resize may have begun meanwhile; the kernel then keeps the newer size
		err = c.awaitResize(n)
	}
	switch {
	case errors.Is(err, wire.Gone):
		// A working directory or an open FIFO outlives its inode on the servers.
		fs.fillAttr(&out.Attr, n, n.attr.Load())
		out.Nlink = 0
	case err != nil:
		return fs.status(err)
	default:
		fs.convertAttr(&out.Attr, n.cache.asOf(stat, c.showSafely(n, newest)))
	}
	return fuse.OK
}

// asOf returns a stat's own answer, and not the one that has the writes made since, whose size and times
// may yet change. If the file has shrunk since, it returns the latter, for which the kernel has been prepared.
func (k *kernelCache) asOf(stat, now *wire.Attr) *wire.Attr {
	if stat.Size > now.Size {
		return now
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.toldLocked(stat.Size)
	return stat
}

// getAttr needs no permission beyond the node's handle signature, and so no groups.
func (c *call) getAttr(n *node, sites bool) (*wire.Reply, error) {
	reply, err := c.do(&wire.Request{
		Caller: c.callerWithoutGroups(),
		Op:     &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: n.ref(), Sites: sites}},
	})
	if err == nil {
		n.attr.Store(reply.Attr)
	}
	return reply, err
}

// SetAttr is chmod, chown, utimes and truncate.
func (fs *fileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	change, err := fs.attrChange(in)
	if err != nil {
		return fs.status(err)
	}
	update := files.AttrUpdate{Change: change}
	if size, ok := in.GetSize(); ok {
		update.Size = &size
	}
	var f *openFile
	if id, ok := in.GetFh(); ok {
		if f = fs.file(id); f != nil {
			update.Handle = f.Handle
		}
	}
	c := fs.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	if n.standIn.Load() {
		return c.findUsualNode()
	}
	beforeWrite := n.endsRemoval(in)
	if f != nil && change == nil && f.mayUndoWrite(c, in.Size) {
		return fs.status(f.answerUndo(c, in, out))
	}
	if beforeWrite {
		if err := c.guardCaller(); err != nil {
			return fs.status(err)
		}
	} else if update.Handle == nil {
		if status := c.revalidateToChange(n); !status.Ok() {
			return status
		}
	} else if err := f.guardWriter(c); err != nil {
		return fs.status(err)
	}
	if update.Size == nil {
		if attr := c.deferAttrs(n, change); attr != nil {
			fs.convertAttr(&out.Attr, c.impose(n, attr))
			return fuse.OK
		}
	}
	// While it truncates, the kernel writes no page back, and would keep this call waiting.
	if update.Size != nil {
		defer c.beginResize(n, false)()
		err = n.pages.Load().Save(c)
	} else {
		err = c.savePagesBeforeChange(n) // the engine sees to the written bytes
	}
	if err != nil {
		return fs.status(err)
	}
	attr, err := c.setAttr(n, update)
	if err == nil && f != nil && update.Size != nil && in.Valid&fuse.FATTR_KILL_SUIDGID != 0 && f.MayBeSetID() {
		err = f.clearSetID(c)
		attr = f.Attr()
	}
	if err == nil {
		if update.Size == nil { // or no page could be written back, and so none dropped
			attr = c.showSafely(n, attr)
		}
		fs.convertAttr(&out.Attr, c.impose(n, attr))
		n.cache.truncated(out.Size)
	} else if update.Size != nil {
		n.cache.spoil() // it may be saved all the same, and the kernel will keep its pages
	}
	return fs.status(err)
}

func (c *call) setAttr(n *node, update files.AttrUpdate) (*wire.Attr, error) {
	touched := func(*wire.Attr) {}
	if change := update.Change; change != nil && (change.Mtime != nil || change.MtimeNow) {
		touched = c.beginTouch(n)
	}
	if change := update.Change; change != nil && update.Size == nil && (change.Mode != nil || change.Uid != nil || change.Gid != nil) {
		update.ByName = c.changesByName(n)
	}
	attr, err := c.fs.engine.SetAttr(c, c.caller(), n.ref(), update)
	n.noteIfNameless(err)
	if err == nil {
		touched(attr)
	}
	return attr, err
}

// changesByName reports whether a change of attributes is to fail with ESTALE if the file has been replaced, which makes
// the kernel follow the path again. An open file is refused only once, as a path through /proc leads back to it.
func (c *call) changesByName(n *node) bool {
	return len(n.open.list()) == 0 || !n.nameless.Load() && c.systemCall().changesAttrsOfPath()
}

func (n *node) noteIfNameless(err error) {
	if errors.Is(err, wire.Gone) {
		n.nameless.Store(true)
	}
}

// deferAttrs leaves a change for the file's close, and returns the result, or else nil. The caller
// must have the file open. FUSE does not say which descriptor a call came through, so that is
// known only of the process that made the file, until any copy of its descriptor is closed.
func (c *call) deferAttrs(n *node, change *wire.AttrChange) *wire.Attr {
	open := n.open.list()
	if len(open) != 1 || n.pages.Load().MayHaveStores() || !c.isProcessOf(open[0].maker.Load()) || c.fs.engine.CheckLocks(n.ino) != nil {
		return nil
	}
	return open[0].DeferAttrs(c, c.callerWithoutGroups(), change)
}

// isProcessOf reports whether the caller is surely in the same process as a thread.
func (c *call) isProcessOf(thread uint32) bool {
	if thread == 0 || c.from.Pid == 0 || thread == c.from.Pid {
		return thread != 0 && c.from.Pid != 0
	}
	process := field(c.fs.threads.Status(thread), "Tgid")
	return process != "" && process == field(c.fs.threads.Status(c.from.Pid), "Tgid")
}

// attrChange returns all that the request changes but the size, or nil for a
// plain truncation.
func (fs *fileSystem) attrChange(in *fuse.SetAttrIn) (*wire.AttrChange, error) {
	has := func(bits uint32) bool { return in.Valid&bits != 0 }
	setsMtime := has(fuse.FATTR_MTIME) && !has(fuse.FATTR_MTIME_NOW)
	if has(fuse.FATTR_SIZE) && !setsMtime && !has(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID|fuse.FATTR_ATIME) {
		return nil, nil
	}
	change := &wire.AttrChange{AtimeNow: has(fuse.FATTR_ATIME_NOW), MtimeNow: has(fuse.FATTR_MTIME_NOW)}
	if mode, ok := in.GetMode(); ok {
		change.Mode = &mode
	}
	if has(fuse.FATTR_ATIME) && !change.AtimeNow {
		change.Atime = new(joinTime(in.Atime, in.Atimensec))
	}
	if setsMtime {
		change.Mtime = new(joinTime(in.Mtime, in.Mtimensec))
	}
	if local, ok := in.GetUID(); ok {
		uid, err := fs.ids.GridUID(local)
		if err != nil {
			return nil, err
		}
		change.Uid = &uid
	}
	if local, ok := in.GetGID(); ok {
		gid, err := fs.ids.GridGID(local)
		if err != nil {
			return nil, err
		}
		change.Gid = &gid
	}
	return change, nil
}

// Access is access(2), and the check before a chdir.
func (fs *fileSystem) Access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	c := fs.begin(cancel, &in.InHeader, untilCtrlC)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	var err error
	if in.Mask != fuse.F_OK { // the look-up has just found it
		_, err = c.ask(n, &wire.Request{Op: &wire.Request_Access{Access: &wire.Access{File: n.ref(), Mask: in.Mask}}})
	}
	return cmp.Or(c.revalidateToShow(n), fs.status(err))
}

// StatFs reports room for files, each of which needs two copies.
func (fs *fileSystem) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	stores, err := fs.engine.Stores(c)
	if err != nil {
		return fs.status(err)
	}
	capacity, free := room(stores, fs.router.Sites())
	*out = fuse.StatfsOut{
		Blocks: capacity / statfsBlock, Bfree: free / statfsBlock, Bavail: free / statfsBlock,
		Bsize: statfsBlock, Frsize: statfsBlock, NameLen: wire.MaxName,
	}
	c.showProject(fs.nodes.get(in.NodeId), out)
	return fuse.OK
}

// room is that of the smaller site or, with one site in use, half of that site's.
func room(stores []*wire.StoreInfo, sites wire.Sites) (capacity, free uint64) {
	var capacities, frees [2]uint64
	for _, store := range stores {
		if store.State == wire.StoreInfo_GONE || store.Site > 1 || !sites.Has(int(store.Site)) {
			continue
		}
		capacities[store.Site] += store.Capacity
		if store.State == wire.StoreInfo_UP && !store.Full {
			frees[store.Site] += store.Free
		}
	}
	if sites == wire.BothSites {
		return min(capacities[0], capacities[1]), min(frees[0], frees[1])
	}
	return (capacities[0] + capacities[1]) / 2, (frees[0] + frees[1]) / 2
}
