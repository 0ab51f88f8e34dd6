// Package wait has the two ways in which a goroutine rests: for a time, and until
// there is work. Neither starts a goroutine or takes a lock.
package wait

import (
	"context"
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

// A Bell wakes the one goroutine that receives from it. A ring is not lost if that
// goroutine is busy, and several rings count as one.
type Bell chan struct{}

// NewBell returns a bell that has not been rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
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
