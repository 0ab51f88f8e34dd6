package files

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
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

// heldLock says that an owner may have locks on the file. The primary knows
// which. Each request for a lock replaces the owner's heldLock with a new one.
type heldLock struct {
	epoch     metaclient.LockEpoch
	handle    *Handle
	exclusive bool // some of them may be
	granted   bool // else it has only been asked for
	lost      bool // its epoch has ended, and its owner has not let go since
	// leaving is set once all are to be released. From then on it is not replaced, only
	// removed. The kernel gives the name of an owner that has gone to the next, without
	// waiting, and that one must neither inherit these locks nor lose its own with them.
	leaving bool
}

var errLocksLost = wire.Errorf(wire.Unknown, "the file's locks were lost while the client was out of touch")

// forfeitLocks notes the locks that went with an ended epoch. Others may have taken
// them since, so the handles that could have relied on them can save no more. An fcntl
// lock covers all of a process's descriptors, so that is every writer.
func (v *view) forfeitLocks() {
	for owner, held := range v.locks {
		switch {
		case held.lost || !held.epoch.Ended():
		case held.granted:
			held.lost = true
			v.failOpen(errLocksLost)
			for _, h := range v.writers {
				h.failed = cmp.Or(h.failed, errLocksLost)
			}
			if v.saving != nil {
				v.saving.lost = true
			}
		default:
			delete(v.locks, owner)
		}
	}
}

// checkLocks fails for as long as some owner believes in a lock that it has lost. What
// it does under that belief may come through any descriptor of any process, as in
// "flock FILE command", so until it lets go this client makes no change to the file.
func (v *view) checkLocks() error {
	v.forfeitLocks()
	for _, held := range v.locks {
		if held.lost && !held.leaving {
			return errLocksLost
		}
	}
	return nil
}

