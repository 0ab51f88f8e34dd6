package files

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	firstLockPoll = 2 * time.Millisecond
	lastLockPoll  = 100 * time.Millisecond
	// lockGrace is how long an interrupted caller still waits for a request in
	// flight, so that it is not told EINTR about a lock that it has been given.
	lockGrace = 2 * time.Second
)

type lockOwner struct {
	id    uint64
	flock bool
}

func ownerOf(l *wire.Lock) lockOwner { return lockOwner{l.Owner, l.Flock} }

func (o lockOwner) everything() *wire.Lock {
	return &wire.Lock{Kind: wire.Lock_UNLOCK, Flock: o.flock, Owner: o.id, End: math.MaxInt64}
}

func coversEverything(l *wire.Lock) bool { return l.Flock || l.Start == 0 && l.End >= math.MaxInt64 }

// lockState goes one way: requested ──▶ granted ──▶ lost.
type lockState int

const (
	lockRequested lockState = iota
	lockGranted
	lockLost // its epoch has ended, and its owner has not let go since
)

// A lockTable is the locks that this client may have on one file. But for ordering, it is guarded by vnode.mu.
type lockTable struct {
	ordering sync.Mutex // keeps requests in the order of their bookkeeping
	byOwner  map[lockOwner]*heldLock
}

// expire marks the locks that went with an ended epoch, and reports whether there were any.
func (t *lockTable) expire() (lost bool) {
	for owner, held := range t.byOwner {
		switch {
		case held.state == lockLost || !held.epoch.Ended():
		case held.state == lockGranted:
			held.state, lost = lockLost, true
		default:
			delete(t.byOwner, owner)
		}
	}
	return lost
}

// anyLost reports whether some owner believes in a lock that it has lost.
func (t *lockTable) anyLost() bool {
	for _, held := range t.byOwner {
		if held.state == lockLost && !held.leaving {
			return true
		}
	}
	return false
}

// leave returns the locks that were last taken through a handle, to be released.
func (t *lockTable) leave(h *Handle) map[lockOwner]*heldLock {
	own := map[lockOwner]*heldLock{}
	for owner, held := range t.byOwner {
		if held.handle == h {
			own[owner], held.leaving = held, true
		}
	}
	return own
}

// heldLock says that an owner may have locks on the file. The primary knows
// which. Each request for a lock replaces the owner's heldLock with a new one.
type heldLock struct {
	epoch     metaclient.LockEpoch
	handle    *Handle
	exclusive bool // some of them may be
	state     lockState
	losses    LossMark // as of the first of them
	guards    Guards   // that have been made of them
	// leaving is set once all are to be released. From then on it is not replaced, only
	// removed. The kernel gives the name of an owner that has gone to the next, without
	// waiting, and that one must neither inherit these locks nor lose its own with them.
	leaving bool
}

var errLocksLost = wire.Errorf(wire.Unknown, "the file's locks were lost while the client was out of touch")

