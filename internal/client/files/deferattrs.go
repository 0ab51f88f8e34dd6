package files

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Copying tools set a new file's times, owner and mode before they close it. While a hold keeps
// everyone else from the file, those changes wait for its save, as its bytes do.
// See journal/103-attributes-wait-for-close.md, and journal/053-calls-that-must-commit.md for what cannot wait.

const (
	// maxBehindAttrs bounds the bytes of such a save, since whoever recalls the hold waits for them.
	maxBehindAttrs = 8 << 20
	// attrsWaitFor is how long the attributes wait for the stores to take those bytes, before they go ahead alone.
	attrsWaitFor = 250 * time.Millisecond
)

// deferredAttrs is the change of attributes that a dirty set's save is to make after its edits.
// It is guarded by vnode.mu.
type deferredAttrs struct {
	vnode    *vnode
	dirty    *dirtySet
	creation *Creation
	change   *wire.AttrChange
	changed  time.Time
	timer    Timer
	// committed says that the change went ahead of the bytes, whose save has only to keep the time.
	committed bool
}

// Send implements leases.Work.
func (a *deferredAttrs) Send() leases.Attempt { return a.vnode.sendFor(a.dirty) }

// DeferAttrs makes a change of attributes part of the handle's next save, and returns the result.
// It returns nil, having done nothing, unless the handle made the file for the same user, is still
// open, and is all that has used it. The caller must be a process that has the handle.
func (h *Handle) DeferAttrs(ctx context.Context, caller *wire.Caller, change *wire.AttrChange) *wire.Attr {
	if h.made == nil {
		return nil
	}
	v, holds := h.vnode.shared(), h.vnode.engine.router.Leases()
	v.mu.Lock()
	worthWaiting := h.mayDefer(caller, change)
	v.mu.Unlock()
	if !worthWaiting || v.engine.router.Writable() != nil {
		return nil
	}
	holds.AwaitHold(ctx, v.ino)

	v.writing.Lock()
	defer v.writing.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if !h.mayDefer(caller, change) {
		return nil
	}
	d := cmp.Or(v.open, v.newDirtySet())
	a := cmp.Or(d.attrs, &deferredAttrs{vnode: h.vnode, dirty: d, creation: h.made, change: new(wire.AttrChange)})
	if !holds.DeferAttrs(v.ino, a) {
		return nil
	}
	if d.attrs == nil {
		a.timer = v.engine.clock.AfterFunc(deferFor, func() { a.Send() })
	}
	v.open, d.attrs = d, a
	v.dirtySetFor(&h.writer)
	a.change = &wire.AttrChange{
		Mode: cmp.Or(change.Mode, a.change.Mode), Atime: cmp.Or(change.Atime, a.change.Atime), Mtime: cmp.Or(change.Mtime, a.change.Mtime),
	}
	a.changed, d.shown.ctime = v.engine.clock.Now(), 0
	return v.show(v.base.attr)
}

// mayDefer holds the conditions other than the hold.
func (h *Handle) mayDefer(caller *wire.Caller, change *wire.AttrChange) bool {
	v := h.vnode.shared()
	switch {
	case h.flushed || h.refusal() != nil || !h.flags.Write || caller.GetUid() != h.made.caller.GetUid():
		return false
	case !v.isAsMade() || v.lease != h.made.lease || !v.lease.allows(everything):
		return false
	case v.open != nil && (v.open.state != dirtyTaking || v.open.buffered() > maxBehindAttrs):
		return false
	}
	return ownerMayAlways(v.base.attr, change)
}

// isAsMade reports whether no save of the file has begun.
func (v *sharedFile) isAsMade() bool { return v.base.attr != nil && !v.everSaved }

// ownerMayAlways reports whether no server could refuse a change to the file's owner, or
// make of it anything but what it says. So the rules for the rest need no copy here.
func ownerMayAlways(a *wire.Attr, change *wire.AttrChange) bool {
	sameOwner := (change.Uid == nil || *change.Uid == a.Uid) && (change.Gid == nil || *change.Gid == a.Gid)
	setID := (a.Mode|change.GetMode())&(syscall.S_ISUID|syscall.S_ISGID) != 0
	return sameOwner && !setID && !change.AtimeNow && !change.MtimeNow
}

func (a *deferredAttrs) show(attr *wire.Attr) {
	if mode := a.change.Mode; mode != nil {
		attr.Mode = attr.Mode&syscall.S_IFMT | *mode&0o7777
	}
	if a.change.Atime != nil {
		attr.Atime = *a.change.Atime
	}
	if a.change.Mtime != nil {
		attr.Mtime = *a.change.Mtime
	}
	if a.changed.After(a.dirty.written) {
		attr.Ctime = a.changed.UnixNano()
	}
}

// limitBehindAttrs saves deferred attributes ahead of a write that is too large to go with them.
func (v *vnode) limitBehindAttrs(ctx context.Context, written int) error {
	v.mu.Lock()
	d := v.open
	overflows := d != nil && d.attrs != nil && d.buffered()+int64(written) > maxBehindAttrs
	v.mu.Unlock()
	if !overflows {
		return nil
	}
	return v.sync(ctx)
}

// addTo puts the change in a save. If the file exists by then, the save is held to its being as it
// was made: after a hold has lapsed, this change must not undo another client's later one.
func (a *deferredAttrs) addTo(body *wire.Save, exists bool) {
	switch {
	case a == nil:
	case a.committed:
		body.Change = &wire.AttrChange{Mtime: a.change.Mtime}
	case exists:
		// A file is made with equal times. The answer to a creation that was sent again may show a later change's ctime.
		body.Change, body.IfCtime = a.change, new(a.creation.reply.GetAttr().GetMtime())
	default:
		body.Change = a.change
	}
}

// commitAttrsIfSlow has the attributes go ahead unless done is called soon. Done waits for that, if it has begun.
func (s *save) commitAttrsIfSlow(ctx context.Context) (done func() error) {
	if s.dirty.attrs == nil {
		return func() error { return nil }
	}
	outcome := make(chan error, 1)
	timer := s.vnode.engine.clock.AfterFunc(attrsWaitFor, func() { outcome <- s.commitAttrsFirst(ctx) })
	return func() error {
		if timer.Stop() {
			return nil
		}
		return <-outcome
	}
}

// commitAttrsFirst is for a save whose bytes are slow to reach the stores, or must queue. That may take
// longer than a recall of the hold would wait.
func (s *save) commitAttrsFirst(ctx context.Context) error {
	a, access := s.dirty.attrs, s.author.access
	if a == nil || a.committed || len(s.buffers) == 0 {
		return nil
	}
	if _, err := a.creation.Wait(ctx); err != nil {
		return err
	}
	body := &wire.Save{File: access.ref(), Grant: access.held(), Brief: true, Lease: &wire.RangeLease{Id: s.lease.Id}}
	a.addTo(body, true)
	_, err := s.vnode.engine.router.Do(ctx, &wire.Request{Caller: access.caller, Op: &wire.Request_Save{Save: body}})
	if a.committed = err == nil; a.committed {
		s.vnode.engine.router.Leases().AttrsWentAhead(body.File.Ino)
	}
	return err
}
