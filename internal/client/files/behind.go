package files

import (
	"context"
	"syscall"

	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ChangeAttrs runs do, which changes a file's attributes, in order with the bytes that have been
// written to it. A save sets the file's times and may clear its set-ID bits, so those are saved first.
//
// But where the change would be written behind, it passes the bytes of a new file, whose save then
// keeps the mtime that was set. So cp and tar, which set a file's attributes before they close it,
// wait only once. The bytes are saved before any other client is let in to see the change.
// If the mount dies between the two, the file is plainly unfinished: it is empty.
func (e *Engine) ChangeAttrs(ctx context.Context, caller *wire.Caller, file *wire.Ref, change *wire.AttrChange, do func() error) error {
	v := e.vnodes.find(file.GetIno())
	if v == nil {
		return do()
	}
	var p *passed
	if change.GetMode()&(syscall.S_ISUID|syscall.S_ISGID) == 0 {
		p = v.toPass(caller)
	}
	if p != nil {
		if allowed := e.router.Leases().LetPass(caller, file, p); allowed {
			return p.pass(ctx, change.Mtime != nil || change.MtimeNow, do)
		}
	}
	if err := e.SaveBeforeChange(ctx, file.GetIno()); err != nil {
		return err
	}
	return do()
}

// maxPassed bounds the bytes that a change may pass, since another client's look then waits for their save.
const maxPassed = 4 << 20

// passed is unsaved bytes that a change of attributes goes ahead of. It implements leases.Work.
type passed struct {
	vnode *vnode
	dirty *dirtySet
}

// toPass returns nil unless the file is new, and all its unsaved bytes are the caller's and few.
// Whoever may set the mtime then has a save that may keep it.
func (v *sharedFile) toPass(caller *wire.Caller) *passed {
	v.mu.Lock()
	defer v.mu.Unlock()
	d := v.open
	if d == nil || d.state != dirtyTaking || d.buffered() > maxPassed || v.saving != nil || v.base.generation() != 0 || len(v.writers) != 1 {
		return nil
	}
	if h := v.writers[0]; !h.created || h.failed != nil || h.user() != caller.GetUid() {
		return nil
	}
	return &passed{&v.vnode, d}
}

func (p *passed) pass(ctx context.Context, setsMtime bool, do func() error) error {
	v, d := p.vnode, p.dirty
	v.mu.Lock()
	taken, kept := v.open != d, d.keepsMtime
	if !taken {
		d.keepsMtime = kept || setsMtime
	}
	v.mu.Unlock()
	if taken { // for a save, just now
		if err := d.outcome(ctx); err != nil {
			return err
		}
		return do()
	}
	err := do()
	if err != nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		d.keepsMtime = d.keepsMtime && kept
	}
	return err
}

// Send asks for the bytes to be saved.
func (p *passed) Send() leases.Attempt { return p.vnode.sendFor(p.dirty) }
