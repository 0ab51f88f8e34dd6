package blockcache

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// A Share is how much of a machine's memory a cache may take. See journal/196-fetching-ahead.md.
type Share struct {
	Least, Most int64
	Reserve     int64 // it gives memory back, down to Least, rather than leave less than this available
}

// ShareOf returns the share for a machine with so much memory.
func ShareOf(machine, least int64) Share {
	return Share{Least: least, Most: min(max(machine/8, least), 8<<30), Reserve: machine / 5}
}

// limit moves only half of the way up, since the heap grows by more than the cache, and other mounts may be growing too.
func (s Share) limit(used, available int64) int64 {
	spare := available - s.Reserve
	return min(max(used+min(spare, spare/2), s.Least), s.Most)
}

// KeepWithin fits the cache to the memory that is available, until ctx ends.
func (c *Cache) KeepWithin(ctx context.Context, share Share, available func() int64) {
	for again := true; again; again = wait.Sleep(ctx, wait.Lull(wait.LullEvery)) {
		used := c.Used()
		if c.Resize(share.limit(used, available())); c.Used() < used-used/16 {
			debug.FreeOSMemory()
		}
	}
}

// Used returns how much memory the blocks take.
func (c *Cache) Used() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.limit - c.room
}

// Contents is Used, without what it takes to list the blocks.
func (c *Cache) Contents() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.limit - c.room - int64(c.order.Len())*blockOverhead
}

// Resize sets how many bytes are kept in memory, and evicts what it can of the excess.
func (c *Cache) Resize(memory int64) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room, c.limit = c.room+memory-c.limit, memory
	for victim := c.victim(now); c.room < 0 && victim != nil; victim = c.victim(now) {
		c.remove(victim)
	}
}
