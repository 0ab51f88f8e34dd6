package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
)

// A Kernel is the other end of a mount's connection: a *device.Device, whose methods say
// what these do, or the simulation's.
type Kernel interface {
	kernelcache.Kernel
	Serve()
	Drain(ctx context.Context, node uint64) bool
}

// A Machine is where a mount's callers run: a *caller.Proc, or the simulation's.
type Machine = kernelcache.Machine

// ServeKernel is Run for a kernel that is not this machine's. It gives attach the handlers
// to send requests to, and returns when the connection has ended.
func ServeKernel(o Options, machine Machine, attach func(fuse.RawFileSystem) Kernel) {
	fs := newFileSystem(o, machine)
	fs.adapt(attach(newHandlers(fs)))
	fs.serve()
}

// serve answers the kernel until it ends the connection.
func (fs *fileSystem) serve() {
	fs.router.OnLockQuestion(fs.answerQuestion)
	defer fs.router.OnLockQuestion(nil)
	fs.cache.During(fs.kernel.Serve)
}