// forfeitLocks notes the locks that went with an ended epoch. Others may have taken
// them since, so the handles that could have relied on them can save no more. An fcntl
// lock covers all of a process's descriptors, so that is every writer.
func (v *vnode) forfeitLocks() {
	lost := v.locks.expire()
	if !lost {
		return
	}
	v.failOpen(errLocksLost)
	for _, h := range v.writers {
		h.failed = cmp.Or(h.failed, errLocksLost)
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
	if v.locks.anyLost() {
		return errLocksLost
	}
	return nil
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

// A LockRequest takes, changes or releases a lock.
type LockRequest struct {
	*wire.Lock
	// Wait says to go on asking while another has a lock that conflicts.
	Wait bool
	// OfOpenFile reports whether an fcntl lock belongs to the open file, and not to the
	// process. It may be nil, and is asked only when that matters.
	OfOpenFile func() bool
}

// Lock carries out a request. Taking a lock brings the vnode up to date, and releasing
// or weakening one saves the vnode first.
func (h *Handle) Lock(ctx context.Context, r LockRequest) error {
	if r.Kind == wire.Lock_UNLOCK {
		h.dropStandIn(r.Lock)
		held := h.vnode.toUnlock(r.Lock)
		return cmp.Or(h.unlock(ctx, held, r.Lock), h.unpublished(held))
	}
	if err := h.dropNamesake(ctx, r); err != nil {
		return err
	}
	held := h.vnode.heldBy(ownerOf(r.Lock))
	if r.Kind != wire.Lock_SHARED || held == nil || !held.exclusive {
		err := h.takeLock(ctx, r, held)
		if errors.Is(err, wire.ReadOnly) && held == nil && h.standIn(ctx, r.Lock) {
			return nil
		}
		if err == nil {
			h.dropStandIn(r.Lock)
		}
		return err
	}
	if err := h.publish(ctx, held); err != nil {
		return err
	}
	return cmp.Or(h.takeLock(ctx, r, held), h.unpublished(held))
}

// unpublished is for a call that lets others in. It fails if writes that were made under the
// lock, through any descriptor, have been dropped: they must not pass for published.
func (h *Handle) unpublished(held *heldLock) error {
	if err := h.Failure(); err != nil || held == nil || !held.exclusive {
		return err
	}
	return h.vnode.engine.losses.since(h.vnode.ino, &held.losses)
}

// takeLock asks for a lock, of an owner who has those in held.
func (h *Handle) takeLock(ctx context.Context, r LockRequest, held *heldLock) error {
	l := r.Lock
	for pause := firstLockPoll; ; pause = min(2*pause, lastLockPoll) {
		err := h.tryLock(ctx, l)
		if errors.Is(err, wire.Held) {
			continue // the holder has made way
		}
		if errors.Is(err, wire.SessionExpired) && held == nil && pause < lastLockPoll {
			continue // nothing was lost with it
		}
		// The primary may take a moment over releasing the locks of an earlier epoch.
		early := errors.Is(err, wire.LocksExpired) && held == nil
		if !early && !errors.Is(err, wire.Locked) {
			return err
		}
		if l.Flock && held != nil {
			// As in Linux, a refused upgrade gives up the shared lock. Else two holders that
			// both wait for one, or keep asking, would never get it.
			held = nil
			if err := h.Unlock(ctx, l.Owner, true); err != nil {
				return err
			}
		}
		if !early && !r.Wait {
			return err
		}
		if !wait.Sleep(ctx, pause/2+rand.N(pause)) {
			return interrupted(ctx)
		}
	}
}

// dropNamesake releases the locks of an owner that has gone, and whose name the kernel has
// given to the one who asks now. A lock of an open file is always set through that file,
// so one that was set through another is a namesake's.
func (h *Handle) dropNamesake(ctx context.Context, r LockRequest) error {
	v, owner := h.vnode, ownerOf(r.Lock)
	before := v.heldBy(owner)
	if before == nil {
		return nil
	}
	gone := before.handle != h && (r.Flock || r.OfOpenFile != nil && r.OfOpenFile())
	v.mu.Lock()
	gone = gone || before.leaving
	before.leaving = gone
	v.mu.Unlock()
	if !gone {
		return nil
	}
	if err := h.unlock(ctx, before, owner.everything()); err != nil && v.heldBy(owner) == before {
		return err
	}
	return nil
}

func (v *vnode) heldBy(owner lockOwner) *heldLock {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forfeitLocks()
	return v.locks.byOwner[owner]
}

// toUnlock returns the locks that an unlock is for, if there are any.
func (v *vnode) toUnlock(l *wire.Lock) *heldLock {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forfeitLocks()
	held := v.locks.byOwner[ownerOf(l)]
	if held != nil && coversEverything(l) {
		held.leaving = true
	}
	return held
}

func (h *Handle) tryLock(ctx context.Context, l *wire.Lock) error {
	if err := h.vnode.commitCreation(ctx); err != nil {
		return err
	}
	v, owner := h.vnode, ownerOf(l)
	session, err := v.engine.router.Session(ctx)
	if err != nil {
		return err
	}
	epoch := session.LockEpoch()
	patient, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lockGrace, cancel) })()

	// The lock is noted before it is asked for, so that one which is granted
	// after its caller has left is still released at close.
	v.locks.ordering.Lock()
	v.mu.Lock()
	v.forfeitLocks()
	held := heldLock{epoch: epoch, handle: h, exclusive: l.Kind == wire.Lock_EXCLUSIVE, losses: v.engine.LossMark()}
	before := v.locks.byOwner[owner]
	if before != nil && (before.leaving || before.state == lockLost) {
		leaving := before.leaving
		v.mu.Unlock()
		v.locks.ordering.Unlock()
		if !leaving {
			return errLocksLost
		}
		if err := h.dropNamesake(ctx, LockRequest{Lock: l}); err != nil {
			return err
		}
		return h.tryLock(ctx, l)
	}
	if before != nil {
		held.exclusive, held.state, held.losses = held.exclusive || before.exclusive, before.state, before.losses
		held.guards = before.guards
	}
	if v.locks.byOwner == nil {
		v.locks.byOwner = map[lockOwner]*heldLock{}
	}
	v.locks.byOwner[owner] = &held
	v.mu.Unlock()
	asked := time.Now()
	call := v.engine.router.Start(patient, h.lockRequest(epoch, l))
	v.locks.ordering.Unlock()

	reply, err := call.Wait(patient)
	v.mu.Lock()
	if now := v.locks.byOwner[owner]; err == nil && now != nil {
		now.state = max(now.state, lockGranted)
	} else if now == &held && before == nil && !errors.Is(err, wire.Unknown) && held.state == lockRequested {
		delete(v.locks.byOwner, owner)
	}
	v.mu.Unlock()
	if errors.Is(err, wire.Held) {
		return cmp.Or(v.engine.router.MakeWay(ctx, h.lockRequest(epoch, l), reply), err)
	}
	if err != nil {
		return err
	}
	if epoch.Ended() {
		return errLocksLost
	}
	return h.moveTo(context.WithoutCancel(ctx), h.access.amend(reply).askedAt(asked))
}

