package meta

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file keeps a crowd of clients from costing an overloaded server its lease.
// See journal/127-a-crowd-and-the-lease.md and journal/217-load-never-moves-the-lease.md.
const (
	crowdSize = 1000

	// keepAlive is how often a client that is kept waiting hears from the server.
	// For a crowd of them it stretches, up to longestKeepAlive.
	keepAlive        = 200 * time.Millisecond
	longestKeepAlive = time.Second

	// turnstileFrom is how many streams it takes to make the run queue long.
	turnstileFrom = 128
	// turnLasts is how long a turnstile stays open before it yields.
	turnLasts = 10 * time.Millisecond
)

// A turnstile keeps Go's run queue short. That queue has no priorities, and a renewal of the
// write lease waits in it several times. Behind the turnstile, streams wait without being in it.
type turnstile struct {
	streams atomic.Int64 // that use it
	// Streams that are making changes have a queue of their own, or each save would wait behind every renewal.
	readers, savers turnstileQueue
}

type turnstileQueue struct {
	mu     sync.Mutex
	opened time.Time

	leases sync.Mutex // see atLeaseTable
}

func (t *turnstile) queue(saving bool) *turnstileQueue {
	if saving {
		return &t.savers
	}
	return &t.readers
}

func (t *turnstile) crowded() bool { return t.streams.Load() > turnstileFrom }

// giveWay is for a goroutine that always has more to do, and would keep its processor for 10 ms at a time.
func (t *turnstile) giveWay() {
	if t.crowded() {
		runtime.Gosched()
	}
}

// pass lets one caller by at a time. Now and then one goes to the back of the run queue, and
// the rest wait for it. So they pass no faster than the processors do their work.
func (t *turnstile) pass(saving bool) {
	if !t.crowded() {
		return
	}
	q := t.queue(saving)
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.opened) >= turnLasts {
		runtime.Gosched()
		q.opened = time.Now()
	}
}

// atLeaseTable runs brief work on the table of leases, for one stream of each queue at a time.
// A contended mutex is handed on in order of arrival, so otherwise:
//  1. After a failover, thousands of streams queue on the table's lock for their callbacks.
//  2. The sequencer needs that lock for every change, and each time goes to the back of the queue.
//  3. The whole grid makes a few changes a second until every cache is full.
func (t *turnstile) atLeaseTable(saving bool, work func()) {
	if t.crowded() {
		q := t.queue(saving)
		q.leases.Lock()
		defer q.leases.Unlock()
	}
	work()
}

// handleLease lets a request that may take long go round the turnstile, where it would hold up every renewal.
func (f *frontend) handleLease(c *caller, req *wire.LeaseRequest) {
	const longRequest = 4 << 10 // bytes
	handle := func() { c.HandleLease(f.driver.primary.Load(), req) }
	if req.Surrender || len(req.Unfinished) > 0 || req.SizeVT() > longRequest { // the second reads the disk
		handle()
		return
	}
	f.readers.turnstile.atLeaseTable(f.isSaving(c), handle)
}

func (f *frontend) leaseReply(c *caller) (reply *wire.LeaseReply) {
	if c.HasLeaseReply() {
		f.readers.turnstile.atLeaseTable(f.isSaving(c), func() { reply = c.LeaseReply() })
	}
	return reply
}

// slots keep a crowd's listings to some of the processors. Otherwise:
//  1. The primary dies, and every client's cache stops answering.
//  2. The clients' listings fill every processor of every follower.
//  3. Go looks at the network only every 10 ms while no processor is idle, and each message of the
//     election and of the journal then waits in the run queue, at both ends.
type slots chan struct{}

// slotLasts is longer than a listing needs of a processor. One that takes longer is waiting for the disk.
const slotLasts = 20 * time.Millisecond

// take waits for a slot, which is free again at release or after slotLasts.
func (s slots) take() (release func()) {
	s <- struct{}{}
	expiry := time.AfterFunc(slotLasts, func() { <-s })
	return func() {
		if expiry.Stop() {
			<-s
		}
	}
}

// isSaving reports whether a stream has lately sent a change.
func (f *frontend) isSaving(c *caller) bool {
	return f.now() < time.Duration(c.savesUntil.Load())
}

// A keepAlivePacer holds the keep-alives of all streams to about the rate that crowdSize would need.
// Otherwise they, and the pings of clients for which they come late, would leave a server that
// has fallen behind no time in which to catch up.
type keepAlivePacer struct {
	bookedUntil atomic.Int64 // by the server's clock
	overloaded  func() bool  // by a crowd; may be nil
}

// book counts a keep-alive. One that is lost in a race does no harm.
func (p *keepAlivePacer) book(now time.Duration) {
	until := max(time.Duration(p.bookedUntil.Load()), now) + keepAlive/crowdSize
	p.bookedUntil.Store(int64(min(until, now+longestKeepAlive)))
}

// stretch returns how much longer than keepAlive a waiting client is to go without one.
func (p *keepAlivePacer) stretch(now time.Duration) time.Duration {
	if p.overloaded != nil && p.overloaded() {
		return longestKeepAlive - keepAlive
	}
	return max(time.Duration(p.bookedUntil.Load())-now-keepAlive, 0)
}
