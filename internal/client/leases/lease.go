// Package leases is a client's side of the leases on directories, under which it answers changes before they are committed.
//
// There is one kind of lease, with one life (this file), one queue of answered changes (queue.go) and one table
// of losses (losses.go). Its Scope says which changes it may answer, and so which calls must wait for a commit:
//
//	NewNames    plain creations, and the attributes of the files so made; the protocol calls it a hold (names.go, newfiles.go)
//	Everything  any change whose outcome a copy of the directory can tell; a delegation (tree.go, changes.go, reads.go)
//
// All but the Keeper is a state machine that does no I/O, starts no goroutine and is told the time. A call that must
// wait gets a step that says for what. A request that the machine wants sent is an errand. The Keeper has the lock,
// waits for the steps and runs the errands. testdata has transcripts of the machine against the servers' own rules.
//
// Invariants:
//   - A change is answered only while its lease is active, and the callbacks that the lease rests on hold.
//   - A lease is given back only once every change that it answered has an outcome, or a setback (see Attempt).
//   - A request that could notice an answered change reaches a server after that change.
//   - No change of a user's is made before all that they were answered earlier under the scope Everything, or
//     before they have been told of a loss. So what is lost, if anything, is their last changes.
//
// Lock order: the dispatcher's, the Keeper's, then the cache's or that of Losses.
//
// Why it is built this way:
//   - journal/083-directory-leases.md
//   - journal/105-write-behind.md
//   - journal/146-one-directory-lease.md
package leases

