// Package locks takes and releases a client's flock and fcntl locks, and knows when they have been lost.
//
// A Table has all that the client may hold on one file. A Holder is one opening of the file, through which locks
// are asked for. The primary decides who has a lock. This package keeps each owner's requests in order, has the
// file's bytes saved before a lock lets others in, and goes on releasing a lock after its caller has left.
package locks

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/work"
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

var errTurnHasCome = wire.Errorf(wire.Locked, "the lock has come free, and must be asked for again")

// A File is the opening of a file that a Holder belongs to.
type File interface {
	// Identify returns who opened the file, and what names it to a server.
	Identify() (*wire.Caller, *wire.Ref, *wire.Grant)
	// State returns the file as this opening sees it.
	State() State
	// SharedTable returns the Table of the openings that share one view of the file, which this opening may not.
	SharedTable() *Table
	// Retain keeps the file's state until release is called. It returns nil if that state has gone.
	Retain() (release func())
	// Forfeit calls Table.Expire, and fails the file's writers if it finds a loss.
	Forfeit()
	// CommitCreation returns once the file exists on the servers.
	CommitCreation(context.Context) error
	// Asking comes just before a lock is asked for. Granted brings the file up to the reply that gives it.
	Asking() (granted func(context.Context, *wire.Reply) error)
	// Publish saves all that must be saved before a lock lets others in, with the work of the given Guards. Kept is
	// set if some of that could not be saved, and is kept to be tried again.
	Publish(context.Context, Guards) (kept, err error)
	// AwaitSaves waits for the saves that have already been asked for.
	AwaitSaves(context.Context)
	// CallerLeft says that nobody waits for a Publish any more.
	CallerLeft()
	// Failure returns why this opening can never save again, if it cannot.
	Failure() error
	// WatchLosses returns a function that fails if the file has lost written bytes since this call.
	WatchLosses() func() error
	// ShowStale brings a reader up to what a site that is cut off has, and flags it. It does nothing, and
	// returns false, if the opening can write, if current answers can be had, or if allowed returns false.
	ShowStale(ctx context.Context, allowed func() bool) bool
}

// A Holder asks for locks through one opening of a file. It is safe for concurrent use.
type Holder struct {
	router   *metaclient.Router
	workers  *wait.Workers
	table    *Table
	standIns *StandIns
	ino      uint64
	file     File
}

// NewHolder returns the Holder of an opening. It must not be copied once it has been used.
func NewHolder(router *metaclient.Router, workers *wait.Workers, table *Table, standIns *StandIns, ino uint64, file File) Holder {
	return Holder{router, workers, table, standIns, ino, file}
}

// current returns the table, once the locks that have been lost are marked in it.
func (h *Holder) current() *Table {
	h.file.Forfeit()
	return h.table
}

func (h *Holder) caller() *wire.Caller {
	caller, _, _ := h.file.Identify()
	return caller
}

// publish saves what was written under some locks, unless they have been lost.
func (h *Holder) publish(ctx context.Context, held *heldLock) (kept, err error) {
	guards := h.table.guardsOf(held)
	if held.epoch.Ended() {
		guards = nil
	}
	return h.file.Publish(ctx, guards)
}

// A Request takes, changes or releases a lock.
type Request struct {
	*wire.Lock
	// Wait says to go on asking while another has a lock that conflicts.
	Wait bool
	// Queues takes a place among the waiters, as Wait does, but gives up after a moment. Another request with Wait may then resume that place.
	Queues bool
	// OfOpenFile reports whether an fcntl lock belongs to the open file, and not to the
	// process. It may be nil, and is asked only when that matters.
	OfOpenFile func() bool
}

// Lock carries out a request. Taking a lock brings the file up to date, and releasing
// or weakening one saves the file first.
func (h *Holder) Lock(ctx context.Context, r Request) error {
	if r.Kind == wire.Lock_UNLOCK {
		h.dropStandIns(r.Lock)
		held := h.current().toUnlock(r.Lock)
		return cmp.Or(h.unlock(ctx, held, r.Lock), h.unpublished(held))
	}
	if err := h.dropNamesake(ctx, r); err != nil {
		return err
	}
	held := h.current().heldBy(ownerOf(r.Lock))
	if r.Kind != wire.Lock_SHARED || held == nil || !held.exclusive {
		err := h.takeLock(ctx, r, held)
		if errors.Is(err, wire.ReadOnly) && held == nil && h.standIn(ctx, r.Lock) {
			return nil
		}
		if err == nil {
			h.dropStandIns(r.Lock)
		}
		return err
	}
	if _, err := h.publish(ctx, held); err != nil {
		return err
	}
	return cmp.Or(h.takeLock(ctx, r, held), h.unpublished(held))
}

