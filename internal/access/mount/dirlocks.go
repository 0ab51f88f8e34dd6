package mount

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// refuseIfLockedApart keeps a directory's node shut while another of its nodes is locked. The kernel keeps
// the locks of directories itself, for each node, and one that another machine has moved has two.
//
// An open by name starts again and finds the locked node, which the kernel then moves.
func (c *call) refuseIfLockedApart(n *node) fuse.Status {
	sisters := c.fs.sistersOf(n)
	i := slices.IndexFunc(sisters, func(other *node) bool { return other.streams.Load() > 0 && !other.dead.Load() })
	if i < 0 || n.streams.Load() > 0 || !kernelHasLockOn(n.ino) {
		return fuse.OK
	}
	c.fs.places.giveWay(n, sisters[i])
	c.fs.sightings.forget(c.thread())
	return c.lookStatus(errPathChanged)
}

// kernelHasLockOn sees only the locks of programs in the mount's process namespace. It may be of another file system.
func kernelHasLockOn(ino uint64) bool {
	locks, _ := os.ReadFile("/proc/locks")
	return bytes.Contains(locks, fmt.Appendf(nil, ":%d ", ino))
}
