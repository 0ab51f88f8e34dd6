package meta

import (
	"sync"

	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A read is charged before its reply has a size, and that can be a hundred times the charge. The surplus cannot be
// waited for, since the reply exists by then. So a read that would take too much is turned away, and its client asks again.

// unread is the surplus of one stream's unsent replies.
type unread struct {
	pool *limits.Pool
	who  limits.Person

	mu    sync.Mutex
	bytes int64
	ended bool
}

// surplusOf returns about how much more memory a reply takes than a read is charged.
func surplusOf(reply *wire.Reply) int64 {
	const perPart = 128
	parts := len(reply.GetLayout().GetExtents()) + len(reply.GetLayout().GetBlobs())
	for _, e := range reply.GetEntries() {
		parts += 2 + len(e.Layout.GetExtents()) + len(e.Layout.GetBlobs())
	}
	return max(int64(reply.SizeVT()+parts*perPart)-readCost, 0)
}

// add reports whether a reply may be kept until it is sent.
func (u *unread) add(surplus int64) bool {
	if surplus == 0 {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended || !u.pool.TryAcquire(u.who, surplus) {
		return false
	}
	u.bytes += surplus
	return true
}

// sent gives a surplus back once the transport has let go of it. That takes one message of any size, and makes the next wait.
func (u *unread) sent(stream wire.Meta_CallsServer, last *wire.Replies, surplus int64) error {
	if surplus == 0 {
		return nil
	}
	err := stream.Send(sequel(last))
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes -= surplus
	u.pool.Release(u.who, surplus)
	return err
}

func (u *unread) end() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.pool.Release(u.who, u.bytes)
	u.bytes, u.ended = 0, true
}
