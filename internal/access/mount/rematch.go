package mount

import (
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// rematchLife bounds the time that the kernel takes to follow a path again, which
// may include a failover.
const rematchLife = 10 * time.Second

// rematches has the threads whose open is starting again, because another machine
// made a symbolic link or special file at a name between its look-up and its
// creation. The kernel gives an open only that one more try, so it must not lose
// again: the free name that it comes to is reserved for it.
type rematches struct {
	mu    sync.Mutex
	since map[uint32]time.Time
}

func (r *rematches) begin(thread uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for other, since := range r.since {
		if time.Since(since) > rematchLife {
			delete(r.since, other)
		}
	}
	if r.since == nil {
		r.since = map[uint32]time.Time{}
	}
	r.since[thread] = time.Now()
}

// has may still be true after the open has ended, which costs a needless reservation.
func (r *rematches) has(thread uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	since, ok := r.since[thread]
	return ok && time.Since(since) <= rematchLife
}

func (r *rematches) end(thread uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.since, thread)
}

// reserve keeps a name that a look-up has found free, or returns what has taken it
// since. If it fails, the creation will too, and say why.
func (c *call) reserve(dir *node, name string) *wire.Attr {
	reply, _ := c.ask(dir, &wire.Request{Op: &wire.Request_Reserve{Reserve: &wire.Reserve{Dir: dir.ref(), Name: []byte(name)}}})
	if reply.GetAttr() == nil { // the path ends here
		c.fs.rematches.end(c.from.Pid)
	}
	return reply.GetAttr()
}
