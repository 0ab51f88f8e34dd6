package cache

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// slowAfter is how long a renewal or a verdict may take before the primary counts as slow. Until then
	// it is quicker to ask a server, which may be nearer than the primary.
	slowAfter = 100 * time.Millisecond
	// maxUnanswered bounds the renewals whose answers would still count.
	maxUnanswered = 64
	// leastMargin is how long before the lease ends a renewal that was put off is asked for.
	leastMargin = 100 * time.Millisecond
)

// A lease is the cache lease, and the requests for its renewal.
type lease struct {
	end        time.Time
	last       uint64      // the number of the last request
	unanswered []time.Time // when each request since the last answer was made, up to that one
	nextAsk    time.Time
	everAsked  bool

	took    time.Duration // for the last answer to come
	refused bool          // by the last answer
	closed  bool          // the primary is handing over
	heard   *wire.Heard   // as of the last answer that gave a term; may be nil

	useLater func(time.Duration) // nil unless the primary is crowded; see SparePrimary
	putOff   bool                // it has been called for the next renewal
}

// use reports whether the lease holds, and asks for its renewal in good time. So a client
// that is not using its cache costs the primary nothing, and holds up nobody.
//
// It asks once a term even while no answer comes, as the primary takes a silent holder for a dead one.
func (c *Cache) use(now time.Time) bool {
	l := &c.lease
	if c.epoch != 0 && !now.Before(l.nextAsk) {
		if len(l.unanswered) == maxUnanswered {
			l.unanswered = l.unanswered[1:]
		}
		l.last++
		l.putOff = false
		l.unanswered, l.nextAsk, l.everAsked = append(l.unanswered, now), now.Add(wire.CacheLease), true
		c.say().Renewal = l.last
	}
	return now.Before(l.end)
}

// SparePrimary has reads renew the lease as late as is safe, which halves what a crowd costs its primary.
// The function must call Use after the given time, and not block. With nil, reads renew in good time again.
func (c *Cache) SparePrimary(useLater func(time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lease.useLater = useLater
}

// useToRead is use for a reader, who loses only a hit if the renewal is late. Nothing that has unsaved work relies on it.
func (c *Cache) useToRead(now time.Time) {
	l := &c.lease
	spare := l.end.Add(-max(leastMargin, 4*l.took)).Sub(now)
	switch {
	case l.useLater == nil || c.claims > 0 || spare <= 0:
		c.use(now)
	case !l.putOff && !now.Before(l.nextAsk):
		l.putOff = true
		l.useLater(spare)
	}
}

func (l *lease) answered(now time.Time, reply *wire.LeaseReply) {
	newer := l.last - reply.Renewal
	if newer >= uint64(len(l.unanswered)) {
		return
	}
	at := len(l.unanswered) - 1 - int(newer)
	asked, term := l.unanswered[at], time.Duration(reply.Term)
	l.unanswered, l.took, l.refused = l.unanswered[at+1:], now.Sub(asked), term <= 0
	if l.refused {
		return
	}
	// It runs from when it was asked for, less an allowance for the clocks' rates.
	l.end, l.heard = asked.Add(term-term/16), reply.GetHeard()
	if newer == 0 {
		l.nextAsk = asked.Add(term * 2 / 5)
	}
}

func (l *lease) slow(now time.Time) bool {
	return l.took >= slowAfter || len(l.unanswered) > 0 && now.Sub(l.unanswered[0]) >= slowAfter
}

// PrimaryIsSlow reports whether the last renewal was slow to come, or the next one is.
func (c *Cache) PrimaryIsSlow(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lease.slow(now)
}

// Use reports whether the lease holds. It counts as a use of the cache, and so asks for the lease if that is due.
func (c *Cache) Use(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.use(now)
}

// Renew counts as a use of the cache, for a client that has work under a Claim to finish.
func (c *Cache) Renew(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claims > 0 {
		c.use(now)
	}
}
