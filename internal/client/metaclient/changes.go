package metaclient

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// drainLimit is how long a stream that has refused one change may take to say
// what became of the others.
const drainLimit = time.Second

// changes are the calls that must happen at most once, and in order.
type changes struct {
	last     uint64 // the highest id given out
	lowWater uint64 // the lowest id that is pending and not set aside, or last+1
	// setAside has, in order, the pending ids that lowWater has passed. Requests share it, so it is replaced and never changed.
	setAside []uint64
	pending  map[uint64]*Call
	unsent   []*Call // those of pending that are on no stream
	// copying is when a primary last said that one of them waits for a copy. Others may be waiting behind it.
	copying time.Time

	provisional []provisional  // replies whose records are not known to be committed
	committed   *wire.Position // as a server at the far site last said
	lastSync    time.Duration  // of the server that was last heard from
}

// retire sets aside any change that a great many have overtaken, such as a save that waits for a copy.
// Otherwise it would hold the low-water mark until no other change could be sent.
func (q *changes) retire(c *Call) {
	delete(q.pending, c.id)
	if i, found := slices.BinarySearch(q.setAside, c.id); found {
		q.setAside = slices.Concat(q.setAside[:i], q.setAside[i+1:])
	}
	for ; q.lowWater <= q.last; q.lowWater++ {
		if q.pending[q.lowWater] == nil {
			continue
		}
		if c.id < q.lowWater+wire.MaxOutcomes/2 || len(q.setAside) == wire.MaxSetAside {
			return
		}
		q.setAside = append(slices.Clip(q.setAside), q.lowWater)
	}
}

func (d *dispatcher) startChange(ctx context.Context, c *Call) {
	c.outlast, _ = ctx.Value(outlastKey{}).(Outlast)
	if err := d.prepare(ctx, c); err != nil {
		c.complete(nil, err)
		return
	}
	if err := d.admit(ctx, c); err != nil {
		d.backlog.remove(c.size, false)
		c.complete(nil, err)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if ctx.Err() != nil { // under the lock, so that it cannot follow a change that its caller makes next
		d.release(c, false)
		c.complete(nil, gaveUp(ctx))
		return
	}
	c.flight = d.onChange(c.req)
	d.enqueue(c)
}

// admit adds a change to the backlog, and waits for its place in the window.
func (d *dispatcher) admit(ctx context.Context, c *Call) error {
	if !d.backlog.add(c.size) {
		if err := d.onBacklog(ctx, c.req); err != nil {
			return err
		}
	}
	if d.window.Acquire(ctx, c.caller(), c.cost()) != nil {
		return gaveUp(ctx)
	}
	return nil
}

func (d *dispatcher) release(c *Call, prompt bool) {
	d.window.Release(c.caller(), c.cost())
	d.backlog.remove(c.size, prompt)
}

// prepare gives a change its session, and a new inode its number.
func (d *dispatcher) prepare(ctx context.Context, c *Call) error {
	if c.size = c.req.SizeVT(); c.size > maxRequest {
		return wire.Errorf(wire.TooLarge, "a request of %d bytes", c.size)
	}
	c.followed = d.followed.reportFor(c.req, time.Now())
	c.size += binary.MaxVarintLen64 * len(c.followed.links)
	create := c.req.GetCreate()
	unnumbered := create != nil && create.Ino == 0
	restore := c.req.GetSnapshotRestore()
	if c.session != 0 && !unnumbered && restore == nil {
		return nil
	}
	s, err := d.session(ctx)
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
	} else if restore != nil {
		const madePerStep = 100
		restore = restore.CloneVT()
		for range madePerStep {
			restore.Inos = append(restore.Inos, s.NewIno())
		}
		c.req = &wire.Request{Caller: c.req.Caller, Expect: c.req.Expect, Op: &wire.Request_SnapshotRestore{SnapshotRestore: restore}}
	}
	return nil
}

func (d *dispatcher) enqueue(c *Call) {
	q := &d.changes
	q.last++
	c.id, c.started = q.last, time.Now()
	d.work(c)
	q.pending[c.id] = c
	q.unsent = append(q.unsent, c)
	d.advanceChanges(c.started)
	d.wakeWatcher()
}

