package mount

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// deadlockCheckEvery spares short waits the search.
	deadlockCheckEvery = time.Second
	// longestCycle bounds a search, as Linux does.
	longestCycle = 16
)

// A lockWait is a process's wait for an fcntl lock.
type lockWait struct {
	file *openFile
	lock *wire.Lock
}

// cycleFrom returns the waits by which one leads back to itself, through other processes of this mount. It is the last of them.
func (t *lockTable) cycleFrom(ctx context.Context, router *metaclient.Router, first *lockWait) (cycle []*lockWait) {
	session, err := router.Session(ctx)
	for w, steps := first, 0; err == nil && steps < longestCycle; steps++ {
		held, _ := w.file.TestLock(ctx, w.lock) // a failure shows no holder
		next, waits := t.waits.Load(held.GetPid())
		if held == nil || !waits || held.Session != 0 && held.Session != session.ID() {
			return nil
		}
		w = next.(*lockWait)
		if cycle = append(cycle, w); w == first {
			return cycle
		}
	}
	return nil
}

// endsDeadlock reports whether a wait is to fail. Of those that find one cycle at once, only one is.
func (t *lockTable) endsDeadlock(ctx context.Context, router *metaclient.Router, w *lockWait) bool {
	cycle := t.cycleFrom(ctx, router, w)
	if len(cycle) < 2 { // a process waits for itself only if the lock is an open file's, which another thread may let go
		return false
	}
	t.victim.Lock()
	defer t.victim.Unlock()
	for _, member := range cycle {
		if current, _ := t.waits.Load(member.lock.Pid); current != member {
			return false
		}
	}
	return t.waits.CompareAndDelete(w.lock.Pid, w)
}
