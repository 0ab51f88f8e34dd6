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
	// longestDrain is how long a delegation's holder that keeps renewing its lease has to send what it has
	// answered. On a full link that may be queued behind its saves, and it cannot be taken back.
	longestDrain = 5 * time.Second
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
	drains         bool         // it is of a delegation
	lapsed         bool         // its holder's session has ended, so no backlog of that can be committed
	ranges         *rangeRecall // if set, it stands for the times and the kind
}

// A Change is a transaction that is about to be numbered.
type Change[C any] struct {
	Job        C
	Touched    []wire.Subject
	Record     uint64       // that it would be part of
	By         uint64       // tells its client from others
	Resumed    bool         // it has been returned by Resume, and has had its turn
	Delegation wire.Subject // of the one that it ends, if any
	Lapsed     wire.Subject // of the hold that it ends, if that was an ended session's

	awaits []*rangeRecall // for one that takes no turn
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
		t.recall(now, s, s == c.Delegation)
		for _, r := range t.recalls[s] {
			r.lapsed = r.lapsed || s == c.Lapsed
		}
		recalling := len(t.recalls[s]) > 0
		t.history.note(now, s, c.Record, c.By, recalling)
		if recalling || t.queued[s] > 0 && !c.Resumed {
			admitted = false
		}
	}
	if !admitted {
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
func (t *Table[C]) recall(now time.Duration, s wire.Subject, drains bool) {
	for _, id := range t.callbacks.holdersOf(s) {
		h := t.holders[id]
		t.forget(h, s)
		t.stats.Recalled++
		if h.state != departed {
			h.say().Recalled = append(h.say().Recalled, uint64(s))
		}
		deadline := h.leaseEnd
		if s.IsHold() {
			deadline = h.lastLeaseEnd + holdGrace
		}
		t.await(now, &recall{subject: s, holder: h, sent: now, deadline: deadline, drains: drains})
	}
	switch _, known := t.history.last(s); {
	case known:
	case drains:
		// Its holder may have been waiting for a primary that takes changes for just as long as this client has.
		t.await(now, &recall{subject: s, sent: now, deadline: now + wire.CacheLease + holdGrace})
	case s.IsHold():
		// Whoever held the directory under the last primary must first find this one.
		t.await(now, &recall{subject: s, sent: now, deadline: t.began + wire.CacheLease + holdGrace})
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
	if r.drains {
		deadline = max(deadline, min(r.holder.lastLeaseEnd+holdGrace, r.sent+longestDrain))
	}
	if limit := r.patience(); limit > 0 {
		deadline = max(deadline, min(r.holder.backlogEnds(), r.sent+limit))
	}
	return now >= deadline
}

// release is a client's word that it has stopped using a callback. A hold is ended by a
// change instead, which follows the files that were made under it.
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
		if answered && now-r.sent > promptAnswer {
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
	s := wire.HoldSubject(dir)
	t.forget(h, s)
	t.endRecallsOf(s, func(r *recall) bool { return r.holder == h })
}

// MayHold reports whether a client should be given a hold on a directory. If so, its own
// recent changes to the directory will not keep it from the callbacks that the hold rests on.
func (t *Table[C]) MayHold(now time.Duration, h *Holder, dir, by uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h == nil || h.barred(now) || now < max(h.noHoldsUntil, h.account.noHoldsUntil) || !t.history.alone(now, dir, by) {
		return false
	}
	// The hold needs this callback, and unzip sets a directory's mode just before it fills it.
	t.history.settleOwn(now, wire.InodeSubject(dir), by)
	return true
}

// MayDelegate is MayHold for a delegation, which also recalls every path through the directory.
func (t *Table[C]) MayDelegate(now time.Duration, h *Holder, dir, by uint64) bool {
	if !t.MayHold(now, h, dir, by) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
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
		r.chargeBacklog(now)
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
