package mount

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/ranges"
)

// A Kernel is the other end of a mount's connection: a *device.Device, whose methods say
// what these do, or the simulation's.
type Kernel interface {
	Settings() *fuse.InitIn
	Serve()
	Ended() <-chan struct{}
	StepAside(unique uint64)
	Replied(unique uint64) <-chan struct{} // nil if a reply takes effect as it is made
	DropPages(node uint64, r ranges.Range)
	Grow(node, size uint64)
	Prune(nodes []uint64)
	Drain(ctx context.Context, node uint64) bool
	AwaitPages(ctx context.Context, node uint64, reads bool)
	Cached(ctx context.Context, node uint64, r ranges.Range) uint64
}

// A Machine is where a mount's callers run: a *caller.Proc, or the simulation's.
type Machine interface {
	caller.Threads
	caller.Inodes
}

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
	var pruner sync.WaitGroup
	pruner.Go(fs.prune)
	fs.kernel.Serve()
	pruner.Wait()
	fs.dropping.Wait()
}

// prune asks the kernel to forget idle nodes, until the connection ends. The kernel does just what
// it would for want of memory: it keeps whatever is in use, and sends a Forget for the rest.
func (fs *fileSystem) prune() {
	for fs.kernel.Settings().SupportsNotify(fuse.NOTIFY_PRUNE) {
		select {
		case <-fs.nodes.Grown():
		case <-fs.kernel.Ended():
			return
		}
		for ids := range fs.nodes.Idle {
			fs.kernel.Prune(ids)
		}
	}
}
