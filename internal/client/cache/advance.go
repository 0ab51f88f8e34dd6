package cache

import (
	"math"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Advance is callbacks that the primary may grant as it admits a change, for a Claim that is to follow. As those
// of a DirWatch do, they exist here from before the change is sent, so that a recall which overtakes the reply ends them.
type Advance struct {
	cache *Cache
	on    []*callback
}

// Expect comes before the change is queued. Settle must follow.
func (c *Cache) Expect(subjects []wire.Subject) Advance {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := Advance{cache: c}
	for _, s := range subjects {
		if c.epoch != 0 && c.bySubject[s] == nil && c.claimed[s] == 0 { // the end of an earlier claim would release the subject
			c.bySubject[s] = &callback{subject: s, asOf: math.MaxUint64} // on which no answer can rely
			a.on = append(a.on, c.bySubject[s])
		}
	}
	return a
}

// Settle takes what the primary has granted, or nil. It calls claim, whose Claim asks
// for whatever has ended meanwhile, and then releases the callbacks that nothing uses.
func (a Advance) Settle(on *wire.Dependencies, claim func()) {
	c := a.cache
	c.mu.Lock()
	for _, cb := range a.on {
		switch cb.users++; {
		case cb.state == gone:
		case on.GetAsOf().GetEpoch() == c.epoch:
			cb.state, cb.asOf = granted, on.AsOf.Seq
		default:
			c.drop(cb)
		}
	}
	c.mu.Unlock()
	claim()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cb := range a.on {
		c.stopUsing(cb)
	}
}
