package meta

import (
	"maps"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Waiters for a lock only ask again, so no server has a queue in which to find a deadlock. Instead a mount
// tells the primary of each wait that lasts, every second. Nobody says when one ends.

const (
	// longestCycle bounds a search, as Linux does.
	longestCycle = 16
	// maxLockWaits bounds one session's. At the bound, those are forgotten that have had no report for lockWaitKept.
	maxLockWaits = 1024
	lockWaitKept = 10 * time.Second
)

var errDeadlock = wire.Errorf(wire.Locked, "the lock's holder waits, in the end, for the caller")

// A lockWait is one process's.
type lockWait struct {
	number  uint64
	session uint64 // of the holder
	pid     uint32 // likewise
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
	w := h.waits[report.Pid]
	if w != nil && w.number == report.Number && w.session == holder && w.pid == report.HolderPid {
		if w.lasted, w.reported = w.reported, now; t.closesCycle(w) {
			delete(h.waits, report.Pid)
			return errDeadlock
		}
		return nil
	}
	if h.waits == nil {
		h.waits = map[uint32]*lockWait{}
	}
	if delete(h.waits, report.Pid); len(h.waits) == maxLockWaits {
		maps.DeleteFunc(h.waits, func(_ uint32, w *lockWait) bool { return now-w.reported > lockWaitKept })
	}
	if len(h.waits) < maxLockWaits {
		h.waits[report.Pid] = &lockWait{number: report.Number, session: holder, pid: report.HolderPid, first: now, reported: now}
	}
	return nil
}

func (t *lockHolders) closesCycle(start *lockWait) bool {
	w, allBegun, allLasted := start, start.first, start.lasted
	for steps := range longestCycle {
		h := t.bySession[w.session]
		if h == nil || h.waits[w.pid] == nil {
			return false
		}
		if w = h.waits[w.pid]; w == start {
			// A process waits for itself only if the lock is an open file's, which another thread may let go.
			return steps > 0 && allBegun <= allLasted
		}
		allBegun, allLasted = max(allBegun, w.first), min(allLasted, w.lasted)
	}
	return false
}
