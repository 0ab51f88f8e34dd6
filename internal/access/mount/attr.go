package mount

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// live is the tree as it is now. Its changes are in liveChanges.
type live struct {
	fs   *fileSystem
	past *past // which is found inside it
}

// liveChanges is the half of live that changes something.
type liveChanges struct{ fs *fileSystem }

func (l *live) changes() changes           { return liveChanges{l.fs} }
func (l *live) subject(node uint64) uint64 { return l.fs.nodes.InoOf(node) }

func (l *live) stat(c *call, kernelAsks bool) (stat, error) {
	defer l.fs.untold.hold(c)()
	l.fs.names.awaitSlowSave(c)
	n := c.node()
	if l.fs.inodes.RoleOf(c.from.Pid) == caller.Asker {
		n.askers.Add(1)
		defer n.askers.Add(-1)
	}
	c.persistIfMaking(n)
	if !n.open.empty() && (kernelAsks || n.cache.Paged()) {
		defer c.inKernel(n).noteReader()
	}
	a, err := l.describe(c, n, kernelAsks)
	switch {
	// A working directory or an open FIFO outlives its inode on the servers. Of a file that could not be made, the OPEN is to say why.
	case errors.Is(err, errRemoved), err != nil && c.failedToMake(n):
		s := l.fs.statOf(n, c.inKernel(n).show(n.Attr.Load()))
		s.links = 0
		return s, nil
	case err != nil:
		return stat{}, err
	}
	return l.fs.statOf(n, a), nil
}

var errRemoved = errors.New("the inode is gone")

func (l *live) describe(c *call, n *node, kernelAsks bool) (*wire.Attr, error) {
	fs, k := l.fs, c.inKernel(n)
	if err := fs.names.refuseStandIn(c, n); err != nil {
		return nil, err
	}
	if fs.inodes.RoleOf(c.from.Pid) == caller.Statter {
		return k.answerStatter(false)
	}
	question := files.SizeAndTimes
	if kernelAsks || fs.kernelJudges && (n.IsDir() || !n.open.empty()) && c.systemCall().ShowsNoStat() {
		question = files.SizeOnly
	}
	if question == files.SizeAndTimes && n.pages.Load().MayHaveStores() && n.Attr.Load().Stored == 0 && fs.inodes.RoleOf(c.from.Pid) == caller.Program {
		_ = k.settlePages(caller.Unlocked) // or the first read would, and change the file under its reader. The stores' maker hears of a failure
	}
	if expected := fs.engine.Unseen(n.Ino); expected != nil {
		answer, err := fs.engine.Stat(c, expected, question)
		if err != nil {
			return nil, err
		}
		return k.showAsOf(answer, expected), nil
	}
	reply, err := c.getAttrFor(n, question)
	// A question about the flag tells of a changed path by its answer, and any other getxattr checks for itself.
	if err := fs.paths.revalidateToShow(c, n); err != nil && (err == errParentChanged || !c.systemCall().GetsXattrOfPath()) {
		return nil, err
	}
	if reply.GetStale() {
		n.noteStaleStat()
	}
	var answer *wire.Attr
	if err == nil {
		answer, err = fs.engine.Stat(c, reply.Attr, question)
	}
	newest := reply.GetAttr()
	if !answer.GetUnsaved() { // it may be the answer to a save
		newest = answer
	}
	if err == nil {
		err = k.catchUpToShow(newest, kernelAsks)
	}
	if err == nil && !kernelAsks {
		err = k.settleRights(newest)
	}
	if err == nil { // last, as a resize may have begun meanwhile; the kernel then keeps the newer size
		err = k.awaitResize()
	}
	switch {
	case errors.Is(err, wire.Gone):
		return nil, errRemoved
	case err != nil:
		return nil, err
	}
	return k.showAsOf(answer, newest), nil
}

// getAttrFor leaves out a directory's times unless they are wanted. They rest on its entries, so the question would end any hold on those.
func (c *call) getAttrFor(n *node, question files.Question) (*wire.Reply, error) {
	if question == files.SizeOnly && n.IsDir() {
		itself := &wire.Lookup{Dir: n.ref(), Names: [][]byte{[]byte(".")}}
		if reply, err := c.ask(n, &wire.Request{Op: &wire.Request_Lookup{Lookup: itself}}); !errors.Is(err, wire.AccessDenied) {
			return reply, err
		}
	}
	reply, err := c.getAttr(n, false)
	if question == files.SizeOnly && errors.Is(err, metaclient.ErrUnknownWhileStale) && c.systemCall().ShowsNoStat() && n.stalePaths.of(c.from.Pid) == nil {
		// The site was cut off since the look-up, and may have an older file of that name. The open would say the same.
		return nil, c.fs.names.lookError(c, errPathChanged)
	}
	return reply, err
}

// getAttr needs no permission beyond the node's handle signature, and so no groups.
func (c *call) getAttr(n *node, sites bool) (*wire.Reply, error) {
	reply, err := c.do(&wire.Request{
		Caller: c.callerWithoutGroups(),
		Op:     &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: n.ref(), Sites: sites}},
	})
	if err == nil {
		n.Attr.Store(reply.Attr)
	}
	return reply, err
}

