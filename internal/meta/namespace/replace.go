package namespace

import (
	"bytes"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A whole file is saved by putting a new inode under its name, never by writing to
// the inode that had the name when the upload began. That one may have been renamed
// since, or have other names, and whoever holds it expects it to stay as it is.
// See journal/070-a-put-makes-a-new-file.md.

// mayReplace decides whether a new inode of the given kind may take a name that is in use.
func (c *call) mayReplace(p place, kind uint32, how wire.Create_Replace) error {
	switch {
	case p.file.isDir():
		return wire.IsDirectory
	case how == wire.Create_UNLINK:
	case how != wire.Create_OVERWRITE:
		return wire.Errorf(wire.Invalid, "unknown way to replace a file")
	case kind != typeFile || p.file.kind() != typeFile:
		return wire.Errorf(wire.Exists, "the name belongs to something other than a regular file")
	// The session that numbers a file can read it from then on. So one who is not to
	// own the new file must have been able to read the old one.
	case !c.permits(p.file, rightsOf(!c.owns(p.file), true)):
		return wire.AccessDenied
	}
	return c.mayDetach(p, kind == typeDir)
}

// replace takes the name from the file that has it, so that n can be given it.
func (c *call) replace(p place, n *inode, op *wire.Create) error {
	old := p.file
	if err := c.continueGenerations(old); err != nil {
		return err
	}
	if op.GetReplace() == wire.Create_OVERWRITE {
		if err := c.inheritAccess(n, old); err != nil {
			return err
		}
		if old.links == 1 {
			c.tx.Put(copiedKey(old.ino), nil)
		}
	}
	return c.unlink(p, op.GetRecoverable())
}

// continueGenerations has them go on rising under a name that a file is losing, so that a reader can compare them.
func (c *call) continueGenerations(old *inode) error {
	if old.kind() != typeFile {
		return nil
	}
	least, err := c.leastGeneration(old)
	c.env.LeastGeneration = max(least, old.contents.Generation+1)
	return err
}

var errNameless = wire.Errorf(wire.Gone, "the file has just been replaced or removed")

func copiedKey(ino uint64) []byte { return key(copiedTable, ino, nil) }

func wasCopied(r kv.Reader, ino uint64) bool {
	_, found := r.Get(copiedKey(ino))
	return found
}

// loadToChange loads a file whose attributes are to be changed. A change that came by a name is too late
// once that has gone, as a file that has overwritten this one has already taken its attributes.
func (c *call) loadToChange(ref *wire.Ref, byName bool, last *wire.LastName) (*inode, error) {
	n, err := c.load(ref)
	if err == nil && byName && n.kind() == typeFile && c.isTooLate(n, last) {
		return nil, errNameless
	}
	return n, err
}

// isTooLate spares a caller that does not know the name, unless the file was overwritten. That is a mount, whose
// kernel tries only twice. A change to a file that was just removed or renamed over counts as made before that.
func (c *call) isTooLate(n *inode, last *wire.LastName) bool {
	if last == nil {
		return n.links == 0 && wasCopied(c.r, n.ino)
	}
	return n.links == 0 || !c.hasName(n, last)
}

func (c *call) hasName(n *inode, e *wire.LastName) bool {
	if n.parent == e.Dir && bytes.Equal(n.name, e.Name) {
		return true
	}
	_, isAlias := c.r.Get(aliasKey(n.ino, e.Dir, e.Name))
	return isAlias
}

// inheritAccess gives n what old would be left with if the caller wrote to it.
func (c *call) inheritAccess(n, old *inode) error {
	n.uid, n.gid, n.mode, n.access = old.uid, old.gid, old.mode, old.access
	if !c.who.Root() {
		n.mode = c.unprivileged(n)
	}
	x, err := c.loadXattrs(old)
	if err != nil || len(x) == 0 {
		return err
	}
	return c.storeXattrs(n, slices.DeleteFunc(x, xattr.goesWithContents))
}
