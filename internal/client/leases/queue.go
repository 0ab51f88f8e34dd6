package leases

import (
	"errors"
	"path"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// lateAfter is how long a change may go uncommitted before no more are answered. It is
	// well within what the primary allows a holder beyond its lease.
	lateAfter = 250 * time.Millisecond
	// resendAfter is the pause before changes that found no primary are sent again.
	resendAfter = 100 * time.Millisecond
	// answeredSize stands in the backlog for a change that has been answered, and is not yet a request.
	answeredSize = 192
)

// Work is a part of an open file's next save that the client has already shown to its users: the
// file's creation, a change of its attributes, or the bytes that such a change has gone ahead of.
type Work interface {
	// Send sends it, unless it is on its way or has its outcome.
	Send() Attempt
}

// An Attempt is one sending of some Work.
type Attempt struct {
	// Done is closed once the Work is committed, or has been dropped.
	Done <-chan struct{}
	// SetBack is closed if the attempt fails and the Work is kept for another. Nobody waits any longer then.
	// As after a lease has lapsed, the Work can be committed only if nothing has since come in its way.
	SetBack <-chan struct{}
}

// A queue is what a lease has answered, and does not know to be committed. An answered change
// either waits for its file's save, which spares it a commit of its own, or is sent at once and in order.
type queue struct {
	deferred map[Work]deferral
	flushed  bool // the lease is ending, and has had them sent

	// The others are numbered from one: committed ≤ sent ≤ answered.
	ordered         []*change // those after the committed ones
	committed, sent uint64
	rewoundAt       uint64    // the last change that was sent again for being out of order
	resendAt        time.Time // nothing is sent before then
	stalled         error     // why the first could not be sent, until it is
	toldOfStall     bool      // a barrier has failed for that
	lost            error     // why they were given up
}

// A deferral is Work in a queue.
type deferral struct {
	Work
	creates bool
	needed  bool // a request cannot be answered without it
	// ahead is closed if attributes are committed ahead of the save that they were deferred for.
	ahead chan struct{}
}

// A change is one that is sent in order.
type change struct {
	req      *wire.Request
	answered time.Time
	made     *delegatedDir // the directory that it makes, if any
	// These say what it was, if it is lost.
	in   [2]uint64 // the directories that it changes
	job  Job
	call string
	dir  *delegatedDir
	name []byte
}

func (q *queue) answered() uint64 { return q.committed + uint64(len(q.ordered)) }

// hasRoom reports whether another change may be answered before any more are committed.
func (q *queue) hasRoom(now time.Time) bool {
	return len(q.ordered) == 0 || len(q.ordered) < wire.MaxBehind && now.Sub(q.ordered[0].answered) < lateAfter
}

// deferrals returns the creations last, since the save of a file's attributes takes its creation along.
func (q *queue) deferrals() []deferral {
	var attrs, creations []deferral
	for _, d := range q.deferred {
		if d.creates {
			creations = append(creations, d)
		} else {
			attrs = append(attrs, d)
		}
	}
	return append(attrs, creations...)
}

// noteSent says that so many of the changes that tend returned have been started.
func (l *lease) noteSent(changes int) {
	l.sent += uint64(changes)
	l.announce()
}

// takeOutcome takes that of the oldest change that has been sent. It reports whether the outcomes of the later ones still matter.
func (t *table) takeOutcome(l *lease, reply *wire.Reply, err error) bool {
	defer l.announce()
	switch c := l.ordered[0]; {
	case err == nil:
		if c.made != nil {
			c.made.grant = reply.Grant
		}
		if reply.Vacate {
			l.end()
		}
		l.ordered[0] = nil
		l.ordered, l.committed, l.stalled = l.ordered[1:], l.committed+1, nil
		return true
	case errors.Is(err, wire.OutOfOrder) && l.rewoundAt != l.committed+1:
		// The change passed the one before, which had to wait. So did all that were sent after it.
		l.rewoundAt = l.committed + 1
	case errors.Is(err, wire.ReadOnly), errors.Is(err, wire.Unknown), errors.Is(err, wire.Unreachable):
		// Nobody can have ended the lease without a primary, so nothing need be lost yet.
		l.stalled, l.resendAt = err, t.now().Add(resendAfter)
		l.end()
	default:
		t.giveUp(l, wire.Errorf(wire.Unknown, "changes that had been answered are lost, the first of them to %s: %v", c.describe().Path, err))
	}
	l.sent = l.committed
	return false
}

func (c *change) describe() *wire.LostChange {
	return &wire.LostChange{Time: c.answered.UnixNano(), Uid: c.req.Caller.GetUid(), Call: c.call, Path: []byte(path.Join(c.dir.path(), string(c.name)))}
}

// giveUp reports the ordered changes as lost.
func (t *table) giveUp(l *lease, why error) {
	for _, c := range l.ordered {
		lost := c.describe()
		t.log.Error("a change that was written behind may be lost", "call", lost.Call, "path", string(lost.Path), "uid", lost.Uid, "error", why)
		if len(t.lost) == wire.MaxLostChanges && t.lost[0].Time >= l.ordered[0].answered.UnixNano() {
			continue // the first of a loss say where to look
		}
		t.lost = append(t.lost[max(len(t.lost)+1-wire.MaxLostChanges, 0):], lost)
	}
	t.stats.Lost += uint64(len(l.ordered))
	t.closed.close(l.caller.GetUid(), l.ordered, why)
	t.losses.addForUser(l.caller.GetUid(), why)
	l.ordered, l.sent, l.lost = nil, l.committed, why
	l.end()
}

// lostLately returns the changes that the grid's status is to name.
func (t *table) lostLately() []*wire.LostChange {
	t.lost = slices.DeleteFunc(t.lost, func(c *wire.LostChange) bool { return t.now().Sub(time.Unix(0, c.Time)) > wire.LostShownFor })
	return slices.Clone(t.lost)
}
