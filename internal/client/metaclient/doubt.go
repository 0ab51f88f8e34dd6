package metaclient

import (
	"errors"
	"fmt"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// errShown marks the refusal of a change whose earlier attempt may have been in a journal that flagged
// reads were answered from. The grid's history lacks that attempt, so the change can be tried again. But
// its caller must not be told that nothing happened. See journal/bugs/X535-a-refused-change-was-seen.md.
var errShown = errors.New("a site that was cut off may have shown an earlier attempt")

// markIfShown is for a change that a primary has refused. Within one epoch no record is cut,
// and no flagged read shows a lock.
func (d *dispatcher) markIfShown(c *Call, primary *conn, refusal error, now time.Time) error {
	s, epoch := &d.servers, primary.availability.GetEpoch()
	if refusal == nil || !c.mayHaveHappened() || c.req.GetSetLock() != nil || epoch == c.epoch || !s.mayHaveFlagged(c.started, now) {
		return refusal
	}
	// The very next primary keeps all of its journal. Had the attempt been there, it would have given its outcome.
	if epoch == c.epoch+1 && primary.lacked.Before(c.started) && !s.sleptThrough(c.started, now) {
		return refusal
	}
	return fmt.Errorf("%w; %w", refusal, errShown)
}

// mayHaveFlagged reports whether anyone may have settled for flagged reads while a call was in flight.
func (s *serverSet) mayHaveFlagged(started, now time.Time) bool {
	return !s.flagged.Before(started) || s.sleptThrough(started, now)
}

// frozenAfter is a gap that a client with a call in flight leaves only if it is not running.
const frozenAfter = time.Second

// sleptThrough reports whether the client was frozen during a long call, and so cannot tell what was shown.
func (s *serverSet) sleptThrough(started, now time.Time) bool {
	return s.thawed.Sub(started) > frozenAfter && now.Sub(started) > staleAfter
}

// noteFlagged records that reads may be flagged now.
func (s *serverSet) noteFlagged(now time.Time) {
	s.flagged = now
	for _, l := range s.conns {
		if !s.hasAllThatShows(l, now) {
			l.lacked = now
		}
	}
}

// hasAllThatShows reports whether no running server has a record that l lacks. It goes by that only when a site's
// worth of them have stopped. See journal/bugs/X1166-a-slow-failover-hides-a-true-refusal.md.
func (s *serverSet) hasAllThatShows(l *conn, now time.Time) bool {
	stopped := 0
	for _, other := range s.conns {
		switch {
		case other.stopped(now):
			stopped++
		case !l.hasRecordsOf(other):
			return false
		}
	}
	return stopped >= len(s.conns)/2
}

// hasRecordsOf reports whether a server's journal has all that its neighbour's has, as they last said.
func (l *conn) hasRecordsOf(neighbour *conn) bool {
	if !l.live() || !neighbour.live() {
		return false
	}
	mine, theirs := l.availability.Position, neighbour.availability.Position
	switch {
	case l.role() == wire.Availability_PRIMARY:
		return true // it serves only once both journals have its epoch's first record
	case neighbour.availability.Primary == l.name && neighbour.availability.Epoch == theirs.GetEpoch():
		return true // the neighbour's last record came from it, and only its own word is late
	case mine.GetEpoch() > theirs.GetEpoch():
		return mine.GetSeq() > theirs.GetSeq() // it has been elected, and that record is its last
	}
	return mine.Compare(theirs) >= 0
}

// A Doubt follows one change through the requests that are made for it. The zero Doubt is ready for use.
type Doubt struct{ shown bool }

// Note takes the error of each request.
func (d *Doubt) Note(err error) { d.shown = d.shown || errors.Is(err, errShown) }

// Outcome returns what to report of a change that is not to be tried again.
func (d *Doubt) Outcome(err error) error {
	if err == nil || !d.shown || errors.Is(err, wire.Unknown) {
		return err
	}
	return wire.Errorf(wire.Unknown, "a change in flight may have been seen at a cut-off site, and was then refused: %v", err)
}

// handOver is Outcome, unless the caller will amend its save and keep a Doubt of its own.
func (d *Doubt) handOver(req *wire.Request, err error) error {
	if err != nil && d.shown && req.Session != 0 && wire.SaveIn(req) != nil {
		switch wire.KindOf(err) {
		case wire.NeedsCopy, wire.NeedsRepair, wire.LocksExpired, wire.SessionExpired:
			return fmt.Errorf("%w; %w", err, errShown)
		}
	}
	return d.Outcome(err)
}
