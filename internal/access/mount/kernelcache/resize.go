package kernelcache

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// While the kernel is truncating a file or allocating in it, stat shows the size from before,
// whatever the mount answers. Other machines may by then have seen the new size, so a stat
// waits until the kernel has it too.

// takenIn is how long the caller is given to wake up and pass the new size to the kernel, and longer if it lacks a processor. FUSE
// does not say when it has, unless the same thread sends another request.
const takenIn = 20 * time.Millisecond

// A resize is one call that may change a node's size. The kernel sends one at a time.
type resize struct {
	thread        uint32
	waitsForPages bool
	over          context.Context
	end           context.CancelFunc
}

// beginResize returns the function to call just before the reply. See pagecache.Starvation for a resize that waits for pages.
func (k Inode) beginResize(waitsForPages bool) (answered func()) {
	r := &resize{thread: k.c.from, waitsForPages: waitsForPages}
	k.n.starvation.Resizing(waitsForPages)
	r.over, r.end = context.WithCancel(context.Background())
	k.n.resizing.Store(r)
	replied, thread := k.Replied(), k.c.thread()
	return func() {
		time.AfterFunc(takenIn, func() {
			defer r.end()
			if replied != nil && r.over.Err() == nil {
				<-replied
				thread.AwaitRun(imposedWithin)
			}
		})
	}
}

func (k Inode) awaitResize() error {
	r := k.n.resizing.Load()
	switch {
	case r == nil || r.over.Err() != nil:
	case r.thread == k.c.from && r.thread != 0:
		r.end()
	default:
		select {
		case <-r.over.Done():
		case <-k.c.Done():
			return wire.Interrupted
		}
	}
	return nil
}
