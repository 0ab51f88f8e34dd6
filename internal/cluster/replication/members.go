package replication

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// rest is how long a dropped server stays out, so that one on a flapping path
// cannot hold up saves all the time.
const rest = time.Second

// A transition is a follower's way into or out of the membership. The primary waits for it
// throughout, so the servers that commits wait for always include those that are listed.
//
//	        mayJoin             the join is committed
//	steady, ───────▶ joining ───────────────────────▶ steady,
//	  out   ◀───────────┘ a fault                     listed
//	   ▲                                      a fault │    ▲ the drop was
//	   │     the drop is recorded,                    ▼    │ not committed
//	   └──── and its read lease is over ───────────── leaving
type transition int

const (
	steady  transition = iota // it is both listed and awaited, or neither
	joining                   // it is awaited, and will be proposed once it has every commit
	leaving                   // its drop has been proposed, and it gets no more read leases
)

// syncState is a follower's place in the membership. It outlasts the follower's restarts.
type syncState struct {
	transition transition
	joinAt     uint64        // if it is joining, the last record that was numbered without it
	joinBegan  time.Duration // likewise, when commits began to wait for it
	restUntil  time.Duration // it may not join before this
	leftAt     uint64        // nor before it has synced this, the last record when it was dropped
}

// fault says why a follower should be dropped, or is empty if it should not.
func (p *primary) fault(now time.Duration, f *follower) string {
	if p.dispensable(now, f.member) && !p.excluded(p.ID) {
		if p.Membership().OnlySite == 0 {
			return "has no store at its site"
		}
		return "is left out by an operator's order"
	}
	if p.sparedAsFull(now, f.member) {
		return cmp.Or(p.obstruction(now, f), "has a full disk")
	}
	if p.sparedAsLimping(now, f.member) {
		return cmp.Or(p.obstruction(now, f), "is far slower than the others")
	}
	return p.obstruction(now, f)
}

// obstruction says why a follower is holding up commits, or is empty if it is not.
func (p *primary) obstruction(now time.Duration, f *follower) string {
	switch {
	case !p.voter.Heard(now, f.member):
		return "fell silent"
	case f.revoked && p.phase != resigning && p.staysAt(f.member.Neighbour()):
		return "is shutting down"
	case f.lacks:
		return "came back with an old or empty disk"
	case f.progress != replicating && now-f.since > membership.Lease:
		return "is not taking the journal"
	case p.hangs(now, f.member) || p.hangsOpening(now, f) || p.resignedHung(now, f) && p.staysAt(f.member.Neighbour()):
		return "has a disk that hangs"
	case f.synced < p.journal.Synced() && p.tooSlow(now, f.member) && now-f.since > stall:
		return "is too slow"
	}
	return ""
}

// noticeFreeze keeps a primary from blaming its own silence on the followers. After a freeze that
// is a little shorter than its lease, the near voters' grants still hold, but the far site was last
// heard too long ago. See journal/128-the-last-failing-seeds.md.
func (p *primary) noticeFreeze(now time.Duration) {
	if frozen := now - p.reviewedAt; frozen > membership.Lease/4 {
		p.listenUntil = now + min(frozen, membership.Lease)
	}
	p.reviewedAt = now
}

// staysAt reports whether a server is in sync and means to remain. A site's last
// server is not dropped on its word alone, since the whole grid may be stopping.
func (p *primary) staysAt(member membership.ID) bool {
	return membership.InSync(p.Membership()).Has(member) && (member == p.ID || !p.peers[member].revoked)
}

// faulty returns the awaited followers that have a fault.
func (p *primary) faulty(now time.Duration) membership.Set {
	var members membership.Set
	for member := range p.waitFor.Without(p.ID).All() {
		if p.fault(now, p.peers[member]) != "" {
			members = members.With(member)
		}
	}
	return members
}

// mayShrinkTo reports whether the grid may go on with only these servers: on two
// machines at least, and at a single site only with the witness.
func (p *primary) mayShrinkTo(now time.Duration, members membership.Set) bool {
	twoMachines := members.Sites() == wire.BothSites || members.Count() >= 2 && !p.onOneMachine(members.Sites())
	return twoMachines && (members.Sites() == wire.BothSites || p.voter.Heard(now, membership.Witness))
}

