// Package leases is the primary's record of what its clients have cached, and the rules
// for granting and recalling that. It does no I/O, and reads no clock.
//
// A callback is a promise to tell a client before a subject changes. It has no time limit.
// The cache lease says that a client has heard every recall so far, and without one it uses
// nothing that it has cached. So a change waits for each holder only until that holder has
// answered, or until the lease that it had at the time of the recall is over. The design is
// that of AFS's callbacks and of volume leases; see journal/084-cache-leases.md.
//
// Invariants:
//   - A callback is granted only if no change to its subject has been admitted since the
//     client read it, or last knew it under an earlier primary (trail.go), and none is waiting.
//   - A change is admitted only if no client can still be using a callback on its subjects.
//   - A renewal never reaches a client ahead of an earlier recall: both leave by Outbox.
//   - No cache lease outlasts the write lease under which it was granted.
//   - Changes that share a subject are admitted in the order in which they came.
//   - The recall of a directory never runs out while its holder is live, unless that is evicted (drain.go).
//   - A range lease lapses only when its holder can be buffering no more under it (ranges.go).
//
// A table lasts for one epoch. Under its locks it calls only the functions that wake a goroutine.
//
// Lock order: bulk, then mu.
package leases

import (
	"maps"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Config describes a Table.
type Config struct {
	Epoch uint64
	// First is the newest record that was numbered before the table began to see changes.
	First uint64
	// Trail is the server's. Without one, no cache outlives an epoch.
	Trail *Trail
	// Resumable is called when Resume may have something to return.
	Resumable func()
	// Limits bound the callbacks. The zero value stands for DefaultLimits.
	Limits Limits
}

// Limits say how many callbacks there may be.
type Limits struct{ Holder, Account, Total int }

// DefaultLimits keep a table within about 3 GiB.
var DefaultLimits = Limits{Holder: 1 << 18, Account: 1 << 23, Total: 1 << 25}

// A Table holds one epoch's callbacks, and the changes of type C that wait for their recall.
type Table[C any] struct {
	Config
	began time.Duration

	// bulk is where requests that can touch thousands of callbacks queue, so that only one
	// waits for mu. If a crowd's all queued for mu, so would changes and renewals. See journal/084-cache-leases.md.
	bulk sync.Mutex

	mu        sync.Mutex
	closed    bool
	holders   map[holderID]*Holder
	lastID    holderID
	accounts  map[string]*account
	callbacks index
	history   history
	recalls   map[wire.Subject][]*recall     // those that changes must wait for
	departed  []*Holder                      // whose streams have ended, oldest first
	sweepAt   time.Duration                  // when idle holders may next be looked for
	announced map[wire.Subject]announcements // by WatchSubject, for as long as some client watches those names
	queue[C]

	heard   *wire.Heard // what renewals say; nil until the Trail has a record of this epoch
	touched []uint64    // see TakeTouched
	told    subjectList // likewise

	sessions     map[uint64]*Holder // where the recalls of range leases go
	rangeRecalls map[rangeLease]*rangeRecall

	stats Stats
}

// Stats are a table's figures.
type Stats struct {
	Holders, Callbacks, Waiting int
	Granted, Refused, Recalled  uint64
	// Late counts the recalls that were not answered in time, by account.
	Late map[string]uint64
}

// New returns the table of a primary whose epoch begins now.
func New[C any](now time.Duration, c Config) *Table[C] {
	if c.Limits == (Limits{}) {
		c.Limits = DefaultLimits
	}
	return &Table[C]{
		Config: c, began: now, heard: c.Trail.end(c.Epoch), holders: map[holderID]*Holder{}, accounts: map[string]*account{},
		callbacks: newIndex(), history: newHistory(now, c.First), recalls: map[wire.Subject][]*recall{},
		sessions: map[uint64]*Holder{}, rangeRecalls: map[rangeLease]*rangeRecall{}, announced: map[wire.Subject]announcements{},
		queue: queue[C]{queued: map[wire.Subject]int{}}, stats: Stats{Late: map[string]uint64{}},
	}
}

// Handle acts on a client's request, whose seals the caller has checked. The primary's own
// lease holds until writeLeaseEnd.
//
// The lock is taken for each step, since a request can be long and every change needs it.
func (t *Table[C]) Handle(now, writeLeaseEnd time.Duration, h *Holder, req *wire.LeaseRequest) {
	step := func(do func()) {
		t.mu.Lock()
		defer t.mu.Unlock()
		do()
	}
	bulkStep := func(do func()) {
		t.bulk.Lock()
		defer t.bulk.Unlock()
		step(do)
	}
	if req.Surrender {
		bulkStep(func() { t.surrender(now, h) })
	}
	for _, s := range req.Released {
		step(func() { t.release(now, h, wire.Subject(s)) })
	}
	for _, s := range req.Unfinished {
		step(func() { t.reclaim(now, h, wire.Subject(s)) })
	}
	for _, s := range req.Finished {
		step(func() { t.letGo(h, wire.Subject(s)) })
	}
	for _, want := range req.Wanted {
		if len(want.On.GetSubjects()) <= 2*wire.LeanSubjects {
			step(func() { t.judge(now, h, want) })
		} else {
			bulkStep(func() { t.judge(now, h, want) })
		}
	}
	if req.Renewal != 0 {
		step(func() { t.renew(now, writeLeaseEnd, h, req.Renewal) })
	}
}

// judge answers a request for callbacks. A client that asks much faster than it reads is told
// to start again instead, and so forgets that it asked.
func (t *Table[C]) judge(now time.Duration, h *Holder, want *wire.CallbackRequest) {
	if h.unread+verdictWeight+len(want.On.GetSubjects()) > maxUnread {
		h.revoke()
		return
	}
	since, asOf := want.GetSince(), want.GetOn().GetAsOf()
	verdict := &wire.CallbackReply{Id: want.Id, Checked: since != nil && t.canCheck(since)}
	for _, s := range want.GetOn().Part(want.GetOnlyCommon()) {
		if since == nil && t.mayGrant(now, h, wire.Subject(s), asOf) || verdict.GetChecked() && asOf != nil && t.mayGrantAgain(now, h, wire.Subject(s), since) {
			t.grant(h, wire.Subject(s))
		} else {
			t.stats.Refused++
			verdict.Refused = append(verdict.Refused, s)
		}
	}
	h.say().Verdicts = append(h.say().Verdicts, verdict)
	h.unread += verdictWeight + len(want.On.GetSubjects())
}

func (t *Table[C]) mayGrant(now time.Duration, h *Holder, s wire.Subject, asOf *wire.Position) bool {
	return asOf.GetEpoch() == t.Epoch && t.history.quietSince(now, s, asOf.GetSeq()) && t.mayPromise(now, h, s)
}

// mayPromise reports whether a client may have a callback on a subject that is as it knows it.
func (t *Table[C]) mayPromise(now time.Duration, h *Holder, s wire.Subject) bool {
	return !t.closed && h.state == serving && !h.barred(now) && t.queued[s] == 0 && len(t.recalls[s]) == 0 && t.hasRoom(h)
}

func (t *Table[C]) hasRoom(h *Holder) bool {
	return len(h.subjects) < t.Limits.Holder && h.account.callbacks < t.Limits.Account && t.stats.Callbacks < t.Limits.Total
}

func (t *Table[C]) grant(h *Holder, s wire.Subject) {
	t.stats.Granted++
	h.hasHeld = h.hasHeld || s.Drains()
	if _, has := h.subjects[s]; !has {
		h.subjects[s] = struct{}{}
		t.callbacks.add(s, h.id)
		h.account.callbacks++
		t.stats.Callbacks++
	}
}

// forget removes a callback, and tells nobody.
func (t *Table[C]) forget(h *Holder, s wire.Subject) {
	if _, has := h.subjects[s]; has {
		delete(h.subjects, s)
		t.callbacks.remove(s, h.id)
		h.account.callbacks--
		t.stats.Callbacks--
		if t.announced[s] != nil && len(t.callbacks.holdersOf(s)) == 0 {
			delete(t.announced, s)
		}
	}
}

func (t *Table[C]) renew(now, writeLeaseEnd time.Duration, h *Holder, number uint64) {
	h.heard(now)
	reply := h.say()
	reply.Renewal, reply.Term, reply.Heard = number, 0, nil
	if end := min(now+wire.CacheLease, writeLeaseEnd); now < end && !t.closed && h.state == serving && !h.barred(now) {
		reply.Term, reply.Heard = int64(end-now), t.heard
		h.leaseEnd, h.lastLeaseEnd = max(h.leaseEnd, end), max(h.lastLeaseEnd, end)
	}
}

// HasMail reports whether Outbox has anything for the holder.
func (h *Holder) HasMail() bool { return h.hasMail.Load() }

// Outbox takes what is to be sent to a client, if anything.
func (t *Table[C]) Outbox(h *Holder) *wire.LeaseReply {
	if !h.HasMail() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	reply := h.outbox
	h.outbox, h.unread = nil, 0
	h.hasMail.Store(false)
	reply.Epoch, reply.Closed = t.Epoch, t.closed && reply.GetRevoked()
	return reply
}

// Close grants no more, asks every client for its lease, and returns when the last of those
// that have not been surrendered will end. A primary that hands over must wait until then.
func (t *Table[C]) Close(now time.Duration) (end time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.holders {
		if !t.closed && now < h.leaseEnd {
			h.revoke()
		}
		end = max(end, h.leaseEnd)
	}
	t.closed = true
	return end
}

// Tick ends the waits that have run out, and tidies a little.
func (t *Table[C]) Tick(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heard = t.Trail.end(t.Epoch)
	t.expireRecalls(now)
	t.tendDrains(now)
	t.expireRangeRecalls(now)
	t.expireAnnouncements(now)
	t.history.age(now)
	t.clearDeparted(now)
	t.makeRoom(now)
}

// Stats returns the table's figures.
func (t *Table[C]) Stats() Stats {
	t.mu.Lock()
	defer t.mu.Unlock()
	stats := t.stats
	stats.Holders, stats.Waiting, stats.Late = len(t.holders), len(t.waiting), maps.Clone(stats.Late)
	return stats
}
