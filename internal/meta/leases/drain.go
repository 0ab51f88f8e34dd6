package leases

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The holder of a directory has answered its programs, and cannot take those answers back. When
// another client wants the directory:
//
//  1. The holder answers a change, and its path to the primary then collapses.
//  2. The other client's look recalls the directory.
//  3. The primary must make the other client wait, or drop the answered change.
//
// A modified client can send exactly what the holder in step 1 sends, so no time limit is right for
// both. The waiter therefore pays: a recall never runs out while its holder is live, and after longestWait
// the change that waits fails with wire.Busy. Only an administrator's Evict ends a live holder's turn.
// See journal/144-the-waiter-pays.md.

const (
	// longestWait is how long after a recall was first sent changes still wait for a live holder.
	longestWait = time.Minute
	// slowDrain is how old a recall must be for its holder to be shown to an administrator.
	slowDrain = 2 * (wire.CacheLease + holdGrace)
)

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
// The end of its stream does not bring that forward, since the client may be about to go on with another.
func (h *Holder) backlogEnds() time.Duration {
	if h.state != departed && h.backlog.delays.Load() > 0 {
		return math.MaxInt64
	}
	return time.Duration(h.backlog.goesOnTo.Load())
}

// liveUntil returns when a holder will count as gone, unless it makes progress or renews its lease first.
func (h *Holder) liveUntil() time.Duration {
	return max(h.lastLeaseEnd+holdGrace, h.backlogEnds(), h.silence.excused)
}

// drains reports whether a recall lasts for as long as its holder is live.
func (r *recall) drains() bool {
	return r.holder != nil && r.subject.Drains() && !r.lapsed && !r.holder.evicted
}

// reclaim takes a client's word that it still has answered work under a subject, which it was granted on
// an earlier stream or by an earlier primary. A recall checks that word against the credential in the journal.
func (t *Table[C]) reclaim(now time.Duration, h *Holder, s wire.Subject) {
	recalls := t.recalls[s]
	if !s.Drains() || !t.hasRoom(h) || slices.ContainsFunc(recalls, func(r *recall) bool { return r.holder == h }) {
		return
	}
	h.Progress(now)
	if len(recalls) == 0 {
		t.grant(h, s)
	} else if first := recalls[0]; h.isOf(first.account) {
		t.await(now, &recall{subject: s, holder: h, account: first.account, dir: first.dir, sent: first.sent, lapsed: first.lapsed})
	}
}

// isOf reports whether a holder is an account's. Every holder is the empty account's.
func (h *Holder) isOf(account string) bool { return account == "" || account == h.account.name }

// tendDrains repeats the recalls that wait for live holders, since a client forgets a recall when it loses
// its primary for a moment. It also refuses the changes that have waited too long for one.
func (t *Table[C]) tendDrains(now time.Duration) {
	overdue := map[wire.Subject]*Holder{}
	for r := range t.drainingRecalls {
		if now-max(r.sent, r.repeated) >= repeatAfter {
			r.repeated = now
			r.holder.tellOfRecall(r.subject)
		}
		if now-r.sent >= longestWait {
			overdue[r.subject] = r.holder
		}
	}
	if len(overdue) == 0 {
		return
	}
	for _, c := range t.waiting {
		for _, s := range c.Touched {
			if h := overdue[s]; h != nil && c.Wait != nil {
				c.Wait.refusal = wire.Errorf(wire.Busy, "a client of %s has been sending changes that it had answered for over %v; "+
					"try again later, or have an administrator run `twinfs evict`", h.account.name, longestWait)
				t.due = true
				t.Resumable()
			}
		}
	}
}

// drainingRecalls visits the recalls that wait for live holders, in a fixed order.
func (t *Table[C]) drainingRecalls(visit func(*recall) bool) {
	var draining []*recall
	for _, recalls := range t.recalls {
		for _, r := range recalls {
			if r.drains() {
				draining = append(draining, r)
			}
		}
	}
	slices.SortStableFunc(draining, func(a, b *recall) int { return cmp.Compare(a.subject, b.subject) })
	slices.Values(draining)(visit)
}

// Draining returns the holders whose answered work is being waited for.
func (t *Table[C]) Draining() (holders map[*Holder]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for r := range t.drainingRecalls {
		if holders == nil {
			holders = map[*Holder]bool{}
		}
		holders[r.holder] = true
	}
	return holders
}

// A SlowHolder is a live client that is keeping others waiting.
type SlowHolder struct {
	ID      uint32
	Account string
	Waited  time.Duration // since its oldest recall was sent
	Dir     uint64        // that the oldest recall is for; zero if that is for a change of projects
}

// SlowHolders returns them in the order of their IDs.
func (t *Table[C]) SlowHolders(now time.Duration) []SlowHolder {
	t.mu.Lock()
	defer t.mu.Unlock()
	slow := map[holderID]SlowHolder{}
	for r := range t.drainingRecalls {
		if h, waited := r.holder, now-r.sent; waited >= slowDrain && waited > slow[h.id].Waited {
			slow[h.id] = SlowHolder{ID: uint32(h.id), Account: h.account.name, Waited: waited, Dir: r.dir}
		}
	}
	return slices.SortedFunc(maps.Values(slow), func(a, b SlowHolder) int { return cmp.Compare(a.ID, b.ID) })
}

// Evict treats a client as if it had fallen silent: its recalls run out with the lease that it had when each
// was sent, and what it has not committed by then is lost. Its stream gets no more directories.
//
// Only one client has a directory, so its account's other recalls of that directory are of the same client's other
// streams, and run out too. No other client is touched: the account's other mounts have answered work of their own.
func (t *Table[C]) Evict(id uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.holders[holderID(id)]
	if h == nil {
		return
	}
	for r := range t.drainingRecalls {
		if r.holder == h && r.subject.IsHold() {
			for _, other := range t.recalls[r.subject] {
				other.lapsed = other.lapsed || other.holder != nil && other.holder.account == h.account
			}
		}
	}
	h.evicted = true
}
