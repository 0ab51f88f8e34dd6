package files

import (
	"cmp"
	"context"
	"math"
	"slices"
)

// publish saves all that must be saved before a lock lets others in. A program may lock one file to guard
// others, and its saves go on after it has been killed. So that includes what its user has left behind in any file.
func (h *Handle) publish(ctx context.Context, held *heldLock) error {
	guarded := h.saveGuarded(ctx, held)
	return cmp.Or(h.saveOwnAndLeftBehind(ctx), guarded)
}

// saveGuarded saves what the user has written to other files under a lock. A save that fails drops its bytes,
// which may be another program's. So none is begun unless the grid has just taken a change, and the lock is still held.
func (h *Handle) saveGuarded(ctx context.Context, held *heldLock) (err error) {
	writers := h.guardedWriters(held)
	if len(writers) == 0 || held.epoch.Ended() {
		return nil
	}
	if err := h.tryChange(ctx, held); isLockGone(err) {
		return nil
	} else if err != nil {
		return err
	}
	var saves []*dirtySet
	for _, writer := range writers {
		saves = append(saves, writer.startSave())
	}
	for _, d := range saves {
		err = cmp.Or(err, d.outcome(ctx))
	}
	return err
}

// guardedWriters returns the user's handles on other files that were written to under a lock, and have unsaved work.
func (h *Handle) guardedWriters(held *heldLock) (writers []*Handle) {
	h.vnode.mu.Lock()
	guards := held.guards
	h.vnode.mu.Unlock()
	for _, g := range guards {
		for writer := range g.writers.Range {
			if writer := writer.(*Handle); writer.vnode != h.vnode && writer.user() == h.user() && writer.hasUnsaved() {
				writers = append(writers, writer)
			}
		}
	}
	return writers
}

// tryChange commits a change that does nothing: an unlock by an owner who has no locks. A cut is not
// known for some seconds, in which a primary on this side of it still answers all that needs no commit.
func (h *Handle) tryChange(ctx context.Context, held *heldLock) error {
	nobody := lockOwner{id: math.MaxUint64, flock: true}
	_, err := h.vnode.engine.router.Do(ctx, h.lockRequest(held.epoch, nobody.everything()))
	return err
}

func (h *Handle) hasUnsaved() bool {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	return h.last != nil && h.last.state != dirtyFinished
}

// startSave returns the dirty set that has the last of the handle's unsaved work, or nil.
func (h *Handle) startSave() *dirtySet {
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	if h.last == nil || h.last.state == dirtyFinished {
		return nil
	}
	v.want(h.last)
	return h.last
}

func (h *Handle) saveOwnAndLeftBehind(ctx context.Context) error {
	v, e := h.vnode, h.vnode.engine
	// A dying program's pages are written back before any of its files is closed.
	for pages, of := range e.mappings.unmerged.Range {
		if of := of.(*vnode); of == v || of.hasUser(h.user()) {
			if err := pages.(*Pages).Settle(ctx); err != nil {
				return err
			}
		}
	}
	for d, uid := range e.unawaited.Range {
		if uid == h.user() {
			if err := await(ctx, d.(*dirtySet).done); err != nil {
				return err
			}
		}
	}
	return v.sync(ctx)
}

// noteUnawaited lists a save that goes on without its caller, until it ends. A private vnode's is withdrawn instead.
func (h *Handle) noteUnawaited(d *dirtySet) {
	e := h.vnode.engine
	if d == nil || h.vnode.private || isClosed(d.done) {
		return
	}
	if _, listed := e.unawaited.LoadOrStore(d, h.user()); !listed {
		e.workers.spawn(func() {
			_ = await(e.workers.ctx, d.done)
			e.unawaited.Delete(d)
		})
	}
}

func (v *vnode) hasUser(uid uint32) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.users, func(u user) bool { return u.uid == uid })
}
