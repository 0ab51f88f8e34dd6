// Package lag finds the stores that are far slower than their neighbours, on three scales of time.
//
//   - A store's Gauge knows at once what its disk has queued, so the store can decline an upload that would wait.
//   - A sender's Times know within a few uploads which stores have been slow for it, whatever the cause.
//   - The primary's Judge knows within seconds, from all the stores' heartbeats, and every client is told.
//
// For work that a slow store has taken already, a sender's Pace says when to repeat it at another.
//
// Invariants:
//   - Slow means slow beside the other stores of the same site. A site that is busy throughout has no slow store.
//   - Nothing here decides what is safe. A wrong finding costs only time.
//
// Each type has one lock, which is never held across a call.
//
// Why it is built this way:
//   - journal/456-where-it-will-be-done-soonest.md
package lag

import (
	"container/list"
	"math"
	"slices"
	"sync"
	"time"
)

// gaugeHalfLife is short, since a store that declines all work has nothing else to correct a hiccup by.
const gaugeHalfLife = 250 * time.Millisecond

// A recent is a smoothed duration that fades while nothing renews it.
type recent struct {
	took time.Duration
	at   time.Time
}

func (r recent) faded(now time.Time, halfLife time.Duration) time.Duration {
	return time.Duration(float64(r.took) * math.Exp2(-float64(now.Sub(r.at))/float64(halfLife)))
}

// add weighs a new duration by half, or by more the older the last one is.
func (r *recent) add(now time.Time, took, halfLife time.Duration) {
	r.took, r.at = took+recent{r.took - took, r.at}.faded(now, halfLife)/2, now
}

type mean struct {
	sum   time.Duration
	count int
}

func (m *mean) add(took time.Duration) { m.sum, m.count = m.sum+took, m.count+1 }

// take returns zero only if there has been nothing since the last call.
func (m *mean) take() (took time.Duration) {
	if m.count > 0 {
		took = max(m.sum/time.Duration(m.count), 1)
	}
	*m = mean{}
	return took
}

// typical is the lower median, so that of two stores either can be slow. It sorts its argument, which must not be empty.
func typical(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

// A Gauge times one kind of work at a store. The zero value is ready, and safe for concurrent use.
type Gauge struct {
	mu     sync.Mutex
	starts list.List // of the work in hand, oldest first
	recent recent
	mean   mean
}

// Begin notes the start of a piece of work.
func (g *Gauge) Begin() *list.Element {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.starts.PushBack(time.Now())
}

// End notes that it is over.
func (g *Gauge) End(start *list.Element) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, took := time.Now(), age(start)
	g.starts.Remove(start)
	g.recent.add(now, took, gaugeHalfLife)
	g.mean.add(took)
}

// age is zero for nil.
func age(start *list.Element) time.Duration {
	if start == nil {
		return 0
	}
	began, _ := start.Value.(time.Time)
	return time.Since(began)
}

// Expected returns how long new work is likely to take.
func (g *Gauge) Expected() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return max(age(g.starts.Front()), g.recent.faded(time.Now(), gaugeHalfLife))
}

// Take returns the mean time of the work that has ended since the last call, or else the age of the oldest in hand.
// It is zero if there was none.
func (g *Gauge) Take() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if took := g.mean.take(); took > 0 {
		return took
	}
	return age(g.starts.Front())
}
