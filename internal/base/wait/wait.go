// Package wait has the two ways in which a goroutine rests: for a time, and until
// there is work. Neither starts a goroutine or takes a lock. InTime bounds a wait that cannot be ended, and a Latch spares a brief one.
package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// A Notifier wakes the one goroutine that receives from it. A notification is not lost if that
// goroutine is busy, and several count as one.
type Notifier chan struct{}

// NewNotifier returns a notifier that has nothing pending.
func NewNotifier() Notifier { return make(Notifier, 1) }

// Notify never blocks.
func (b Notifier) Notify() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Grain is how far apart the moments are that Coarse and Floor choose.
const Grain = 50 * time.Millisecond

// Floor returns the last multiple of Grain, by the wall clock, that is not after t. It
// keeps t's monotonic reading, so a step of that clock does no harm.
//
// Waking a processor costs several times more than a small chore does. So chores that
// are many and not urgent share their moments, within a process and between machines.
func Floor(t time.Time) time.Time { return t.Add(-time.Duration(t.Nanosecond()) % Grain) }

// Coarse returns about d, such that a wait from now ends at a moment of Floor's. It is
// for waits of two grains or more.
func Coarse(d time.Duration) time.Duration {
	now := time.Now()
	return Floor(now.Add(d + Grain/2)).Sub(now)
}

// LullEvery is how far apart the moments are that Lull chooses.
const LullEvery = 500 * time.Millisecond

// lullPhase is this process's own, so that many on one machine do not wake together.
var lullPhase = rand.N(LullEvery/Grain) * Grain

// Lull returns d, give or take half of LullEvery, such that a wait from now ends at a
// moment which all this process's lulls share. An idle process then wakes twice a
// second, however many chores it has. It is for waits of LullEvery or more.
func Lull(d time.Duration) time.Duration {
	d += LullEvery / 2
	return d - (time.Duration(time.Now().Add(d).Nanosecond())+lullPhase)%LullEvery
}
