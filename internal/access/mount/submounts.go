package mount

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/paths"
	"github.com/twinfs/twinfs/internal/client/agent"
)

// Older kernels take nearly any failure of a look-up to mean that the name has gone:
//
//  1. ada mounts a tmpfs below her private directory, perhaps in a container.
//  2. bob stats a path there and is refused, or anyone's look-up fails in an outage.
//  3. The kernel drops the name, and detaches all that is mounted below it, in every namespace.
//
// The one error that all of them spare is ENOMEM. So that is given for a name on the way to a mount. It tells
// nothing new, as anyone can read /proc/PID/mountinfo. See journal/bugs/X4510-a-failed-look-up-unmounts-what-is-below.md.

// submounts finds what is mounted on this mount's files.
type submounts struct {
	device string // the mount's; empty if the kernel needs no such care
	scans  singleflight.Group
}

// watch comes before the first request. Linux 6.1 has the fault and 7.3 does not. Those between were not tried.
func (s *submounts) watch(dir string, linux release, oldKernel bool) {
	if linux.isBefore(7, 3) || oldKernel {
		s.device = agent.ReadTable().At(dir).Device
	}
}

// spare returns the status to give for a look-up. ESTALE stays, since it asks the kernel to drop the name and start again.
func (s *submounts) spare(c *call, name string, status fuse.Status) fuse.Status {
	if s.device == "" || status == fuse.OK || status == fuse.ENOENT || status == fuse.Status(unix.ESTALE) {
		return status
	}
	above, known := c.fs.nodes.PathTo(c.fs.nodes.Get(c.nodeID))
	if !known {
		return status
	}
	c.stepAside()
	found, _, _ := s.scans.Do("", func() (any, error) { return agent.MountPointsOn(s.device), nil })
	if points, _ := found.([]string); slices.ContainsFunc(points, func(point string) bool { return paths.Within(point, "/"+above+name) }) {
		return fuse.Status(unix.ENOMEM)
	}
	return status
}
