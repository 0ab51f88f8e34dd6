package namespace

import (
	"cmp"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *call) remove(op *wire.Remove) error {
	p, err := c.find(op.GetDir(), op.GetName())
	switch {
	case err != nil:
		return err
	case p.file == nil:
		return wire.NotFound
	case isDots(p.name) && !op.Directory:
		return wire.IsDirectory
	case string(p.name) == ".":
		return wire.Invalid
	case string(p.name) == "..":
		return wire.NotEmpty
	}
	if err := c.mayDetach(p, op.Directory); err != nil {
		return err
	}
	c.tx.Lenient = true
	p.file.committed = op.Commits == p.file.ino
	return c.unlink(p, op.Recoverable)
}

// mayDetach checks that the caller may take a name away, and that it names a
// directory exactly if one is expected.
func (c *call) mayDetach(p place, directory bool) error {
	switch {
	case !c.permits(p.dir, mayWrite|mayExec):
		return wire.AccessDenied
	case p.dir.mode&sticky != 0 && !c.owns(p.dir) && !c.owns(p.file):
		return wire.NotPermitted
	case directory && !p.file.isDir():
		return wire.NotDirectory
	case !directory && p.file.isDir():
		return wire.IsDirectory
	}
	return nil
}

// unlink removes a name for good. With recoverable, the safety net takes a file that no trash does.
func (c *call) unlink(p place, recoverable bool) error {
	if p.file.isDir() {
		a, err := loadActivity(c.r.Get, p.file.ino)
		if err != nil {
			return err
		}
		if a.entries > 0 {
			return wire.NotEmpty
		}
		if p.file.isTop() {
			if err := c.refuseIfSnapshots(p.file); err != nil {
				return err
			}
		}
		if p.file.heldBy != 0 { // even its holder cannot tell that this name is that directory's
			return c.refuseAsHeld(p.file)
		}
	}
	before, named := *p.file, namedAt(c.r, p)
	err := c.detach(p, removed)
	if err == nil && p.file.links > 0 { // another of its names could give it this one back
		err = cmp.Or(c.dropLinks(p.file), c.catchLink(p, &before, named, recoverable))
	}
	switch {
	case err != nil:
	case p.file.links == 0:
		err = c.dispose(p.file, &before, recoverable)
	case p.file.links == 1:
		err = c.followLastName(p.file)
	}
	p.file.store(c.tx)
	return err
}

func (c *call) rename(op *wire.Rename) error {
	if op.GetNoReplace() && op.GetExchange() || op.GetAside() != nil && (op.NoReplace || op.Exchange) {
		return wire.Invalid
	}
	from, err := c.find(op.GetFromDir(), op.GetFromName())
	if err != nil {
		return err
	}
	to, err := c.find(op.ToDir, op.ToName)
	switch {
	case err != nil:
		return err
	case isDots(from.name) || isDots(to.name):
		return wire.Invalid
	case from.file == nil, to.file == nil && op.Exchange:
		return wire.NotFound
	case to.file != nil && op.NoReplace:
		return wire.Exists
	case to.file != nil && to.file.ino == from.file.ino:
		return nil
	}
	// First, as between two file systems, so that nobody clears the way in vain.
	err = c.mayCross(from.file, from.dir.ino, to.dir, true)
	if err == nil && op.Exchange {
		err = c.mayCross(to.file, to.dir.ino, from.dir, true)
	}
	if err := cmp.Or(err, c.checkAside(to, op.Aside), c.mayRename(from, to, op)); err != nil {
		return err
	}

	if err := cmp.Or(c.detach(from, moved), c.dropLinks(from.file)); err != nil {
		return err
	}
	switch {
	case op.Exchange:
		err = c.displace(to, from.dir, from.name)
	case op.Aside != nil:
		err = c.displace(to, to.dir, op.Aside.Name)
	case to.file != nil:
		err = c.unlink(to, op.Recoverable)
	}
	if err != nil {
		return err
	}
	if err := c.reattach(from.file, to.dir, to.name); err != nil {
		return err
	}
	from.file.store(c.tx)
	return nil
}

// displace gives another name to the file that is in a rename's way.
func (c *call) displace(p place, dir *inode, name []byte) error {
	if err := cmp.Or(c.detach(p, moved), c.dropLinks(p.file)); err != nil {
		return err
	}
	if err := c.reattach(p.file, dir, name); err != nil {
		return err
	}
	p.file.store(c.tx)
	return nil
}

// checkAside holds a rename to what it says is in its way, and to a free name for that.
func (c *call) checkAside(to place, aside *wire.Rename_Aside) error {
	if aside == nil {
		return nil
	}
	if to.file == nil || to.file.ino != aside.Ino {
		return wire.Changed
	}
	taken, err := c.search(to.dir, aside.Name)
	if err == nil && taken != nil {
		return wire.Exists
	}
	return err
}

// mayRename makes its checks in Linux's order, so that it fails as Linux would.
func (c *call) mayRename(from, to place, op *wire.Rename) error {
	moves, exchange := from.dir.ino != to.dir.ino, op.Exchange
	if moves {
		if err := c.refuseInside(to.dir, from.file, wire.Invalid); err != nil {
			return err
		}
		refusal := wire.NotEmpty
		if exchange {
			refusal = wire.Invalid
		}
		if err := c.refuseInside(from.dir, to.file, refusal); err != nil {
			return err
		}
	}
	err := c.mayDetach(from, from.file.isDir())
	switch {
	case err != nil:
	case to.file == nil:
		err = c.require(to.dir, mayWrite|mayExec)
	case exchange, op.Aside != nil:
		err = c.mayDetach(to, to.file.isDir())
	default:
		err = c.mayDetach(to, from.file.isDir())
	}
	// A directory that gets a new parent has its ".." rewritten.
	if err == nil && moves && from.file.isDir() {
		err = c.require(from.file, mayWrite)
	}
	if err == nil && moves && exchange && to.file.isDir() {
		err = c.require(to.file, mayWrite)
	}
	return err
}

// refuseInside fails with refusal if dir is top or lies below it.
func (c *call) refuseInside(dir, top *inode, refusal wire.Kind) (err error) {
	if top == nil || !top.isDir() {
		return nil
	}
	for range maxClimbed {
		switch dir.ino {
		case top.ino:
			return refusal
		case wire.RootIno:
			return nil
		}
		if dir, err = loadInode(c.r, dir.parent); err != nil {
			return err
		}
	}
	return wire.Errorf(wire.NameTooLong, "directories cannot be moved more than %d levels deep", maxClimbed)
}
