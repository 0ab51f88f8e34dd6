package metaclient

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// lateAfter is how long a change may go uncommitted before no more are answered alone. It is
	// well within what the primary allows a holder beyond its lease.
	lateAfter = 250 * time.Millisecond
	// delegationIdle ends a delegation that has made no change for so long.
	delegationIdle = 2 * time.Second
	// passedLimit is how long the end of a delegation waits for saves.
	passedLimit = time.Second
	// resendAfter is the pause before changes that found no primary are sent again.
	resendAfter = 100 * time.Millisecond
)

// delegationState goes one way:
//
//	beginning ──▶ active ── recalled, idle, in the way ──▶ draining ──▶ vacating ──▶ over
//	    └──────────────────────── it is refused ───────────────────────────────────────▲
type delegationState int

const (
	beginning delegationState = iota // it has been asked for
	active                           // it answers
	draining                         // it waits for what it has answered to be committed, or lost
	vacating                         // it is telling the primary
	over
)

// A delegation is one user's right to answer changes in some directories, and the queue of those that
// it has answered. It is guarded by writeBehind.mu.
type delegation struct {
	id       uint64
	session  *Session
	caller   *wire.Caller // any one of its user's
	state    delegationState
	mayExist bool // at the primary
	inTheWay bool // it was ended for a request of its own user's
	used     time.Time
	news     wait.Notifier // for its goroutine
	changed  chan struct{} // closed at the next change to any of this, if someone waits

	shadow  *namespace.Shadow // nil while it is beginning
	dirs    map[uint64]*delegatedDir
	joining map[uint64]bool // the directories that have been asked for
	rights  map[string]*right
	asking  int           // requests for directories, and waits for saves, that must end before it does
	skew    time.Duration // by which the primary's clock is ahead
	stamp   int64         // the latest time that an inode has been given
	ahead   lookAhead
	passed  map[uint64]Deferred // by inode: the saves that changes have gone ahead of

	// Changes are numbered from one: committed ≤ sent ≤ answered.
	committed, sent uint64
	queue           []*behindChange // those after the committed ones
	rewoundAt       uint64          // the last change that was sent again for being out of order
	stalled         error           // why the first in the queue could not be sent, until it is
	toldOfStall     bool            // a barrier has failed for that
	lost            error           // why the queue was given up
}

// A right is what one set of a user's groups may do under a delegation. It is empty while it is asked for.
type right struct {
	who   *wire.Principal
	claim *cache.Claim
}

func callerKey(c *wire.Caller) string {
	key, _ := c.MarshalVT() // it cannot fail
	return string(key)
}

type delegatedDir struct {
	grant *wire.Grant // to list it; nil until the primary has given one
	page  uint32      // how many entries were last fetched
	next  string      // where those ended
	// Its path, for reports, is name below parent's, if it has one.
	parent *delegatedDir
	name   string
}

func (d *delegatedDir) path() string {
	if d == nil {
		return "..."
	}
	if d.parent == nil {
		return d.name
	}
	return path.Join(d.parent.path(), d.name)
}

// A behindChange has been answered, and is not known to be committed.
type behindChange struct {
	req      *wire.Request
	answered time.Time
	call     *Call // its latest attempt
	dir      *delegatedDir
	name     []byte
}

func (d *delegation) answered() uint64 { return d.committed + uint64(len(d.queue)) }

func (d *delegation) has(ref *wire.Ref) bool {
	return ref != nil && d.shadow != nil && d.shadow.Has(ref.Ino)
}

func (d *delegation) meets(req *wire.Request) bool {
	refs := req.Refs()
	return d.has(refs[0]) || d.has(refs[1])
}

// announce wakes whoever waits for the delegation to change.
func (d *delegation) announce() {
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
}

// end stops it from answering.
func (d *delegation) end() {
	if d.state < draining {
		d.state = draining
		d.news.Notify()
		d.announce()
	}
}

// isCurrent reports whether nobody else can have been shown, or have changed, what the delegation covers.
func (d *delegation) isCurrent(r *right) bool {
	return d.state == active && r != nil && r.claim != nil && r.claim.Holds(leaseclock.Now())
}

