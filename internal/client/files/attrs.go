package files

import (
	"cmp"
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// AwaitSave comes before Overlay, for attributes that must be shown exactly. If they may include
// a save of this client's that is unanswered, they may also include a later truncation by
// another. Only the answer can tell, so it waits for that.
func (e *Engine) AwaitSave(ctx context.Context, a *wire.Attr) error {
	v := e.vnodes.find(a.GetIno())
	if v == nil {
		return nil
	}
	unchecked := v.hasUncheckedBase()
	v.mu.Lock()
	d := v.saving
	unsure := d != nil && d.state == dirtySent && !d.truncates() && (unchecked || a.Generation > v.base.generation())
	if !unsure {
		v.mu.Unlock()
		return nil
	}
	pending := v.watch(d)
	v.mu.Unlock()
	if err := v.awaitForStat(ctx, pending); ctx.Err() != nil {
		return err
	}
	return nil // there will be no answer for now, and a listing must not fail for that
}

// Overlay returns a server's attributes as this client must show them: with its
// unsaved work, and no older than its vnode. If they are newer than the vnode, the
// next read brings that up to date. Attributes that the
// Engine itself has returned may be passed in again.
func (e *Engine) Overlay(a *wire.Attr) *wire.Attr {
	v := e.vnodes.find(a.GetIno())
	if v == nil {
		return a
	}
	unchecked := v.hasUncheckedBase()
	v.mu.Lock()
	defer v.mu.Unlock()
	if a.Unsaved && a.Generation > v.base.generation() {
		return a
	}
	return v.show(v.committed(a, unchecked))
}

// committed returns the newer of a server's attributes and the base's. Unchecked is the vnode's hasUncheckedBase.
func (v *sharedFile) committed(a *wire.Attr, unchecked bool) *wire.Attr {
	if v.base.attr == nil {
		return a
	}
	if b := &v.base; b.unsure && !a.Unsaved && b.isRival(a, false) && a.Ctime > b.attr.Ctime {
		b.outdated, unchecked = true, true
	}
	if unchecked && v.base.unsure && !a.Unsaved { // the next read replaces the base
		if a.Generation > v.base.generation() {
			v.newest = max(v.newest, a.Generation)
		}
		return a
	}
	if !a.Unsaved {
		v.adoptAttr(a)
	}
	if a.Generation <= v.base.generation() {
		return v.base.attr
	}
	return a
}

// HasUnsaved reports whether the inode's shared vnode has work that a private handle would miss.
func (e *Engine) HasUnsaved(ino uint64) bool {
	v := e.vnodes.find(ino)
	if v == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.latest() != nil
}

// Rewrites returns a number that rises whenever others may have changed bytes that the handle could already read.
func (h *Handle) Rewrites() uint64 {
	v := h.vnode
	if v.private {
		return 0
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.moves + v.rewrites
}

// OpenGeneration returns the generation of the inode's shared vnode, if it has one.
func (e *Engine) OpenGeneration(ino uint64) (generation uint64, open bool) {
	v := e.vnodes.find(ino)
	if v == nil {
		return 0, false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.base.attr.GetGeneration(), v.base.attr != nil
}

// show returns committed attributes with the dirty sets applied.
func (v *vnode) show(committed *wire.Attr) *wire.Attr {
	if v.saving == nil && v.open == nil {
		return committed
	}
	a := committed.CloneVT()
	a.Unsaved = true
	size := v.unsaved().size(int64(a.Size))
	if d := v.saving; d != nil && d.state == dirtySent && a.Generation > v.base.generation() && !d.truncates() {
		// The dirty set's appends may be in the committed size already.
		size = max(v.size(), int64(a.Size))
		if v.open != nil && v.open.truncates() {
			size = v.size()
		}
	}
	a.Size = uint64(size)
	for _, d := range [...]*dirtySet{v.saving, v.open} {
		if d != nil {
			d.show(a)
		}
	}
	a.Stored = min(a.Stored, a.Size)
	return a
}

func (d *dirtySet) show(a *wire.Attr) {
	// An estimate, erring high: tools take a file with no blocks for one big hole.
	a.Stored += uint64(d.buffered())
	if !d.written.IsZero() {
		a.Ctime = max(a.Ctime, d.written.UnixNano())
	}
	if !d.written.IsZero() && !d.keepsMtime {
		a.Mtime = cmp.Or(d.shown.mtime, d.written.UnixNano())
	}
	if d.attrs != nil {
		d.attrs.show(a)
	}
	a.Ctime = cmp.Or(d.shown.ctime, a.Ctime)
}
