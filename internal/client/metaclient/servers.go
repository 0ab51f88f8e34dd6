package metaclient

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A serverSet says which of the metadata servers can do what, and for how long none could.
// It does no I/O, and is guarded by dispatcher.mu.
type serverSet struct {
	conns         []*conn
	prefersSecond bool // of its site's two servers, for news of commits
	turn          int  // rotates reads among equally good servers
	started       time.Time
	crowded       time.Time // when a server that was too busy to answer last gave a sign of life
	flagged       time.Time // when reads last had done with waiting for a current server, here or where only the old primary is in reach
	noted, thawed time.Time // when outages were last looked for, and last after a gap

	current  outage // of servers whose answers are current
	readable outage // of servers that answer at all
	newest   outage // of a best server that does not lag its neighbour
	writable outage // of a primary that takes changes

	// allWell says that there is no outage of that last kind, and that the primary takes saves. Each open and each write asks, so it is read with no lock.
	allWell *atomic.Bool
}

func newServerSet(conns []*conn, now time.Time) serverSet {
	for _, l := range conns {
		l.asked = now
	}
	return serverSet{
		conns:         conns,
		allWell:       new(atomic.Bool),
		started:       now,
		prefersSecond: rand.N(2) == 1,
		current:       outage{limit: staleAfter, backdating: staleAfter / 4, since: now},
		readable:      outage{limit: silentAfter, backdating: silentAfter / 4, since: now},
		newest:        outage{limit: staleAfter, since: now},
		// A newcomer waits just long enough for a failover that began this moment.
		writable: outage{limit: readOnlyAfter, backdating: backdating, announced: true, since: now.Add(-backdating), earliest: now},
	}
}

// noteOutages begins and ends outages, as the servers stand now.
func (s *serverSet) noteOutages(now time.Time) {
	if !s.current.since.IsZero() && s.settlesForStale(now) || !s.writable.since.IsZero() && now.Sub(later(s.writable.noticed, s.started)) > staleAfter {
		s.flagged = now
	}
	if now.Sub(s.noted) > frozenAfter {
		s.thawed = now
	}
	s.noted = now
	s.writable.note(s.writablePrimary(), now)
	s.noteMarooned(now)
	s.allWell.Store(s.writable.since.IsZero() && s.saves() == wire.Availability_TAKEN)
	s.current.note(s.choose(func(l *conn) bool { return l.role() >= wire.Availability_FOLLOWER }), now)
	s.readable.note(s.choose(func(l *conn) bool { return l.role() >= wire.Availability_STALE }), now)
	best := s.bestStale()
	s.newest.note(s.choose(func(l *conn) bool {
		return l.role() >= wire.Availability_FOLLOWER || l == best && !l.availability.Lagging
	}), now)
	s.allowForSlowness(now)
}

// allowForSlowness puts off the end of the callers' wait, for as long as there are signs that servers are
// busy and not gone. See journal/bugs/O4-busy-metadata-servers.md.
func (s *serverSet) allowForSlowness(now time.Time) {
	var answering int
	var accepted, queued, restoring, stale bool
	alive, hoped := s.started, s.started // of all that are not live, and of those that may only be busy
	for _, l := range s.conns {
		if !l.live() && l.pulse.Accepted() {
			accepted, queued = true, queued || l.heard.IsZero()
			hoped = later(hoped, later(l.trusted, l.lastSignOfLife()))
		}
		if l.live() {
			l.trusted = now
		} else {
			alive = later(alive, l.lastSignOfLife())
		}
		if l.live() && l.diskHung() == 0 {
			answering++
			restoring = restoring || l.role() == wire.Availability_NONE
			stale = stale || l.role() == wire.Availability_STALE
		}
	}
	// A server that keeps the client in its queue is waited for, but only for what it says that it can do.
	crowded := s.lastNotice(transport.Running)
	s.writable.grace = s.lastNotice(transport.Writable).Add(noticeLasts)
	s.current.grace = s.lastNotice(transport.Current).Add(noticeLasts)
	s.readable.grace = crowded.Add(crowdedFor)
	// One that has only taken the connection may hang. But the alternative is an error.
	// A glimpse of another, which has since gone out of reach, is no reason to wait for it again.
	if accepted {
		if hoped.Before(alive) {
			alive = hoped
		}
		s.readable.grace = later(alive, crowded).Add(crowdedFor)
		if !s.readable.since.IsZero() {
			s.crowded = alive
		}
	}
	s.crowded = later(s.crowded, crowded)
	// Three are a majority of the voters. But a stale server beside silent ones is what a cut looks like.
	if answering >= 3 || restoring || queued && !stale {
		s.writable.grace = later(s.writable.grace, s.writable.earliest.Add(readOnlyAtLast))
	}
}

