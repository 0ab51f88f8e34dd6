package files

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/client/metaclient"
)

// A Guard is a lock that some work on other files relies on. It can be checked without any mutex.
type Guard struct {
	epoch    metaclient.LockEpoch
	released atomic.Bool
	writers  sync.Map // the open handles that have been written to under it, as keys
}

// Guard returns one for the lock that an owner has just been given, or nil if it has none.
func (h *Handle) Guard(owner uint64, flock bool) *Guard {
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forfeitLocks()
	held := v.locks.byOwner[lockOwner{owner, flock}]
	if held == nil {
		return nil
	}
	guard := &Guard{epoch: held.epoch}
	held.guards = slices.Clone(held.guards).with(Guards{guard})
	return guard
}

// Release says that the holder is letting go, and no longer believes in the lock.
func (g *Guard) Release() { g.released.Store(true) }

// Held reports whether the holder believes in the lock.
func (g *Guard) Held() bool { return !g.released.Load() }

// Lost reports whether it is wrong to.
func (g *Guard) Lost() bool { return g.Held() && g.epoch.Ended() }

// Guards are the locks that some work relies on.
type Guards []*Guard

// Check fails if any has been lost.
func (gs Guards) Check() error {
	if slices.ContainsFunc(gs, (*Guard).Lost) {
		return errLocksLost
	}
	return nil
}

// WorkUnder adds to the locks that the handle relies on, for a writer that need not be its opener.
func (h *Handle) WorkUnder(locks Guards) {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	h.under = h.under.with(locks)
	for _, g := range locks {
		g.writers.Store(h, nil)
	}
}

// WorkUnder adds to the locks that the stores rely on.
func (p *Pages) WorkUnder(locks Guards) {
	if len(locks) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.under = p.under.with(locks)
}

// checkGuards condemns the dirty pages if a lock that they rely on has been lost, as it may be let go before they are saved.
func (p *Pages) checkGuards() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tooLate == nil && len(p.dirty) > 0 {
		p.tooLate = p.under.Check()
	}
	return p.tooLate
}

// with adds some locks, and leaves out those that have been let go.
func (gs Guards) with(more Guards) Guards {
	return append(slices.DeleteFunc(gs, func(g *Guard) bool { return !g.Held() || slices.Contains(more, g) }), more...)
}

// checkGuards fails if a lock that the handle relies on has been lost.
func (h *Handle) checkGuards() error { return cmp.Or(h.flags.Under.Check(), h.under.Check()) }

// unguarded reports whether some of the dirty set was written under a lock, on another file, that has been lost.
func (d *dirtySet) unguarded() bool {
	return slices.ContainsFunc(d.writers, func(h *Handle) bool { return h.checkGuards() != nil })
}
