package locks

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Guard is a lock that some work on other files relies on. It can be checked without any mutex.
type Guard struct {
	epoch    metaclient.LockEpoch
	released atomic.Bool
	dropped  atomic.Pointer[error] // why some bytes that were written under it never will be saved
	// OfPart is set for a lock on part of a file. Its unlock saves other files too, but leaves a failure
	// to their writers: a database would take it for that of its commit, and keep the lock.
	OfPart bool
	// Writers has, as keys, the open files that have been written to under it.
	Writers sync.Map
}

// Guard returns one for the lock that an owner has just been given, or nil if it has none.
func (h *Holder) Guard(owner uint64, flock, ofPart bool) *Guard {
	t := h.current()
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.byOwner[lockOwner{owner, flock}]
	if held == nil {
		return nil
	}
	guard := &Guard{epoch: held.epoch, OfPart: ofPart}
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

// Expired reports whether any has.
func (gs Guards) Expired() bool { return slices.ContainsFunc(gs, (*Guard).Expired) }

// NoteDropped says that bytes which were written under the locks have been dropped. Their unlocks then fail.
func (gs Guards) NoteDropped(cause error) {
	for _, g := range gs {
		g.dropped.Store(&cause)
	}
}

func (gs Guards) checkSaved() error {
	for _, g := range gs {
		if cause := g.dropped.Load(); cause != nil && !g.OfPart {
			return wire.Errorf(wire.Unknown, "what was written under the lock has been lost: %v", *cause)
		}
	}
	return nil
}

// Bind returns a context whose changes are not sent once one of the locks has expired.
func (gs Guards) Bind(ctx context.Context) metaclient.LockChecker { return bound{ctx, gs} }

type bound struct {
	context.Context
	guards Guards
}

func (b bound) CheckLocks() error {
	if b.guards.Expired() {
		return ErrLost
	}
	return nil
}

// Keep adds those of some locks that are held. Unlike With, it never leaves one out.
func (gs Guards) Keep(more Guards) Guards {
	for _, g := range more {
		if g.Held() && !slices.Contains(gs, g) {
			gs = append(gs, g)
		}
	}
	return gs
}

// With adds some locks, and leaves out those that have been let go.
func (gs Guards) With(more Guards) Guards {
	return append(slices.DeleteFunc(gs, func(g *Guard) bool { return !g.Held() || slices.Contains(more, g) }), more...)
}
