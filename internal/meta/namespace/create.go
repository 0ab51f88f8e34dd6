package namespace

import (
	"bytes"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *call) create(op *wire.Create) (result, error) {
	if len(op.GetMultipart()) > 0 {
		return c.beginMultipart(op)
	} else if op.GetRestores() != nil {
		return c.restoreCopy(op)
	}
	p, err := c.find(op.GetDir(), op.GetName())
	if err != nil {
		return result{}, err
	}
	kind := op.Mode & typeMask
	if kind == 0 {
		kind = typeFile
	}
	switch {
	case p.file == nil:
		err = c.require(p.dir, mayWrite|mayExec)
	case op.Replace != wire.Create_NEVER:
		err = c.mayReplace(p, kind, op.Replace)
	case op.Exclusive || kind != typeFile:
		err = wire.Exists
	default:
		return c.createExisting(p.file, op)
	}
	if err != nil {
		return result{}, err
	}
	n, err := c.newInode(p.dir, kind, op)
	if err != nil {
		return result{}, err
	}
	if p.file != nil {
		if err := c.replace(p, n, op); err != nil {
			return result{}, err
		}
	}
	if err := c.attach(n, p.dir, p.name); err != nil {
		return result{}, err
	}
	// Whoever makes a file may open it for anything, whatever its mode.
	res := result{n, showAttr | showCreated, rightsOf(op.Read, op.Write)}
	if kind == typeFile {
		res.show |= showLayout | showGrant
		if res.rights == 0 {
			res.rights = mayRead | mayWrite
		}
	}
	if n.isDir() && c.behind && c.surelyPermits(n, mayRead) {
		res.show, res.rights = res.show|showGrant, mayRead // for the holder to answer opens with
	}
	if op.Save != nil {
		if err := c.applySave(n, op.Save, true, c.who.Root()); err != nil {
			return result{}, err
		}
	}
	if err := c.setFirstAttrs(n, op.Change); err != nil {
		return result{}, err
	}
	if err := c.setFirstXattrs(n, op.Xattrs); err != nil {
		return result{}, err
	}
	if err := c.addDigests(n, op.Digests); err != nil {
		return result{}, err
	}
	if op.RangeLease != 0 && kind == typeFile {
		if err := c.leaseNewFile(n, op.RangeLease); err != nil {
			return result{}, err
		}
	}
	if op.Save == nil || op.Change != nil || len(op.Xattrs)+len(op.Digests) > 0 { // or else applySave has stored it as it is
		n.store(c.tx)
	}
	if op.Hold {
		return res, c.hold(p.dir)
	}
	return res, nil
}

// setFirstAttrs changes the attributes of an inode that is being made. Its maker
// chooses its times, even if it has inherited another owner.
func (c *call) setFirstAttrs(n *inode, change *wire.AttrChange) error {
	if change == nil {
		return nil
	}
	access := &wire.AttrChange{Mode: change.Mode, Uid: change.Uid, Gid: change.Gid}
	if err := c.mayChangeAttr(n, access, true); err != nil {
		return err
	}
	if err := c.changeAttr(n, access); err != nil {
		return err
	}
	n.atime = c.chooseTime(n.atime, change.Atime, change.AtimeNow)
	n.mtime = c.chooseTime(n.mtime, change.Mtime, change.MtimeNow)
	return nil
}

// createExisting opens the file that already has the name.
func (c *call) createExisting(n *inode, op *wire.Create) (result, error) {
	switch {
	case n.isDir():
		return result{}, wire.IsDirectory
	case n.kind() != typeFile:
		return result{}, wire.Exists
	}
	res := result{n, showAttr, rightsOf(op.Read, op.Write || op.Save != nil)}
	if err := c.require(n, res.rights); err != nil {
		return result{}, err
	}
	if op.Write {
		if err := c.refuseIfFrozen(n); err != nil {
			return result{}, err
		}
	}
	if res.rights != 0 {
		res.show |= showLayout | showGrant
	}
	if op.Save != nil {
		return res, c.saveAgain(n, op.Save, true, c.who.Root())
	}
	return res, nil
}

func (c *call) newInode(dir *inode, kind uint32, op *wire.Create) (*inode, error) {
	n, err := c.blankInode(dir, kind, op)
	if err != nil {
		return nil, err
	}
	return n, c.checkUnused(n.ino)
}

