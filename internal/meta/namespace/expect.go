package namespace

import "github.com/twinfs/twinfs/internal/net/wire"

// checkExpected holds a change to its condition, if it has one.
func (c *call) checkExpected(e *wire.Expect) error {
	if e == nil {
		return nil
	}
	if e.Multipart {
		return c.checkUnfinished(e.Ino)
	}
	p, err := c.find(e.Dir, e.Name)
	if err == nil && (p.file == nil || p.file.ino != e.Ino || p.file.contents.Generation != e.Generation) {
		return wire.Changed
	}
	return err
}