// advanceChanges sends the unsent changes if a primary is ready for them, and
// fails all changes if none is to be expected.
func (d *dispatcher) advanceChanges(now time.Time) {
	q := &d.changes
	if len(q.pending) == 0 {
		q.unsent = nil
		return
	}
	primary := d.servers.writablePrimary()
	if primary == nil {
		if err := d.whyReadOnly(now); err != nil {
			d.failChanges(err)
		}
		return
	}
	for _, l := range d.servers.conns {
		if l != primary && l.changes > 0 {
			d.closeStream(l, nil)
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
	far := d.servers.farFollower(primary)
	slices.SortFunc(q.unsent, func(a, b *Call) int { return cmp.Compare(a.id, b.id) })
	// Behind a slow change that cannot be set aside, later ones wait here rather than be refused there.
	sent := 0
	for ; sent < len(q.unsent) && q.unsent[sent].id < q.lowWater+wire.MaxOutcomes; sent++ {
		c := q.unsent[sent]
		if !c.finished {
			if !c.inDoubt {
				c.epoch = primary.availability.Epoch
			}
			req := c.attempt()
			req.LowWater, req.SetAside, req.Provisional = q.lowWater, q.setAside, far != nil
			if len(req.Followed) > 0 {
				req.Followed = primary.out.told.tell(c.followed, now)
			}
			primary.send(c, req, now)
			if far != nil {
				far.watch(req.Session, req.Secret)
			}
		}
	}
	q.unsent = slices.Delete(q.unsent, 0, sent)
}

// whyReadOnly returns nil while a writable primary may yet appear.
func (d *dispatcher) whyReadOnly(now time.Time) error {
	if d.closed {
		return errClosed
	}
	if err := cmp.Or(d.servers.rejection(), d.servers.lapse(wire.ReadOnly, time.Time{})); err != nil {
		return err
	}
	if d.servers.writable.overdue(now) {
		return wire.Errorf(wire.ReadOnly, "%s", d.servers.describe())
	}
	return nil
}

// changeAnswered ends a change, or queues it again if the server is not the one to run it.
func (r streamer) changeAnswered(c *Call, reply *wire.Reply, now time.Time) {
	l, err := c.at, reply.Failure.Err()
	l.release(c)
	deposed := errors.Is(err, wire.Deposed)
	switch {
	case deposed, errors.Is(err, wire.WrongServer), errors.Is(err, wire.ReadOnly):
		c.inDoubt = c.inDoubt || deposed
		r.d.changes.unsent = append(r.d.changes.unsent, c)
		if l.refused.IsZero() {
			l.refused = now
		}
	case errors.Is(err, wire.SessionExpired):
		r.d.sessions.end(c.session)
		if c.mayHaveHappened() {
			err = wire.Errorf(wire.Unknown, "the session expired with the change in flight")
		}
		r.d.finish(c, reply, err)
	case errors.Is(err, wire.Unauthorized) && c.mayHaveHappened():
		// A server refuses a credential before it looks for the outcome of an earlier attempt.
		r.d.finish(c, reply, wire.Errorf(wire.Unknown, "a change in flight could not be sent again: %v", err))
	default:
		r.d.finish(c, reply, r.markIfShown(c, l.availability.GetEpoch(), err, now))
	}
}

// retireRefusing replaces streams that have refused a change. A server refuses
// all later changes on such a stream, which keeps them from overtaking. Waiting
// for those refusals first keeps them from being left in doubt.
func (d *dispatcher) retireRefusing(now time.Time) {
	for _, l := range d.servers.conns {
		if !l.refused.IsZero() && (l.changes == 0 || now.Sub(l.refused) >= drainLimit) {
			d.closeStream(l, nil)
		}
	}
}

// inOrder returns the pending changes, the oldest first.
func (q *changes) inOrder() []*Call {
	return slices.SortedFunc(maps.Values(q.pending), func(a, b *Call) int { return cmp.Compare(a.id, b.id) })
}

// failChanges gives up every pending change.
func (d *dispatcher) failChanges(cause error) {
	for _, c := range d.changes.inOrder() {
		d.giveUp(c, cause)
	}
}

// expireChanges gives up the changes that a primary has left unanswered for too long.
func (w watcher) expireChanges(now time.Time) {
	for _, c := range w.d.changes.inOrder() {
		if now.Sub(later(later(c.started, c.spared), w.d.changes.copying)) >= w.d.changeLimit {
			w.d.giveUp(c, wire.Errorf(wire.Unreachable, "the primary did not answer in %v", w.d.changeLimit))
		}
	}
}

// giveUp fails a pending change, unless the change is in doubt and its Outlast keeps it.
func (d *dispatcher) giveUp(c *Call, err error) {
	if c.finished {
		return
	}
	inDoubt := c.mayHaveHappened()
	if inDoubt {
		err = wire.Errorf(wire.Unknown, "no answer came for a change in flight: %v", err)
	}
	if c.at != nil {
		// What has not left this machine should not be delivered when the path heals.
		d.closeStream(c.at, nil)
	}
	if !inDoubt || c.outlast == nil || c.withdrawn || d.closed || !c.outlast(err) {
		d.finish(c, nil, err)
		return
	}
	if c.spared.IsZero() {
		d.release(c, false) // or later changes would wait for its place, when they should be refused
	}
	c.spared = time.Now()
}

// A provisional reply is one whose record is not yet committed. A client that is away from the
// primary asks for those. One is final as soon as a server at the other site says that its record is
// committed, which is up to a round trip of the link before the primary's own word could come.
// See journal/093-far-site-commits.md.
type provisional struct {
	call  *Call
	reply *wire.Reply
}

// noteProvisional keeps the provisional replies of a batch from a primary.
func (r streamer) noteProvisional(replies []*wire.Reply) {
	var last *wire.Position
	for _, reply := range replies {
		if reply.AwaitsCopy && r.l.calls[reply.Id] != nil {
			r.d.changes.copying = time.Now()
		}
		if c := r.l.calls[reply.Id]; c != nil && c.class == wire.Change && reply.OnceCommitted != nil {
			r.d.changes.provisional = append(r.d.changes.provisional, provisional{c, reply})
			if near := r.d.servers.farFollower(r.l); near != nil && !near.out.watching && last.Compare(reply.OnceCommitted) != 0 {
				last = reply.OnceCommitted
				near.out.awaited = append(near.out.awaited, last)
				near.out.ready.Notify()
			}
		}
	}
	r.finishCommitted()
}

// finishCommitted ends the calls whose records are known to be committed. Within an epoch there
// is one history, so that is true of every record up to the one that a server has named.
func (r streamer) finishCommitted() {
	for _, p := range r.d.changes.provisional {
		record := p.reply.OnceCommitted
		if !p.call.finished && record.Epoch == r.d.changes.committed.GetEpoch() && record.Seq <= r.d.changes.committed.GetSeq() {
			r.d.finish(p.call, p.reply, nil)
		}
	}
	r.d.changes.provisional = slices.DeleteFunc(r.d.changes.provisional, func(p provisional) bool { return p.call.finished })
}
