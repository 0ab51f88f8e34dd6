package cache

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Pin is some answers that are used where the cache cannot see it, as by a kernel. They are true until they are lost, or until End.
type Pin struct {
	// Replies has one for each request, or nil for one that the cache cannot answer. They must not be changed.
	Replies []*wire.Reply
	// End is that of the lease. It is zero if any reply is missing, and then nothing is pinned.
	End time.Time

	cache *Cache
	lost  func()
	on    []*callback
}

// Pin answers some reads at one instant. If a callback that they rest on ends before Release, lost is called
// before the primary can hear of that, and so before the answers change. It is called under the cache's lock.
func (c *Cache) Pin(now time.Time, lost func(), reads ...*wire.Request) *Pin {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, complete := &Pin{cache: c, lost: lost}, c.use(now)
	c.pinning = p
	for _, req := range reads {
		reply := c.answer(now, keyOf(req), req)
		p.Replies, complete = append(p.Replies, reply), complete && reply != nil
	}
	if c.pinning = nil; !complete {
		p.on = nil
		return p
	}
	p.End = c.lease.end
	for _, cb := range p.on {
		if cb.pins == nil {
			cb.pins = map[*Pin]bool{}
		}
		cb.pins[p] = true
	}
	return p
}

// reliesOn notes granted callbacks that the present answer may rest on.
func (c *Cache) reliesOn(callbacks ...*callback) {
	if p := c.pinning; p != nil {
		p.on = append(p.on, callbacks...)
	}
}

// reliesOnEntry is reliesOn for those that a listing has for one of its entries.
func (c *Cache) reliesOnEntry(m mention, subjects ...wire.Subject) {
	for _, s := range subjects {
		if c.pinning != nil && m.has(s) {
			c.reliesOn(m.further[s])
		}
	}
}

// Release ends the calls of lost.
func (p *Pin) Release() {
	p.cache.mu.Lock()
	defer p.cache.mu.Unlock()
	for _, cb := range p.on {
		delete(cb.pins, p)
	}
	p.on = nil
}
