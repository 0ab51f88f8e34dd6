package cache

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestACrowdRenewsHalfAsOftenAndLosesNoHit(t *testing.T) {
	read := func(every time.Duration, crowded bool) (renewals, lapses int) {
		c, began := New(Options{Bytes: 1 << 20, Send: func() {}}), time.Now()
		c.Reset(1)
		now, due := began, time.Time{}
		if crowded {
			c.SparePrimary(func(after time.Duration) { due = now.Add(after) })
		}
		for ; now.Sub(began) < time.Minute; now = now.Add(10 * time.Millisecond) {
			if !due.IsZero() && !now.Before(due) {
				due = time.Time{}
				c.Use(now)
			}
			if since := now.Sub(began); since%every == 0 && since < 30*time.Second {
				if c.useToRead(now); !now.Before(c.lease.end) {
					lapses++
				}
			}
			if asked := c.Outbox().GetRenewal(); asked != 0 {
				renewals++
				c.Receive(now, &wire.LeaseReply{Epoch: 1, Renewal: asked, Term: int64(wire.CacheLease)})
			}
		}
		return renewals, lapses
	}
	for _, every := range []time.Duration{10, 200, 330, 450, 900} {
		usual, usualLapses := read(every*time.Millisecond, false)
		if renewals, lapses := read(every*time.Millisecond, true); renewals > min(usual, 37) || lapses > usualLapses {
			t.Errorf("reading every %d ms takes %d renewals and %d lapses in a crowd, and otherwise %d and %d", every, renewals, lapses, usual, usualLapses)
		}
	}
}
