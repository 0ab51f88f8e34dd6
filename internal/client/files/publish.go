package files

import (
	"context"
	"errors"
	"slices"
)

// publish saves all that must be saved before a lock lets others in. A program may lock one file to guard
// others, and its saves go on after it has been killed. So that includes what its user has left behind in any file.
func (h *Handle) publish(ctx context.Context, held *heldLock) error {
	guarded := h.saveGuarded(ctx, held)
	return errors.Join(h.saveOwnAndLeftBehind(ctx), guarded)
}

// saveGuarded saves what the user has written to other files under a lock, while that is still held.
func (h *Handle) saveGuarded(ctx context.Context, held *heldLock) (err error) {
	if held.epoch.Ended() {
		return nil
	}
	var saves []pendingSave
	for _, writer := range h.guardedWriters(held) {
		writer.vnode.mu.Lock()
		if d := writer.last; d != nil && d.state != dirtyFinished {
			saves = append(saves, writer.vnode.ask(d))
		}
		writer.vnode.mu.Unlock()
	}
	for _, pending := range saves {
		err = errors.Join(err, pending.wait(ctx))
	}
	return err
}

// guardedWriters returns the user's handles on other files that were written to under a lock.
func (h *Handle) guardedWriters(held *heldLock) (writers []*Handle) {
	h.vnode.mu.Lock()
	guards := held.guards
	h.vnode.mu.Unlock()
	for _, g := range guards {
		for writer := range g.writers.Range {
			if writer := writer.(*Handle); writer.vnode != h.vnode && writer.user() == h.user() {
				writers = append(writers, writer)
			}
		}
	}
	return writers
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
	v.mu.Lock()
	v.want(h.last)
	v.mu.Unlock()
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
