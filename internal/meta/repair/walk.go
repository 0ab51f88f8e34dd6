package repair

import (
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
)

// A walk goes through one of the catalog's queues. It visits each new entry once,
// in order, and so never steps over the tombstones of finished work. What had
// to be skipped gets further passes, with longer and longer pauses between them,
// and takes turns with new entries so that neither holds up the other.
type walk struct {
	longestPause time.Duration
	retries      *timeBudget // if it shares one with other walks

	mu       sync.Mutex
	fresh    uint64       // every place through this has been visited
	skipped  catalog.Span // for the next pass
	pass     catalog.Span // what is left of the present one
	retrying bool         // the last span was of the pass
	cost     time.Duration
	pause    time.Duration
	due      time.Time
	news     uint64
}

const shortestPause = 200 * time.Millisecond

func empty(s catalog.Span) bool { return s.After >= s.Through }

// next returns the span to look at, given the last place that is of interest. A
// change in news means that what was skipped may now be possible.
func (w *walk) next(last, news uint64) (span catalog.Span, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if news != w.news {
		w.news, w.pause, w.due = news, 0, time.Time{}
	}
	if empty(w.pass) && !empty(w.skipped) && !time.Now().Before(w.due) {
		w.pass, w.skipped, w.cost = w.skipped, catalog.Span{}, 0
	}
	w.retrying = !empty(w.pass) && (!w.retrying || w.fresh >= last) && w.retries.allows()
	if w.retrying {
		return w.pass, true
	}
	return catalog.Span{After: w.fresh, Through: last}, w.fresh < last
}

// visited records how far the look at next's span got, and what it cost.
func (w *walk) visited(through uint64, cost time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.retrying {
		w.fresh = through
		return
	}
	w.pass.After = through
	w.retries.spend(cost)
	w.cost += cost
	if empty(w.pass) {
		w.pause = min(max(2*w.pause, shortestPause), w.longestPause)
		w.due = time.Now().Add(max(w.pause, 10*w.cost))
	}
}

// wasted returns the share of a look's cost that went on entries which had to be skipped.
func wasted(cost time.Duration, taken, seen int) time.Duration {
	return cost - cost*time.Duration(taken)/time.Duration(max(seen, 1))
}

// A timeBudget keeps work that is likely to be in vain, for all stores together, to a
// tenth of the time. A nil one allows everything.
type timeBudget struct {
	mu    sync.Mutex
	until time.Time // when what has been spent is paid for
}

func (b *timeBudget) allows() bool {
	if b == nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Until(b.until) < time.Second
}

func (b *timeBudget) spend(cost time.Duration) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.until = time.Now().Add(max(time.Until(b.until), 0) + 10*cost)
}

// skip asks for another visit to a place.
func (w *walk) skip(place uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !empty(w.skipped) {
		w.skipped = catalog.Span{After: min(w.skipped.After, place-1), Through: max(w.skipped.Through, place)}
		return
	}
	w.skipped = catalog.Span{After: place - 1, Through: place}
	if now := time.Now(); w.due.Before(now) {
		if now.Sub(w.due) > w.longestPause {
			w.pause = 0 // the last trouble is long over
		}
		w.due = now.Add(max(w.pause, shortestPause))
	}
}
