package leases

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// barredFor is how long a client that was slow to answer a recall gets no lease.
	barredFor = 20 * time.Second
	// idleAfter is how long after its lease ended a holder's callbacks may be taken for the room.
	idleAfter = time.Minute
	// clearedInTick bounds the callbacks that one Tick clears away.
	clearedInTick = 20_000
	// maxUnread bounds the verdicts that wait in one outbox. Each counts for the
	// subjects that it is on, and for verdictWeight more.
	maxUnread     = 1 << 17
	verdictWeight = 8
)

type holderID uint32

// holderState is where a holder is in its life:
//
//	serving ──revoke──▶ revoked ──surrender──▶ serving
//	   └──────Leave────────┴──▶ departed ──its lease ends──▶ (cleared away)
type holderState int

const (
	serving holderState = iota
	// revoked means that it has been asked to surrender, and is granted nothing meanwhile.
	revoked
	// departed means that its stream has ended. It may not know, and keeps its lease.
	departed
)

// A Holder is one client's stream.
type Holder struct {
	id      holderID
	account *account
	wake    func()
	state   holderState

	subjects map[wire.Subject]struct{}
	// leaseEnd is when it must stop using its callbacks. lastLeaseEnd is the same, but
	// outlasts a surrender, after which it may still have files to commit under a hold.
	leaseEnd, lastLeaseEnd time.Duration
	barredUntil            time.Duration

	sessions []uint64 // that it has been bound to, oldest first
	stream   uint64   // rises with each that the server accepts
	silence  silence

	hasHeld bool // it has had a hold or a delegation
	backlog backlog
	evicted bool // see Evict

	outbox  *wire.LeaseReply
	unread  int         // see maxUnread
	hasMail atomic.Bool // spares Outbox the table's lock
}

// An account is a credential's holders.
type account struct {
	name string
	// personal means that all its holders are one person's, who could open another for each that
	// is barred. A centre's mounts are many people's, and one that hangs must not slow the rest.
	personal           bool
	holders, callbacks int
	barredUntil        time.Duration
}

func (h *Holder) barred(now time.Duration) bool {
	return now < h.barredUntil || now < h.account.barredUntil
}

func (h *Holder) bar(now time.Duration) {
	h.barredUntil = now + barredFor
	if h.account.personal {
		h.account.barredUntil = h.barredUntil
	}
}

// say returns the message that is to be sent next.
func (h *Holder) say() *wire.LeaseReply {
	if h.outbox == nil {
		h.outbox = new(wire.LeaseReply)
		h.hasMail.Store(true)
		h.wake()
	}
	return h.outbox
}

func (h *Holder) revoke() {
	if h.state == serving {
		h.state, h.say().Revoked = revoked, true
	}
}

// Join adds a client. The table calls wake when it has something in its Outbox.
func (t *Table[C]) Join(accountName string, personal bool, wake func()) *Holder {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.accounts[accountName]
	if a == nil {
		a = &account{name: accountName, personal: personal}
		t.accounts[accountName] = a
	}
	a.holders++
	for t.lastID++; t.lastID == 0 || t.holders[t.lastID] != nil; {
		t.lastID++
	}
	h := &Holder{id: t.lastID, account: a, wake: wake, subjects: map[wire.Subject]struct{}{}}
	t.holders[h.id] = h
	return h
}

// Leave says that a client's stream has ended.
func (t *Table[C]) Leave(now time.Duration, h *Holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h.state, t.departed = departed, append(t.departed, h)
	h.silence.expect(now)
}

func (t *Table[C]) surrender(now time.Duration, h *Holder) {
	if h.state == revoked {
		h.state = serving
	}
	h.leaseEnd = 0
	// What it has answered may still be on its way, and rests on its accounts. Those it must release by name.
	draining := h.hasHeld && !t.closed && now < h.liveUntil()
	kept := func(s wire.Subject) bool { return s.IsHold() || draining && s.IsAccount() }
	for s := range h.subjects {
		if !kept(s) {
			t.forget(h, s)
		}
	}
	answered := t.answeredBy(now, h)
	t.endRecalls(func(r *recall) bool { return !kept(r.subject) && answered(r) })
}

func (t *Table[C]) clearDeparted(now time.Duration) {
	budget := clearedInTick
	for len(t.departed) > 0 {
		h := t.departed[0]
		if now < h.lastLeaseEnd+holdGrace || now < max(h.silence.since+silentFor, h.silence.excused) {
			return
		}
		for s := range h.subjects {
			budget--
			if budget < 0 {
				return
			}
			t.forget(h, s)
		}
		for _, session := range h.sessions {
			t.unbind(h, session)
		}
		delete(t.holders, h.id)
		h.account.holders--
		t.departed[0], t.departed = nil, t.departed[1:]
	}
}

// makeRoom asks idle clients for their callbacks while those are scarce, and forgets
// the accounts that have neither a holder nor a bar.
func (t *Table[C]) makeRoom(now time.Duration) {
	if now < t.sweepAt {
		return
	}
	t.sweepAt = now + time.Second
	maps.DeleteFunc(t.accounts, func(_ string, a *account) bool { return a.holders == 0 && now >= a.barredUntil })
	scarce := func(used, limit int) bool { return used > limit-limit/8 }
	for _, h := range t.holders {
		needed := scarce(t.stats.Callbacks, t.Limits.Total) || scarce(h.account.callbacks, t.Limits.Account)
		if needed && len(h.subjects) > 0 && now > h.lastLeaseEnd+idleAfter {
			// It gets no lease before it has surrendered, so there is no need to wait for that.
			h.revoke()
			for s := range h.subjects {
				t.forget(h, s)
			}
		}
	}
}

// An index finds the holders of a subject. Most have one, and millions of those
// must cost the garbage collector nothing.
type index struct {
	first  map[wire.Subject]holderID
	others map[wire.Subject]map[holderID]struct{}
}

func newIndex() index {
	return index{map[wire.Subject]holderID{}, map[wire.Subject]map[holderID]struct{}{}}
}

func (x index) add(s wire.Subject, id holderID) {
	switch {
	case x.first[s] == 0:
		x.first[s] = id
	case x.others[s] == nil:
		x.others[s] = map[holderID]struct{}{id: {}}
	default:
		x.others[s][id] = struct{}{}
	}
}

func (x index) remove(s wire.Subject, id holderID) {
	if x.first[s] == id {
		delete(x.first, s)
		return
	}
	delete(x.others[s], id)
	if len(x.others[s]) == 0 {
		delete(x.others, s)
	}
}

func (x index) holdersOf(s wire.Subject) []holderID {
	var ids []holderID
	if others := x.others[s]; len(others) > 0 { // sorting even none allocates, and every save asks
		ids = slices.Sorted(maps.Keys(others))
	}
	if id := x.first[s]; id != 0 {
		ids = append(ids, id)
	}
	return ids
}
