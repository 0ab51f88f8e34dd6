package mount

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// While the kernel is truncating a file or allocating in it, stat shows the size from before,
// whatever the mount answers. Other machines may by then have seen the new size, so a stat
// waits until the kernel has it too.

// takenIn is how long the caller is given to wake up and pass the new size to the kernel. FUSE
// does not say when it has, unless the same thread sends another request.
const takenIn = 20 * time.Millisecond

// A resize is one call that may change a node's size. The kernel sends one at a time.
type resize struct {
	thread uint32
	zeroes bool // it is an allocation that waits for the pages, in the mount and then in the kernel
	over   context.Context
	end    context.CancelFunc
}

// beginResize returns the function to call just before the reply.
func (c *call) beginResize(n *node, zeroes bool) (answered func()) {
	r := &resize{thread: c.from.Pid, zeroes: zeroes}
	r.over, r.end = context.WithCancel(context.Background())
	n.resizing.Store(r)
	return func() { time.AfterFunc(takenIn, r.end) }
}

func (c *call) awaitResize(n *node) error {
	r := n.resizing.Load()
	switch {
	case r == nil || r.over.Err() != nil:
	case r.thread == c.from.Pid && r.thread != 0:
		r.end()
	default:
		select {
		case <-r.over.Done():
		case <-c.Done():
			return wire.Interrupted
		}
	}
	return nil
}

// An allocation that may lengthen a file can keep a read from its end. It goes like this:
//
//  1. Another machine shortens the file.
//  2. The kernel locks the last page and asks for it. The answer must wait until the kernel's size is smaller (see shrink).
//  3. A program calls fallocate. Until that returns, the kernel ignores every size that it is told.
//  4. If the program does so in a loop, the read starves. So once a read has waited for starvedAfter, such
//     allocations are refused before they begin.
//  5. If the allocation zeroes a range, it waits for the locked page, and can no longer be refused. So the read fails.
//     The kernel asks again for a page that it was only reading ahead, and by then step 4 keeps further allocations out.

var errReadIsStarved = wire.Errorf(wire.Interrupted, "a read is waiting for allocations to pause")

func (n *node) isStarved() bool {
	at := n.starvedAt.Load()
	return at != nil && time.Since(*at) < starvedAfter
}

// mayBeZeroing is true until the next resize, since the kernel does not say when it has finished one.
func (n *node) mayBeZeroing() bool {
	last := n.resizing.Load()
	return last != nil && last.zeroes
}