func (h *Handle) lockRequest(epoch metaclient.LockEpoch, l *wire.Lock) *wire.Request {
	set := &wire.SetLock{File: h.access.ref(), Lock: l, Grant: h.access.held()}
	return &wire.Request{Session: epoch.Session.ID(), LockEpoch: epoch.Number, Caller: h.access.caller, Op: &wire.Request_SetLock{SetLock: set}}
}

// TestLock returns a lock that conflicts with l, or nil.
func (h *Handle) TestLock(ctx context.Context, l *wire.Lock) (*wire.Lock, error) {
	test := &wire.TestLock{File: h.access.ref(), Lock: l}
	reply, err := h.vnode.engine.router.Do(ctx, &wire.Request{Caller: h.access.caller, Op: &wire.Request_TestLock{TestLock: test}})
	return reply.GetLock(), err
}

// Unlock releases all of an owner's locks of one family. If it has none, that is free.
func (h *Handle) Unlock(ctx context.Context, owner uint64, flock bool) error {
	l := lockOwner{owner, flock}.everything()
	h.dropStandIn(l)
	return h.unlock(ctx, h.vnode.toUnlock(l), l)
}

func (h *Handle) unlock(ctx context.Context, held *heldLock, l *wire.Lock) error {
	result := h.startUnlock(held, l, true)
	if result == nil {
		return nil
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		h.vnode.withdrawPrivate()
		return interrupted(ctx)
	}
}

// leaveLocks returns the locks that were last taken through this handle, to be released.
func (h *Handle) leaveLocks() map[lockOwner]*heldLock {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	if len(h.vnode.locks.byOwner) == 0 {
		return nil
	}
	h.vnode.forfeitLocks()
	return h.vnode.locks.leave(h)
}

