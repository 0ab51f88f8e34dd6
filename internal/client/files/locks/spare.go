package locks

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A reader of a database takes the same shared fcntl locks for each query. So an unlock leaves such a range
// at the primary for a moment, as a spare, and the owner's next lock on it needs no message.
//
// Whatever a program believes in is a real lock, in the journal. A spare is given back at a close, and when another client
// has been refused and asks, so it is in nobody's way unless its mount fails just then. See journal/543-spare-shared-locks.md.

const (
	// spareFor is about as long as a query would hold its locks if each request were a commit.
	spareFor = 50 * time.Millisecond
	// reuseFor bounds the life of an owner's locks at the primary, since a waiter in the queue asks nobody.
	reuseFor = 250 * time.Millisecond
)

// reuse is all that an owner has at the primary, while that is known exactly and is all shared. It is guarded by Table.mu.
type reuse struct {
	used, spare ranges.Set
	until       time.Time     // after which no range becomes a spare, or stops being one
	asking      bool          // a request for more is in flight
	timer       *time.Timer   // gives the spares back
	givingBack  chan struct{} // nil unless they are on their way
}

// reuseAfter returns the reuse of an owner who is about to ask the primary for a lock, or nil if there can be none.
func reuseAfter(before *heldLock, l *wire.Lock) *reuse {
	switch {
	case l.Flock || l.Kind != wire.Lock_SHARED:
		return nil
	case before == nil:
		return &reuse{until: leaseclock.Now().Add(reuseFor), asking: true}
	case before.reuse == nil || before.reuse.asking:
		return nil
	}
	return &reuse{used: before.reuse.used, until: before.reuse.until, asking: true}
}

// answered takes the outcome of that request.
func (held *heldLock) answered(l *wire.Lock, err error) {
	if r := held.reuse; r != nil && err == nil {
		r.used, r.asking = r.used.Union(RangeOf(l)), false
	} else {
		held.reuse = nil
	}
}

// hasSpares allows a nil heldLock.
func (held *heldLock) hasSpares() bool {
	return held != nil && held.reuse != nil && (len(held.reuse.spare) > 0 && !held.leaving || held.reuse.givingBack != nil)
}

// reusable returns an owner's locks if they may change with no message just now. The caller holds Table.mu.
func (h *Holder) reusable(owner lockOwner) *heldLock {
	held := h.table.byOwner[owner]
	if held == nil || held.holder != h || held.leaving || held.epoch.Ended() {
		return nil
	}
	if r := held.reuse; r == nil || r.asking || r.givingBack != nil || !leaseclock.Now().Before(r.until) {
		return nil
	}
	return held
}

// withReusable reports whether the owner's locks are reusable, and change then returns true.
func (h *Holder) withReusable(l *wire.Lock, change func(*heldLock) bool) bool {
	if h.router.Writable() != nil || h.router.Leases().WritesBehind() { // whose changes must be committed before each lock and unlock
		return false
	}
	h.table.mu.Lock()
	defer h.table.mu.Unlock()
	held := h.reusable(ownerOf(l))
	return held != nil && change(held)
}

// takeSpare grants a shared lock that the owner still has at the primary, if the file needs no bringing up to date.
func (h *Holder) takeSpare(ctx context.Context, l *wire.Lock) bool {
	covers := func(held *heldLock) bool { return held.reuse.used.Union(held.reuse.spare).Covers(spanOf(l)) }
	if l.Kind != wire.Lock_SHARED || !h.withReusable(l, covers) || !h.file.IsCurrent(ctx) {
		return false
	}
	return h.withReusable(l, func(held *heldLock) bool {
		if !covers(held) {
			return false
		}
		r := held.reuse
		r.used, r.spare, held.state = r.used.Union(RangeOf(l)), r.spare.Without(RangeOf(l)), lockGranted
		return true
	})
}

// leaveSpare carries out an unlock with no message, if it can.
func (h *Holder) leaveSpare(ctx context.Context, l *wire.Lock) bool {
	var found *heldLock
	if !h.withReusable(l, func(held *heldLock) bool { found = held; return true }) || h.file.State().Dirty {
		return false
	}
	if kept, err := h.publish(ctx, found); kept != nil || err != nil {
		return false
	}
	return h.withReusable(l, func(held *heldLock) bool {
		r := held.reuse
		left := r.used.Without(RangeOf(l))
		if r.used, r.spare = left, r.spare.Union(r.used.Without(left)); len(left) == 0 {
			held.state = lockRequested // nobody believes in them, so their loss would harm nothing
		}
		if r.timer == nil {
			r.timer = time.AfterFunc(spareFor, func() {
				h.workers.Spawn(func(ctx context.Context) { _ = h.table.giveBack(ctx, ownerOf(l)) }) // which goes on trying
			})
		}
		r.timer.Reset(spareFor)
		return true
	})
}

// giveBack returns once an owner has no spares. It comes before any other request of that owner's is sent.
func (t *Table) giveBack(ctx context.Context, owner lockOwner) error {
	t.mu.Lock()
	held := t.byOwner[owner]
	if !held.hasSpares() {
		t.mu.Unlock()
		return nil
	}
	r := held.reuse
	if r.givingBack == nil {
		unlocks := []*wire.Lock{owner.everything()}
		if held.leaving = len(r.used) == 0; !held.leaving {
			unlocks = nil
			for _, span := range r.spare {
				unlocks = append(unlocks, owner.unlockOf(span))
			}
		}
		r.spare, r.givingBack = nil, make(chan struct{})
		held.holder.workers.SpawnAlways(func() { held.holder.sendSpares(held, r, unlocks) })
	}
	done := r.givingBack
	t.mu.Unlock()
	return work.Await(ctx, done)
}

func (h *Holder) sendSpares(held *heldLock, r *reuse, unlocks []*wire.Lock) {
	var outcomes []<-chan error
	for _, l := range unlocks {
		outcomes = append(outcomes, h.startUnlock(held, l, false))
	}
	failed := false
	for _, outcome := range outcomes {
		failed = outcome == nil || <-outcome != nil || failed
	}
	h.table.mu.Lock()
	defer h.table.mu.Unlock()
	if close(r.givingBack); failed {
		held.reuse = nil
	}
	r.givingBack = nil
}

// GiveBackSpares is for when somebody has been refused a lock. The locks that the file has now will leave no more spares.
func (h *Holder) GiveBackSpares(ctx context.Context) {
	t := h.table
	var owners []lockOwner
	t.mu.Lock()
	for owner, held := range t.byOwner {
		if held.reuse != nil {
			held.reuse.until, owners = time.Time{}, append(owners, owner)
		}
	}
	t.mu.Unlock()
	for _, owner := range owners {
		_ = t.giveBack(ctx, owner) // the asker finds what is left
	}
}
