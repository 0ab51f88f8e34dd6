package metaclient

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file makes a user's changes safe, and tells them of those that are lost.

// A loss is the last time that some of a user's changes were given up.
type loss struct {
	err    error
	number uint64 // among the client's
	// A user has many programs, and most ignore what a close says, as does every exec. So each of
	// these is to fail once, until an fsync has.
	forClose, forChange, forSync bool
}

// refuseChange fails the first change after a loss, unless an fsync has told of that.
// Written bytes may pass, since their own close is to fail.
func (l *loss) refuseChange(req *wire.Request) error {
	if !l.forChange || req.Effects().Is(wire.Writing) {
		return nil
	}
	l.forChange = false
	return l.err
}

// A LossMark is how many of the client's losses an open file need not report. As on a local disk, each
// file that is open at a loss reports it, whoever else has been told. It does so up to its next fsync.
type LossMark struct{ atomic.Uint64 }

// Losses returns the mark for a file that is about to be made or opened.
func (r *Router) Losses() uint64 {
	if r.behind == nil {
		return 0
	}
	return r.behind.losses.Load()
}

// A BarrierKind is the call that a Barrier is for.
type BarrierKind int

// The kinds. All but the first save.
const (
	CloseReadOnly BarrierKind = iota
	CloseWritable
	Sync
)

// A Barrier is the changes that had been answered at some moment.
type Barrier struct {
	w    *writeBehind
	user *user
	kind BarrierKind
	mark *LossMark
	upTo map[*delegation]uint64
}

// Barrier is for a close or an fsync, as it begins. It takes in the caller's own changes, and if it
// saves, those of all the client's users. One who only reads is not made to wait for others.
func (r *Router) Barrier(caller func() *wire.Caller, kind BarrierKind, mark *LossMark) Barrier {
	w := r.behind
	if w == nil {
		return Barrier{}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	b := Barrier{w: w, user: w.userOf(caller()), kind: kind, mark: mark, upTo: map[*delegation]uint64{}}
	for u := range w.atWork {
		if d := u.delegation; len(d.queue) > 0 && (kind != CloseReadOnly || u == b.user) {
			b.upTo[d] = d.answered()
		}
	}
	return b
}

// Wait returns once the changes are safe. It fails if one of its user's is not, or has been lost since
// their last barrier or the file's mark. While there is no primary, they are told only once of a barrier that saves nothing,
// since reading is to go on.
func (b Barrier) Wait(ctx context.Context) error {
	if b.w == nil {
		return nil
	}
	b.w.mu.Lock()
	defer b.w.mu.Unlock()
	var failure error
	for d, number := range b.upTo {
		err := b.w.awaitCommit(ctx, d, number)
		switch own := b.w.userOf(d.caller) == b.user; {
		case ctx.Err() != nil && err != nil:
			return err
		case err == nil, !own, err != d.lost && d.toldOfStall && b.kind == CloseReadOnly:
		default:
			failure, d.toldOfStall = wire.Errorf(wire.Unknown, "%v", err), true
		}
	}
	return cmp.Or(b.reportLoss(), failure)
}

func (b Barrier) reportLoss() error {
	l := &b.user.loss
	wasOpen := b.mark.Load() < l.number
	switch {
	case b.kind == Sync && (l.forSync || wasOpen):
		l.forClose, l.forChange, l.forSync = false, false, false
		b.mark.Store(l.number)
	case l.forClose, b.kind == CloseWritable && wasOpen:
		l.forClose = false
	default:
		return nil
	}
	return l.err
}

// AwaitAnswered returns once all that has been answered so far is committed, or cannot be just now.
// Unlike a Barrier, it tells nobody of a loss.
func (r *Router) AwaitAnswered(ctx context.Context) {
	b := r.Barrier(func() *wire.Caller { return nil }, Sync, nil)
	if b.w == nil {
		return
	}
	b.w.mu.Lock()
	defer b.w.mu.Unlock()
	for d, number := range b.upTo {
		_ = b.w.awaitCommit(ctx, d, number)
	}
}

// SuspendWriteBehind has servers answer all changes, until resume is called.
func (r *Router) SuspendWriteBehind() (resume func()) { return r.behind.suspend() }

func (w *writeBehind) suspend() (resume func()) {
	if w == nil {
		return func() {}
	}
	count := func(more int) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.suspensions += more
	}
	count(1)
	return func() { count(-1) }
}

// WritesBehind reports whether changes may be answered before they are committed.
func (r *Router) WritesBehind() bool { return r.behind != nil }

// Drain ends all delegations, and is the barrier of an unmount. It waits for a primary until ctx ends, and then
// fails with Unreachable if some change may yet be made. Any other failure is a loss that no fsync has reported.
func (r *Router) Drain(ctx context.Context) error {
	w := r.behind
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var ending []*delegation
	for u := range w.atWork {
		u.delegation.end()
		ending = append(ending, u.delegation)
	}
	unsafe := 0
	for _, d := range ending {
		for d.state != over && ctx.Err() == nil {
			_ = w.await(ctx, d, 0)
		}
		unsafe += len(d.queue)
	}
	if unsafe > 0 {
		return wire.Errorf(wire.Unreachable, "no primary has confirmed the last %d changes", unsafe)
	}
	for _, u := range w.users {
		if u.loss.forSync {
			return u.loss.err
		}
	}
	return nil
}