// unpublished is for a call that lets others in. It fails if writes that were made under the
// lock, through any descriptor, have been dropped, or if the lock was lost: they must not pass for published.
func (h *Holder) unpublished(held *heldLock) error {
	if err := h.file.Failure(); err != nil || held == nil || !held.exclusive {
		return err
	}
	if held.epoch.Ended() {
		return ErrLost
	}
	return cmp.Or(held.loss(), h.table.guardsOf(held).checkSaved())
}

// takeLock asks for a lock, of an owner who has those in held.
func (h *Holder) takeLock(ctx context.Context, r Request, held *heldLock) error {
	l := r.Lock
	for pause := firstLockPoll; ; pause = min(2*pause, lastLockPoll) {
		asked, upgrades := time.Now(), l.Flock && held != nil
		err := h.tryLock(ctx, l, (r.Wait || r.Queues) && !upgrades)
		if errors.Is(err, wire.Held) || err == errTurnHasCome && r.Wait && ctx.Err() == nil {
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
		if upgrades {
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
		if !wait.Sleep(ctx, pause/2+rand.N(pause)-time.Since(asked)) || ctx.Err() != nil { // a primary with a queue has kept the request for longer
			return work.Interrupted(ctx)
		}
	}
}

// dropNamesake releases the locks of an owner that has gone, and whose name the kernel has
// given to the one who asks now. A lock of an open file is always set through that file,
// so one that was set through another is a namesake's.
func (h *Holder) dropNamesake(ctx context.Context, r Request) error {
	t, owner := h.table, ownerOf(r.Lock)
	before := h.current().heldBy(owner)
	if before == nil {
		return nil
	}
	gone := before.holder != h && (r.Flock || r.OfOpenFile != nil && r.OfOpenFile())
	t.mu.Lock()
	gone = gone || before.leaving
	before.leaving = gone
	t.mu.Unlock()
	if !gone {
		return nil
	}
	if err := h.unlock(ctx, before, owner.everything()); err != nil && h.current().heldBy(owner) == before {
		return err
	}
	return nil
}

func (h *Holder) tryLock(ctx context.Context, l *wire.Lock, queues bool) error {
	if err := h.file.CommitCreation(ctx); err != nil {
		return err
	}
	t, owner := h.table, ownerOf(l)
	session, err := h.router.Session(ctx)
	if err != nil {
		return err
	}
	epoch := session.LockEpoch()
	patient, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lockGrace, cancel) })()

	// The lock is noted before it is asked for, so that one which is granted
	// after its caller has left is still released at close.
	t.ordering.Lock()
	h.file.Forfeit()
	loss := h.file.WatchLosses()
	t.mu.Lock()
	held := heldLock{epoch: epoch, holder: h, exclusive: l.Kind == wire.Lock_EXCLUSIVE, loss: loss}
	before := t.byOwner[owner]
	if before != nil && (before.leaving || before.state == lockLost) {
		leaving := before.leaving
		t.mu.Unlock()
		t.ordering.Unlock()
		if !leaving {
			return ErrLost
		}
		if err := h.dropNamesake(ctx, Request{Lock: l}); err != nil {
			return err
		}
		return h.tryLock(ctx, l, queues)
	}
	if before != nil {
		held.exclusive, held.state, held.loss = held.exclusive || before.exclusive, before.state, before.loss
		held.guards, held.barred = before.guards, before.barred
	}
	if h.standInAgainst(l) != nil { // under t.mu, which a new stand-in needs to look for this lock
		t.mu.Unlock()
		t.ordering.Unlock()
		return cmp.Or[error](h.router.Writable(), errStandInHolds)
	}
	if l.Kind == wire.Lock_EXCLUSIVE {
		held.bar(l)
	}
	if t.byOwner == nil {
		t.byOwner = map[lockOwner]*heldLock{}
	}
	t.byOwner[owner] = &held
	t.mu.Unlock()
	granted := h.file.Asking()
	req := h.lockRequest(epoch, l)
	req.GetSetLock().Queues = queues
	call := h.router.Start(patient, req)
	t.ordering.Unlock()

	reply, err := call.Wait(patient)
	t.mu.Lock()
	if now := t.byOwner[owner]; err == nil && now != nil {
		now.state = max(now.state, lockGranted)
	} else if now == &held && before == nil && !errors.Is(err, wire.Unknown) && held.state == lockRequested {
		delete(t.byOwner, owner)
	}
	t.mu.Unlock()
	if errors.Is(err, wire.Held) {
		return cmp.Or(h.router.MakeWay(ctx, h.lockRequest(epoch, l), reply), err)
	}
	if reply.GetTurnHasCome() {
		return errTurnHasCome
	}
	if err != nil {
		return err
	}
	if epoch.Ended() {
		return ErrLost
	}
	return granted(context.WithoutCancel(ctx), reply)
}