// blankInode has what a file gets by being made in dir.
func (c *call) blankInode(dir *inode, kind uint32, op *wire.Create) (*inode, error) {
	now := c.now
	if c.isRecent(op.ShownTime) {
		now = op.ShownTime
	}
	n := &inode{
		ino: op.Ino, mode: kind | op.Mode&permMask, uid: c.who.UID, gid: c.who.GID,
		atime: now, mtime: now, ctime: now, project: dir.project,
	}
	n.stamps = c.newStamps()
	switch kind {
	case typeFile, typeFIFO, typeSocket:
	case typeDir:
		n.mode = n.mode&^(setuid|setgid) | dir.mode&setgid
		n.defaults = dir.defaults
		if c.behind && dir.delegation == c.delegation {
			n.delegation = c.delegation
		}
	case typeSymlink:
		if err := checkTarget(op.Target); err != nil {
			return nil, err
		}
		n.mode, n.target = kind|0o777, op.Target
	case typeBlock, typeChar:
		// As in Linux, anyone may make the device that a rootless container's overlay takes for a whiteout.
		if isWhiteout := kind == typeChar && op.Rdev == 0 && gate.Retired(c.r); !c.who.Root() && !isWhiteout {
			return nil, wire.NotPermitted
		}
		n.rdev = op.Rdev
	default:
		return nil, wire.Errorf(wire.Invalid, "unknown type of file %#o", kind)
	}
	if dir.mode&setgid != 0 {
		n.gid = dir.gid
		if !n.isDir() && n.mode&(setgid|groupExec) == setgid|groupExec && !c.keepsSetgid(n.gid) {
			n.mode &^= setgid
		}
	}
	switch {
	case kind == typeSymlink:
	case dir.defaults != nil:
		n.mode &= dir.defaults.Mode() | ^uint32(0o777)
		if dir.defaults.Extended() {
			n.access = dir.defaults.WithMode(n.mode)
		}
	default:
		n.mode &^= op.Umask & 0o777
	}
	return n, nil
}

func checkTarget(target []byte) error {
	switch {
	case len(target) == 0:
		return wire.NotFound
	case len(target) > MaxTarget:
		return wire.NameTooLong
	case bytes.IndexByte(target, 0) >= 0:
		return wire.Errorf(wire.Invalid, "a link's target cannot contain a zero byte")
	}
	return nil
}

// checkUnused makes sure that an inode number is the session's, and has never
// been used.
func (c *call) checkUnused(ino uint64) error {
	if c.shadow != nil {
		return nil
	}
	if !numbers(c.r, c.session, ino) {
		return wire.Errorf(wire.Unauthorized, "inode %d is not session %d's to number", ino, c.session)
	}
	if _, used := c.r.Get(inodeKey(ino)); used || isRetired(c.r, c.session, ino) {
		return wire.Errorf(wire.Invalid, "inode number %d has been used", ino)
	}
	return nil
}

func (c *call) link(op *wire.Link) (result, error) {
	n, err := c.load(op.GetFile())
	if err != nil {
		return result{}, err
	}
	p, err := c.find(op.Dir, op.Name)
	switch {
	case err != nil:
	case op.Join != nil:
		return c.joinMultipart(n, p, op.Join)
	case p.file != nil:
		err = wire.Exists
	case !c.mayLink(n):
		err = c.unlessGuessed(wire.NotPermitted)
	case !c.permits(p.dir, mayWrite|mayExec):
		err = wire.AccessDenied
	case n.isDir():
		err = wire.NotPermitted
	case n.links == 0:
		err = wire.NotFound
	case n.links >= MaxLinks:
		err = wire.TooManyLinks
	default:
		if err = c.mayCross(n, n.parent, p.dir, false); err == wire.CrossProject && c.hadBothNames(p, n) {
			err = nil // a rollback puts things back as they were
		}
	}
	if err == nil {
		err = c.reattach(n, p.dir, p.name)
	}
	if err != nil {
		return result{}, err
	}
	n.ctime = c.env.Now
	n.store(c.tx)
	return result{file: n, show: showAttr}, nil
}

// Prefetch reads the keys that a creation will find absent.
// Proving that a key is absent is the slowest thing that it does.
func Prefetch(r kv.Reader, req *wire.Request) {
	op := req.GetCreate()
	if op != nil && checkName(op.Name) == nil {
		r.Get(entryKey(op.Dir.GetIno(), op.Name))
		r.Get(inodeKey(op.Ino))
	}
}
