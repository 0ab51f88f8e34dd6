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

// isDeadlocked reports whether a wait leads back to itself, through other processes that wait on this mount.
func (t *lockTable) isDeadlocked(ctx context.Context, router *metaclient.Router, first *lockWait) bool {
	session, err := router.Session(ctx)
	for w, steps := first, 0; err == nil && steps < longestCycle; steps++ {
		held, _ := w.file.TestLock(ctx, w.lock) // a failure shows no holder
		next, waits := t.waits.Load(held.GetPid())
		if held == nil || !waits || held.Session != 0 && held.Session != session.ID() {
			return false
		}
		if w = next.(*lockWait); w == first {
			return steps > 0 // a process waits for itself only if the lock is an open file's, which another thread may let go
		}
	}
	return false
}
