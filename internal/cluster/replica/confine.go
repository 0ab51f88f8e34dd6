package replica

import (
	"time"

	"github.com/twinfs/twinfs/internal/cluster/roster"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An operator may confine the grid to one site, as when the other has metadata servers
// but no stores. The order is kept in the roster, so that it outlasts a failover. The
// other site is then dropped as a faulty one would be, and so only with the witness.
// It is let back in for as long as the chosen site cannot take changes without it.

// Confine asks for saves to need only the given site, or with zero, both again.
func (r *Replica) Confine(now time.Duration, only wire.Sites) error {
	p := r.primary
	switch {
	case p == nil || p.phase != serving:
		return wire.WrongServer
	case only >= wire.BothSites:
		return wire.Errorf(wire.Invalid, "%d names no single site", only)
	case only != 0 && !p.canDoAlone(now, only):
		return wire.Errorf(wire.Invalid, "a site can go on alone only with both its metadata servers in sync, and the witness")
	}
	p.confineTo = &only
	p.review(now)
	return nil
}

// proposeConfinement puts an operator's order in the roster.
func (p *primary) proposeConfinement(now time.Duration) {
	reason := "an operator asked for one site only"
	if *p.confineTo == 0 {
		reason = "an operator asked for both sites again"
	}
	p.voter.Propose(now, p.amend(p.Roster(), reason, func(next *wire.Roster) { next.OnlySite = uint32(*p.confineTo) }))
}

func (p *primary) canDoAlone(now time.Duration, only wire.Sites) bool {
	for seat := range roster.Servers.All() {
		if only.Has(seat.Site()) && (!p.staysAt(seat) || seat != p.Seat && p.ailment(now, p.peers[seat]) != "") {
			return false
		}
	}
	return p.voter.Heard(now, roster.Witness)
}

// excluded reports whether the operator wants a seat's site left out.
func (p *primary) excluded(seat roster.Seat) bool {
	only := wire.Sites(p.Roster().OnlySite)
	return only != 0 && !only.Has(seat.Site())
}

// dispensable reports whether that can be done now. The witness must have taken note:
// the site that is to go is alive, and could make up a majority without it.
func (p *primary) dispensable(now time.Duration, seat roster.Seat) bool {
	return p.excluded(seat) && p.voter.Knows(roster.Witness) && p.canDoAlone(now, wire.Sites(p.Roster().OnlySite))
}

// yieldIfExcluded hands over to the site that the operator wants. A primary first serves
// for a while, so that work gets done even if that site never manages to take over.
func (p *primary) yieldIfExcluded(now time.Duration) {
	if p.phase == serving && p.dispensable(now, p.Seat) && now-p.since > roster.Lease {
		_ = p.Switchover(now, 1-p.Seat.Site()) // if nobody there is willing yet, the next review tries again
	}
}
