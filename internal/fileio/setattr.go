package fileio

import (
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

const setID = 0o6000 // the setuid and setgid bits, which writes and chown clear

// AttrUpdate is truncate, chmod, chown and utimes, in any combination.
type AttrUpdate struct {
	Change *wire.AttrChange
	Size   *uint64
	Handle *Handle // through which the call was made, if that is known
	Pid    uint32  // who made it, if that is known
}

// SetAttr changes an inode's attributes, whether it is open or not.
//
// Work on a file that the caller has open need not be safe before it closes. So
// a size set through a handle is a pending edit; and a change by the file's
// owner rides in the next save, if u names a handle or a process that has
// work in it or has just made the file, unless it shuts someone out. Everything
// else is committed before SetAttr returns.
func (e *Engine) SetAttr(ctx context.Context, caller *wire.Caller, file *wire.Ref, u AttrUpdate) (*wire.Attr, error) {
	change := &wire.AttrChange{}
	if u.Change != nil {
		change = u.Change.CloneVT()
	}
	if u.Size != nil {
		attr, err := e.resize(ctx, caller, file, u.Handle, int64(*u.Size))
		change.MtimeNow = false // resizing does that
		if err != nil || change.SizeVT() == 0 {
			return attr, err
		}
	}
	v := e.find(file.GetIno())
	if u.Handle != nil {
		v = u.Handle.view
	}
	if v != nil {
		if attr := v.postpone(caller, change, u); attr != nil {
			return attr, nil
		}
		if v.mustPrecede(change) {
			if err := v.sync(ctx); err != nil {
				return nil, err
			}
		}
	}
	set := &wire.SetAttr{File: file, Change: change}
	reply, err := e.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_SetAttr{SetAttr: set}})
	if err != nil {
		return nil, err
	}
	if v != nil && v.private {
		v.mu.Lock()
		v.adoptAttr(reply.Attr)
		v.mu.Unlock()
	}
	return e.Overlay(reply.Attr), nil
}

func (e *Engine) resize(ctx context.Context, caller *wire.Caller, file *wire.Ref, h *Handle, size int64) (*wire.Attr, error) {
	if h != nil {
		if err := h.Truncate(ctx, size); err != nil {
			return nil, err
		}
		return h.Attr(), nil
	}
	h, err := e.Open(ctx, caller, file, Flags{Write: true})
	if err != nil {
		return nil, err
	}
	defer h.Discard()
	if err := h.Truncate(ctx, size); err != nil {
		return nil, err
	}
	if err := h.Flush(ctx); err != nil {
		return nil, err
	}
	return h.Attr(), nil
}

// postpone adds a change to the open draft, or returns nil if it may not.
func (v *view) postpone(caller *wire.Caller, c *wire.AttrChange, u AttrUpdate) *wire.Attr {
	if v.engine.router.Writable() != nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if caller == nil || v.saving != nil && v.saving.change != nil {
		return nil
	}
	i := slices.IndexFunc(v.writers, func(h *Handle) bool {
		return (h == u.Handle || u.Pid != 0 && h.flags.Pid == u.Pid) && h.yetToFlush()
	})
	// With no writer, the view may still be waiting for its first attributes.
	if i < 0 || shutsOut(c, v.base.attr) || !surelyAllowed(caller, c, v.base.attr, v.writers[i].created) {
		return nil
	}
	d := v.draftFor(v.writers[i])
	if d.change == nil {
		d.change = &wire.AttrChange{}
	}
	merge(d.change, c)
	d.changedBy, d.changed = caller, time.Now()
	return v.show(v.base.attr)
}

// shutsOut reports whether a change takes a right from anyone but the owner. That
// cannot wait: they could open the file elsewhere meanwhile, and read what is saved later.
func shutsOut(c *wire.AttrChange, a *wire.Attr) bool {
	groupMatters := a.Mode>>3&7 != a.Mode&7 || a.HasXattrs && a.Mode&0o070 != 0 // it may have an ACL
	return c.Mode != nil && a.Mode&^*c.Mode&0o077 != 0 || c.Gid != nil && *c.Gid != a.Gid && groupMatters
}

// yetToFlush reports whether the handle's program is sure to have it open still. Being
// unreleased does not show that, since close(2) does not wait for the release.
func (h *Handle) yetToFlush() bool {
	if h.last == nil {
		return h.created && !h.flushed && h.failed == nil
	}
	return h.last == h.view.open
}

// surelyAllowed reports whether the primary will apply a change just as it is.
// A refusal that came only with the save would take the contents down with it.
func surelyAllowed(caller *wire.Caller, c *wire.AttrChange, a *wire.Attr, created bool) bool {
	switch {
	case caller.Uid != a.Uid, (a.Mode|c.GetMode())&setID != 0:
		return false
	case caller.Uid == 0:
		return created // had root been squashed, the new file would not be its own
	}
	return (c.Uid == nil || *c.Uid == a.Uid) && (c.Gid == nil || *c.Gid == a.Gid)
}

func merge(into, c *wire.AttrChange) {
	if c.Mode != nil {
		into.Mode = c.Mode
	}
	if c.Uid != nil {
		into.Uid = c.Uid
	}
	if c.Gid != nil {
		into.Gid = c.Gid
	}
	if c.Atime != nil || c.AtimeNow {
		into.Atime, into.AtimeNow = c.Atime, c.AtimeNow
	}
	if c.Mtime != nil || c.MtimeNow {
		into.Mtime, into.MtimeNow = c.Mtime, c.MtimeNow
	}
}

// mustPrecede reports whether saving after a change would undo part of it.
func (v *view) mustPrecede(c *wire.AttrChange) bool {
	return c.Mtime != nil || c.GetMode()&setID != 0 || v.mayClearSetID() || v.postponed(func(*wire.AttrChange) bool { return true })
}

// mayClearSetID reports whether saving the drafts could change the file's mode by itself.
func (v *view) mayClearSetID() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.base.attr.GetMode()&setID != 0 && (v.saving != nil || v.open != nil)
}

// postponed reports whether some draft has a change that matches.
func (v *view) postponed(matches func(*wire.AttrChange) bool) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc([]*draft{v.saving, v.open}, func(d *draft) bool {
		return d != nil && d.change != nil && matches(d.change)
	})
}

// SaveAttrs commits whatever unsaved work would change the inode's mode or owners.
// Call it before asking a server anything that depends on permissions.
func (e *Engine) SaveAttrs(ctx context.Context, ino uint64) error {
	v := e.find(ino)
	changesRights := func(c *wire.AttrChange) bool { return c.Mode != nil || c.Uid != nil || c.Gid != nil }
	if v == nil || !v.postponed(changesRights) && !v.mayClearSetID() {
		return nil
	}
	return v.sync(ctx)
}