// lastNotice returns when any server of at least the given standing last said that it was crowded.
func (s *serverSet) lastNotice(least transport.Standing) (last time.Time) {
	for _, l := range s.conns {
		last = later(last, l.saidCrowded(least))
	}
	return last
}

// primary returns the answering primary with the highest epoch, or nil.
func (s *serverSet) primary() (best *conn) {
	for _, l := range s.conns {
		if l.role() == wire.Availability_PRIMARY && (best == nil || l.availability.Epoch > best.availability.Epoch) {
			best = l
		}
	}
	return best
}

func (s *serverSet) writablePrimary() *conn {
	if l := s.primary(); l != nil && l.takesChanges() {
		return l
	}
	return nil
}

// grantor returns the newest primary's stream, or nil. One that is merely silent counts: it may
// speak again, and meanwhile its leases run out by themselves.
func (s *serverSet) grantor() (newest *grantor) {
	for _, l := range s.conns {
		if l.availability.GetRole() == wire.Availability_PRIMARY && (newest == nil || l.availability.Epoch > newest.epoch) {
			newest = &grantor{l.out, l.availability.Epoch}
		}
	}
	return newest
}

// farFollower returns the server that can tell of commits sooner than the primary, or nil if there is nothing to gain. Each
// client keeps to one, and they are spread over both.
func (s *serverSet) farFollower(primary *conn) (chosen *conn) {
	if primary.near && !primary.isRemote() {
		return nil
	}
	for _, l := range s.conns {
		if l.near != primary.near && l.detour == nil && l.role() == wire.Availability_FOLLOWER && (chosen == nil || s.prefersSecond) {
			chosen = l
		}
	}
	return chosen
}

// choose returns a fit server at the client's own site, or else at the other. It takes
// the one with the fewest calls in flight, so reads keep off a primary that is busy
// with this client's saves, and off a server that is slow.
func (s *serverSet) choose(fit func(*conn) bool) *conn {
	for _, near := range [...]bool{true, false} {
		best := make([]*conn, 0, 4)
		for _, l := range s.conns {
			switch {
			case l.near != near || !fit(l):
			case len(best) == 0 || len(l.calls) == len(best[0].calls):
				best = append(best, l)
			case len(l.calls) < len(best[0].calls):
				best = append(best[:0], l)
			}
		}
		if len(best) > 0 {
			return best[s.turn%len(best)]
		}
	}
	return nil
}

// bestStale returns the stale server that has the most to show, or nil.
func (s *serverSet) bestStale() (best *conn) {
	for _, l := range s.conns {
		if l.role() == wire.Availability_STALE && (best == nil || compareStale(l.availability, best.availability) > 0) {
			best = l
		}
	}
	return best
}

// isBestLeft reports whether l is stale, and no server has more to show.
func (s *serverSet) isBestLeft(l *conn) bool {
	return l.role() == wire.Availability_STALE && !s.current.since.IsZero() && compareStale(l.availability, s.bestStale().availability) == 0
}

// compareStale orders stale servers by their journals, and then by the generations that they
// can fall back on, newest first, as a read tries them. One that came back on an empty disk has
// fewer, and one that was away for longer than its neighbour has older ones.
func compareStale(a, b *wire.Availability) int {
	return cmp.Or(a.Position.Compare(b.Position), slices.Compare(a.Checkpoints, b.Checkpoints))
}

// frozenAfter is a gap that a client with a call in flight leaves only if it is not running.
const frozenAfter = time.Second

