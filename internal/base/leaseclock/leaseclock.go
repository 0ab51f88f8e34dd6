// Package leaseclock is the clock that leases are timed by.
//
// Go's monotonic clock stands still while the machine is suspended. A holder that went
// by it would wake with the rest of a lease that the others saw end long ago. This
// clock adds the time asleep. Like Go's it never goes back, and setting the time of
// day does not move it.
package leaseclock

import (
	"sync"
	"sync/atomic"
	"time"
)

// shortestSleep is less than any suspension, and more than the usual time between
// the readings of two clocks.
const shortestSleep = time.Millisecond

var (
	started = time.Now()
	machine = newSleeper(sleptSinceBoot)
)

// Now returns a time that is good only for comparing with others from here.
func Now() time.Time {
	now := time.Now()
	lead := time.Duration(now.UnixNano()-started.UnixNano()) - now.Sub(started)
	return now.Add(machine.sleptBy(lead))
}

// A sleeper counts the time that its machine has slept. Asking the kernel costs system
// calls, so it asks only when the time of day has jumped, as it does on every waking.
type sleeper struct {
	ask         func() time.Duration
	before      time.Duration // slept before the count began
	lead, slept atomic.Int64  // as of the last asking
	asking      sync.Mutex
}

func newSleeper(ask func() time.Duration) *sleeper { return &sleeper{ask: ask, before: ask()} }

// sleptBy takes how much the time of day has gained on the monotonic clock.
func (s *sleeper) sleptBy(lead time.Duration) time.Duration {
	if (lead - time.Duration(s.lead.Load())).Abs() >= shortestSleep {
		s.asking.Lock()
		defer s.asking.Unlock()
		if slept := s.ask() - s.before; slept-time.Duration(s.slept.Load()) >= shortestSleep {
			s.slept.Store(int64(slept))
		}
		s.lead.Store(int64(lead)) // last, since it lets others pass
	}
	return time.Duration(s.slept.Load())
}