func (h *Holder) lockRequest(epoch metaclient.LockEpoch, l *wire.Lock) *wire.Request {
	caller, file, grant := h.file.Identify()
	set := &wire.SetLock{File: file, Lock: l, Grant: grant}
	return &wire.Request{Session: epoch.Session.ID(), LockEpoch: epoch.Number, Caller: caller, Op: &wire.Request_SetLock{SetLock: set}}
}

// TestLock returns a lock that conflicts with l, or nil. A stand-in has no session.
func (h *Holder) TestLock(ctx context.Context, l *wire.Lock) (*wire.Lock, error) {
	if held := h.standInAgainst(l); held != nil {
		return held, nil
	}
	_, file, _ := h.file.Identify()
	test := &wire.TestLock{File: file, Lock: l}
	reply, err := h.router.Do(ctx, &wire.Request{Caller: h.caller(), Op: &wire.Request_TestLock{TestLock: test}})
	return reply.GetLock(), err
}

// Unlock releases all of an owner's locks of one family. If it has none, that is free.
func (h *Holder) Unlock(ctx context.Context, owner uint64, flock bool) error {
	l := lockOwner{owner, flock}.everything()
	h.dropStandIns(l)
	return h.unlock(ctx, h.current().toUnlock(l), l)
}

func (h *Holder) unlock(ctx context.Context, held *heldLock, l *wire.Lock) error {
	result := h.startUnlock(held, l, true)
	if result == nil {
		return nil
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		h.file.CallerLeft()
		return work.Interrupted(ctx)
	}
}

// Close calls save, and then releases the locks that were last taken through the Holder, even if that failed.
func (h *Holder) Close(ctx context.Context, save func() error) error {
	own := h.current().leave(h)
	err := save()
	for owner, held := range own {
		err = cmp.Or(err, h.unlock(ctx, held, owner.everything()))
	}
	return err
}

// Discard releases those locks in the background, and saves nothing.
func (h *Holder) Discard() {
	h.closeStandIns()
	for owner, held := range h.current().leave(h) {
		h.startUnlock(held, owner.everything(), false)
	}
}

// startUnlock releases a range, or returns nil if its owner has no locks. The
// work is in the background because it must finish even if the caller leaves or
// the grid is read-only for now: else others would wait for as long as this
// client lives. The channel gets the outcome of the first attempt.
func (h *Holder) startUnlock(held *heldLock, l *wire.Lock, saveFirst bool) <-chan error {
	if held == nil {
		return nil
	}
	release := h.file.Retain()
	if release == nil {
		return nil
	}
	result := make(chan error, 1)
	h.workers.SpawnAlways(func() {
		defer release()
		var kept, saveErr error
		if saveFirst {
			kept, saveErr = h.publish(h.workers.Context(), held)
		} else {
			h.file.AwaitSaves(h.workers.Context())
		}
		h.router.AwaitAbandoned(h.workers.Context(), h.caller())
		send := func(late bool) error {
			if retryable(kept) { // the lock stays until those bytes are saved
				return kept
			}
			return h.sendUnlock(held, l, late)
		}
		err := send(false)
		result <- cmp.Or(saveErr, err)
		for retryable(err) || err != nil && coversEverything(l) && !held.epoch.Ended() {
			if !wait.Sleep(h.workers.Context(), time.Second) {
				return
			}
			if kept != nil {
				kept, _ = h.publish(h.workers.Context(), held) // their writers hear of a failure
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

// sendUnlock makes one attempt. A late one is dropped if the owner has asked
// for a lock since, as it might release that. So is one whose locks have all gone already.
func (h *Holder) sendUnlock(held *heldLock, l *wire.Lock, late bool) error {
	// It goes as its user, to stay behind that user's other changes. If they are no longer
	// admitted it goes as nobody, since it can touch only the session's own locks.
	err := h.sendUnlockAs(h.caller(), held, l, late)
	if errors.Is(err, wire.Unauthorized) || errors.Is(err, wire.AccessDenied) {
		return h.sendUnlockAs(nil, held, l, true)
	}
	return err
}

func (h *Holder) sendUnlockAs(caller *wire.Caller, held *heldLock, l *wire.Lock, late bool) error {
	t, owner := h.table, ownerOf(l)
	t.ordering.Lock()
	t.mu.Lock()
	now := t.byOwner[owner]
	needless := now == nil || now != held && (late || held.leaving) || now.state == lockLost
	if now == held && held.state == lockLost && coversEverything(l) {
		delete(t.byOwner, owner)
	}
	t.mu.Unlock()
	if needless {
		t.ordering.Unlock()
		return nil
	}
	req := h.lockRequest(now.epoch, l)
	req.Caller = caller
	call := h.router.Start(h.workers.Context(), req)
	t.ordering.Unlock()

	_, err := call.Wait(h.workers.Context())
	t.mu.Lock()
	defer t.mu.Unlock()
	if isLockGone(err) {
		err = nil
	}
	if err == nil && coversEverything(l) && t.byOwner[owner] == now {
		delete(t.byOwner, owner)
	}
	return err
}
