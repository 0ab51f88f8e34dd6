package locks

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/client/metaclient"
)

// A Guard is a lock that some work on other files relies on. It can be checked without any mutex.
type Guard struct {
	epoch    metaclient.LockEpoch
	released atomic.Bool
	// Writers has, as keys, the open files that have been written to under it.
	Writers sync.Map
}

// Guard returns one for the lock that an owner has just been given, or nil if it has none.
func (h *Holder) Guard(owner uint64, flock bool) *Guard {
	t := h.current()
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.byOwner[lockOwner{owner, flock}]
	if held == nil {
		return nil
	}
	guard := &Guard{epoch: held.epoch}
	held.guards = slices.Clone(held.guards).With(Guards{guard})
	return guard
}

// Release says that the holder is letting go, and no longer believes in the lock.
func (g *Guard) Release() { g.released.Store(true) }

// Held reports whether the holder believes in the lock.
func (g *Guard) Held() bool { return !g.released.Load() }

// Lost reports whether it is wrong to.
func (g *Guard) Lost() bool { return g.Held() && g.Expired() }

// Expired reports whether the primary has taken back the locks of the Guard's time, whether or not that one was still held.
func (g *Guard) Expired() bool { return g.epoch.Ended() }

// WaitsOut reports whether an unlock keeps its lock for bytes whose save has failed so, and is to be tried again.
func WaitsOut(failure error) bool { return retryable(failure) }

// Guards are the locks that some work relies on.
type Guards []*Guard

// Check fails if any has been lost.
func (gs Guards) Check() error {
	if slices.ContainsFunc(gs, (*Guard).Lost) {
		return ErrLost
	}
	return nil
}

// With adds some locks, and leaves out those that have been let go.
func (gs Guards) With(more Guards) Guards {
	return append(slices.DeleteFunc(gs, func(g *Guard) bool { return !g.Held() || slices.Contains(more, g) }), more...)
}
