package roster

import "time"

// recover ends the recovery once the voter has learned, from peers who know
// that it has restarted, everything that it may have promised before.
func (v *Voter) recover(now time.Duration) {
	var told, blank Seats
	forced := v.forcing
	for seat := range everyone.Without(v.Seat).All() {
		g := v.peers[seat].gossip
		if !v.Heard(now, seat) || g.Boots[v.Seat] != v.Boot {
			continue
		}
		if g.LastEntry.Compare(v.log.last()) > 0 {
			return // its log is on the way
		}
		told = told.With(seat)
		if g.Blank {
			blank = blank.With(seat)
		}
		forced = forced || g.Forcing
	}
	if !v.enough(told, blank) && !(forced && told.Count() >= majority-1) {
		return
	}
	// It may have voted in this term, and cannot know for whom.
	v.log.vote = raftID(v.Seat)
	v.raft, v.recovering, v.blank = nil, false, false
	if v.Latest().Epoch == 0 {
		v.promise.until = 0 // there has never been a primary to promise anything to
	}
	v.save()
	v.tellAll()
	v.Log.Info("caught up with the roster", "epoch", v.Committed().Epoch, "version", v.Committed().Version)
}

// enough reports whether every commit that this voter took part in must be known
// to one of those who have told it their state.
func (v *Voter) enough(told, blank Seats) bool {
	// A commit is on two other voters, so on one of any three. If all four have
	// answered, there is nobody left to ask.
	if (told&^blank).Count() >= majority || told.With(v.Seat) == everyone {
		return true
	}
	// A site that is on record as the only one in sync, with no rejoin under way,
	// needs only itself and the witness.
	trio := home(v.Committed())
	for _, e := range v.log.tail {
		if e.Roster != nil && home(e.Roster) != trio {
			return false
		}
	}
	if v.blank {
		blank = blank.With(v.Seat)
	}
	return trio.Has(v.Seat) && told.With(v.Seat)&trio == trio && (blank&trio).Count() <= 1
}

// forcedTerms is how far a forced promotion moves the term on, so that its
// entries prevail over any that only the lost voters know of.
const forcedTerms = 1 << 20

// Force sets aside, for this voter and those who hear it, the guards against old
// disks, so that an operator can promote a site that may be stale. A majority
// must still agree, and any lease must still run out.
func (v *Voter) Force(on bool) {
	if on && !v.forcing {
		v.log.raiseTerm(v.log.term + forcedTerms)
		v.raft = nil
		if !v.recovering {
			v.save()
		}
	}
	v.forcing = on
	v.tellAll()
}
