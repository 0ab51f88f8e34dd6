package meta

import (
	"sync/atomic"
	"time"
)

// missTime is longer than the rules take when their keys are in the cache.
const missTime = 150 * time.Microsecond

// A coldness says whether reads have lately been missing the cache, which is taken to
// be so when more than one in five is slow. On its stream's goroutine such a read would
// hold up the stream's other requests, and keep the disk to one read at a time. Racing
// updates may be lost.
type coldness struct{ score atomic.Int32 }

func (c *coldness) holds() bool { return c.score.Load() > 32 }

func (c *coldness) observe(took time.Duration) {
	if score := c.score.Load(); took > missTime {
		c.score.Store(min(score+4, 256))
	} else if score > 0 {
		c.score.Store(score - 1)
	}
}
