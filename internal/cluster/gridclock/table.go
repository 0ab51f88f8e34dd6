// Package gridclock keeps the steady clocks by which grants and short-lived certificates end, so that
// no machine's time of day decides that.
//
// A clock is a random number for a name, and a reading that goes on with each
// machine's monotonic time. A metadata server starts one if it needs the time before
// it has heard a primary. Each primary passes its own on, so a running grid has one,
// and a site that restarts alone has two. A server that meets a clock that it does not
// know asks the metadata servers.
//
// Invariants:
//   - Readings of different clocks are never compared.
//   - Nothing is stored. A clock dies with the last process that knows it.
//   - Reading a known clock takes no lock.
//
// No lock is held while another is taken.
//
// Why it is built this way:
//   - journal/061-expiry-by-steady-clocks.md
package gridclock

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxClocks is how many are remembered. Those last heard of are kept.
	maxClocks = 64
	// maxSetBack is the most that one of the primary's beats sets a clock back. That is
	// ample for drift. More means that the beat was held up, as by a pause.
	maxSetBack = 50 * time.Millisecond
)

// A Reading is the time on a clock. It began as some machine's nanoseconds since 1970.
type Reading struct {
	Clock uint64
	Now   int64
}

type setting struct {
	Reading
	at time.Time // only its monotonic part is used
}

func (s *setting) read() Reading { return Reading{s.Clock, s.Now + int64(time.Since(s.at))} }

// A Table has the clocks that a server knows. Its zero value is ready.
type Table struct {
	mu    sync.Mutex                // orders the writers
	known atomic.Pointer[[]setting] // the last heard of first
	own   atomic.Pointer[setting]   // the one that a metadata server dates things by
}

// Read tells the time on a clock, if it is known.
func (t *Table) Read(clock uint64) (now int64, known bool) {
	if own := t.own.Load(); own != nil && own.Clock == clock {
		return own.read().Now, true
	}
	if all := t.known.Load(); all != nil {
		for i := range *all {
			if s := &(*all)[i]; s.Clock == clock {
				return s.read().Now, true
			}
		}
	}
	return 0, false
}

// Learn takes a reading that is known to be fresh.
func (t *Table) Learn(r Reading) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.put(r)
}

func (t *Table) put(r Reading) *setting {
	all := []setting{{r, time.Now()}}
	if old := t.known.Load(); old != nil {
		all = slices.Grow(all, len(*old))
		for _, s := range *old {
			if s.Clock != r.Clock && len(all) < maxClocks {
				all = append(all, s)
			}
		}
	}
	t.known.Store(&all)
	return &all[0]
}

// Follow makes the primary's clock this server's own.
func (t *Table) Follow(r Reading) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now, known := t.Read(r.Clock); known {
		r.Now = max(r.Now, now-int64(maxSetBack))
	}
	t.own.Store(t.put(r))
}

// Own reads this server's own clock. If it has none, it starts one from the time of
// day. That is left until now since a machine's clock is often set just after it boots.
func (t *Table) Own(wall func() time.Time) Reading {
	if t.own.Load() == nil {
		t.mu.Lock()
		if t.own.Load() == nil {
			t.own.Store(t.put(Reading{rand.Uint64() | 1, wall().UnixNano()}))
		}
		t.mu.Unlock()
	}
	return t.own.Load().read()
}
