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
//
// The primary does the same by itself for a site whose stores are all dead, until one is back.

// ForceSingleSite asks for saves to need only the given site, or with zero, both again.
func (r *Replica) ForceSingleSite(now time.Duration, only wire.Sites) error {
	p := r.primary
	switch {
	case p == nil || p.phase != serving:
		return wire.WrongServer
	case only >= wire.BothSites:
		return wire.Errorf(wire.Invalid, "%d names no single site", only)
	case only != 0 && !p.canDoAlone(now, only):
		return wire.Errorf(wire.Invalid, "a site can go on alone only with both its metadata servers in sync, on two machines, and the witness")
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
	return !p.onOneMachine(only) && p.voter.Heard(now, membership.Witness)
}

// storeless is the primary's finding that a site has no stores. It is acted on once the
// membership that tells of it is committed, so that the witness can be seen to be alive since.
type storeless struct {
	site    wire.Sites
	version uint64
}

// reviewStores reports whether it has proposed such a membership.
func (p *primary) reviewStores(now time.Duration) bool {
	site, current := p.host.Storeless(), p.Membership()
	if site == 0 || current.OnlySite != 0 {
		p.storeless = storeless{}
		return false
	}
	if p.storeless.site == site && current.Version >= p.storeless.version {
		return false
	}
	p.storeless = storeless{site, current.Version + 1}
	p.voter.Propose(now, p.amend(current, "all of a site's stores are dead or draining", func(*wire.Membership) {}))
	return true
}

// wantedSite returns the site that is to go on alone, or zero.
func (p *primary) wantedSite() wire.Sites {
	current := p.Membership()
	if current.OnlySite == 0 && p.storeless.site != 0 && current.Version >= p.storeless.version {
		return wire.BothSites &^ p.storeless.site
	}
	return wire.Sites(current.OnlySite)
}

// excluded reports whether a member's site is to be left out.
func (p *primary) excluded(member membership.ID) bool {
	only := p.wantedSite()
	return only != 0 && !only.Has(member.Site())
}

// dispensable reports whether that can be done now. The witness must have taken note:
// the site that is to go is alive, and could make up a majority without it.
func (p *primary) dispensable(now time.Duration, member membership.ID) bool {
	return p.excluded(member) && p.voter.Knows(membership.Witness) && p.canDoAlone(now, p.wantedSite())
}

// yieldIfExcluded hands over to the site that is wanted. A primary first serves
// for a while, so that work gets done even if that site never manages to take over.
func (p *primary) yieldIfExcluded(now time.Duration) {
	if p.phase == serving && p.dispensable(now, p.ID) && now-p.since > membership.Lease {
		_ = p.Switchover(now, 1-p.ID.Site()) // if nobody there is willing yet, the next review tries again
	}
}
