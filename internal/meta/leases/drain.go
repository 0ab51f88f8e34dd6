package leases

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The holder of a hold, a delegation or a range lease has answered its programs, and cannot take that back.
// So a recall does not run out while that work may still be coming: while the holder's changes keep arriving, or
// wait for the primary itself. That only delays the change that made the recall, so it is safe for any time.

// longestBacklog bounds it, as longestSave does for ranges.
const longestBacklog = time.Minute

// A backlog is how a holder's changes are getting on. It needs no lock.
type backlog struct {
	delays   atomic.Int64 // changes that wait for the primary, and reasons why its stream goes unread
	goesOnTo atomic.Int64 // when it will have been still for too long
}

// Progress notes that one of a holder's changes has arrived, or been answered. Like the next two, it allows nil.
func (h *Holder) Progress(now time.Duration) {
	if h != nil {
		h.backlog.goesOnTo.Store(int64(now + wire.CacheLease + holdGrace))
	}
}

// BeginDelay says that the primary is keeping a holder waiting, other than for a recall. EndDelay must follow.
func (h *Holder) BeginDelay() {
	if h != nil {
		h.backlog.delays.Add(1)
	}
}

// EndDelay counts as progress.
func (h *Holder) EndDelay(now time.Duration) {
	if h != nil {
		h.Progress(now)
		h.backlog.delays.Add(-1)
	}
}

// backlogEnds returns when no more of a holder's work is to be expected, unless it makes progress first.
func (h *Holder) backlogEnds() time.Duration {
	switch {
	case h.state == departed:
		return 0
	case h.backlog.delays.Load() > 0:
		return math.MaxInt64
	}
	return time.Duration(h.backlog.goesOnTo.Load())
}

// patience returns how long after it was sent a recall may wait for its holder's backlog. What was
// answered under a delegation also rests on accounts and quotas, but no user may put off a change to those for long.
func (r *recall) patience() time.Duration {
	switch {
	case r.holder == nil, r.lapsed:
	case r.subject.IsHold():
		return longestBacklog
	case r.subject.IsAccount() && r.holder.hasHeld:
		return longestDrain
	}
	return 0
}

// chargeBacklog gives no more holds for a while to a client that is keeping others from a directory for long.
// Nothing tells a backlog from a pretence, so this is what keeps that to a tenth of the time.
func (r *recall) chargeBacklog(now time.Duration) {
	if h, waited := r.holder, now-r.sent; h != nil && r.subject.IsHold() && waited > longestDrain {
		h.noHoldsUntil = max(h.noHoldsUntil, now+9*waited)
		if h.account.personal {
			h.account.noHoldsUntil = max(h.account.noHoldsUntil, h.noHoldsUntil)
		}
	}
}

// Draining returns the holders whose answered work is being waited for.
func (t *Table[C]) Draining() (holders map[*Holder]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, recalls := range t.recalls {
		for _, r := range recalls {
			if r.patience() == 0 {
				continue
			}
			if holders == nil {
				holders = map[*Holder]bool{}
			}
			holders[r.holder] = true
		}
	}
	return holders
}