// startUnlock releases a range, or returns nil if its owner has no locks. The
// work is in the background because it must finish even if the caller leaves or
// the grid is read-only for now: else others would wait for as long as this
// client lives. The channel gets the outcome of the first attempt.
func (h *Handle) startUnlock(held *heldLock, l *wire.Lock, saveFirst bool) <-chan error {
	v, e := h.vnode, h.vnode.engine
	if held == nil {
		return nil
	}
	retained := e.vnodes.retain(v)
	if !retained {
		return nil
	}
	result := make(chan error, 1)
	e.workers.spawn(func() {
		defer e.vnodes.release(v)
		var saveErr error
		if saveFirst {
			saveErr = h.publish(e.workers.ctx, held)
		} else {
			v.awaitSaving(e.workers.ctx)
		}
		e.router.AwaitAbandoned(e.workers.ctx, h.access.caller)
		send := func(late bool) error {
			if kept, ok := errors.AsType[*setback](saveErr); ok && retryable(kept) { // the lock stays until those bytes are saved
				return kept
			}
			return h.sendUnlock(held, l, late)
		}
		err := send(false)
		result <- cmp.Or(saveErr, err)
		for retryable(err) || err != nil && coversEverything(l) && !held.epoch.Ended() {
			if !wait.Sleep(e.workers.ctx, time.Second) {
				return
			}
			if isSetback(saveErr) {
				saveErr = h.publish(e.workers.ctx, held) // their writers hear of a failure
			}
			err = send(true)
		}
	})
	return result
}

func retryable(err error) bool {
	return errors.Is(err, wire.ReadOnly) || errors.Is(err, wire.Unknown) || errors.Is(err, wire.Unreachable)
}

func isLockGone(err error) bool {
	return errors.Is(err, wire.SessionExpired) || errors.Is(err, wire.LocksExpired) || errors.Is(err, wire.Gone)
}

// awaitSaving waits for the saves that have already been asked for.
func (v *vnode) awaitSaving(ctx context.Context) {
	v.mu.Lock()
	d := v.saving
	if v.open != nil && v.open.demanded() > saveplan.Background {
		d = v.open
	}
	pending := v.watch(d)
	v.mu.Unlock()
	_ = pending.wait(ctx) // whoever asked has been told
}

// sendUnlock makes one attempt. A late one is dropped if the owner has asked
// for a lock since, as it might release that. So is one whose locks have all gone already.
func (h *Handle) sendUnlock(held *heldLock, l *wire.Lock, late bool) error {
	// It goes as its user, to stay behind that user's other changes. If they are no longer
	// admitted it goes as nobody, since it can touch only the session's own locks.
	err := h.sendUnlockAs(h.access.caller, held, l, late)
	if errors.Is(err, wire.Unauthorized) || errors.Is(err, wire.AccessDenied) {
		return h.sendUnlockAs(nil, held, l, true)
	}
	return err
}

func (h *Handle) sendUnlockAs(caller *wire.Caller, held *heldLock, l *wire.Lock, late bool) error {
	v, owner := h.vnode, ownerOf(l)
	v.locks.ordering.Lock()
	v.mu.Lock()
	now := v.locks.byOwner[owner]
	needless := now == nil || now != held && (late || held.leaving) || now.state == lockLost
	if now == held && held.state == lockLost && coversEverything(l) {
		delete(v.locks.byOwner, owner)
	}
	v.mu.Unlock()
	if needless {
		v.locks.ordering.Unlock()
		return nil
	}
	req := h.lockRequest(now.epoch, l)
	req.Caller = caller
	call := v.engine.router.Start(v.engine.workers.ctx, req)
	v.locks.ordering.Unlock()

	_, err := call.Wait(v.engine.workers.ctx)
	v.mu.Lock()
	defer v.mu.Unlock()
	if isLockGone(err) {
		err = nil
	}
	if err == nil && coversEverything(l) && v.locks.byOwner[owner] == now {
		delete(v.locks.byOwner, owner)
	}
	return err
}
