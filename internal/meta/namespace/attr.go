package namespace

import (
	"math"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *call) getAttr(op *wire.GetAttr) error {
	n, err := c.load(op.GetFile())
	if err != nil {
		return err
	}
	if n.isDir() {
		if err := c.seeEntries(n); err != nil {
			return err
		}
	}
	if op.Sites && c.readsPinned(n) {
		layout, err := c.pinnedLayout(n, 0)
		if err != nil {
			return err
		}
		c.reply.Layout = &wire.Layout{Sites: layout.Sites}
	} else if op.Sites {
		sites, err := catalog.Sites(c.r, c.env.Env, n.ino, n.contents)
		if err != nil {
			return err
		}
		c.reply.Layout = &wire.Layout{Sites: uint32(c.markOf(n, sites))}
	}
	c.reply.Attr, err = c.attr(n, c.r.Get)
	return err
}

func (c *call) access(op *wire.Access) error {
	n, err := c.load(op.GetFile())
	if err != nil {
		return err
	}
	if op.Mask > 7 {
		return wire.Invalid
	}
	if op.NewOwner != nil {
		maker := c.chargeIn(n)
		if err := c.mayChangeAttr(&inode{uid: maker.UID, gid: maker.GID}, op.NewOwner, true); err != nil {
			return err
		}
	}
	// Only the top is asked about its freeze, since nothing recalls the answers about what is below it.
	if rights(op.Mask)&mayWrite != 0 && n.freezes.frozenAs != 0 {
		return errImmutable
	}
	return c.require(n, rights(op.Mask))
}

func (c *call) readLink(op *wire.ReadLink) error {
	n, err := c.load(op.GetFile())
	if err != nil {
		return err
	}
	if n.kind() != typeSymlink {
		return wire.Invalid
	}
	c.reply.Data = n.target
	return nil
}

func (c *call) setAttr(op *wire.SetAttr) (result, error) {
	n, err := c.loadToChange(op.GetFile(), op.GetByName(), op.GetLastName())
	if err != nil {
		return result{}, err
	}
	if op.Keep != nil {
		return result{file: n, show: showAttr}, c.keepDigests(n, op.Keep)
	}
	change := op.Change
	if op.ClearSetId {
		mode := c.unprivileged(n)
		if mode == n.mode {
			return result{file: n, show: showAttr}, nil
		}
		change = &wire.AttrChange{Mode: new(mode & permMask)}
	}
	if change == nil {
		change = new(wire.AttrChange) // as chown(-1, -1), which sets only the ctime
	}
	if err := c.mayChangeAttr(n, change, c.permits(n, mayWrite)); err != nil {
		return result{}, err
	}
	if op.WasMode != nil && *op.WasMode != n.mode {
		return result{}, wire.Changed
	}
	if n.kind() == typeFile && undoneBySave(change) {
		if err := c.recallWriters(n, change); err != nil {
			return result{}, err
		}
	}
	if err := c.changeAttr(n, change); err != nil {
		return result{}, err
	}
	n.store(c.tx)
	return result{file: n, show: showAttr}, nil
}

// mayChangeAttr holds the rules of chown, chmod and utimes.
func (c *call) mayChangeAttr(n *inode, change *wire.AttrChange, writable bool) error {
	if change == nil {
		return nil
	}
	switch {
	case change.GetUid() == math.MaxUint32 || change.GetGid() == math.MaxUint32:
		return wire.Invalid
	case change.Mode != nil && n.kind() == typeSymlink:
		return wire.NotSupported
	case c.who.Root():
		return nil
	case change.Uid != nil && *change.Uid != n.uid,
		change.Gid != nil && *change.Gid != n.gid && !c.inGroup(*change.Gid):
		return wire.NotPermitted
	case c.owns(n):
		return nil
	case change.Uid != nil, change.Gid != nil, change.Atime != nil, change.Mtime != nil,
		change.AtimeNow && !change.MtimeNow:
		return wire.NotPermitted
	}
	// What is left for others is what they could bring about by writing. Before a
	// write, the kernel clears setuid with a chmod in the writer's name.
	if change.Mode != nil {
		mode := n.kind() | *change.Mode&permMask
		cleared := mode != n.mode && mode|n.mode&(setuid|setgid) == n.mode && mode&setuid == 0
		if !writable || n.kind() != typeFile || !cleared {
			return wire.NotPermitted
		}
	}
	switch {
	case writable || !change.MtimeNow:
		return nil
	case change.AtimeNow:
		return wire.AccessDenied
	}
	return wire.NotPermitted
}

// changeAttr makes a change that mayChangeAttr has allowed.
func (c *call) changeAttr(n *inode, change *wire.AttrChange) error {
	if !c.owns(n) && change.Mode == nil && !change.MtimeNow {
		return nil // an empty change, which must not let a stranger move the ctime
	}
	if err := c.touch(n); err != nil {
		return err
	}
	if (change.Uid != nil || change.Gid != nil) && !n.isDir() {
		n.mode = c.unprivileged(n)
		if err := c.dropCapability(n); err != nil {
			return err
		}
	}
	if change.Uid != nil && *change.Uid != n.uid {
		n.uid, n.choice = *change.Uid, 0 // the new owner has chosen nothing
	}
	if change.Gid != nil {
		n.gid = *change.Gid
	}
	if change.Mode != nil {
		mode := n.kind() | *change.Mode&permMask
		if !c.owns(n) {
			mode &= n.mode // the save that came with it may have cleared more
		}
		c.setMode(n, mode)
		n.access = n.access.WithMode(n.mode)
	}
	if n.atime = c.chooseTime(n.atime, change.Atime, change.AtimeNow); change.Atime != nil || change.AtimeNow {
		c.noteAtimeSet(n)
	}
	n.mtime = c.chooseTime(n.mtime, change.Mtime, change.MtimeNow)
	return c.noteAttrs(n, change.Mtime != nil || change.MtimeNow)
}

func (c *call) setMode(n *inode, mode uint32) {
	n.mode = mode
	if mode&setgid != 0 && !c.keepsSetgid(n.gid) {
		n.mode &^= setgid
	}
}

func (c *call) chooseTime(old int64, given *int64, now bool) int64 {
	switch {
	case now:
		return c.now
	case given != nil:
		return *given
	}
	return old
}
