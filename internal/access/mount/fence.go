package mount

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/client/files"
)

// The kernel holds a file's inode lock from the first request of an append to the last, and takes the same lock
// for a change of attributes. So a child's touch reaches the mount only between two calls. The mount notes the
// moment, and refuses the touch. It uses a child, and no thread of its own, for the reason given at caller.Inodes.

// fences are those that wait for a touch.
type fences struct{ waiting sync.Map } // of *fence

type fence struct {
	node  uint64
	reach func()
}

// touched takes a child's change of attributes.
func (f *fences) touched(node uint64) {
	for waiting := range f.waiting.Range {
		if waiting := waiting.(*fence); waiting.node == node {
			waiting.reach()
		}
	}
}

// fenceOf returns a node's files.Fence.
func (fs *fileSystem) fenceOf(n *node) files.Fence {
	return func(ctx context.Context, between func()) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		f := &fence{n.ID, sync.OnceFunc(func() { between(); cancel() })}
		fs.fences.waiting.Store(f, nil)
		defer fs.fences.waiting.Delete(f)

		ended, err := fs.inodes.Touch(ctx, kernelcache.FindersName(n.ID))
		if err != nil {
			fs.log.Warn("the end of an appended record cannot be found", "inode", n.Ino, "error", err)
			return
		}
		go func() { // not among those that the mount waits for, as the child may be waiting for the inode's lock
			_ = ended() // the touch is refused
			cancel()
		}()
		<-ctx.Done()
	}
}
