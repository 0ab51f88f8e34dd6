package meta

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// Clients that are not at work hear of a new availability in turn. Told all at once,
// they and their questions would hold up the very failover that is the news.
const (
	tellAtOnce = 50 // at least
	tellGap    = 10 * time.Millisecond
	// tellWithin is exceeded by a server that is short of processors, whose gaps stretch.
	tellWithin = 2 * time.Second
)

// The subscribers are the open streams, which are to hear whenever the availability changes.
type subscribers struct {
	news wait.Notifier

	mu      sync.Mutex
	callers map[*caller]bool
}

func newSubscribers(news wait.Notifier) *subscribers {
	return &subscribers{news: news, callers: map[*caller]bool{}}
}

func (a *subscribers) join(c *caller) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.callers[c] = true
}

func (a *subscribers) leave(c *caller) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.callers, c)
}

// list's order is random, so a run of news leaves nobody always last.
func (a *subscribers) list() []*caller {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Collect(maps.Keys(a.callers))
}

// run wakes the callers after each piece of news, until ctx ends.
func (a *subscribers) run(ctx context.Context, now func() time.Duration) {
	var untold []*caller
	for atOnce := 0; ; {
		var turn <-chan time.Time
		if len(untold) > 0 {
			turn = time.After(tellGap)
		}
		select {
		case <-a.news:
			untold = wakeThoseAtWork(a.list(), now())
			atOnce = max(tellAtOnce, 1+len(untold)/int(tellWithin/tellGap))
		case <-turn:
		case <-ctx.Done():
			return
		}
		next := untold[:min(atOnce, len(untold))]
		for _, c := range next {
			c.Wake.Notify()
		}
		clear(next)
		untold = untold[len(next):]
	}
}

func wakeThoseAtWork(callers []*caller, now time.Duration) (others []*caller) {
	for _, c := range callers {
		if c.waiting.Load() > 0 || now < time.Duration(c.worksUntil.Load()) {
			c.Wake.Notify()
		} else {
			others = append(others, c)
		}
	}
	return others
}
