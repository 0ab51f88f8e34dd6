package files

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An fsync, and the close of a descriptor that can write, vouch for the whole file, whoever wrote it.
// They succeed only if all that this client has accepted for it is saved, none has been lost, and a
// server has just said that its copies are where they must be.

// reconfirmAfter is how long an answer vouches for a file's copies. It is well under
// the time that the grid takes to miss a store.
const reconfirmAfter = time.Second

// A confirmation is a current server's word that a generation was where the mode then required.
type confirmation struct {
	generation uint64
	sites      wire.Sites
	at         time.Time
}

func confirmationIn(reply *wire.Reply, now time.Time) confirmation {
	return confirmation{reply.Attr.GetGeneration(), wire.Sites(reply.Layout.GetSites()), now}
}

// confirmByOpen spares a commit to a close that follows at once, as when a shell redirects its output. The caller holds v.mu.
func (v *vnode) confirmByOpen(opened *wire.Reply, asked time.Time) {
	c := confirmationIn(opened, asked)
	if opened.Safe && !opened.Stale && c.sites == wire.BothSites && !v.copiesInDoubt && c.generation >= v.confirmed.generation && asked.After(v.confirmed.at) {
		v.confirmed = c
	}
}

// serves reports whether a call that began at some time can rest on it. The other site may
// join at any moment, so the word that one site is enough is good only for the calls that waited for it.
func (c confirmation) serves(generation uint64, began, now time.Time) bool {
	return c.generation >= generation && (c.at.After(began) || c.sites == wire.BothSites && now.Sub(c.at) <= reconfirmAfter)
}

// Flush is close(2). It costs nothing if the file has just been confirmed, or the handle only reads.
// If ctx ends, the save goes on. That of a private handle is withdrawn.
func (h *Handle) Flush(ctx context.Context) error {
	v, began := h.vnode, h.vnode.engine.clock.Now()
	v.mu.Lock()
	latest := v.latest()
	v.mu.Unlock()
	if err := h.flush(ctx, true); err != nil || !h.flags.writes() {
		return err
	}
	if latest != nil && !work.IsClosed(latest.done) { // it is other handles' work, and its failure is a loss
		v.mu.Lock()
		pending, anothers := v.ask(latest), h.othersWork() != nil
		v.mu.Unlock()
		if err := unlessTurnedAway(anothers, pending.waitFor(ctx, latest.done)); isSetback(err) {
			return wire.Errorf(wire.Unknown, "other work on the file could not be saved: %v", err)
		} else if err != nil {
			return err
		}
	}
	if err := v.kind.loss(h, false); err != nil {
		return err
	}
	if err := h.confirm(ctx, began); err != nil {
		return err
	}
	return h.checkHistory(false)
}

// unlessTurnedAway passes on a save's failure, but not that of another user who is no longer admitted.
func unlessTurnedAway(anothers bool, err error) error {
	if anothers && errors.Is(err, wire.Unauthorized) {
		return nil
	}
	return err
}

// Sync is fsync(2). It also brings the vnode up to date with others' saves, since
// that is how MPI programs pass data between machines.
func (h *Handle) Sync(ctx context.Context) error {
	v, began := h.vnode, h.vnode.engine.clock.Now()
	v.mu.Lock()
	unsaved := v.open != nil
	v.mu.Unlock()
	err := h.Save(ctx)
	if ctx.Err() == nil { // a caller that has gone hears of nothing
		err = cmp.Or(err, v.kind.loss(h, true))
	}
	if err == nil && !unsaved { // a save's answer is the newest generation
		err = h.Refresh(ctx)
	}
	if err = cmp.Or(err, v.kind.loss(h, false)); err != nil {
		return err
	}
	if err := h.confirm(ctx, began); err != nil {
		return err
	}
	v.kind.afterSave(ctx, &h.reader)
	return h.checkHistory(true)
}