// hasRoom reports whether another change may be answered before any more are committed.
func (d *delegation) hasRoom() bool {
	return len(d.queue) == 0 || len(d.queue) < wire.MaxBehind && time.Since(d.queue[0].answered) < lateAfter
}

// now returns the time to give inodes. It never goes back.
func (d *delegation) now() int64 {
	d.stamp = max(d.stamp+1, time.Now().Add(d.skew).UnixNano())
	return d.stamp
}

// setClock trusts this machine's clock as far as an exchange with the primary allows.
func (d *delegation) setClock(sent, primary, received time.Time) {
	d.skew = min(max(0, primary.Sub(received)), primary.Sub(sent))
}

// push makes a change in the shadow, and queues it for the primary.
func (d *delegation) push(req *wire.Request, trial *namespace.Trial, lockEpoch uint64) {
	c := &behindChange{req: req.With(&wire.Delegated{Id: d.id, Follows: d.answered(), Behind: true, AnsweredAt: d.stamp}), answered: time.Now()}
	c.req.Session, c.req.LockEpoch = d.session.id, lockEpoch
	c.req.Expect = nil // the shadow has checked it, and the delegation keeps it true
	dir := req.Refs()[0].Ino
	switch op := req.Op.(type) {
	case *wire.Request_Create:
		c.name = op.Create.Name
		if op.Create.Mode&syscall.S_IFMT == syscall.S_IFDIR {
			d.dirs[op.Create.Ino] = &delegatedDir{parent: d.dirs[dir], name: string(c.name)}
		}
	case *wire.Request_Remove:
		c.name = op.Remove.Name
		d.ahead.earn()
	case *wire.Request_Rename:
		dir, c.name = op.Rename.ToDir.Ino, op.Rename.ToName
	default:
		dir, c.name = d.shadow.Name(dir)
	}
	c.dir, d.queue, d.used = d.dirs[dir], append(d.queue, c), c.answered
	trial.Commit(d.answered())
	d.news.Notify()
}

func (c *behindChange) describe() *wire.LostChange {
	call := "setattr"
	switch op := c.req.Op.(type) {
	case *wire.Request_Create:
		call = "create"
	case *wire.Request_Remove:
		call = "remove"
	case *wire.Request_Rename:
		call = "rename " + strings.ToValidUTF8(string(op.Rename.FromName), "?") + " to"
	}
	return &wire.LostChange{Time: c.answered.UnixNano(), Uid: c.req.Caller.GetUid(), Call: call, Path: []byte(path.Join(c.dir.path(), string(c.name)))}
}

// takeAnswers goes through the answers to the first changes in the queue. It reports whether the
// rest are to be sent again only after a pause.
func (d *delegation) takeAnswers() (pause bool) {
	for d.sent > d.committed && d.queue[0].call.ended() {
		c := d.queue[0]
		switch err := c.call.err; {
		case err == nil:
			if dir := d.dirs[c.req.GetCreate().GetIno()]; dir != nil {
				dir.grant = c.call.reply.Grant
			}
			if c.call.reply.Vacate {
				d.end()
			}
			d.queue[0] = nil
			d.queue, d.committed, d.stalled = d.queue[1:], d.committed+1, nil
		case errors.Is(err, wire.OutOfOrder) && d.rewoundAt != d.committed+1:
			// It passed the one before, which had to wait. So did all that were sent after it.
			d.sent, d.rewoundAt = d.committed, d.committed+1
		case errors.Is(err, wire.ReadOnly), errors.Is(err, wire.Unknown), errors.Is(err, wire.Unreachable):
			// Nobody can have ended the delegation without a primary, so nothing need be lost yet.
			d.sent, d.stalled, pause = d.committed, err, true
			d.end()
		default:
			d.lost = wire.Errorf(wire.Unknown, "changes that had been answered are lost, the first of them to %s: %v", c.describe().Path, err)
			d.end()
			return false
		}
	}
	return pause
}

