package leases

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// holdGrace is how long after its lease a directory's holder has to commit the files that it
	// made there. It stops answering alone with the lease, as for any other callback.
	holdGrace = wire.CacheLease / 2
	// promptAnswer is how soon a recall must be answered. A client that always took nearly a
	// lease would otherwise cost as much as one that never answers.
	promptAnswer = wire.CacheLease * 3 / 4
	// maxDisturbed is how many other clients at work a delegation may cost their cached paths.
	maxDisturbed = 2
	// maxLateAccounts bounds Stats.Late.
	maxLateAccounts = 100
)

// A recall is a callback that has been taken back, and may still be in use.
type recall struct {
	subject        wire.Subject
	holder         *Holder // nil for a hold that an earlier primary may have granted
	sent, deadline time.Duration
	repeated       time.Duration // when it was last sent again
	account        string        // see Ending
	dir            uint64        // likewise
	lapsed         bool          // its holder's session has ended, so no backlog of that can be committed
	ranges         *rangeRecall  // if set, it stands for the times and the kind
}

// A Change is a transaction that is about to be numbered.
type Change[C any] struct {
	Job     C
	Touched []wire.Subject
	Record  uint64 // that it would be part of
	By      uint64 // tells its client from others
	Resumed bool   // it has been returned by Resume, and has had its turn
	Ends    Ending
	Wait    *Wait // if set, it may be resumed only to be refused; see Wait.Refusal

	awaits []*rangeRecall // for one that takes no turn
}

// An Ending is the hold or the delegation that a change takes from its holder, as the journal has it.
type Ending struct {
	Subject    wire.Subject
	Dir        uint64 // that is wanted
	Account    string // whose session has the lease; no other account's client is waited for
	Delegation bool
	Lapsed     bool // that session has ended
}

// queue is the changes that have been put aside.
type queue[C any] struct {
	waiting []Change[C]
	queued  map[wire.Subject]int // how many of them touch each subject
	due     bool                 // a recall has ended since the last Resume
}

// Admit reports whether a change may be made now. If not, the table keeps it for Resume.
// One goroutine calls both, and runs what Resume returns before any other change.
func (t *Table[C]) Admit(now time.Duration, c Change[C]) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	admitted := true
	for _, s := range c.Touched {
		t.recall(now, s, c.Ends)
		for _, r := range t.recalls[s] {
			r.lapsed = r.lapsed || c.Ends.Lapsed && s == c.Ends.Subject
		}
		recalling := len(t.recalls[s]) > 0
		if c.Ends.Delegation && s == wire.HoldSubject(c.Ends.Dir) {
			t.history.noteWanted(now, s, c.Record, c.By, recalling)
		} else {
			t.history.note(now, s, c.Record, c.By, recalling)
		}
		if recalling || t.queued[s] > 0 && !c.Resumed {
			admitted = false
		}
	}
	if admitted {
		t.endAnnouncements(c.Touched)
		for _, s := range c.Touched {
			t.touched = append(t.touched, uint64(s))
		}
	} else {
		t.putAside(c)
	}
	return admitted
}

func (t *Table[C]) putAside(c Change[C]) {
	t.waiting = append(t.waiting, c)
	for _, s := range c.Touched {
		t.queued[s]++
	}
}

// recall takes back every callback on a subject. A client whose lease has ended is not
// waited for: it will hear of this before it hears of a renewal.
func (t *Table[C]) recall(now time.Duration, s wire.Subject, ends Ending) {
	await := func(h *Holder, deadline time.Duration) {
		t.await(now, &recall{subject: s, holder: h, sent: now, deadline: deadline, account: ends.Account, dir: ends.Dir})
	}
	for _, id := range t.callbacks.holdersOf(s) {
		h := t.holders[id]
		t.forget(h, s)
		t.stats.Recalled++
		h.tellOfRecall(s)
		switch {
		case s.IsHold() && !h.isOf(ends.Account):
		case s.IsHold(), s.IsAccount() && h.hasHeld:
			await(h, h.lastLeaseEnd+holdGrace)
		default:
			await(h, h.leaseEnd)
		}
	}
	switch _, known := t.history.last(s); {
	case known:
	case ends.Delegation && s == ends.Subject:
		// Its holder may have been waiting for a primary that takes changes for just as long as this client has.
		await(nil, now+wire.CacheLease+holdGrace)
	case s.Drains():
		// Whoever answered work under the last primary must first find this one.
		await(nil, t.began+wire.CacheLease+holdGrace)
	}
}

func (h *Holder) tellOfRecall(s wire.Subject) {
	if h.state != departed && !(h.outbox != nil && s.Drains() && slices.Contains(h.outbox.Recalled, uint64(s))) {
		h.say().Recalled = append(h.say().Recalled, uint64(s))
	}
}

func (t *Table[C]) await(now time.Duration, r *recall) {
	if !t.expired(now, r) {
		t.recalls[r.subject] = append(t.recalls[r.subject], r)
	}
}

// expired reports whether a recall's time is up. A directory's holder may have sent its files
// in time, and had them put aside for a third client's sake. The hold outlasts that wait.
func (t *Table[C]) expired(now time.Duration, r *recall) bool {
	deadline := r.deadline
	if r.subject.IsHold() && t.queued[r.subject.HeldEntries()] > 0 {
		deadline += wire.CacheLease
	}
	if r.drains() {
		deadline = max(deadline, r.holder.liveUntil())
	}
	return now >= deadline
}

// release is a client's word that it has stopped using a callback. A hold is ended by a
// change instead, which follows the files that were made under it, or by LeaseRequest.Finished.
func (t *Table[C]) release(now time.Duration, h *Holder, s wire.Subject) {
	if s.IsHold() {
		return
	}
	t.forget(h, s)
	t.endRecallsOf(s, t.answeredBy(now, h))
}

