package metaclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// drainLimit is how long a stream that has refused one change may take to say
// what became of the others.
const drainLimit = time.Second

// changes are the calls that must happen at most once, and in order.
type changes struct {
	last     uint64 // the highest id given out
	lowWater uint64 // the lowest id that is pending, or last+1
	pending  map[uint64]*Call
	unsent   []*Call // those of pending that are on no stream

	lastSync time.Duration // of the server that was last heard from
}

func (q *changes) retire(c *Call) {
	delete(q.pending, c.id)
	for q.lowWater <= q.last && q.pending[q.lowWater] == nil {
		q.lowWater++
	}
}

func (r *Router) startChange(ctx context.Context, c *Call) {
	if err := r.prepare(ctx, c); err != nil {
		c.complete(nil, err)
		return
	}
	if r.window.Acquire(ctx, c.caller(), c.cost) != nil {
		c.complete(nil, gaveUp(ctx))
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.caches {
		r.cache.Changing(leaseclock.Now(), c.req)
		r.dirHolds.changing(c.req)
	}
	r.enqueue(c)
}

// prepare gives a change its session, and a new inode its number.
func (r *Router) prepare(ctx context.Context, c *Call) error {
	size := c.req.SizeVT()
	if size > maxRequest {
		return wire.Errorf(wire.TooLarge, "a request of %d bytes", size)
	}
	c.cost = wire.ChangeCost + int64(size)
	create := c.req.GetCreate()
	unnumbered := create != nil && create.Ino == 0
	if c.session != 0 && !unnumbered {
		return nil
	}
	s, err := r.Session(ctx)
	if err != nil {
		return err
	}
	if c.session == 0 {
		c.session, c.lockEpoch = s.id, s.LockEpoch().Number
	}
	if checker, ok := ctx.(LockChecker); ok {
		if err := checker.CheckLocks(); err != nil {
			return err
		}
	}
	if unnumbered {
		create = create.CloneVT()
		create.Ino = s.NewIno()
		c.req = &wire.Request{Caller: c.req.Caller, Expect: c.req.Expect, Op: &wire.Request_Create{Create: create}}
	}
	return nil
}

func (r *Router) enqueue(c *Call) {
	q := &r.changes
	q.last++
	c.id, c.started = q.last, time.Now()
	r.work(c)
	q.pending[c.id] = c
	q.unsent = append(q.unsent, c)
	r.advanceChanges(c.started)
	r.rouse()
}

// advanceChanges sends the unsent changes if a primary is ready for them, and
// fails all changes if none is to be expected.
func (r *Router) advanceChanges(now time.Time) {
	q := &r.changes
	if len(q.pending) == 0 {
		q.unsent = nil
		return
	}
	primary := r.writablePrimary()
	if primary == nil {
		if err := r.whyReadOnly(now); err != nil {
			r.failChanges(q.last, err)
		}
		return
	}
	for _, l := range r.lines {
		if l != primary && l.changes > 0 {
			r.hangUp(l, nil)
		}
	}
	if len(q.unsent) == 0 || !primary.refused.IsZero() {
		return
	}
	// A change sent into a cut would be left in doubt; one held back is a clean refusal.
	if now.Sub(primary.heard) > recently {
		primary.probe(now)
		return
	}
	provisional := r.farFollower(primary) != nil
	slices.SortFunc(q.unsent, func(a, b *Call) int { return cmp.Compare(a.id, b.id) })
	q.unsent = slices.DeleteFunc(q.unsent, func(c *Call) bool {
		if c.id >= q.lowWater+wire.MaxOutcomes {
			return false // behind one very slow change, later ones wait here rather than be refused there
		}
		if !c.finished {
			req := c.attempt()
			req.LowWater, req.Provisional = q.lowWater, provisional
			primary.send(c, req, now)
		}
		return true
	})
}

// whyReadOnly returns nil while a writable primary may yet appear.
func (r *Router) whyReadOnly(now time.Time) error {
	if r.closed {
		return errClosed
	}
	if err := r.rejection(); err != nil {
		return err
	}
	if r.writable.overdue(now) {
		return wire.Errorf(wire.ReadOnly, "%s", r.describeServers())
	}
	return nil
}

// changeAnswered reports whether the stream has stopped taking changes.
func (r *Router) changeAnswered(c *Call, reply *wire.Reply, now time.Time) bool {
	l, err := c.at, reply.Failure.Err()
	l.release(c)
	deposed := errors.Is(err, wire.Deposed)
	switch {
	case deposed, errors.Is(err, wire.WrongServer), errors.Is(err, wire.ReadOnly):
		c.doubt = c.doubt || deposed
		r.changes.unsent = append(r.changes.unsent, c)
		if l.refused.IsZero() {
			l.refused = now
		}
	case errors.Is(err, wire.SessionExpired):
		r.endSession(c.session)
		if c.mayHaveHappened() {
			err = wire.Errorf(wire.Unknown, "the session expired with the change in flight")
		}
		r.finish(c, reply, err)
	default:
		r.finish(c, reply, err)
	}
	return !l.refused.IsZero()
}

// retireRefusing replaces streams that have refused a change. A server refuses
// all later changes on such a stream, which keeps them from overtaking. Waiting
// for those refusals first keeps them from being left in doubt.
func (r *Router) retireRefusing(now time.Time) {
	for _, l := range r.lines {
		if !l.refused.IsZero() && (l.changes == 0 || now.Sub(l.refused) >= drainLimit) {
			r.hangUp(l, nil)
		}
	}
}

// failChanges gives up every pending change with an id up to through.
func (r *Router) failChanges(through uint64, cause error) {
	q := &r.changes
	for q.lowWater <= through {
		c, err := q.pending[q.lowWater], cause
		if c.mayHaveHappened() {
			err = wire.Errorf(wire.Unknown, "no answer came for a change in flight: %v", cause)
		}
		if c.at != nil {
			// What has not left this machine should not be delivered when the path heals.
			r.hangUp(c.at, nil)
		}
		r.finish(c, nil, err)
	}
}

func (r *Router) expireChanges(now time.Time) {
	q := &r.changes
	for len(q.pending) > 0 && now.Sub(q.pending[q.lowWater].started) >= changeLimit {
		r.failChanges(q.lowWater, wire.Errorf(wire.Unreachable, "the primary did not answer in %v", changeLimit))
	}
}
