package metaclient

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// queryBit keeps the ids of queries apart from those of changes, which are dense.
const queryBit = 1 << 62

// queries are the calls that may safely be repeated: all but changes.
type queries struct {
	last   uint64
	turn   int // rotates reads among equally good servers
	unsent []*Call
}

func (r *Router) startQuery(c *Call) {
	if s := r.session.Load(); s != nil && c.session == 0 {
		c.session = s.id
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.work(c)
	r.queries.last++
	c.id = queryBit | r.queries.last
	if !r.dispatch(c, c.started) {
		r.queries.unsent = append(r.queries.unsent, c)
	}
	r.rouse()
}

func (r *Router) advanceQueries(now time.Time) {
	r.queries.unsent = slices.DeleteFunc(r.queries.unsent, func(c *Call) bool {
		return c.finished || r.dispatch(c, now)
	})
}

// dispatch sends or fails a query, or reports false if it has to wait.
func (r *Router) dispatch(c *Call, now time.Time) bool {
	l, stale, err := r.destination(c, now)
	switch {
	case err != nil:
		r.finish(c, nil, err)
	case l != nil:
		req := c.attempt()
		req.AllowStale = stale
		l.send(c, req, now)
	default:
		return false
	}
	return true
}

// destination returns neither a line nor an error if the query should wait.
func (r *Router) destination(c *Call, now time.Time) (l *line, stale bool, err error) {
	switch {
	case r.closed:
		return nil, false, errClosed
	case c.only != nil:
		l, err = c.only.reach()
		return l, false, err
	case c.class == wire.ForPrimary:
		if l = r.primary(); l == nil {
			return nil, false, r.whyReadOnly(now)
		}
		if now.Before(l.shunned) {
			l = nil
		}
		return l, false, nil
	case r.current.since.IsZero():
		r.queries.turn++
		return r.choose(func(l *line) bool { return l.role() >= wire.Standing_FOLLOWER && !now.Before(l.shunned) }), false, nil
	case c.current:
		return nil, false, r.whyReadOnly(now)
	}
	l, err = r.fallBack(c, now)
	return l, true, err
}

func (l *line) reach() (*line, error) {
	switch {
	case l.live():
		return l, nil
	case l.err != nil:
		return nil, l.err
	case l.suspect:
		return nil, wire.Errorf(wire.Unreachable, "%s does not answer", l.name)
	}
	return nil, nil
}

// choose returns a fit server at the client's own site, or else at the other. It takes
// the one with the fewest calls in flight, so reads keep off a primary that is busy
// with this client's saves, and off a server that is slow.
func (r *Router) choose(fit func(*line) bool) *line {
	for _, near := range [...]bool{true, false} {
		best := make([]*line, 0, 4)
		for _, l := range r.lines {
			switch {
			case l.near != near || !fit(l):
			case len(best) == 0 || len(l.calls) == len(best[0].calls):
				best = append(best, l)
			case len(l.calls) < len(best[0].calls):
				best = append(best[:0], l)
			}
		}
		if len(best) > 0 {
			return best[r.queries.turn%len(best)]
		}
	}
	return nil
}

// fallBack places a read while no server is current.
func (r *Router) fallBack(c *Call, now time.Time) (*line, error) {
	if err := r.rejection(); err != nil {
		return nil, err
	}
	if !r.current.overdue(now) && !r.leftOut() {
		return nil, nil
	}
	best := r.bestStale()
	switch {
	case best == nil && (!r.readable.overdue(now) || now.Sub(c.started) < redialledAfter+r.repassing):
		return nil, nil
	case best == nil:
		return nil, wire.Errorf(wire.Unreachable, "no metadata server can answer: %s", r.describeServers())
	case r.refuseStale && c.req.GetListStores() == nil: // an old list of stores misleads nobody
		return nil, wire.Errorf(wire.StaleRefused, "no lease holder can be reached: %s", r.describeServers())
	case best.standing.Lagging && !r.newest.overdue(now):
		// Its answers would go backwards. Its neighbour is restarting, or has got further than it last said.
		for _, l := range r.lines {
			if !l.standing.GetLagging() && now.Sub(l.heard) >= tick {
				l.probe(now)
			}
		}
		return nil, nil
	}
	return r.choose(func(l *line) bool {
		return l.role() == wire.Standing_STALE && compareStale(l.standing, best.standing) == 0 && !now.Before(l.shunned)
	}), nil
}

// bestStale returns the stale server that has the most to show, or nil.
func (r *Router) bestStale() (best *line) {
	for _, l := range r.lines {
		if l.role() == wire.Standing_STALE && (best == nil || compareStale(l.standing, best.standing) > 0) {
			best = l
		}
	}
	return best
}

// compareStale orders stale servers by their journals, and then by the generations that they
// can fall back on. One that came back on an empty disk has none, and one that was away for
// longer than its neighbour has older ones.
func compareStale(a, b *wire.Standing) int {
	return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(a.Checkpoint, b.Checkpoint))
}

// leftOut reports whether the grid has gone on without every server in reach,
// so that there is no failover to wait for.
func (r *Router) leftOut() (some bool) {
	for _, l := range r.lines {
		switch {
		case l.live() && l.standing.LeftOut:
			some = some || l.role() == wire.Standing_STALE
		case !l.silent():
			return false
		}
	}
	return some
}

// queryAnswered reports whether the query has to go elsewhere.
func (r *Router) queryAnswered(c *Call, reply *wire.Reply, now time.Time) bool {
	err := reply.Failure.Err()
	if c.only == nil && (errors.Is(err, wire.WrongServer) || errors.Is(err, wire.Deposed)) {
		c.at.shunned = now.Add(tick)
		c.at.probe(now)
		r.takeBack(c)
		return true
	}
	if errors.Is(err, wire.SessionExpired) {
		r.endSession(c.session)
	}
	if reply.Stale && errors.Is(err, wire.Gone) {
		// Such a server cannot tell a file that was deleted from one that it never had.
		err = wire.Errorf(wire.Unreachable, "%s, which is not current, does not have the file", c.at.name)
	}
	r.finish(c, reply, err)
	return false
}

// takeBackQueries moves queries off a silent server. Its changes stay until
// there is another primary to send them to.
func (r *Router) takeBackQueries(l *line) {
	for _, c := range l.calls {
		if c.class != wire.Change {
			r.takeBack(c)
		}
	}
}

func (r *Router) expireQueries(now time.Time) {
	expire := func(c *Call) {
		if c.class != wire.Change && !c.finished && now.Sub(c.started) >= queryLimit {
			r.finish(c, nil, wire.Errorf(wire.Unreachable, "no metadata server answered in %v", queryLimit))
		}
	}
	for _, c := range r.queries.unsent {
		expire(c)
	}
	for _, l := range r.lines {
		for _, c := range l.calls {
			expire(c)
		}
	}
}
