package mount

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// refuseIfLockedApart keeps a directory's node shut while another of its nodes is locked. The kernel keeps
// the locks of directories itself, for each node, and one that another machine has moved has two.
//
// An open by name starts again and finds the locked node, which the kernel then moves.
func (c *call) refuseIfLockedApart(n *node) fuse.Status {
	sisters := c.fs.sistersOf(n)
	i := slices.IndexFunc(sisters, func(other *node) bool { return other.streams.Load() > 0 && !other.dead.Load() })
	if i < 0 || n.streams.Load() > 0 || !kernelHasLockOn(c.fs.stIno(n.ino)) {
		return fuse.OK
	}
	c.fs.places.giveWay(n, sisters[i])
	c.fs.sightings.forget(c.thread())
	return c.lookStatus(errPathChanged)
}

// preferLockedNode has a chdir find a directory's locked node, since an open of "." cannot look for another.
// Other look-ups are left alone, as the kernel could not move that node for a rename's.
func (c *call) preferLockedNode(at place, a *wire.Attr) {
	if a.Mode&unix.S_IFMT != unix.S_IFDIR {
		return
	}
	t := &c.fs.places
	if open := c.fs.openElsewhere(a.Ino, at); open != nil && c.systemCall().number == unix.SYS_CHDIR && kernelHasLockOn(c.fs.stIno(a.Ino)) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if c.fs.nodes.get(open.id) == open { // or it has been forgotten meanwhile
			t.put(open, at)
		}
	}
}

// openElsewhere returns a node of a directory that is open, unless one at the given place is.
func (fs *fileSystem) openElsewhere(ino uint64, at place) (open *node) {
	t := &fs.places
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range append([]*node{fs.nodes.get(ino)}, t.sisters[ino]...) {
		switch {
		case n == nil || n.streams.Load() == 0 || n.dead.Load():
		case t.nodes[at] == n:
			return nil
		default:
			open = n
		}
	}
	return open
}

// kernelHasLockOn sees only the locks of programs in the mount's process namespace. It may be of another file system.
func kernelHasLockOn(stIno uint64) bool {
	locks, _ := os.ReadFile("/proc/locks")
	return bytes.Contains(locks, fmt.Appendf(nil, ":%d ", stIno))
}