// run sends the delegation's changes, and ends it in due course.
func (w *writeBehind) run(ctx context.Context, u *user, d *delegation) {
	w.mu.Lock()
	defer w.mu.Unlock()
	idle := time.NewTicker(delegationIdle / 4)
	defer idle.Stop()
	for {
		pause := d.takeAnswers()
		if ctx.Err() != nil && len(d.queue) > 0 && d.lost == nil {
			d.lost = wire.Errorf(wire.Unknown, "the mount stopped with changes that are not known to be made")
		}
		if d.lost != nil && len(d.queue) > 0 {
			w.giveUp(u, d)
		}
		if d.state == active && w.shouldEnd(d) {
			d.end()
		}
		if d.state == draining && len(d.passed) > 0 {
			w.savePassed(d)
		}
		if ctx.Err() != nil || d.state == draining && len(d.queue) == 0 && d.asking == 0 {
			break
		}
		d.announce()
		if pause {
			w.unlocked(func() { wait.Sleep(ctx, resendAfter) })
		}
		w.sendQueued(ctx, d)
		var answer <-chan struct{}
		if d.sent > d.committed {
			answer = d.queue[0].call.done
		}
		w.unlocked(func() {
			select {
			case <-answer:
			case <-d.news:
			case <-idle.C:
			case <-ctx.Done():
			}
		})
	}
	w.vacate(ctx, u, d)
}

func (w *writeBehind) shouldEnd(d *delegation) bool {
	for _, r := range d.rights {
		if r.claim != nil && r.claim.Lost() {
			return true
		}
	}
	return time.Since(d.used) > delegationIdle || d.session.Ended() || d.shadow.Size() > maxShadowed/w.delegations()
}

// savePassed keeps a delegation from ending until others can see the bytes of the files whose
// attributes they will see, as they would after a strict mount's change.
func (w *writeBehind) savePassed(d *delegation) {
	saves := slices.Collect(maps.Values(d.passed))
	clear(d.passed)
	d.asking++
	w.spawn(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, passedLimit)
		defer cancel()
		_ = commit(ctx, saves) // written bytes may stay unseen until their close
		w.mu.Lock()
		defer w.mu.Unlock()
		d.asking--
		d.news.Notify()
	})
}

func (w *writeBehind) sendQueued(ctx context.Context, d *delegation) {
	unsent := slices.Clone(d.queue[d.sent-d.committed:])
	if len(unsent) == 0 {
		return
	}
	w.unlocked(func() { // only this goroutine uses their calls
		for _, c := range unsent {
			c.call = w.start(ctx, c.req)
		}
	})
	d.sent += uint64(len(unsent))
	d.announce()
}

// giveUp reports the changes in the queue as lost.
func (w *writeBehind) giveUp(u *user, d *delegation) {
	for _, c := range d.queue {
		lost := c.describe()
		w.log.Error("a change that was written behind may be lost", "call", lost.Call, "path", string(lost.Path), "uid", lost.Uid, "error", d.lost)
		if len(w.lost) == wire.MaxLostChanges && w.lost[0].Time >= d.queue[0].answered.UnixNano() {
			continue // the first of a loss say where to look
		}
		w.lost = append(w.lost[max(len(w.lost)+1-wire.MaxLostChanges, 0):], lost)
	}
	w.stats.Lost += uint64(len(d.queue))
	u.loss = loss{err: d.lost, number: w.losses.Add(1), forClose: true, forChange: true, forSync: true}
	d.queue, d.sent = nil, d.committed
}

// vacate ends a delegation that has nothing more to send. If the primary does not hear, whoever next
// needs one of its directories has it ended.
func (w *writeBehind) vacate(ctx context.Context, u *user, d *delegation) {
	d.state = vacating
	d.announce()
	for _, r := range d.rights {
		if r.claim != nil {
			r.claim.Release()
		}
	}
	if d.shadow != nil {
		u.noteEnd(d)
	}
	if d.mayExist {
		end := &wire.Request_EndDelegation{EndDelegation: &wire.EndDelegation{Id: d.id, Vacate: true}}
		w.unlocked(func() {
			_, _ = w.start(ctx, &wire.Request{Session: d.session.id, LockEpoch: d.session.LockEpoch().Number, Caller: d.caller, Op: end}).Wait(ctx)
		})
	}
	d.state, u.delegation = over, nil
	delete(w.atWork, u)
	d.announce()
}
