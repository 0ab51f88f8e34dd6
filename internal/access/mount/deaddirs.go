package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Once a directory has been removed or renamed over, the kernel shows the node that it had found there as empty,
// for good, and asks nothing. So that must be the directory that was removed, and if the trash gives it back it
// needs a new node. See journal/bugs/X522-a-live-directory-shown-empty.md.

// doomedAt returns the directory that the kernel has just found at a name which the call takes away, or nil.
func (c *call) doomedAt(dir *node, name string) (n *node) {
	if last := c.fs.sightings.of(c.thread()).last; last.isAt(dir, name) {
		n = c.fs.nodes.get(last.node)
	} else {
		n = c.fs.places.at(dir, name)
	}
	if n == nil || n.dead.Load() || n.attr.Load().Mode&unix.S_IFMT != unix.S_IFDIR {
		return nil
	}
	return n
}

// takeName sends a change that depends on a doomed directory's still having its name. If another machine has
// removed that, the kernel will be right to take it for dead, and so the change may act on whatever has the name now.
func (c *call) takeName(doomed, dir *node, name string, send func(*wire.Expect) error) error {
	if doomed == nil {
		return send(nil)
	}
	err := send(&wire.Expect{Dir: dir.ref(), Name: []byte(name), Ino: doomed.ino})
	if errors.Is(err, wire.Changed) && c.isRemoved(doomed) {
		return send(nil)
	}
	return err
}

func (c *call) isRemoved(n *node) bool {
	reply, err := c.getAttr(n, false)
	return errors.Is(err, wire.Gone) || err == nil && !reply.Stale && reply.Attr.Nlink == 0
}

// bury ends a call that may have taken a directory's name away.
func (c *call) bury(doomed *node, err error) fuse.Status {
	c.fs.retries.end(c.from.Pid) // so that the thread's next call is not taken for a second try
	switch {
	case doomed == nil:
	case err == nil:
		doomed.dead.Store(true)
	case errors.Is(err, wire.Changed):
		c.fs.places.leave(doomed) // or the next try might expect it too
		return c.changeStatus(errPathChanged)
	}
	return c.fs.dirStatus(err)
}
