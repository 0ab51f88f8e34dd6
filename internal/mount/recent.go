package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

// moment is how soon one request must follow another of the same thread to count
// as part of the same act. It is less than a save takes to cross the link.
const moment = 5 * time.Millisecond

// recentAnswers spares the servers a question that they have just answered. The
// kernel turns stat into a look-up and then a request for the attributes, and
// most programs follow open with fstat. So a thread's last answer may be used
// once more, by that thread, within a moment. A path is always looked up afresh.
//
// Threads that share a slot only lose the saving.
type recentAnswers [1024]struct {
	mu      sync.Mutex
	thread  uint32
	attr    *wire.Attr
	at      time.Time
	changes uint64
}

// put records an answer, with the changeClock's time from before it was asked for.
func (r *recentAnswers) put(thread uint32, attr *wire.Attr, changes uint64) {
	slot := &r[thread%uint32(len(r))]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	slot.thread, slot.attr, slot.at, slot.changes = thread, attr, time.Now(), changes
}

// take returns the thread's last answer if that still serves for ino, or nil.
func (r *recentAnswers) take(thread uint32, ino uint64, changes *changeClock) *wire.Attr {
	slot := &r[thread%uint32(len(r))]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if thread == 0 || slot.thread != thread {
		return nil
	}
	attr := slot.attr
	slot.attr = nil
	if attr.GetIno() != ino || changes.since(slot.changes, ino) || time.Since(slot.at) > moment {
		return nil
	}
	return attr
}

// changeClock ticks at the end of each change made through this mount, so that no
// answer from before a change is used after it. Inodes that share a slot only
// make it more cautious.
type changeClock struct {
	ticks    atomic.Uint64
	anyInode atomic.Uint64
	byInode  [1024]atomic.Uint64
}

func (c *changeClock) now() uint64     { return c.ticks.Load() }
func (c *changeClock) note(ino uint64) { c.tick(&c.byInode[ino%uint64(len(c.byInode))]) }
func (c *changeClock) noteAny()        { c.tick(&c.anyInode) }

func (c *changeClock) tick(last *atomic.Uint64) {
	now := c.ticks.Add(1)
	for was := last.Load(); was < now && !last.CompareAndSwap(was, now); {
		was = last.Load()
	}
}

// since reports whether the inode may have been changed after the given time.
func (c *changeClock) since(then, ino uint64) bool {
	return max(c.anyInode.Load(), c.byInode[ino%uint64(len(c.byInode))].Load()) > then
}