// mayHaveFlagged reports whether anyone may have settled for flagged reads while a call
// was in flight. A client that was frozen for some of that time cannot tell.
func (s *serverSet) mayHaveFlagged(started, now time.Time) bool {
	return !s.flagged.Before(started) || s.thawed.Sub(started) > frozenAfter && now.Sub(started) > staleAfter
}

// settlesForStale reports, while no server is current, whether reads have done with waiting for one.
func (s *serverSet) settlesForStale(now time.Time) bool {
	return s.current.overdue(now) || s.leftOut(now)
}

// leftOut reports whether the grid has gone on without every server in reach,
// so that there is no failover to wait for.
func (s *serverSet) leftOut(now time.Time) (some bool) {
	if now.Before(s.current.grace) {
		return false
	}
	for _, l := range s.conns {
		switch {
		case l.live() && l.availability.LeftOut:
			some = some || l.role() == wire.Availability_STALE
		case !l.silent():
			return false
		}
	}
	return some
}

// rejection returns the servers' refusal of the credential or of this build, if no
// server is left that might accept it.
func (s *serverSet) rejection() (err error) {
	for _, l := range s.conns {
		if !l.silent() {
			return nil
		}
		if errors.Is(l.err, wire.Unauthorized) || errors.Is(l.err, transport.ErrIncompatible) {
			err = l.err
		}
	}
	return err
}

// lapse returns an error like an outage's if the credential has expired, and has been refused a renewal since a time.
func (s *serverSet) lapse(as wire.Kind, since time.Time) error {
	if g, ok := s.conns[0].server.(*grpcServer); ok {
		if why := g.dialer.Cred.Lapse(since); why != nil {
			return wire.Lapse{As: as, Why: why}
		}
	}
	return nil
}

// describe says what each server is doing, for an error message.
func (s *serverSet) describe() string {
	states := make([]string, len(s.conns))
	for i, l := range s.conns {
		var state string
		switch {
		case errors.Is(l.err, transport.ErrIncompatible):
			state = "runs an incompatible build"
		case transport.IsBusy(l.err), !l.live() && time.Since(l.pulse.Crowded(transport.Running)) < noticeLasts:
			state = "is too busy to take more clients"
		case l.err != nil:
			state = "is out of reach"
		case !l.live():
			state = "does not answer"
		case l.availability.Writable:
			state = "has only just come within reach"
		case l.diskHung() > 0:
			state = "has a disk that does not answer"
		case l.role() == wire.Availability_PRIMARY:
			state = "has too few servers in sync"
		case l.role() == wire.Availability_NONE:
			state = "is being restored"
		default:
			state = "does not hold the lease"
		}
		states[i] = fmt.Sprintf("%s %s", l.name, state)
	}
	return strings.Join(states, ", ")
}

// outage tracks how long no server has offered some service.
type outage struct {
	limit      time.Duration // for how long callers wait for a failover
	backdating time.Duration // the most of it that can pass unnoticed
	announced  bool          // a server says that it has stopped only a lease after the fault
	last       *conn         // the server that offered it most recently
	since      time.Time     // zero while one does
	noticed    time.Time     // when since was set
	earliest   time.Time     // that the fault can have struck
	grace      time.Time     // until when callers wait, even beyond the limit
}

// note records which server offers the service now, if any.
func (o *outage) note(l *conn, now time.Time) {
	switch {
	case l != nil:
		o.last, o.since = l, time.Time{}
	case o.since.IsZero() && o.announced && o.last.live():
		o.since, o.noticed = now.Add(-o.backdating), now
		o.earliest = o.since
	case o.since.IsZero():
		// An idle client, or one that was itself suspended, may have heard from the
		// server long before the fault. It still gives the failover most of the limit.
		o.since, o.noticed = later(o.last.heard, now.Add(-o.backdating)), now
		o.earliest = o.last.heard
	}
}

// overdue reports whether the outage has outlasted any failover.
func (o *outage) overdue(now time.Time) bool {
	return !o.since.IsZero() && now.Sub(o.since) >= o.limit && !now.Before(o.grace)
}

// prolonged reports whether the outage has outlasted most failovers, but callers still wait.
func (o *outage) prolonged(now time.Time) bool {
	return !o.since.IsZero() && now.Sub(o.since) >= probationAfter && !o.overdue(now)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
