package replication

import (
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An operator may confine the grid to one site, as when the other has metadata servers
// but no stores. The order is kept in the membership, so that it outlasts a failover. The
// other site is then dropped as a faulty one would be, and so only with the witness.
// It is let back in for as long as the chosen site cannot take changes without it.

// ForceSingleSite asks for saves to need only the given site, or with zero, both again.
func (r *Replica) ForceSingleSite(now time.Duration, only wire.Sites) error {
	p := r.primary
	switch {
	case p == nil || p.phase != serving:
		return wire.WrongServer
	case only >= wire.BothSites:
		return wire.Errorf(wire.Invalid, "%d names no single site", only)
	case only != 0 && !p.canDoAlone(now, only):
		return wire.Errorf(wire.Invalid, "a site can go on alone only with both its metadata servers in sync, and the witness")
	}
	p.onlySite = &only
	p.review(now)
	return nil
}

// proposeOnlySite puts an operator's order in the membership.
func (p *primary) proposeOnlySite(now time.Duration) {
	reason := "an operator asked for one site only"
	if *p.onlySite == 0 {
		reason = "an operator asked for both sites again"
	}
	p.voter.Propose(now, p.amend(p.Membership(), reason, func(next *wire.Membership) { next.OnlySite = uint32(*p.onlySite) }))
}

func (p *primary) canDoAlone(now time.Duration, only wire.Sites) bool {
	for member := range membership.Servers.All() {
		if only.Has(member.Site()) && (!p.staysAt(member) || member != p.ID && p.obstruction(now, p.peers[member]) != "") {
			return false
		}
	}
	return p.voter.Heard(now, membership.Witness)
}

// excluded reports whether the operator wants a member's site left out.
func (p *primary) excluded(member membership.ID) bool {
	only := wire.Sites(p.Membership().OnlySite)
	return only != 0 && !only.Has(member.Site())
}

// dispensable reports whether that can be done now. The witness must have taken note:
// the site that is to go is alive, and could make up a majority without it.
func (p *primary) dispensable(now time.Duration, member membership.ID) bool {
	return p.excluded(member) && p.voter.Knows(membership.Witness) && p.canDoAlone(now, wire.Sites(p.Membership().OnlySite))
}

// yieldIfExcluded hands over to the site that the operator wants. A primary first serves
// for a while, so that work gets done even if that site never manages to take over.
func (p *primary) yieldIfExcluded(now time.Duration) {
	if p.phase == serving && p.dispensable(now, p.ID) && now-p.since > membership.Lease {
		_ = p.Switchover(now, 1-p.ID.Site()) // if nobody there is willing yet, the next review tries again
	}
}
