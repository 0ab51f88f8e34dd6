package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A store of protocol 5 knows nothing of passes. So until that protocol is retired, a grant lists
// some of the bytes that may not be read. This file goes with protocol 5, as do its namesakes in
// packages catalog and wire.

// grantOn is grant, for a file that may have had other bytes, which the rights do not extend to.
// It is for reading the newest generation, or else the earlier version with the given number.
func (c *call) grantOn(n *inode, allowed rights, version uint64) (*wire.Grant, error) {
	g := c.grant(n.ino, allowed)
	if g.NeedsPass || !g.Read || n.kind() != typeFile {
		return g, nil
	}
	hidden, err := c.hidden(n)
	if err == nil && version != 0 { // whose grant covers the file's present blobs too
		hidden, err = catalog.UnusedInVersion(c.r, n.ino, version, hidden)
	}
	g.Versioned = n.kept.newest != 0 || n.contents.Generation > 1
	g.Hide(hidden)
	c.env.Seal.SealGrant(g)
	return g, err
}

// hidden returns what was gone from a file's blobs when the caller opened it. A renewed grant
// hides no more than the last, since its holder may still be reading that generation.
func (c *call) hidden(n *inode) ([]wire.BlobRange, error) {
	if c.renewed != nil {
		return catalog.StillUnused(c.r, n.ino, n.contents, c.renewed.HiddenRanges())
	}
	return catalog.Unused(c.r, n.ino, n.contents)
}

// uncover amends a grant that hides some of the generation to which a save or a lock takes its
// holder, as it may once a version is restored. By its renewal those bytes may have gone again.
// A client takes the amended grant only from a reply whose layout has both marks.
func (c *call) uncover(n *inode, g *wire.Grant) error {
	before := g.HiddenRanges()
	if len(before) == 0 || c.shadow != nil || c.held(n, g)&mayRead == 0 {
		return nil
	}
	hidden, err := catalog.StillUnused(c.r, n.ino, n.contents, before)
	if err != nil || slices.Equal(hidden, before) {
		return err
	}
	g = g.CloneVT()
	g.Hide(hidden)
	c.env.Seal.SealGrant(g)
	c.reply.Grant, c.reply.Layout.Withheld, c.reply.Layout.WithGrant = g, true, true
	return nil
}
