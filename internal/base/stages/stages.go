// Package stages says where the time of a save went. Each part of the code that makes a
// save wait adds to the Clock in its context, and a mount keeps the results in a Log.
//
// Only durations cross the network, so no two machines' clocks are compared. Nothing that
// is measured here decides anything, and nothing is kept that names a user or a path.
//
// Why it is built this way:
//   - journal/097-save-latency-by-stage.md
package stages

import (
	"context"
	"sync/atomic"
	"time"
)

// A Stage is one thing that a save waits for.
type Stage int

// The stages, in the order in which a save meets them.
const (
	Kernel    Stage = iota // between the two requests of an open that creates
	Open                   // answering those, with the creation's commit if it cannot be deferred
	Write                  // answering writes, which wait for leases and for the stores to keep up
	Mount                  // the rest of a close: the mount's own work and queues, and an earlier save of the file
	Permit                 // waiting for a turn on the link
	Store                  // waiting for the stores' receipts, apart from that
	Sequencer              // at the primary: queues, recalls and the change itself
	Sync                   // the latest sync of the journal, on the server that told of the commit
	Link                   // the rest of the commit: the network, and any server that was slower
	Count
)

var names = [Count]string{"kernel", "open", "write", "mount", "permit", "store", "sequencer", "sync", "link"}

func (s Stage) String() string { return names[s] }

// Times has a duration for each stage.
type Times [Count]time.Duration

// Total returns their sum.
func (t Times) Total() (sum time.Duration) {
	for _, took := range t {
		sum += took
	}
	return sum
}

// A Clock adds up time by stage. It is safe for concurrent use, and nil ignores what it is told.
type Clock struct{ took [Count]atomic.Int64 }

// Add counts time towards a stage.
func (c *Clock) Add(s Stage, took time.Duration) {
	if c != nil {
		c.took[s].Add(int64(max(took, 0)))
	}
}

// Since adds the time that has passed.
func (c *Clock) Since(s Stage, began time.Time) { c.Add(s, time.Since(began)) }

// Get returns a stage's time so far.
func (c *Clock) Get(s Stage) time.Duration { return time.Duration(c.took[s].Load()) }

// Take returns the times, and starts again from zero.
func (c *Clock) Take() (t Times) {
	for s := range t {
		t[s] = time.Duration(c.took[s].Swap(0))
	}
	return t
}

// Explain shares out a wait among the stages of the work that it was for, and gives the
// remainder to Mount. The work may have begun before the wait, so its last stages come first.
func (c *Clock) Explain(waited time.Duration, work *Clock) {
	for s := Count - 1; s > Mount && work != nil; s-- {
		part := min(work.Get(s), waited)
		c.Add(s, part)
		waited -= part
	}
	c.Add(Mount, waited)
}

type key struct{}

// With returns a context whose waits are added to a clock.
func With(ctx context.Context, c *Clock) context.Context { return context.WithValue(ctx, key{}, c) }

// Of returns the context's clock, or nil.
func Of(ctx context.Context) *Clock {
	c, _ := ctx.Value(key{}).(*Clock)
	return c
}
