package mount

import (
	"sync"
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

// put records an answer, with the mount's count of changes from before it was asked for.
func (r *recentAnswers) put(thread uint32, attr *wire.Attr, changes uint64) {
	slot := &r[thread%uint32(len(r))]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	slot.thread, slot.attr, slot.at, slot.changes = thread, attr, time.Now(), changes
}

// take returns the thread's last answer if that still serves for ino, or nil.
func (r *recentAnswers) take(thread uint32, ino, changes uint64) *wire.Attr {
	slot := &r[thread%uint32(len(r))]
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if thread == 0 || slot.thread != thread {
		return nil
	}
	attr := slot.attr
	slot.attr = nil
	if attr.GetIno() != ino || slot.changes != changes || time.Since(slot.at) > moment {
		return nil
	}
	return attr
}
