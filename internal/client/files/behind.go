package files

import (
	"context"
	"syscall"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// ChangeAttrs runs do, which changes a file's attributes, in order with the bytes that have been
// written to it. A save sets the file's times and may clear its set-ID bits, so those are saved first.
//
// But where the change would be written behind, it passes the bytes of a new file, whose save then
// keeps the mtime that was set. So cp and tar, which set a file's attributes before they close it,
// wait only once. If the mount dies between the two, the file is plainly unfinished: it is empty.
func (e *Engine) ChangeAttrs(ctx context.Context, caller *wire.Caller, file *wire.Ref, change *wire.AttrChange, do func() error) error {
	v := e.vnodes.find(file.GetIno())
	if v == nil {
		return do()
	}
	var undo func()
	if change.GetMode()&(syscall.S_ISUID|syscall.S_ISGID) == 0 && e.router.WritesBehind(caller, file) {
		undo = v.letPass(caller, change.Mtime != nil || change.MtimeNow)
	}
	if undo == nil {
		if err := e.SaveBeforeChange(ctx, file.GetIno()); err != nil {
			return err
		}
		return do()
	}
	err := do()
	if err != nil {
		undo()
	}
	return err
}

// letPass prepares for a change that is to pass the unsaved bytes, or returns nil if it must not.
func (v *vnode) letPass(caller *wire.Caller, setsMtime bool) (undo func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	d := v.open
	if d == nil || d.state != dirtyTaking || v.saving != nil || v.base.generation() != 0 || len(v.writers) != 1 {
		return nil
	}
	// Whoever may set the mtime has a save that may keep it.
	if h := v.writers[0]; !h.created || h.failed != nil || h.user() != caller.GetUid() {
		return nil
	}
	kept := d.keepsMtime
	d.keepsMtime = kept || setsMtime
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		d.keepsMtime = d.keepsMtime && kept
	}
}
