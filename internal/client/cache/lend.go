package cache

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// longestLoan is also the most by which a loan delays the answer to a recall.
const longestLoan = 50 * time.Millisecond

// Lend is Answer, for a caller that cannot be told to forget. It may reuse the reply for the
// time returned, which ends within the lease. Until then no callback is released.
func (c *Cache) Lend(now time.Time, req *wire.Request) (*wire.Reply, time.Duration) {
	k := keyOf(req)
	c.mu.Lock()
	defer c.mu.Unlock()
	end := now.Add(longestLoan)
	if k.question == 0 || !c.use(now) || c.lease.end.Before(end) {
		return nil, 0
	}
	reply := c.answer(now, k, req)
	if reply == nil {
		return nil, 0
	}
	c.lentUntil = end
	return reply, longestLoan * 3 / 4 // the kernel rounds up to its ticks
}

// Withheld returns for how long the Outbox must not be taken, because of loans.
func (c *Cache) Withheld(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.outbox == nil || len(c.outbox.Released) == 0 && !c.outbox.Surrender {
		return 0
	}
	if c.withheldUntil.IsZero() {
		c.withheldUntil = c.lentUntil
	}
	return max(c.withheldUntil.Sub(now), 0)
}
