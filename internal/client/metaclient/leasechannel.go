package metaclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/client/reads"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// grantor is the stream and epoch under which the cache was filled. A callback is a
// promise to that stream, and no other primary knows of it.
type grantor struct {
	out   *outbox
	epoch uint64
}

// A leaseChannel carries what the cache and the range leases have to say to the primary, and its
// recalls to them. The dispatcher calls it with its lock held.
type leaseChannel struct {
	cache   *cache.Cache
	ranges  *rangeLeases
	reads   *reads.Log
	grantor atomic.Pointer[grantor] // nil if there is none
	left    bool                    // the client is about to close, and follows no primary
	crowded bool                    // as the last grantor said
	vacancy atomic.Pointer[vacancy] // nil unless a crowded grantor has gone, and there is no other yet
}

// A vacancy is the time between two primaries.
type vacancy struct {
	filled chan struct{}
	ends   time.Time // if it is not filled first
}

// vacancyLasts is longer than a failover takes.
const vacancyLasts = 2500 * time.Millisecond

// awaitSuccessor reports whether a crowded primary that has just gone has been replaced. A crowd waits for that, since otherwise:
//  1. The primary dies, and every client's cache stops answering.
//  2. All their reads go to the followers, just as those elect a primary and the saves come again.
func (c *leaseChannel) awaitSuccessor(ctx context.Context) bool {
	v := c.vacancy.Load()
	if v == nil {
		return false
	}
	over := time.NewTimer(time.Until(v.ends))
	defer over.Stop()
	select {
	case <-v.filled:
		return true
	case <-over.C:
	case <-ctx.Done():
	}
	return false
}

// ring has the grantor's stream send what the cache has to say.
func (c *leaseChannel) ring() {
	if g := c.grantor.Load(); g != nil {
		g.out.ready.Notify()
	}
}

// grantedOn reports whether a stream is the grantor's.
func (c *leaseChannel) grantedOn(out *outbox) bool {
	g := c.grantor.Load()
	return g != nil && g.out == out
}

// follow suspends the cache if its grantor has been replaced, or is gone.
func (c *leaseChannel) follow(next *grantor) {
	was := c.grantor.Load()
	if c.left {
		next = nil
	}
	if was == next || was != nil && next != nil && *was == *next {
		return
	}
	c.grantor.Store(next)
	var epoch uint64
	if next != nil {
		epoch = next.epoch
		c.ranges.primaryChanged()
	}
	// A primary that is handing over waits for this.
	surrender := c.cache.Reset(epoch)
	if was != nil && surrender != nil {
		was.out.surrender, was.out.surrendered = surrender, true
		was.out.ready.Notify()
	}
	var open *vacancy
	if next == nil && c.crowded && !c.left {
		open = &vacancy{make(chan struct{}), time.Now().Add(vacancyLasts)}
	}
	if last := c.vacancy.Swap(open); last != nil {
		close(last.filled)
	}
}

// requests returns what a stream is to say about the cache, ahead of its requests.
func (c *leaseChannel) requests(out *outbox) (said []*wire.LeaseRequest) {
	if out.surrender != nil {
		said, out.surrender = append(said, out.surrender), nil
	}
	if c.grantedOn(out) {
		if req := c.cache.Outbox(); req != nil {
			said = append(said, req)
		}
	}
	return said
}

func (c *leaseChannel) receive(out *outbox, reply *wire.LeaseReply) {
	c.ranges.recall(reply.RecalledRanges)
	c.reads.Learn(reply.Reads)
	if !c.grantedOn(out) {
		return
	}
	var useLater func(time.Duration)
	if c.crowded = reply.GetCrowded(); c.crowded {
		useLater = c.useLater
	}
	c.cache.SparePrimary(useLater)
	c.cache.Receive(leaseclock.Now(), reply)
}

// useLater needs no owner: once the client has closed, the cache follows no primary, and asks for nothing.
func (c *leaseChannel) useLater(after time.Duration) {
	time.AfterFunc(after, func() { c.cache.Use(leaseclock.Now()) })
}

// renew keeps the cache lease, if there is one, while changes wait.
func (c *leaseChannel) renew() { c.cache.Renew(leaseclock.Now()) }

// sparesPrimary reports whether a read should go to a follower, however far. A listing costs
// as much as a hundred other reads, and only the primary can renew leases and run changes.
func (c *leaseChannel) sparesPrimary(req *wire.Request) bool {
	return req.IsSurvey() || req.GetReadDir() != nil && c.cache.PrimaryIsSlow(leaseclock.Now())
}

// awaitGrantor returns once the primary has answered all that the cache has said so far. It fails if the primary falls silent.
func (d *dispatcher) awaitGrantor(ctx context.Context) error {
	var server string
	d.withServers(func(s *serverSet) {
		for _, l := range s.conns {
			if d.leases.grantedOn(l.out) {
				server = l.name
			}
		}
	})
	return d.flushLeases(ctx, server)
}

// flushLeases sends a request that does nothing. Word of leases goes ahead of requests, and ahead of replies.
func (d *dispatcher) flushLeases(ctx context.Context, server string) error {
	_, err := d.askServer(ctx, server, &wire.Request{Op: &wire.Request_AnswerHolder{AnswerHolder: new(wire.AnswerHolder)}})
	return err
}