// SyncWrite ends a write through an O_SYNC descriptor. If it fails, its caller has heard of the loss as from an fsync.
func (h *Handle) SyncWrite(ctx context.Context) error {
	err := h.Save(ctx)
	if v := h.vnode; err != nil && ctx.Err() == nil {
		_ = v.engine.losses.Report(v.ino, &h.losses) // err says it better
	}
	return err
}

// SyncDir is fsync(2) of a directory, whose new files may be waiting for their first saves.
func (e *Engine) SyncDir(ctx context.Context, dir uint64, mark *leases.Mark) error {
	if err := e.router.Leases().CommitIn(ctx, dir); err != nil {
		return err
	}
	return e.losses.Report(dir, mark)
}

// confirm waits until the file is where the mode requires. It may have lost a copy since it was saved,
// or have been saved while a site was away, by a process that the caller knows nothing of.
func (h *Handle) confirm(ctx context.Context, began time.Time) error {
	v, router := h.vnode, h.vnode.engine.router
	v.mu.Lock()
	needless := v.isConfirmed(began) || h.flags.Version != 0 || h.access.ref().GetSnapshot() != 0
	generation, empty, unasked := v.base.generation(), v.base.attr.GetStored() == 0, v.unasked
	inDoubt := v.copiesInDoubt || unasked != 0 && !empty
	v.mu.Unlock()
	if needless {
		return nil
	}
	var reply *wire.Reply
	err := router.Writable()
	if err == nil {
		body := &wire.Save{File: h.access.ref(), Grant: h.access.held(), Brief: true, AskStores: unasked != 0}
		reply, err = router.Do(ctx, &wire.Request{Caller: h.access.caller, Op: &wire.Request_Save{Save: body}})
	}
	readOnly := errors.Is(err, wire.ReadOnly)
	unanswered := empty && errors.Is(err, wire.Unknown) // a file with contents may have gone unanswered for want of a copy
	if (readOnly || unanswered) && !inDoubt && h.wasSafeWhenParted(ctx, generation, unanswered) || empty && errors.Is(err, wire.Gone) {
		return nil
	}
	if err == nil && reply.Attr.GetGeneration() < generation {
		err = errors.New("its generation is of a history that was given up")
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil {
		v.copiesInDoubt = v.copiesInDoubt || !readOnly
		return wire.Errorf(wire.Unknown, "the file cannot be shown to be safe: %v", err)
	}
	v.confirmed, v.copiesInDoubt = confirmationIn(reply, v.engine.clock.Now()), false
	if v.unasked == unasked {
		v.unasked = 0
	}
	return nil
}

// isConfirmed reports whether a recent answer spares a call another. That the file is
// empty is such an answer too: another machine may have written it since. The caller holds v.mu.
func (v *vnode) isConfirmed(began time.Time) bool {
	now := v.engine.clock.Now()
	if v.base.attr.GetStored() == 0 {
		if put, deferred := v.kind.making(); put != nil || deferred != nil || now.Sub(v.heard) <= reconfirmAfter {
			return true
		}
	}
	return v.unasked == 0 && v.confirmed.serves(v.base.generation(), began, now)
}

// wasSafeWhenParted is for a client that can reach no primary, which may be its own trouble. It reports whether
// a server shows that the sites are not working together, and that the generation had reached both by then, or is empty.
func (h *Handle) wasSafeWhenParted(ctx context.Context, generation uint64, onlyIfEmpty bool) bool {
	router := h.vnode.engine.router
	reply, err := router.DoAfresh(ctx, openRequest(h.access.caller, &wire.Open{File: h.access.ref(), Held: h.access.held()}, 0))
	return err == nil && (reply.Stale || router.Sites() != wire.BothSites) &&
		reply.Attr.GetGeneration() >= generation && (wire.Sites(reply.Layout.GetSites()) == wire.BothSites && !onlyIfEmpty || reply.Attr.GetStored() == 0)
}
