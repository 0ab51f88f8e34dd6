package pace

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// mostShares is how many users' shares of one class are reported.
const mostShares = 8

const tallyPeriod = 500 * time.Millisecond

// FullFrom is the part of the time that senders must wait for the link to be called full.
const FullFrom = 0.5

// A tally counts the use of the link, a period at a time.
type tally struct {
	since   time.Duration
	waiting bool // someone was, at the last hand-out
	full    time.Duration
	bytes   map[Flow]int64 // with no turn
	totals  Totals
	last    *wire.LinkUse
}

// Totals is the use of the link since a coordinator started.
type Totals struct {
	Bytes [classes]uint64
	Full  time.Duration // for which senders were kept waiting
}

func (t *tally) add(f Flow, bytes int64) {
	if t.bytes == nil {
		t.bytes = map[Flow]int64{}
	}
	t.bytes[Flow{Class: f.Class, User: f.User}] += bytes
	t.totals.Bytes[f.Class] += uint64(bytes)
}

func (t *tally) pass(d time.Duration) {
	if t.waiting {
		t.full += d
		t.totals.Full += d
	}
}

// sumUp ends a period.
func (c *Coordinator) sumUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue.tidy()
	t, now := &c.tally, c.now()
	shares := map[Flow]*wire.LinkShare{}
	use := &wire.LinkUse{From: uint32(c.site), QueueNanos: int64(c.governor.queue), Full: min(ratio(t.full, now-t.since), 1)}
	shareOf := func(f Flow) *wire.LinkShare {
		f.Turn = 0
		if shares[f] == nil {
			shares[f] = &wire.LinkShare{Class: uint32(f.Class), User: f.User}
			use.Shares = append(use.Shares, shares[f])
		}
		return shares[f]
	}
	for f, bytes := range t.bytes {
		shareOf(f).BytesPerSecond = float64(bytes) / (now - t.since).Seconds()
	}
	for s := range c.senders {
		for _, held := range s.claims {
			if held.Turn != 0 {
				shareOf(held.Flow).WaitingFiles++
			}
		}
	}
	slices.SortFunc(use.Shares, func(a, b *wire.LinkShare) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	var listed [classes]int
	use.Shares = slices.DeleteFunc(use.Shares, func(s *wire.LinkShare) bool {
		listed[s.Class]++
		return listed[s.Class] > mostShares
	})
	if rate := c.rateLocked(); rate < blindRate {
		use.Rate = rate
	}
	t.since, t.full, t.bytes, t.last = now, 0, nil, use
}

// Use returns the last period's use, which must not be changed and may be nil, and the totals.
func (c *Coordinator) Use() (*wire.LinkUse, Totals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tally.last, c.tally.totals
}

// Survey implements wire.PacingServer.
func (c *Coordinator) Survey(ctx context.Context, policy *wire.LinkPolicy) (*wire.LinkUse, error) {
	if err := onlyServers(ctx); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ceiling = float64(policy.Ceiling)
	c.queue.setRepairPercent(RepairPercent(policy))
	return cmp.Or(c.tally.last, &wire.LinkUse{}), nil
}
