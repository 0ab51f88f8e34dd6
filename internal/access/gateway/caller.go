package gateway

import (
	"cmp"
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// hangUpCheck is how often a request that is waiting looks whether its client is still there.
const hangUpCheck = 100 * time.Millisecond

// WhileConnected returns a context that ends when the client hangs up on a Front's connection.
//
// That client may since have saved something newer elsewhere, which its old request must not undo.
// An HTTP server notices only when it has read all that was sent, if at all. So the
// context's Err asks the kernel, and is true at the moment before a change is sent.
func WhileConnected(parent context.Context, conn net.Conn) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	c := &callerContext{ctx, cancel, conn}
	var watching sync.WaitGroup
	watching.Go(func() {
		for wait.Sleep(ctx, hangUpCheck) && c.Err() == nil {
		}
	})
	return c, func() {
		cancel()
		watching.Wait()
	}
}

type callerContext struct {
	context.Context
	cancel context.CancelFunc
	conn   net.Conn
}

func (c *callerContext) Err() error {
	if c.Context.Err() == nil && hasHungUp(c.conn) {
		c.cancel()
	}
	return c.Context.Err()
}

// An askingContext is derived from one of WhileConnected's. A plain child's Err would not ask the kernel.
type askingContext struct {
	context.Context
	parent context.Context
}

func (c askingContext) Err() error {
	ended := c.parent.Err()
	return cmp.Or(c.Context.Err(), ended)
}

// hasHungUp reports whether the peer has closed a connection, even if what it sent is still unread.
func hasHungUp(conn net.Conn) (gone bool) {
	for {
		wrapper, wraps := conn.(interface{ NetConn() net.Conn })
		if !wraps {
			break
		}
		conn = wrapper.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			asked := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
			for {
				if _, err := unix.Poll(asked, 0); err != unix.EINTR {
					break
				}
			}
			gone = asked[0].Revents != 0
		})
	}
	return gone || err != nil
}
