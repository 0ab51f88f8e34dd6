package metaclient

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// queryBit keeps the ids of queries apart from those of changes, which are dense.
const queryBit = 1 << 62

// watchBit does the same for a WatchCommits.
const watchBit = 1 << 63

// queries are the calls that may safely be repeated: all but changes.
type queries struct {
	last   uint64
	unsent []*Call
}

func (d *dispatcher) startQuery(c *Call) {
	if s := d.sessions.current.Load(); s != nil && c.session == 0 {
		c.session = s.id
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.work(c)
	d.queries.last++
	c.id = queryBit | d.queries.last
	d.dispatch(c, c.started)
	d.wakeWatcher()
}

func (d *dispatcher) advanceQueries(now time.Time) {
	waiting := d.queries.unsent
	d.queries.unsent = nil
	for _, c := range waiting {
		if !c.finished {
			d.dispatch(c, now)
		}
	}
}

// dispatch sends a query, fails it, or queues it.
func (d *dispatcher) dispatch(c *Call, now time.Time) {
	l, stale, err := d.destination(c, now)
	switch {
	case err != nil:
		d.finish(c, nil, err)
	case l != nil:
		req := c.attempt()
		req.AllowStale = stale
		l.send(c, req, now)
	default:
		d.queries.unsent = append(d.queries.unsent, c)
	}
}

// destination returns neither a connection nor an error if the query should wait.
func (d *dispatcher) destination(c *Call, now time.Time) (l *conn, stale bool, err error) {
	switch {
	case d.closed:
		return nil, false, errClosed
	case c.only != nil:
		l, err = c.only.reach()
		return l, false, err
	case c.class == wire.ForPrimary:
		l = d.servers.primary()
		if l == nil {
			return nil, false, d.whyReadOnly(now)
		}
		if now.Before(l.backOffUntil) {
			l = nil
		}
		return l, false, nil
	case d.servers.current.since.IsZero():
		d.servers.turn++
		fit := func(l *conn) bool { return l.role() >= wire.Availability_FOLLOWER && !now.Before(l.backOffUntil) }
		if d.leases.sparesPrimary(c.req) {
			l = d.servers.choose(func(l *conn) bool { return fit(l) && l.role() != wire.Availability_PRIMARY })
		}
		return cmp.Or(l, d.servers.choose(fit)), false, nil
	case c.current:
		return nil, false, d.whyReadOnly(now)
	}
	l, err = d.fallBack(c, now)
	return l, true, err
}

// fallBack places a read while no server is current.
func (d *dispatcher) fallBack(c *Call, now time.Time) (*conn, error) {
	// A read waits for one attempt at renewal, as its user may just have got a new token.
	if err := cmp.Or(d.servers.rejection(), d.servers.lapse(wire.Unreachable, c.started)); err != nil {
		return nil, err
	}
	if !d.servers.settlesForStale(now) {
		return nil, nil
	}
	best := d.servers.bestStale()
	switch {
	case best == nil && (!d.servers.readable.overdue(now) || now.Sub(c.started) < redialledAfter+d.reissueTime):
		return nil, nil
	case best == nil:
		return nil, wire.Errorf(wire.Unreachable, "no metadata server can answer: %s", d.servers.describe())
	case d.refuseStale && c.req.GetListStores() == nil: // an old list of stores misleads nobody
		return nil, wire.Errorf(wire.StaleRefused, "no lease holder can be reached: %s", d.servers.describe())
	case best.availability.Lagging && !d.servers.newest.overdue(now):
		// Its answers would go backwards. Its neighbour is restarting, or has got further than it last said.
		for _, l := range d.servers.conns {
			if !l.availability.GetLagging() && now.Sub(l.heard) >= tick {
				l.probe(now)
			}
		}
		return nil, nil
	}
	return d.servers.choose(func(l *conn) bool {
		return l.role() == wire.Availability_STALE && compareStale(l.availability, best.availability) == 0 && !now.Before(l.backOffUntil)
	}), nil
}

// ErrUnknownWhileStale takes the place of wire.Gone from a stale server, which cannot tell a
// file that was deleted from one that it never had.
var ErrUnknownWhileStale = wire.Errorf(wire.Unreachable, "a server that is not current does not have the file")

// queryAnswered reports whether the query has to go elsewhere.
func (r streamer) queryAnswered(c *Call, reply *wire.Reply, now time.Time) bool {
	err := reply.Failure.Err()
	if c.only == nil && sendsElsewhere(err) {
		r.l.backOffUntil = now.Add(tick)
		r.l.probe(now)
		r.d.takeBack(c)
		return true
	}
	if errors.Is(err, wire.SessionExpired) {
		r.d.sessions.end(c.session)
	}
	if reply.Stale {
		r.d.misledUntil = time.Now().Add(24 * time.Hour)
	}
	if reply.Stale && errors.Is(err, wire.Gone) {
		err = fmt.Errorf("%w: %s", ErrUnknownWhileStale, r.l.name)
	}
	r.d.finish(c, reply, err)
	return false
}

func sendsElsewhere(err error) bool {
	return errors.Is(err, wire.WrongServer) || errors.Is(err, wire.Deposed)
}

// answeredCall returns the call that a reply is for, or nil. An answer that comes after its query was taken
// back will do, if the server could be asked now. Otherwise, while all servers are slow, none would ever be in time.
func (r streamer) answeredCall(reply *wire.Reply) *Call {
	late := r.l.late[reply.Id]
	delete(r.l.late, reply.Id)
	switch c := r.l.calls[reply.Id]; {
	case c != nil:
		return c
	case late == nil || late.finished || sendsElsewhere(reply.Failure.Err()):
	case late.class == wire.Read && (!reply.Stale || r.d.servers.isBestLeft(r.l)):
		return late
	case late.class == wire.ForPrimary && r.l == r.d.servers.primary():
		return late
	}
	return nil
}

// takeBackQueries moves queries off a silent server. Its changes stay until
// there is another primary to send them to.
func (w watcher) takeBackQueries(l *conn) {
	for _, c := range l.calls {
		if c.class != wire.Change {
			l.late[c.id] = c
			w.d.takeBack(c)
		}
	}
}

// leaveHungDisks deals with the queries that wait at servers whose disks hang. Such a server
// answers pings, so it is never suspected. They go to one that is as good, if there is one.
// The limit is on the disk's wait and not on each query's, since one system call makes many.
func (w watcher) leaveHungDisks(now time.Time) {
	for _, l := range w.d.servers.conns {
		if l.diskHung() == 0 {
			continue
		}
		replaceable := slices.ContainsFunc(w.d.servers.conns, l.canYieldTo)
		for _, c := range l.calls {
			switch waited := now.Sub(c.started); {
			case c.class == wire.Change || waited < pingAfter:
			case c.class == wire.Read && replaceable, c.class == wire.ForPrimary && l != w.d.servers.primary():
				l.backOffUntil = now.Add(suspectAfter)
				w.d.takeBack(c)
			case l.diskHung() >= hungLimit && waited >= suspectAfter:
				w.d.finish(c, nil, wire.Errorf(wire.Unreachable, "the disk of %s does not answer, and no other server can", l.name))
			}
		}
	}
}

// diskHung returns how long the server last said that its disk had stood still.
func (l *conn) diskHung() time.Duration {
	return time.Duration(l.availability.GetDiskHungSeconds()) * time.Second
}

// canYieldTo reports whether another server has a disk that works, and answers that are no older.
func (l *conn) canYieldTo(other *conn) bool {
	if other.diskHung() > 0 || other.role() == wire.Availability_NONE {
		return false
	}
	return other.role() >= wire.Availability_FOLLOWER || l.role() <= wire.Availability_STALE && compareStale(other.availability, l.availability) >= 0
}

func (w watcher) expireQueries(now time.Time) {
	expire := func(c *Call, progressed time.Time) {
		waited := now.Sub(c.started)
		if c.class != wire.Change && !c.finished && (now.Sub(later(c.started, progressed)) >= queryLimit || waited >= changeLimit) {
			w.d.finish(c, nil, wire.Errorf(wire.Unreachable, "no metadata server answered in %v", waited.Round(time.Second)))
		}
	}
	for _, c := range w.d.queries.unsent {
		expire(c, w.d.servers.crowded)
	}
	for _, l := range w.d.servers.conns {
		for _, c := range l.calls {
			expire(c, later(w.d.servers.crowded, l.pulse.Flowed()))
		}
	}
}
