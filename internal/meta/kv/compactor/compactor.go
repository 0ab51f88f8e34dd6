// Package compactor schedules Pebble's compactions so that none holds up a restart.
//
// Invariant: no compaction begins before Start.
package compactor

import (
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// A Scheduler lets as many compactions run as Pebble's own scheduler would, but none
// before Start. Pebble's Open waits for any that it has begun, and one that was due when
// the server stopped would add many seconds to its restart.
//
// Pebble calls in with its locks held, so mu is never held while calling Schedule.
type Scheduler struct {
	db      pebble.DBForCompaction
	wake    wait.Notifier
	stopped chan struct{}
	granter sync.WaitGroup

	mu      sync.Mutex
	open    bool
	running int
	resume  time.Time // none begins before
}

// New returns a scheduler for one database's options.
func New() *Scheduler {
	return &Scheduler{wake: wait.NewNotifier(), stopped: make(chan struct{})}
}

// Start is called once the database is open.
func (c *Scheduler) Start() {
	c.setOpen(true)
	c.granter.Go(func() {
		// The timer is for a compaction that was refused while an offer held its place.
		for {
			c.offer()
			select {
			case <-c.wake:
			case <-time.After(wait.Lull(time.Second)):
			case <-c.stopped:
				return
			}
		}
	})
}

// Pause lets no compaction begin for a while.
func (c *Scheduler) Pause(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if resume := time.Now().Add(d); resume.After(c.resume) {
		c.resume = resume
	}
}

// retryGap is short, since Pebble may hold its lock meanwhile.
const retryGap = 10 * time.Millisecond

// WithBackoff wraps a handler of Pebble's background errors. Pebble tries a failed flush, compaction
// or scan of its tables again as soon as the handler returns, and so would spin until it was closed.
func WithBackoff(handle func(error)) func(error) {
	return func(err error) {
		if !errors.Is(err, pebble.ErrCancelledCompaction) {
			handle(err)
			time.Sleep(retryGap)
		}
	}
}

// offer starts waiting compactions for as long as there is room.
func (c *Scheduler) offer() {
	for c.reserve() {
		if !c.db.Schedule(c) {
			c.release()
			return
		}
	}
}

func (c *Scheduler) setOpen(open bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = open
}

func (c *Scheduler) reserve() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.open || time.Now().Before(c.resume) || c.running >= c.db.GetAllowedWithoutPermission() {
		return false
	}
	c.running++
	return true
}

func (c *Scheduler) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running--
}

// The rest implements pebble.CompactionScheduler and pebble.CompactionGrantHandle.

func (c *Scheduler) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *Scheduler) Unregister() {
	c.setOpen(false)
	close(c.stopped)
	c.granter.Wait()
}

func (c *Scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) { return c.reserve(), c }

func (c *Scheduler) UpdateGetAllowedWithoutPermission() { c.wake.Notify() }

func (c *Scheduler) Done() {
	c.release()
	c.wake.Notify()
}

func (*Scheduler) Started()                                          {}
func (*Scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*Scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
