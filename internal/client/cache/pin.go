package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Watch is one granted callback. Whatever is read of its subject after the Watch was taken is true for as long as the Watch can be pinned.
type Watch struct{ callback *callback }

// Watch returns one on a subject, if the cache has such a callback.
func (c *Cache) Watch(s wire.Subject) (_ Watch, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cb := c.bySubject[s]
	return Watch{cb}, cb != nil && cb.state == granted
}

// Pin keeps some subjects from changing until release is called, or the lease ends, by putting off the answer to any recall.
// It is for a moment only, as a client that answers late is given no leases. If a callback or the lease has gone, release is nil.
func (c *Cache) Pin(now time.Time, watches ...Watch) (leaseEnd time.Time, release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.use(now) || slices.ContainsFunc(watches, func(w Watch) bool { return w.callback.state != granted }) {
		return time.Time{}, nil
	}
	c.pins++
	for _, w := range watches {
		c.claimed[w.callback.subject]++
	}
	return c.lease.end, sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, w := range watches {
			c.unclaim(w.callback.subject)
		}
		if c.pins--; c.pins == 0 && c.owesSurrender {
			c.surrender()
		}
	})
}

// surrender forgets everything, and tells the primary so once nothing is pinned. That does not answer the recall of an account.
func (c *Cache) surrender() {
	owed, unsent := c.owed, c.say()
	c.clear()
	c.owed, c.owesSurrender = owed, c.pins > 0
	c.outbox = &wire.LeaseRequest{Epoch: c.epoch, Surrender: c.pins == 0, Released: unsent.Released, Unfinished: unsent.Unfinished, Finished: unsent.Finished}
}