// CheckLocks fails if a lock on the file has been lost, and its holder has not let go.
func (e *Engine) CheckLocks(ino uint64) error {
	v := e.find(ino)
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

// Lock carries out a request. Taking a lock brings the view up to date, and releasing
// or weakening one saves the view first.
func (h *Handle) Lock(ctx context.Context, r LockRequest) error {
	l := r.Lock
	if l.Kind == wire.Lock_UNLOCK {
		// Writes that went with a lost lock must not pass for published.
		return cmp.Or(h.unlock(ctx, h.view.toUnlock(l), l), h.failure())
	}
	if err := h.dropNamesake(ctx, r); err != nil {
		return err
	}
	held := h.view.heldBy(ownerOf(l))
	if l.Kind == wire.Lock_SHARED && held != nil && held.exclusive {
		if err := h.view.sync(ctx); err != nil {
			return err
		}
	}
	for pause := firstLockPoll; ; pause = min(2*pause, lastLockPoll) {
		err := h.tryLock(ctx, l)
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
	v, owner := h.view, ownerOf(r.Lock)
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

func (v *view) heldBy(owner lockOwner) *heldLock {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forfeitLocks()
	return v.locks[owner]
}

// toUnlock returns the locks that an unlock is for, if there are any.
func (v *view) toUnlock(l *wire.Lock) *heldLock {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forfeitLocks()
	held := v.locks[ownerOf(l)]
	if held != nil && coversEverything(l) {
		held.leaving = true
	}
	return held
}

func (h *Handle) tryLock(ctx context.Context, l *wire.Lock) error {
	if err := h.view.commitCreation(ctx); err != nil {
		return err
	}
	v, owner := h.view, ownerOf(l)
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
	v.ordering.Lock()
	v.mu.Lock()
	v.forfeitLocks()
	held := heldLock{epoch: epoch, handle: h, exclusive: l.Kind == wire.Lock_EXCLUSIVE}
	before := v.locks[owner]
	if before != nil && (before.leaving || before.lost) {
		leaving := before.leaving
		v.mu.Unlock()
		v.ordering.Unlock()
		if !leaving {
			return errLocksLost
		}
		if err := h.dropNamesake(ctx, LockRequest{Lock: l}); err != nil {
			return err
		}
		return h.tryLock(ctx, l)
	}
	if before != nil {
		held.exclusive, held.granted = held.exclusive || before.exclusive, before.granted
	}
	if v.locks == nil {
		v.locks = map[lockOwner]*heldLock{}
	}
	v.locks[owner] = &held
	v.mu.Unlock()
	asked := time.Now()
	call := h.startSetLock(patient, epoch, l)
	v.ordering.Unlock()

	reply, err := call.Wait(patient)
	v.mu.Lock()
	if now := v.locks[owner]; err == nil && now != nil {
		now.granted = true
	} else if now == &held && before == nil && !errors.Is(err, wire.Unknown) && !held.granted {
		delete(v.locks, owner)
	}
	v.mu.Unlock()
	if err != nil {
		return err
	}
	if epoch.Ended() {
		return errLocksLost
	}
	return h.moveTo(context.WithoutCancel(ctx), sightingOf(reply, 0).askedAt(asked))
}

func (h *Handle) startSetLock(ctx context.Context, epoch metaclient.LockEpoch, l *wire.Lock) *metaclient.Call {
	set := &wire.SetLock{File: h.access.ref(), Lock: l, Grant: h.access.held()}
	req := &wire.Request{Session: epoch.Session.ID(), LockEpoch: epoch.Number, Caller: h.access.caller, Op: &wire.Request_SetLock{SetLock: set}}
	return h.view.engine.router.Start(ctx, req)
}

// TestLock returns a lock that conflicts with l, or nil.
func (h *Handle) TestLock(ctx context.Context, l *wire.Lock) (*wire.Lock, error) {
	test := &wire.TestLock{File: h.access.ref(), Lock: l}
	reply, err := h.view.engine.router.Do(ctx, &wire.Request{Caller: h.access.caller, Op: &wire.Request_TestLock{TestLock: test}})
	return reply.GetLock(), err
}

// Unlock releases all of an owner's locks of one family. If it has none, that is free.
func (h *Handle) Unlock(ctx context.Context, owner uint64, flock bool) error {
	l := lockOwner{owner, flock}.everything()
	return h.unlock(ctx, h.view.toUnlock(l), l)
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
		return interrupted(ctx)
	}
}

// leaveLocks returns the locks that were last taken through this handle, to be released.
func (h *Handle) leaveLocks() map[lockOwner]*heldLock {
	h.view.mu.Lock()
	defer h.view.mu.Unlock()
	if len(h.view.locks) == 0 {
		return nil
	}
	h.view.forfeitLocks()
	own := map[lockOwner]*heldLock{}
	for owner, held := range h.view.locks {
		if held.handle == h {
			own[owner], held.leaving = held, true
		}
	}
	return own
}

// startUnlock releases a range, or returns nil if its owner has no locks. The
// work is in the background because it must finish even if the caller leaves or
// the grid is read-only for now: else others would wait for as long as this
// client lives. The channel gets the outcome of the first attempt.
func (h *Handle) startUnlock(held *heldLock, l *wire.Lock, saveFirst bool) <-chan error {
	v, e := h.view, h.view.engine
	if held == nil || !e.retain(v) {
		return nil
	}
	result := make(chan error, 1)
	e.spawn(func() {
		defer e.release(v)
		var saveErr error
		if saveFirst {
			saveErr = v.sync(e.ctx)
		} else {
			v.awaitSaving(e.ctx)
		}
		e.router.AwaitAbandoned(e.ctx, h.access.caller)
		err := h.sendUnlock(held, l, false)
		result <- cmp.Or(saveErr, err)
		for retryable(err) && wait.Sleep(e.ctx, time.Second) {
			err = h.sendUnlock(held, l, true)
		}
	})
	return result
}

func retryable(err error) bool {
	return errors.Is(err, wire.ReadOnly) || errors.Is(err, wire.Unknown) || errors.Is(err, wire.Unreachable)
}

// awaitSaving waits for the saves that have already been asked for.
func (v *view) awaitSaving(ctx context.Context) {
	v.mu.Lock()
	d := v.saving
	if v.open != nil && v.open.wanted {
		d = v.open
	}
	v.mu.Unlock()
	_ = d.outcome(ctx) // whoever asked has been told
}

// sendUnlock makes one attempt. A late one is dropped if the owner has asked
// for a lock since, as it might release that. So is one whose locks have all gone already.
func (h *Handle) sendUnlock(held *heldLock, l *wire.Lock, late bool) error {
	v, owner := h.view, ownerOf(l)
	v.ordering.Lock()
	v.mu.Lock()
	now := v.locks[owner]
	needless := now == nil || now != held && (late || held.leaving) || now.lost
	if now == held && held.lost && coversEverything(l) {
		delete(v.locks, owner)
	}
	v.mu.Unlock()
	if needless {
		v.ordering.Unlock()
		return nil
	}
	call := h.startSetLock(v.engine.ctx, now.epoch, l)
	v.ordering.Unlock()

	_, err := call.Wait(v.engine.ctx)
	v.mu.Lock()
	defer v.mu.Unlock()
	if errors.Is(err, wire.SessionExpired) || errors.Is(err, wire.LocksExpired) || errors.Is(err, wire.Gone) {
		err = nil
	}
	if err == nil && coversEverything(l) && v.locks[owner] == now {
		delete(v.locks, owner)
	}
	return err
}
