package namespace

import (
	"bytes"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// checkExpected holds a change to its condition, if it has one.
func (c *call) checkExpected(e *wire.Expect) error {
	if e == nil {
		return nil
	}
	if e.Multipart {
		return c.checkUnfinished(e.Ino)
	}
	if err := c.checkWay(e.Way, e.Dir.GetIno()); err != nil {
		return err
	}
	p, err := c.find(e.Dir, e.Name)
	switch {
	case err != nil:
		return err
	case p.file == nil || p.file.ino != e.Ino || p.file.contents.Generation != e.Generation:
		return wire.Changed
	}
	switch era, err := c.era(p.file); {
	case err != nil:
		return err
	case e.ChecksEra && era != e.Era:
		return wire.Changed
	case len(e.Xattr) > 0:
		return c.checkXattr(p.file, e.Xattr, e.XattrValue)
	}
	return nil
}

// checkWay fails with Changed unless the names, if there are any, lead from the root to a directory.
func (c *call) checkWay(names [][]byte, dir uint64) error {
	if len(names) == 0 {
		return nil
	}
	n, err := c.load(&wire.Ref{Ino: wire.RootIno})
	if err != nil {
		return err
	}
	for _, name := range names {
		if n, err = c.search(n, name); err != nil {
			return err
		} else if n == nil || !n.isDir() {
			return wire.Changed
		}
		if err := c.checkNotDelegated(n); err != nil {
			return err
		}
	}
	if n.ino != dir {
		return wire.Changed
	}
	return nil
}

// checkXattr fails with Changed unless an attribute, which the caller must be allowed to read, has a value.
func (c *call) checkXattr(n *inode, name, value []byte) error {
	if c.scopeRights(n.ino)&mayRead == 0 {
		return errOutOfScope
	}
	if err := c.mayUseXattr(n, string(name), mayRead); err != nil {
		return err
	}
	x, err := c.loadXattrs(n)
	if i, found := x.find(name); err == nil && (found && !bytes.Equal(x[i].value, value) || !found && len(value) > 0) {
		return wire.Changed
	}
	return err
}