func (p *primary) onOneMachine(site wire.Sites) bool {
	return p.OneMachine != nil && p.OneMachine()&site != 0
}

// reviewMembers moves followers into and out of the membership, one change at a time.
func (p *primary) reviewMembers(now time.Duration) {
	if p.phase == comparing || p.voter.Proposing() || p.alone() && !p.voter.HasWitness(now) {
		return
	}
	if latest := p.voter.Latest(); latest.Version != p.Membership().Version {
		p.voter.Propose(now, latest) // nothing may be assumed until it is decided
		return
	}
	inSync, faulty := membership.InSync(p.Membership()), p.faulty(now)
	for member := range p.others().All() {
		p.reviewTransition(now, p.peers[member], inSync.Has(member), faulty.Has(member))
	}
	if p.phase == resigning {
		return
	}
	// A drop comes first, since writers are waiting for it.
	if drop := faulty & inSync; drop != 0 && p.mayShrinkTo(now, inSync&^drop) && !p.limperIsReturning(now, drop) {
		// One that is frozen again and again must still get round to it.
		p.faultSince = cmp.Or(p.faultSince, now)
		losesASite := (inSync &^ drop).Sites() != inSync.Sites()
		if now >= min(p.listenUntil, p.faultSince+membership.Lease) && (!losesASite || p.couldRecordAlone(now)) {
			p.faultSince = 0
			p.proposeDrop(now, inSync, drop)
		}
		return
	}
	p.faultSince = 0
	if p.onlySite != nil && uint32(*p.onlySite) != p.Membership().OnlySite {
		p.proposeOnlySite(now)
		return
	}
	p.onlySite = nil
	if !p.reviewStores(now) {
		p.proposeJoin(now, inSync, faulty)
		p.reviewKeepers(now)
	}
}

// reviewTransition starts or stops waiting for a follower. No change of the membership is undecided.
func (p *primary) reviewTransition(now time.Duration, f *follower, listed, faulty bool) {
	switch awaited := p.waitFor.Has(f.member); {
	case listed:
		f.transition = steady
	case awaited && (f.transition != joining || faulty):
		// Unlisted, it cannot be promoted. Once its lease is over, it cannot answer reads either.
		if (f.transition == joining || p.isRecorded(now)) && now >= f.leaseEnd {
			p.waitFor = p.waitFor.Without(f.member)
			f.syncState = syncState{restUntil: now + rest, leftAt: p.lastSeq()}
		}
	case !awaited && p.mayJoin(now, f):
		p.waitFor = p.waitFor.With(f.member)
		f.syncState = syncState{transition: joining, joinAt: p.lastSeq(), joinBegan: now}
		// Under load it is always a round trip short of the newest commit. It can get level
		// only now that commits wait for it, so that is no fault. See journal/100-auditing-one-round-trip.md.
		f.lacks = false
		if p.drafting {
			f.joinAt++ // that record's saves are being checked against the sites as they were
		}
	}
}

// mayJoin reports whether commits should start to wait for a follower. From then on every
// writer goes at its pace, so it must cost them little.
func (p *primary) mayJoin(now time.Duration, f *follower) bool {
	switch {
	case p.phase == resigning:
		return false // the successor will decide
	case f.revoked || !p.voter.Heard(now, f.member) || p.sparedAsFull(now, f.member) || p.sparedAsLimping(now, f.member):
		return false // it would only have to be dropped again, with a pause for all
	case now < f.restUntil:
		return false // it was dropped a moment ago, and its path may be flapping
	case f.synced < f.leftAt:
		return false // its disk may still hang, and every writer would wait for it again
	case f.progress != replicating || f.synced < p.first:
		return false // its journal is not yet known to be of this epoch's history
	case f.next <= p.lastSeq() || f.inFlight >= flightBytes/2:
		return false // the next commit would wait for all of its backlog
	}
	return p.waitFor.Sites().Has(f.member.Site()) || p.wantsSiteOf(now, f.member)
}

// wantsSiteOf reports whether saves should start to need a site that is out.
func (p *primary) wantsSiteOf(now time.Duration, member membership.ID) bool {
	if p.excluded(member) {
		// The operator wants it left out, but not at the price of a read-only grid.
		return !p.mayShrinkTo(now, membership.InSync(p.Membership())&^p.faulty(now))
	}
	// A site without a store could not take its copy of any save. But if nothing
	// can be committed, no store can register either.
	return p.host.HasStore(member.Site()) || !p.writable(now)
}

