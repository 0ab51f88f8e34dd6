package crowd

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// A Second is the calls that ended since the last one was taken.
type Second struct {
	End   time.Time `json:"end"`
	Reads Calls     `json:"reads"`
	Saves Calls     `json:"saves"`
}

// Calls sums up calls of one kind.
type Calls struct {
	Count   int     `json:"count"`
	Failed  int     `json:"failed"`
	Longest float64 `json:"longest_seconds"`
	Error   string  `json:"error,omitempty"` // the first
}

// Add counts more calls.
func (c *Calls) Add(more Calls) {
	*c = Calls{c.Count + more.Count, c.Failed + more.Failed, max(c.Longest, more.Longest), cmp.Or(c.Error, more.Error)}
}

type tally struct {
	mu     sync.Mutex
	second Second
}

// time makes a call and counts it, unless it was cut short by the end of ctx.
func (t *tally) time(ctx context.Context, kind *Calls, call func() error) {
	began := time.Now()
	err := call()
	one := Calls{Count: 1, Longest: time.Since(began).Seconds()}
	if ctx.Err() != nil {
		return
	} else if err != nil {
		one.Failed, one.Error = 1, err.Error()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	kind.Add(one)
}

// TakeSecond returns the calls that have ended since it was last called.
func (c *Crowd) TakeSecond() Second {
	c.tally.mu.Lock()
	defer c.tally.mu.Unlock()
	second := c.tally.second
	second.End, c.tally.second = time.Now(), Second{}
	return second
}
