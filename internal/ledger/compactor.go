package ledger

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/wait"
)

// A compactor lets as many compactions run as Pebble's own scheduler would, but none
// before start. Pebble's Open waits for any that it has begun, and one that was due when
// the server stopped would add many seconds to its restart.
//
// Pebble calls in with its locks held, so mu is never held while calling Schedule.
type compactor struct {
	db      pebble.DBForCompaction
	wake    wait.Bell
	stopped chan struct{}
	granter sync.WaitGroup

	mu      sync.Mutex
	open    bool
	running int
}

func newCompactor() *compactor {
	return &compactor{wake: wait.NewBell(), stopped: make(chan struct{})}
}

func (c *compactor) start() {
	c.setOpen(true)
	c.granter.Go(func() {
		// The tick is for a compaction that was refused while an offer held its place.
		for tick := time.Tick(time.Second); ; {
			c.offer()
			select {
			case <-c.wake:
			case <-tick:
			case <-c.stopped:
				return
			}
		}
	})
}

// offer starts waiting compactions for as long as there is room.
func (c *compactor) offer() {
	for c.reserve() {
		if !c.db.Schedule(c) {
			c.release()
			return
		}
	}
}

func (c *compactor) setOpen(open bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = open
}

func (c *compactor) reserve() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.open || c.running >= c.db.GetAllowedWithoutPermission() {
		return false
	}
	c.running++
	return true
}

func (c *compactor) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running--
}

// The rest implements pebble.CompactionScheduler and pebble.CompactionGrantHandle.

func (c *compactor) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *compactor) Unregister() {
	c.setOpen(false)
	close(c.stopped)
	c.granter.Wait()
}

func (c *compactor) TrySchedule() (bool, pebble.CompactionGrantHandle) { return c.reserve(), c }

func (c *compactor) UpdateGetAllowedWithoutPermission() { c.wake.Ring() }

func (c *compactor) Done() {
	c.release()
	c.wake.Ring()
}

func (*compactor) Started()                                          {}
func (*compactor) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactor) CumulativeStats(pebble.CompactionGrantHandleStats) {}
