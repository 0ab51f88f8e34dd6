package files

import (
	"cmp"
	"context"

	"github.com/twinfs/twinfs/internal/client/files/locks"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// These are package locks' types, as a mount uses them.
type (
	LockRequest = locks.Request
	Guard       = locks.Guard
	Guards      = locks.Guards
)

// Lock is locks.Holder's.
func (h *Handle) Lock(ctx context.Context, r LockRequest) error { return h.locks.Lock(ctx, r) }

// TestLock is locks.Holder's.
func (h *Handle) TestLock(ctx context.Context, l *wire.Lock) (*wire.Lock, error) {
	return h.locks.TestLock(ctx, l)
}

// Unlock is locks.Holder's.
func (h *Handle) Unlock(ctx context.Context, owner uint64, flock bool) error {
	return h.locks.Unlock(ctx, owner, flock)
}

// Guard is locks.Holder's.
func (h *Handle) Guard(owner uint64, flock, ofPart bool) *Guard {
	return h.locks.Guard(owner, flock, ofPart)
}

// lockedFile is a handle as a locks.File. Its Publish is in publish.go.
type lockedFile struct{ *Handle }

func (f lockedFile) Identify() (*wire.Caller, *wire.Ref, *wire.Grant) {
	return f.access.caller, f.access.ref(), f.access.held()
}

func (f lockedFile) SharedTable() *locks.Table {
	if shared := f.vnode.engine.vnodes.find(f.vnode.ino); shared != nil {
		return &shared.locks
	}
	return &f.vnode.locks
}

func (f lockedFile) Retain() (release func()) {
	v := f.vnode
	if !v.engine.vnodes.retain(v) {
		return nil
	}
	return func() { v.engine.vnodes.release(v) }
}

func (f lockedFile) Forfeit() {
	f.vnode.mu.Lock()
	defer f.vnode.mu.Unlock()
	f.vnode.forfeitLocks()
}

func (f lockedFile) CommitCreation(ctx context.Context) error { return f.vnode.commitCreation(ctx) }

func (f lockedFile) Asking() (granted func(context.Context, *wire.Reply) error) {
	asked := f.vnode.engine.clock.Now()
	return func(ctx context.Context, reply *wire.Reply) error {
		return f.moveTo(ctx, openReplyOf(reply, 0).askedAt(asked))
	}
}

func (f lockedFile) AwaitSaves(ctx context.Context) {
	v := f.vnode
	v.mu.Lock()
	d := v.saving
	if v.open != nil && v.open.demanded() > saveplan.Background {
		d = v.open
	}
	pending := v.watch(d)
	v.mu.Unlock()
	_ = pending.wait(ctx) // whoever asked has been told
}

func (f lockedFile) CallerLeft() { f.vnode.kind.withdrawSaves() }

func (f lockedFile) WatchLosses() func() error {
	e := f.vnode.engine
	mark := e.losses.Mark()
	return func() error { return e.losses.Since(f.vnode.ino, &mark) }
}

func (f lockedFile) ShowStale(ctx context.Context, allowed func() bool) bool {
	if f.flags.writes() {
		return false
	}
	s, err := f.access.reopen(ctx, 0)
	return err == nil && s.stale && allowed() && f.moveTo(ctx, s) == nil
}

func (f lockedFile) State() locks.State {
	v := f.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	a := v.base.attr
	return locks.State{Generation: a.GetGeneration(), Size: a.GetSize(), Modified: a.GetMtime(), Dirty: v.latest() != nil}
}

// forfeitLocks notes the locks that went with an ended epoch. Others may have taken
// them since, so the handles that could have relied on them can save no more. An fcntl
// lock covers all of a process's descriptors, so that is every writer.
func (v *vnode) forfeitLocks() {
	if !v.locks.Expire() {
		return
	}
	v.failOpen(locks.ErrLost)
	for _, h := range v.writers {
		h.failed = cmp.Or(h.failed, locks.ErrLost)
	}
	if v.saving != nil {
		v.saving.lost = true
		v.want(v.saving) // so that it is dropped, and not kept
	}
}

// checkLocks fails for as long as some owner believes in a lock that it has lost. What
// it does under that belief may come through any descriptor of any process, as in
// "flock FILE command", so until it lets go this client makes no change to the file.
func (v *vnode) checkLocks() error {
	v.forfeitLocks()
	return v.locks.Check()
}

// CheckLocks fails if a lock on the file has been lost, and its holder has not let go.
func (e *Engine) CheckLocks(ino uint64) error {
	v := e.vnodes.find(ino)
	if v == nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.checkLocks()
}

// WorkUnder adds to the locks that the handle relies on, for a writer that need not be its opener.
func (h *writer) WorkUnder(locks Guards) {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	h.under = h.under.With(locks)
	for _, g := range locks {
		g.Writers.Store(h, nil)
	}
}

// checkGuards fails if a lock that the handle relies on has been lost.
func (h *writer) checkGuards() error { return cmp.Or(h.flags.Under.Check(), h.under.Check()) }

// unguarded reports whether some of the dirty set was written under a lock, on another file, that has been lost.
func (d *dirtySet) unguarded() bool { return d.under.Expired() }