// answeredBy picks the recalls that a client's word ends, and notes those that it comes late for.
func (t *Table[C]) answeredBy(now time.Duration, h *Holder) func(*recall) bool {
	return func(r *recall) bool {
		answered := r.holder == h && !r.subject.IsHold()
		if answered && now-r.sent > promptAnswer && !r.drains() {
			t.late(now, h)
		}
		return answered
	}
}

// Vacate says that a directory's holder has committed its files, and ended the hold.
func (t *Table[C]) Vacate(dir uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := wire.HoldSubject(dir)
	for _, id := range t.callbacks.holdersOf(s) {
		t.forget(t.holders[id], s)
	}
	t.endRecallsOf(s, func(*recall) bool { return true })
}

// LetGo is Vacate on a holder's word alone, for a change that the rules have refused. It ends nobody else's callback.
func (t *Table[C]) LetGo(h *Holder, dir uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.letGo(h, wire.HoldSubject(dir))
}

func (t *Table[C]) letGo(h *Holder, s wire.Subject) {
	t.forget(h, s)
	t.endRecallsOf(s, func(r *recall) bool { return r.holder == h })
}

// MayHold reports whether a client should be given a hold on a directory. If so, its own
// recent changes to the directory will not keep it from the callbacks that the hold rests on.
func (t *Table[C]) MayHold(now time.Duration, h *Holder, dir, by uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h == nil || h.barred(now) || h.evicted || !t.history.alone(now, dir, by) || t.othersWatchNames(h, dir) {
		return false
	}
	// The hold needs this callback, and unzip sets a directory's mode just before it fills it.
	t.history.settleOwn(now, wire.InodeSubject(dir), by)
	return true
}

// GrantHold follows the admission of a creation that has been given a hold. It grants the
// directory's callbacks, as of that creation, so that the client need not ask for them.
func (t *Table[C]) GrantHold(now time.Duration, h *Holder, dir uint64, asOf *wire.Position) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	subjects := wire.HoldSubjects(dir)
	if slices.ContainsFunc(subjects, func(s wire.Subject) bool { return !t.mayGrant(now, h, s, asOf) }) {
		return false
	}
	for _, s := range subjects {
		t.grant(h, s)
	}
	return true
}

// MayDelegate is MayHold for a delegation, which also recalls every path through the directory.
func (t *Table[C]) MayDelegate(now time.Duration, h *Holder, dir, by uint64) bool {
	if !t.MayHold(now, h, dir, by) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if hold, _ := t.history.last(wire.HoldSubject(dir)); now < hold.wantedUntil {
		return false
	}
	// The holder cannot let go while it asks, so it must not queue behind a change that may be waiting for it.
	if t.queued[wire.InodeSubject(dir)]+t.queued[wire.EntriesSubject(dir)] > 0 && t.queued[wire.ProjectsSubject] > 0 {
		return false
	}
	users := 0
	for _, id := range t.callbacks.holdersOf(wire.InodeSubject(dir)) {
		if other := t.holders[id]; other != h && now < other.leaseEnd {
			users++
		}
	}
	return users <= maxDisturbed
}

func (t *Table[C]) expireRecalls(now time.Duration) {
	t.endRecalls(func(r *recall) bool {
		expired := t.expired(now, r)
		// A lease that was nearly over gave its holder no time to answer.
		if expired && r.holder != nil && r.deadline-r.sent >= wire.CacheLease/2 {
			t.late(now, r.holder)
		}
		return expired && r.ranges == nil
	})
}

func (t *Table[C]) late(now time.Duration, h *Holder) {
	h.bar(now)
	t.countLate(h)
}

func (t *Table[C]) countLate(h *Holder) {
	if name := h.account.name; t.stats.Late[name] > 0 || len(t.stats.Late) < maxLateAccounts {
		t.stats.Late[name]++
	}
}

func (t *Table[C]) endRecalls(ended func(*recall) bool) {
	for s := range t.recalls {
		t.endRecallsOf(s, ended)
	}
}

func (t *Table[C]) endRecallsOf(s wire.Subject, ended func(*recall) bool) {
	if len(t.recalls[s]) == 0 {
		return
	}
	t.recalls[s] = slices.DeleteFunc(t.recalls[s], ended)
	if len(t.recalls[s]) == 0 {
		delete(t.recalls, s)
		t.due = true
		t.Resumable()
	}
}

// Resume returns, in order, the changes that have no more to wait for.
func (t *Table[C]) Resume() (ready []C) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.due {
		return nil
	}
	t.due = false
	ahead := map[wire.Subject]bool{} // touched by a change that goes on waiting
	t.waiting = slices.DeleteFunc(t.waiting, func(c Change[C]) bool {
		waits := slices.ContainsFunc(c.Touched, func(s wire.Subject) bool { return ahead[s] || len(t.recalls[s]) > 0 }) ||
			slices.ContainsFunc(c.awaits, func(r *rangeRecall) bool { return r.awaited })
		waits = waits && c.Wait.Refusal() == nil
		for _, s := range c.Touched {
			if waits {
				ahead[s] = true
				continue
			}
			t.queued[s]--
			if t.queued[s] == 0 {
				delete(t.queued, s)
			}
		}
		if !waits {
			ready = append(ready, c.Job)
		}
		return !waits
	})
	return ready
}

// Abandon returns all the changes that are waiting, when the epoch is over.
func (t *Table[C]) Abandon() (jobs []C) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.waiting {
		jobs = append(jobs, c.Job)
	}
	t.waiting = nil
	clear(t.queued)
	return jobs
}
