package metaclient

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Call is a request on its way.
type Call struct {
	dispatcher *dispatcher
	req        *wire.Request
	class      wire.Class
	only       *conn // the one server that may answer, if it matters
	current    bool  // no stale answer will do, as a change is to rest on it
	session    uint64
	lockEpoch  uint64     // of a change
	size       int        // of a change
	followed   linkReport // of a change
	started    time.Time
	outlast    Outlast        // of a change; nil for most
	flight     *leases.Flight // of a change that a watch must follow
	done       chan struct{}

	// Guarded by dispatcher.mu, and constant once done is closed.
	id           uint64
	at           *conn     // where an attempt is in flight
	inDoubt      bool      // an earlier attempt may have taken effect
	epoch        uint64    // of the primary that was sent the first such attempt
	withdrawn    bool      // its caller has left, so it is not to begin
	spared       time.Time // when outlast last kept it; zero if it never has
	finished     bool
	reply        *wire.Reply
	err          error
	took, synced time.Duration // of a change: all its time, and the part that a sync explains
}

func (d *dispatcher) newCall(req *wire.Request) *Call {
	return &Call{dispatcher: d, req: req, class: req.Class(), session: req.Session, lockEpoch: req.LockEpoch, started: time.Now(), done: make(chan struct{})}
}

func (c *Call) caller() limits.Person { return limits.User(c.req.Caller.GetUid()) }

// cost is what a change takes of the dispatcher's window.
func (c *Call) cost() int64 { return wire.ChangeCost + int64(c.size) }

// Wait returns what Do would. If ctx ends first, a change that has been sent
// is withdrawn, and the error is Unknown, since it may have begun.
func (c *Call) Wait(ctx context.Context) (*wire.Reply, error) {
	select {
	case <-c.done:
		c.explain(stages.Of(ctx))
		return c.reply, c.err
	case <-ctx.Done():
	}
	d := c.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	if !c.finished {
		if c.mayHaveHappened() {
			d.withdraw(c)
			return nil, wire.Errorf(wire.Unknown, "stopped waiting for a change in flight: %v", ctx.Err())
		}
		d.finish(c, nil, gaveUp(ctx))
	}
	return c.reply, c.err
}

// Done is closed once the call has its outcome.
func (c *Call) Done() <-chan struct{} { return c.done }

// explain shares out the time of a change that has ended.
func (c *Call) explain(clock *stages.Clock) {
	sequenced := min(time.Duration(c.reply.GetSequencedIn()), c.took)
	synced := min(c.synced, c.took-sequenced)
	stored := min(time.Duration(c.reply.GetAwaitedReceipts()), sequenced)
	clock.Add(stages.Store, stored)
	clock.Add(stages.Sequencer, sequenced-stored)
	clock.Add(stages.Sync, synced)
	clock.Add(stages.Link, c.took-sequenced-synced)
}

func gaveUp(ctx context.Context) error {
	return wire.Errorf(wire.KindOf(ctx.Err()), "stopped waiting for the metadata servers: %v", ctx.Err())
}

// mayHaveHappened reports whether failing the call now would leave its caller
// in doubt. A spare session is no cause for doubt: it expires by itself.
func (c *Call) mayHaveHappened() bool {
	return c.class == wire.Change && (c.inDoubt || c.at != nil) && c.req.GetOpenSession() == nil
}

// attempt returns the request as it is to be sent this time.
func (c *Call) attempt() *wire.Request {
	req := &wire.Request{
		Id: c.id, Session: c.session, Secret: c.dispatcher.sessions.secrets[c.session], LockEpoch: c.lockEpoch, Retry: c.inDoubt,
		Caller: c.req.Caller, Expect: c.req.Expect, ToCache: c.req.ToCache, IgnoreHolds: c.req.IgnoreHolds,
		Delegated: c.req.Delegated, Followed: c.followed.links, Watching: c.flight.Watching(), Op: c.req.Op,
	}
	if until := c.dispatcher.misledUntil; c.class == wire.Change && !until.IsZero() {
		req.Misled = time.Now().Before(until)
	}
	if c.withdrawn {
		return wire.InPlaceOf(req)
	}
	return req
}

// complete gives the call its result. Once the call is queued, use dispatcher.finish.
func (c *Call) complete(reply *wire.Reply, err error) {
	c.finished, c.reply, c.err = true, reply, err
	close(c.done)
}

// finish takes a queued call out of the dispatcher. Queues drop it when they next run.
func (d *dispatcher) finish(c *Call, reply *wire.Reply, err error) {
	d.sessions.noteLockEpoch(c.session, reply)
	if c.at != nil {
		c.at.release(c)
	}
	if c.class == wire.Change {
		c.took, c.synced = time.Since(c.started), d.changes.lastSync
		d.changes.retire(c)
		if reply != nil && !c.withdrawn {
			d.backlog.noteLong(c.size, c.took)
		}
		if err == nil && !c.withdrawn {
			d.followed.forget(c.req.Caller, c.followed)
		}
		if c == d.sessions.opening {
			d.sessions.opened(reply, err)
		} else if c.spared.IsZero() {
			d.release(c, reply != nil && c.took < promptChange)
		}
	}
	if c.withdrawn {
		reply, err = nil, wire.ErrWithdrawn // the answer may be to what took its place
	}
	if f := c.flight; f != nil {
		c.flight = nil
		d.onOutcome(f, reply, err)
	}
	if d.unwoken != nil {
		c.finished, c.reply, c.err = true, reply, err
		*d.unwoken = append(*d.unwoken, c)
		return
	}
	c.complete(reply, err)
}

// lockForMany takes the lock, for work that may finish many calls. Their callers are woken once it is
// free again. To wake one can take longer than all the rest, and the first thing that it wants is the lock.
func (d *dispatcher) lockForMany() (unlock func()) {
	var finished []*Call
	d.mu.Lock()
	d.unwoken = &finished
	return func() {
		d.unwoken = nil
		d.mu.Unlock()
		for _, c := range finished {
			close(c.done)
		}
	}
}
