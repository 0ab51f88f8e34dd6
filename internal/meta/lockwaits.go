package meta

import (
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The queue of a lock's waiters (package lockqueue) does not know which of them are processes. So a mount
// tells the primary of each wait that lasts, every second. Nobody says when one ends.

const (
	// maxSearched bounds the processes of a search, as Linux does.
	maxSearched = 64
	// maxLockWaits bounds one session's. Those are forgotten that have had no report for lockWaitKept.
	maxLockWaits = 1024
	lockWaitKept = 10 * time.Second
)

var errDeadlock = wire.Errorf(wire.Locked, "the lock's holder waits, in the end, for the caller")

type lockProcess struct {
	session uint64
	pid     uint32
}

// A lockWait is one thread's.
type lockWait struct {
	waiter uint32 // its process
	holder lockProcess
	// It had begun by first. It still lasted at lasted, since a report is sent only after the one before has been answered.
	first, lasted, reported time.Duration
}

// noteWait takes a stream's report. It fails, for only one of them, if some waits form a cycle and all lasted at one moment.
func (t *lockHolders) noteWait(on *caller, holder uint64, report *wire.LockWait, now time.Duration) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.bySession[on.lockSession]
	if h == nil || h.stream != on {
		return nil
	}
	w := h.waits[report.Number]
	if w != nil && w.waiter == report.Pid && w.holder == (lockProcess{holder, report.HolderPid}) {
		if w.lasted, w.reported = w.reported, now; t.closesCycle(lockProcess{on.lockSession, w.waiter}, w) {
			delete(h.waits, report.Number)
			return errDeadlock
		}
		return nil
	}
	if h.waits == nil {
		h.waits = map[uint64]*lockWait{}
	}
	maps.DeleteFunc(h.waits, func(number uint64, w *lockWait) bool { return number == report.Number || now-w.reported > lockWaitKept })
	if len(h.waits) < maxLockWaits {
		h.waits[report.Number] = &lockWait{waiter: report.Pid, holder: lockProcess{holder, report.HolderPid}, first: now, reported: now}
	}
	return nil
}

func (t *lockHolders) closesCycle(waiter lockProcess, start *lockWait) bool {
	searched := []lockProcess{waiter} // a process waits for itself only if the lock is an open file's, which another thread may let go
	var leadsBack func(p lockProcess, allBegun, allLasted time.Duration) bool
	leadsBack = func(p lockProcess, allBegun, allLasted time.Duration) bool {
		h := t.bySession[p.session]
		if h == nil || len(searched) == maxSearched || slices.Contains(searched, p) {
			return false
		}
		searched = append(searched, p)
		for _, w := range h.waits {
			begun, lasted := max(allBegun, w.first), min(allLasted, w.lasted)
			if w.waiter == p.pid && begun <= lasted && (w.holder == waiter || leadsBack(w.holder, begun, lasted)) {
				return true
			}
		}
		return false
	}
	return leadsBack(start.holder, start.first, start.lasted)
}
