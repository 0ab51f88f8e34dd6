package meta

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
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
	q := &t.readers
	if saving {
		q = &t.savers
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.opened) >= turnLasts {
		runtime.Gosched()
		q.opened = time.Now()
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
