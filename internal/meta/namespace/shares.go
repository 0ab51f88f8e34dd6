package namespace

import (
	"bytes"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// noteShares sets a directory's wire.SharesXattr, which means nothing to the servers. It goes by the rule for ACLs, and not
// by that for other attributes: someone who was let in to write could otherwise make their share outlast its removal.
func (c *call) noteShares(dir *inode, op *wire.SetXattr) error {
	switch {
	case !gate.Retired(c.r): // the last release would list it, and so fail every copy of the directory
		return wire.Errorf(wire.NotSupported, "shares need an upgrade that is not finished; ask the administrator to run `twinfs finish-upgrade`")
	case !dir.isDir():
		return wire.NotDirectory
	case !c.owns(dir):
		return wire.NotPermitted
	}
	x, err := c.loadXattrs(dir)
	if err != nil {
		return err
	}
	var was []byte
	if i, found := x.find(op.Name); found {
		was = x[i].value
	}
	if op.Was != nil && !bytes.Equal(op.Was, was) {
		return wire.Changed
	}
	return c.storeXattrs(dir, x.with(op))
}