func (p *primary) proposeDrop(now time.Duration, inSync, faulty membership.Set) {
	var reasons []string
	for member := range faulty.All() {
		p.peers[member].transition = leaving
		reasons = append(reasons, p.Names[member]+" "+p.fault(now, p.peers[member]))
	}
	p.proposeInSync(now, inSync&^faulty, strings.Join(reasons, ", and "))
}

func (p *primary) proposeJoin(now time.Duration, inSync, faulty membership.Set) {
	var ready membership.Set
	var names []string
	for member := range (p.waitFor &^ inSync &^ faulty).All() {
		if p.mayList(now, p.peers[member], faulty&inSync != 0) {
			ready = ready.With(member)
			names = append(names, p.Names[member])
		}
	}
	if rejoin := (inSync | ready).Sites() != inSync.Sites(); ready != 0 && (!rejoin || p.recordRejoining(now)) {
		p.proposeInSync(now, inSync|ready, strings.Join(names, " and ")+" caught up")
	}
}

// mayList reports whether a follower can be proposed as in sync. Stuck says that commits are
// waiting for a faulty server, which cannot be dropped until another takes its place.
func (p *primary) mayList(now time.Duration, f *follower, stuck bool) bool {
	commit := p.journal.Committed()
	switch {
	case f.transition != joining:
		return false // commits may have been made without it
	case !f.lastAck.GetWhole() || !p.couldSucceed(f.member):
		return false // it would be listed, and yet unable to take over
	case f.synced < max(commit, f.joinAt):
		return false // it lacks a record that has been, or may yet be, committed
	}
	// Saves that were numbered as single-site end before the mode changes, if they can.
	return commit >= f.joinAt && !p.awaitsNeighboursVote(now, f) || stuck
}

// awaitsNeighboursVote reports whether a joiner's site cannot take over yet, but soon may. That needs
// the votes of both its servers, and one that has restarted cannot get its own back once this site
// is gone. So the site counts as up only after that, unless it is slow to come.
func (p *primary) awaitsNeighboursVote(now time.Duration, f *follower) bool {
	neighbour := f.member.Neighbour()
	votes := p.voter.Heard(now, neighbour) && !p.voter.Gossip(neighbour).GetRecovering()
	bringsSiteBack := !membership.InSync(p.Membership()).Sites().Has(f.member.Site())
	return p.phase == serving && bringsSiteBack && !votes && now < f.joinBegan+membership.Lease
}

// couldSucceed reports whether a joiner knows that it is level. Were it listed
// sooner, its site would count as up and yet be unable to take over. A primary
// that is not serving yet can vouch for nobody, and may need the joiner to start.
func (p *primary) couldSucceed(member membership.ID) bool {
	return p.phase != serving || p.voter.Gossip(member).GetJournal().GetVouched()
}

func (p *primary) proposeInSync(now time.Duration, members membership.Set, reason string) {
	// The proposal may be committed before the primary hears of it.
	if !members.Has(p.ID) || members&^p.waitFor != 0 {
		invariant.Panicf("member %d is listing the servers %b as in sync, but waits for %b", p.ID, members, p.waitFor)
	}
	was, parted := membership.InSync(p.Membership()), p.Membership().Parted
	switch {
	case members.Sites().Count() < was.Sites().Count():
		reason, parted = fmt.Sprintf("%s: saves are single-site", reason), p.firstUnshared(was&membership.AtSite(1-p.ID.Site()))
	case members.Sites().Count() > was.Sites().Count():
		reason, parted = fmt.Sprintf("%s: saves are two-site again", reason), 0
	}
	p.voter.Propose(now, p.amend(p.Membership(), reason, func(next *wire.Membership) { next.InSync, next.Parted = uint32(members), parted }))
}

// firstUnshared returns the first record that some in-sync followers may all lack.
func (p *primary) firstUnshared(members membership.Set) uint64 {
	for member := range members.All() {
		if !p.peers[member].lacks {
			return p.journal.Committed() + 1
		}
	}
	return 1
}
