package files

import (
	"cmp"
	"context"
	"slices"
)

// An unsaved append is shown at the end of the file, but another machine's may be saved first, and take that place. A
// reader who had seen it would then get it twice. So a read that reaches one first takes a lease on the whole file.
// Saving it would do too, but a save that fails drops what the writer might yet have saved.

// ReadPlaced is ReadAt for a program, which may go on reading where this ends. The file ends
// before any append that was made during the call, and could still move.
func (h *Handle) ReadPlaced(ctx context.Context, p []byte, off int64) (int, error) {
	tried, placed := false, false
	return h.readAt(ctx, p, off, func(ctx context.Context, off, length int64) ([]piece, int64, error) {
		// Only now is it known what is in the range: locating may move the vnode to another generation.
		pieces, end, err := h.locate(ctx, off, length)
		if !tried && h.vnode.firstMovable(pieces) >= 0 {
			if tried, placed = true, h.vnode.holdEnd(ctx) == nil; !placed && ctx.Err() != nil {
				return nil, 0, ctx.Err()
			}
			pieces, end, err = h.locate(ctx, off, length)
		}
		if i := h.vnode.firstMovable(pieces); i >= 0 && placed {
			return pieces[:i], pieces[i].off, nil
		}
		return pieces, end, err
	})
}

// PlaceAppends makes the place of the unsaved appends certain, if the handle could read them and the primary is in reach.
func (h *Handle) PlaceAppends(ctx context.Context) error {
	v := h.vnode
	v.mu.Lock()
	movable := !v.endIsHeld() && slices.ContainsFunc(v.unsaved(), func(l *layer) bool { return len(l.appends) > 0 })
	v.mu.Unlock()
	if movable && h.access.read && v.holdEnd(ctx) != nil {
		return ctx.Err()
	}
	return nil
}

// firstMovable returns the index of the first append that another machine's may come before, or -1.
func (v *vnode) firstMovable(pieces []piece) int {
	i := slices.IndexFunc(pieces, func(p piece) bool { return p.appended })
	if i < 0 {
		return -1
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.endIsHeld() {
		return -1
	}
	return i
}

func (v *vnode) endIsHeld() bool {
	l := v.lease
	return v.private || l != nil && l.covers(everything) && l.found.GetGeneration() <= v.base.generation()
}

// holdEnd keeps other machines from changing the file until the vnode's edits have been saved.
func (v *vnode) holdEnd(ctx context.Context) error {
	if err := v.engine.router.Writable(); err != nil {
		return err
	}
	if err := v.beginLeasing(ctx); err != nil {
		return err
	}
	defer v.endLeasing()
	v.mu.Lock()
	d, l := cmp.Or(v.open, v.saving), v.lease
	if d == nil || l == nil {
		v.mu.Unlock()
		return nil
	}
	writer, goesOn := d.writers[len(d.writers)-1], l.state != leaseEnded && !l.Recalled()
	v.mu.Unlock()
	if goesOn {
		if err := writer.extendLease(ctx, l, false, everything); err != nil {
			return err
		}
	}
	v.mu.Lock()
	if goesOn = goesOn && l.state != leaseEnded; goesOn {
		v.adoptAttr(l.found)
	}
	v.mu.Unlock()
	if goesOn {
		return nil
	}
	return v.endLease(ctx, l) // which is due in any case
}
