package files

import (
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Saves run in the background, and a caller may stop waiting for one. Bytes that were written under a
// lease are saved all the same: the lease keeps them in order with other clients' changes. Any other save
// takes effect as it is committed, and could undo what its caller has since saved from elsewhere. So it
// is withdrawn. Those are a private vnode's, and a change of size that begins its lease.

var errWithdrawn = wire.Errorf(wire.Interrupted, "the save's caller stopped waiting for it")

// context returns the one for a dirty set's save.
func (d *dirtySet) context(parent context.Context) (ctx context.Context) {
	ctx, d.cancel = context.WithCancel(parent)
	if d.withdrawn {
		d.cancel()
	}
	return ctx
}

// withdraw keeps a dirty set's save from being made, unless it is too late.
func (v *vnode) withdraw(d *dirtySet) {
	if n := len(d.writers); n > 0 && !d.withdrawn {
		v.engine.router.Abandon(d.writers[n-1].access.caller, d.done)
	}
	d.withdrawn = true
	if d.cancel != nil {
		d.cancel()
	}
}

// withdrawSaves withdraws the saves that have been asked for.
func (v *pinnedFile) withdrawSaves() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.saving != nil {
		v.withdraw(v.saving)
	}
	if v.open != nil && v.open.state == dirtyWanted {
		v.failOpen(errWithdrawn)
	}
}

// withdrawResize is for a change of size whose caller has left. One that begins a lease has its dirty set
// to itself. Nothing that was accepted is lost with it, so its end fails no handle.
func (v *sharedFile) withdrawResize(d *dirtySet) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if d.beginsLease && d.state != dirtyFinished {
		v.withdraw(d)
	}
}