func (l liveChanges) setAttr(c *call, change attrChange) (stat, error) {
	n, k := c.node(), c.inKernel(c.node())
	if err := l.fs.names.refuseStandIn(c, n); err != nil {
		return stat{}, err
	}
	if l.fs.inodes.RoleOf(c.from.Pid) == caller.Statter {
		a, err := k.answerToucher()
		if err != nil {
			return stat{}, err
		}
		return l.fs.statOf(n, a), nil
	}
	f, _ := change.through.(*openFile)
	var err error
	switch beforeWrite := n.endsRemoval(change); {
	case f != nil && change.Change == nil && f.mayUndoWrite(c, *change.Size):
		if err := f.answerUndo(c, change); err != nil {
			return stat{}, err
		}
		return k.truncated(f.Attr()), nil
	case beforeWrite:
		err = c.fs.locks.guardCaller(c)
	case f == nil:
		err = c.fs.paths.revalidateToChange(c, n)
	default:
		err = f.guardWriter(c)
	}
	if err != nil {
		return stat{}, err
	}
	if f != nil {
		change.Handle = f.Handle
	}
	if change.Size != nil {
		return l.truncate(c, f, change)
	}
	if attr := l.deferAttrs(c, n, change.Change); attr != nil {
		return l.fs.statOf(n, k.impose(attr)), nil
	}
	if err := l.savePagesBeforeChange(c, n); err != nil { // the engine sees to the written bytes
		return stat{}, err
	}
	attr, err := l.sendAttrs(c, n, change.AttrUpdate)
	if err != nil {
		return stat{}, err
	}
	k.growToShow(attr)
	return k.truncated(k.show(attr)), nil
}

// truncate drops no page. While the kernel truncates it writes none back, and would keep this call waiting.
func (l liveChanges) truncate(c *call, f *openFile, change attrChange) (stat, error) {
	n, k := c.node(), c.inKernel(c.node())
	defer k.beginResize(true)()
	if err := n.pages.Load().SaveBeforeResize(c); err != nil {
		return stat{}, err
	}
	if f == nil {
		change.Under = l.fs.locks.heldOver(c)
	}
	attr, err := l.sendAttrs(c, n, change.AttrUpdate)
	if err == nil && f != nil && change.clearsSetID && f.MayBeSetID() {
		err = f.clearSetID(c)
		attr = f.Attr()
	}
	if err != nil {
		n.cache.Spoil() // the truncation may be saved all the same, and the kernel will keep its pages
		return stat{}, err
	}
	return k.truncated(attr), nil
}

// truncated ends a change of attributes, whose size the kernel is sure to take.
func (k kernelInode) truncated(a *wire.Attr) stat {
	a = k.impose(a)
	k.n.cache.Truncated(a.Size)
	return k.c.fs.statOf(k.n, a)
}

func (l liveChanges) sendAttrs(c *call, n *node, update files.AttrUpdate) (*wire.Attr, error) {
	touched := func(*wire.Attr) {}
	if change := update.Change; change != nil && (change.Mtime != nil || change.MtimeNow) {
		touched = c.fs.doubts.beginTouch(c, n)
	}
	var attr *wire.Attr
	send := func(file *wire.Ref, byName bool, last *wire.LastName) (err error) {
		update.ByName, update.LastName = byName, last
		if attr, err = l.fs.engine.SetAttr(c, c.caller(), file, update); err == nil && file.Ino == n.Ino {
			touched(attr)
		} else if err == nil {
			attr = n.Attr.Load()
		}
		return err
	}
	var err error
	if change := update.Change; change != nil && update.Size == nil && (change.Mode != nil || change.Uid != nil || change.Gid != nil) {
		err = l.fs.names.changeByName(c, n, send)
	} else {
		err = send(n.ref(), false, nil)
	}
	return attr, err
}

// deferAttrs leaves a change for the file's close, and returns the result, or else nil. The caller
// must have the file open. FUSE does not say which descriptor a call came through, so that is
// known only of the process that made the file, until any copy of its descriptor is closed.
func (l liveChanges) deferAttrs(c *call, n *node, change *wire.AttrChange) *wire.Attr {
	open := n.open.list()
	if len(open) != 1 || n.pages.Load().MayHaveStores() || !c.thread().IsInProcessOf(open[0].maker.Load()) || c.fs.engine.CheckLocks(n.Ino) != nil {
		return nil
	}
	return open[0].DeferAttrs(c, c.callerWithoutGroups(), change)
}

// access is access(2), and the check before a chdir.
func (l *live) access(c *call, mask uint32) (err error) {
	n := c.node()
	if mask != unix.F_OK { // the look-up has just found it
		_, err = c.ask(n, &wire.Request{Op: &wire.Request_Access{Access: &wire.Access{File: n.ref(), Mask: mask}}})
	}
	return cmp.Or(c.fs.paths.revalidateToShow(c, n), err)
}
