package mount

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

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
}

// Threads is /proc, as far as a mount reads it. An answer is empty if it cannot be had.
type Threads interface {
	// Status returns the text of /proc/TID/status.
	Status(tid uint32) []byte
	// Syscall returns the text of /proc/TID/syscall, for which it may use into.
	Syscall(tid uint32, into []byte) []byte
	// ThreadEnded reports whether there is surely no such thread.
	ThreadEnded(tid uint32) bool
}

// ServeKernel is Run for a kernel that is not this machine's. It gives attach the handlers
// to send requests to, and returns when the connection has ended.
func ServeKernel(o Options, threads Threads, attach func(fuse.RawFileSystem) Kernel) {
	fs := newFileSystem(o, threads)
	fs.adapt(attach(newHandlers(fs)))
	fs.serve()
}

// serve answers the kernel until it ends the connection.
func (fs *fileSystem) serve() {
	fs.router.OnLockQuestion(fs.releaseClosed)
	defer fs.router.OnLockQuestion(nil)
	var pruner sync.WaitGroup
	pruner.Go(fs.prune)
	fs.kernel.Serve()
	pruner.Wait()
	fs.dropping.Wait()
}
