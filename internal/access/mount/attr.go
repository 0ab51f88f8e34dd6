package mount

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// live is the tree as it is now. Its changes are in liveChanges.
type live struct {
	fs *fileSystem
	// These are found inside it.
	past      *past
	snapshots *snapshots
}

// liveChanges is the half of live that changes something.
type liveChanges struct{ fs *fileSystem }

func (l *live) changes() changes           { return liveChanges{l.fs} }
func (l *live) subject(node uint64) uint64 { return l.fs.nodes.InoOf(node) }

func (l *live) stat(c *call, kernelAsks bool) (stat, error) {
	defer l.fs.untold.hold(c)()
	l.fs.names.awaitSlowSave(c)
	n := c.node()
	k := c.inKernel(n)
	defer k.BeginStat(kernelAsks).End()
	c.persistIfMaking(n)
	chains := c.chains(n)
	if chains {
		if err := c.passGate(n); err != nil {
			return stat{}, err
		}
	}
	a, err := l.describe(c, n, kernelAsks)
	switch {
	// A working directory or an open FIFO outlives its inode on the servers. Of a file that could not be made, the OPEN is to say why.
	case errors.Is(err, errRemoved), err != nil && c.failedToMake(n):
		s := l.fs.statOf(n, k.Show(nil, n.Attr.Load()))
		s.links = 0
		return s, nil
	case err != nil:
		return stat{}, err
	case chains:
		return c.lendAttrs(n, l.fs.statOf(n, a)), nil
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
		return toChild(k.AnswerStatter())
	}
	question := files.SizeAndTimes
	if kernelAsks || fs.kernelJudges && (n.IsDir() || n.kernel.IsOpen()) && c.systemCall().ShowsNoStat() {
		question = files.SizeOnly
	}
	if question == files.SizeAndTimes {
		k.BeforeTimes()
	}
	if expected := fs.engine.Unseen(n.Ino); expected != nil {
		answer, err := fs.engine.Stat(c, expected, question)
		if err != nil {
			return nil, err
		}
		return k.Show(answer, expected), nil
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
		answer, err = k.Described(answer, newest, kernelAsks)
	}
	if errors.Is(err, wire.Gone) {
		return nil, errRemoved
	}
	return answer, err
}

// toChild is for the answer to one of the mount's own children.
func toChild(a *wire.Attr, err error) (*wire.Attr, error) {
	if err == kernelcache.ErrUnwanted {
		return nil, errno(unix.EAGAIN)
	}
	return a, err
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
		a, err := toChild(k.AnswerToucher())
		if err != nil {
			return stat{}, err
		}
		return l.fs.statOf(n, a), nil
	}
	f, _ := change.through.(*openFile)
	var err error
	switch beforeWrite := k.EndsRemoval(change.empty); {
	case f != nil && change.Change == nil && f.mayUndoWrite(c, *change.Size):
		if err := f.answerUndo(c, change); err != nil {
			return stat{}, err
		}
		return l.fs.statOf(n, k.Resized(f.Attr())), nil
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
		return l.fs.statOf(n, k.Impose(attr)), nil
	}
	if err := l.savePagesBeforeChange(c, n); err != nil { // the engine sees to the written bytes
		return stat{}, err
	}
	attr, err := l.sendAttrs(c, n, change.AttrUpdate)
	if err != nil {
		return stat{}, err
	}
	return l.fs.statOf(n, k.Changed(attr)), nil
}

func (l liveChanges) truncate(c *call, f *openFile, change attrChange) (stat, error) {
	n := c.node()
	attr, err := c.inKernel(n).Truncate(func() (*wire.Attr, error) {
		if f == nil {
			change.Under = l.fs.locks.heldOver(c)
		}
		attr, err := l.sendAttrs(c, n, change.AttrUpdate)
		if err == nil && f != nil && change.clearsSetID && f.MayBeSetID() {
			err = f.clearSetID(c)
			attr = f.Attr()
		}
		return attr, err
	})
	if err != nil {
		return stat{}, err
	}
	return l.fs.statOf(n, attr), nil
}

func (l liveChanges) sendAttrs(c *call, n *node, update files.AttrUpdate) (*wire.Attr, error) {
	touched := func(*wire.Attr) {}
	if change := update.Change; change != nil && (change.Mtime != nil || change.MtimeNow) {
		touched = c.fs.doubts.beginTouch(c, n)
	}
	var attr *wire.Attr
	send := func(file *wire.Ref, byName bool, last *wire.LastName) (err error) {
		update.ByName, update.LastName, update.Watching = byName, last, n.watchParent()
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
	open := n.opens()
	if len(open) != 1 || n.kernel.MayHaveStores() || !c.thread().IsInProcessOf(open[0].maker.Load()) || c.fs.engine.CheckLocks(n.Ino) != nil {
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