import (
	"log/slog"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Scope says which changes a lease may answer.
type Scope int

// The scopes.
const (
	Nothing Scope = iota
	NewNames
	Everything
)

// A Session is the client's state at the primary.
type Session interface {
	ID() uint64
	Ended() bool
	NewIno() uint64
	Numbered(ino uint64) bool
	Grant() *wire.Grant
	LockEpochNumber() uint64
}

// state goes one way:
//
//	asking ──▶ active ── recalled, idle, in the way ──▶ draining ──▶ vacating ──▶ over
//	   └─────────────────── refused ───────────────────────▲
type state int

const (
	asking   state = iota
	active         // it answers
	draining       // it waits for what it has answered to be committed, or lost
	vacating       // it is telling the primary
	over
)

// A lease is one user's right to answer changes in some directories.
type lease struct {
	queue
	cover   cover
	state   state
	session Session
	caller  *wire.Caller // any one of its user's
	rights  []*right
	used    time.Time
	granted bool // the primary has it, or may have
	errands int  // that must end before it is given back

	news    wait.Notifier // rings when tend has something to do
	changed chan struct{} // closed at the next change to any of this, if a step waits
}

// A cover is what a lease of one scope knows about its directories.
type cover interface {
	// limits says how long the lease may go unused, and how long its end waits for deferred work.
	limits() (idle, flush time.Duration)
	// outgrown reports whether it takes too much memory.
	outgrown() bool
	// vacate returns the request that gives the lease back.
	vacate() *wire.Request
	// ended says that the lease is over.
	ended()
}

// A right is what one set of a user's groups may do under a lease. It has no claim while it is asked for.
type right struct {
	caller *wire.Caller
	who    *wire.Principal // for the scope Everything
	claim  *cache.Claim
}

func (l *lease) rightOf(caller *wire.Caller) *right {
	if i := slices.IndexFunc(l.rights, func(r *right) bool { return r.caller.EqualVT(caller) }); i >= 0 {
		return l.rights[i]
	}
	return nil
}

// announce wakes the steps that wait for the lease to change.
func (l *lease) announce() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

func (l *lease) nextChange() <-chan struct{} {
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// end stops the lease from answering.
func (l *lease) end() {
	if l.state < draining {
		l.state = draining
		l.news.Notify()
		l.announce()
	}
}

// A step is what a call is to do next. The zero step says that the call may go on.
type step struct {
	// It is to wait until a lease has changed, or for at most limit if that is not zero, and then take the step that resume returns.
	on     *lease
	limit  time.Duration
	resume func() step

	// It is to ask a server. If outcome is set, that takes the answer and returns the next step.
	send     *wire.Request
	uncached bool // for a read: the cache must neither answer it nor keep the answer
	outcome  func(*wire.Reply, error) step

	// It has its result.
	reply *wire.Reply
	err   error
}

func failWith(err error) step { return step{err: err} }

// unlessFailed returns a continuation for until that passes a failure on.
func unlessFailed(then func() step) func(error) step {
	return func(err error) step {
		if err != nil {
			return failWith(err)
		}
		return then()
	}
}

// afterChange waits for any change to the lease.
func (l *lease) afterChange(then func() step) step { return step{on: l, resume: then} }

// until waits for a condition on the lease. The continuation is given an error if the condition can make no headway.
func (l *lease) until(done func() bool, then func(error) step) step {
	switch {
	case done():
		return then(nil)
	case l.lost != nil && l.state == over:
		return then(l.lost)
	case l.stalled != nil && len(l.ordered) > 0:
		return then(wire.Errorf(wire.ReadOnly, "earlier changes have yet to reach the primary: %v", l.stalled))
	}
	return l.afterChange(func() step { return l.until(done, then) })
}

func (l *lease) afterCommit(number uint64, then func(error) step) step {
	return l.until(func() bool { return l.committed >= number }, then)
}

// afterEnd ends the lease. That fails if it loses changes which the caller may have built on.
func (l *lease) afterEnd(then func(error) step) step {
	l.end()
	return l.until(func() bool { return l.state == over && l.lost == nil }, then)
}

// despiteLoss returns a continuation for a call that has built nothing on the lease's changes.
func (l *lease) despiteLoss(then func() step) func(error) step {
	return func(err error) step {
		if err != nil && err != l.lost {
			return failWith(err)
		}
		return then()
	}
}

func goOn() step { return step{} }

// An errand is something that the machine wants done in the background. It is one of three things.
type errand struct {
	tend *lease // to be tended until it is over

	req      *wire.Request           // to be sent
	current  bool                    // for a read: no stale answer will do
	unlocked func(*wire.Reply) error // for a read: sees its answer before done does, and may wait

	flush []deferral    // to be sent and awaited
	limit time.Duration // for at most so long

	done func(*wire.Reply, error) // for the last two
}

// A table is what the leases of both scopes share.
type table struct {
	now      func() time.Time
	leaseNow func() time.Time // see package leaseclock
	cache    *cache.Cache
	hasRoom  func(bytes int) bool // in the backlog of changes; see metaclient/backlog.go
	losses   *Losses
	closed   closedDirs
	log      *slog.Logger

	errands []errand // that have yet to be started
	lost    []*wire.LostChange
	stats   Stats
}

// Stats are the figures of the leases of the scope Everything.
type Stats struct{ Answered, Lost, Delegations uint64 }

// begin starts a lease that is about to be asked for.
func (t *table) begin(c cover, session Session, caller *wire.Caller) *lease {
	l := &lease{cover: c, session: session, caller: caller, used: t.now(), news: wait.NewNotifier()}
	l.rights, l.deferred = []*right{{caller: caller}}, map[Work]deferral{}
	t.errands = append(t.errands, errand{tend: l})
	t.cache.Use(t.leaseNow()) // the primary leases directories only to clients that it knows to cache
	return l
}

// grant gives a right the callbacks that the primary says it rests on.
func (t *table) grant(l *lease, r *right, on *wire.Dependencies) {
	l.state, l.granted = max(l.state, active), true
	if r.claim == nil && l.state < vacating {
		r.claim = t.cache.Claim(t.leaseNow(), on, l.news.Notify)
	}
	l.news.Notify()
}

// isCurrent reports whether nobody else can have been shown, or have changed, what the lease covers.
func (t *table) isCurrent(l *lease, r *right) bool {
	return l.state == active && r != nil && r.claim != nil && r.claim.Holds(t.leaseNow())
}

// startFor starts an errand that must end before the lease is given back.
func (t *table) startFor(l *lease, e errand) {
	l.errands++
	done := e.done
	e.done = func(reply *wire.Reply, err error) {
		done(reply, err)
		l.errands--
		l.news.Notify()
		l.announce()
	}
	t.errands = append(t.errands, e)
}

// tend moves a lease on. It returns the changes that are to be started now, in order, after which noteSent must
// follow. It is to be called again when the lease has news, after any outcome, and at the latest after the given time.
func (t *table) tend(l *lease) (unsent []*wire.Request, again time.Duration) {
	idle, flushLimit := l.cover.limits()
	recalled := slices.ContainsFunc(l.rights, func(r *right) bool { return r.claim != nil && r.claim.Lost() })
	if l.state == active && (recalled || t.now().Sub(l.used) > idle || l.session.Ended() || l.cover.outgrown()) {
		l.end()
	}
	if l.state == draining && !l.flushed && len(l.deferred) > 0 {
		l.flushed = true
		t.startFor(l, errand{flush: l.deferrals(), limit: flushLimit, done: func(*wire.Reply, error) {}})
	}
	if l.state == draining && len(l.ordered) == 0 && l.errands == 0 {
		t.vacate(l)
	}
	if pause := l.resendAt.Sub(t.now()); pause > 0 {
		return nil, pause
	}
	for _, c := range l.ordered[l.sent-l.committed:] {
		unsent = append(unsent, c.req)
	}
	return unsent, idle / 4
}

// vacate gives back a lease that has nothing more to send. If the primary does not hear, whoever next
// needs one of its directories has it ended.
func (t *table) vacate(l *lease) {
	l.stopClaiming()
	if !l.granted {
		l.finish()
		return
	}
	t.startFor(l, errand{req: l.cover.vacate(), done: func(*wire.Reply, error) { l.finish() }})
}

// abandon ends a lease at once, because the client has stopped.
func (t *table) abandon(l *lease) {
	if len(l.ordered) > 0 {
		t.giveUp(l, wire.Errorf(wire.Unknown, "the mount stopped with changes that are not known to be made"))
	}
	l.stopClaiming()
	l.finish()
}

func (l *lease) stopClaiming() {
	l.state = max(l.state, vacating)
	for _, r := range l.rights {
		if r.claim != nil {
			r.claim.Release()
		}
	}
	l.announce()
}

func (l *lease) finish() {
	if l.state != over {
		l.state = over
		l.cover.ended()
		l.announce()
	}
}
