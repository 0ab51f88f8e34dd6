package replica

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/cluster/roster"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// rest is how long a dropped server stays out, so that one on a flapping path
// cannot hold up saves all the time.
const rest = time.Second

// A transition is a follower's way into or out of the roster. The primary waits for it
// throughout, so the servers that commits wait for always include those that are listed.
//
//	            mayJoin                     the join is committed
//	settled, ───────────────▶ joining ───────────────────────────▶ settled,
//	not awaited ◀─────────────── ┘ a fault                         listed
//	   ▲                                                            │   ▲
//	   │  the drop is committed, and its read lease is over a fault ▼   │ the drop was not committed
//	   └─────────────────────────────────────────────────────────── leaving
type transition int

const (
	settled transition = iota
	joining            // it is awaited, and will be proposed once it has every commit
	leaving            // its drop has been proposed, and it gets no more read leases
)

// membership is a follower's standing in the roster. It outlasts the follower's restarts.
type membership struct {
	transition transition
	joinAt     uint64        // if it is joining, the last record that was numbered without it
	restUntil  time.Duration // it may not join before this
}

// fault says why a follower should be dropped, or is empty if it should not.
func (p *primary) fault(now time.Duration, f *follower) string {
	if p.dispensable(now, f.seat) && !p.excluded(p.Seat) {
		return "is left out at an operator's wish"
	}
	if p.sparedAsFull(now, f.seat) {
		return cmp.Or(p.ailment(now, f), "has a full disk")
	}
	return p.ailment(now, f)
}

// ailment says why a follower is holding up commits, or is empty if it is not.
func (p *primary) ailment(now time.Duration, f *follower) string {
	switch {
	case !p.voter.Heard(now, f.seat):
		return "fell silent"
	case f.revoked && p.phase != resigning && p.staysAt(f.seat^1):
		return "is shutting down"
	case f.lacks:
		return "came back with an old or empty disk"
	case f.progress != replicating && now-f.since > roster.Lease:
		return "is not taking the journal"
	case p.hangs(now, f.seat) || p.resignedHung(now, f) && p.staysAt(f.seat^1):
		return "has a disk that hangs"
	case f.synced < p.journal.Synced() && p.waited(now, f.synced) > stall && now-f.since > stall:
		return "is too slow"
	}
	return ""
}

// staysAt reports whether a server is in sync and means to remain. A site's last
// server is not dropped on its word alone, since the whole grid may be stopping.
func (p *primary) staysAt(seat roster.Seat) bool {
	return roster.InSync(p.Roster()).Has(seat) && (seat == p.Seat || !p.peers[seat].revoked)
}

// faulty returns the awaited followers that have a fault.
func (p *primary) faulty(now time.Duration) roster.Seats {
	var seats roster.Seats
	for seat := range p.waitFor.Without(p.Seat).All() {
		if p.fault(now, p.peers[seat]) != "" {
			seats = seats.With(seat)
		}
	}
	return seats
}

// writable reports whether a change could be committed, at worst after a drop.
func (p *primary) writable(now time.Duration) bool {
	return p.phase == serving && now < p.voter.LeaseEnd() && p.mayShrinkTo(now, roster.InSync(p.Roster())&^p.faulty(now))
}

// mayShrinkTo reports whether the grid may go on with only these servers: on two
// machines at least, and at a single site only with the witness.
func (p *primary) mayShrinkTo(now time.Duration, seats roster.Seats) bool {
	return seats.Count() >= 2 && (seats.Sites() == roster.InSync(p.Roster()).Sites() || p.voter.Heard(now, roster.Witness))
}

// reviewMembers moves followers into and out of the roster, one change at a time.
func (p *primary) reviewMembers(now time.Duration) {
	if p.phase == comparing || p.voter.Proposing() {
		return
	}
	if latest := p.voter.Latest(); latest.Version != p.Roster().Version {
		p.voter.Propose(now, latest) // nothing may be assumed until it is decided
		return
	}
	inSync, faulty := roster.InSync(p.Roster()), p.faulty(now)
	for seat := range p.others().All() {
		p.reviewTransition(now, p.peers[seat], inSync.Has(seat), faulty.Has(seat))
	}
	if p.phase == resigning {
		return
	}
	// A drop comes first, since writers are waiting for it.
	if drop := faulty & inSync; drop != 0 && p.mayShrinkTo(now, inSync&^drop) {
		p.proposeDrop(now, inSync, drop)
		return
	}
	if p.confineTo != nil && uint32(*p.confineTo) != p.Roster().OnlySite {
		p.proposeConfinement(now)
		return
	}
	p.confineTo = nil
	p.proposeJoin(now, inSync, faulty)
}

// reviewTransition starts or stops waiting for a follower. No change of the roster is undecided.
func (p *primary) reviewTransition(now time.Duration, f *follower, listed, faulty bool) {
	switch awaited := p.waitFor.Has(f.seat); {
	case listed:
		f.transition = settled
	case awaited && (f.transition != joining || faulty):
		// Unlisted, it cannot be promoted. Once its lease is over, it cannot answer reads either.
		if now >= f.leaseEnd {
			p.waitFor = p.waitFor.Without(f.seat)
			f.membership = membership{restUntil: now + rest}
		}
	case !awaited && p.mayJoin(now, f):
		p.waitFor = p.waitFor.With(f.seat)
		f.membership = membership{transition: joining, joinAt: p.lastSeq()}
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
	case f.revoked || !p.voter.Heard(now, f.seat) || p.sparedAsFull(now, f.seat):
		return false // it would only have to be dropped again, with a pause for all
	case now < f.restUntil:
		return false // it was dropped a moment ago, and its path may be flapping
	case f.progress != replicating || f.synced < p.first:
		return false // its journal is not yet known to be of this epoch's history
	case f.next <= p.lastSeq() || f.inFlight >= flightBytes/2:
		return false // the next commit would wait for all of its backlog
	}
	return p.waitFor.Sites().Has(f.seat.Site()) || p.wantsSiteOf(now, f.seat)
}

// wantsSiteOf reports whether saves should start to need a site that is out.
func (p *primary) wantsSiteOf(now time.Duration, seat roster.Seat) bool {
	if p.excluded(seat) {
		// The operator wants it left out, but not at the price of a read-only grid.
		return !p.mayShrinkTo(now, roster.InSync(p.Roster())&^p.faulty(now))
	}
	// A site without a store could not take its copy of any save. But if nothing
	// can be committed, no store can register either.
	return p.host.HasStore(seat.Site()) || !p.writable(now)
}

func (p *primary) proposeDrop(now time.Duration, inSync, faulty roster.Seats) {
	var reasons []string
	for seat := range faulty.All() {
		p.peers[seat].transition = leaving
		reasons = append(reasons, p.Names[seat]+" "+p.fault(now, p.peers[seat]))
	}
	p.proposeInSync(now, inSync&^faulty, strings.Join(reasons, ", and "))
}

func (p *primary) proposeJoin(now time.Duration, inSync, faulty roster.Seats) {
	var ready roster.Seats
	var names []string
	for seat := range (p.waitFor &^ inSync &^ faulty).All() {
		if p.mayList(p.peers[seat], faulty&inSync != 0) {
			ready = ready.With(seat)
			names = append(names, p.Names[seat])
		}
	}
	if ready != 0 {
		p.proposeInSync(now, inSync|ready, strings.Join(names, " and ")+" caught up")
	}
}

// mayList reports whether a follower can be proposed as in sync. Stuck says that commits are
// waiting for a faulty server, which cannot be dropped until another takes its place.
func (p *primary) mayList(f *follower, stuck bool) bool {
	commit := p.journal.Committed()
	switch {
	case f.transition != joining:
		return false // commits may have been made without it
	case !f.lastAck.GetWhole() || !p.couldSucceed(f.seat):
		return false // it would be listed, and yet unable to take over
	case f.synced < max(commit, f.joinAt):
		return false // it lacks a record that has been, or may yet be, committed
	}
	// Saves that were numbered as single-site end before the mode changes, if they can.
	return commit >= f.joinAt || stuck
}

// couldSucceed reports whether a joiner knows that it is level. Were it listed
// sooner, its site would count as up and yet be unable to take over. A primary
// that is not serving yet can vouch for nobody, and may need the joiner to start.
func (p *primary) couldSucceed(seat roster.Seat) bool {
	return p.phase != serving || p.voter.Gossip(seat).GetJournal().GetVouched()
}

func (p *primary) proposeInSync(now time.Duration, seats roster.Seats, reason string) {
	// The proposal may be committed before the primary hears of it.
	if !seats.Has(p.Seat) || seats&^p.waitFor != 0 {
		invariant.Panicf("seat %d is listing the servers %b as in sync, but waits for %b", p.Seat, seats, p.waitFor)
	}
	was, parted := roster.InSync(p.Roster()), p.Roster().Parted
	switch {
	case seats.Sites().Count() < was.Sites().Count():
		reason, parted = fmt.Sprintf("%s: saves are single-site", reason), p.firstUnshared(was&roster.AtSite(1-p.Seat.Site()))
	case seats.Sites().Count() > was.Sites().Count():
		reason, parted = fmt.Sprintf("%s: saves are two-site again", reason), 0
	}
	p.voter.Propose(now, p.amend(p.Roster(), reason, func(next *wire.Roster) { next.InSync, next.Parted = uint32(seats), parted }))
}

// firstUnshared returns the first record that some in-sync followers may all lack.
func (p *primary) firstUnshared(seats roster.Seats) uint64 {
	for seat := range seats.All() {
		if !p.peers[seat].lacks {
			return p.journal.Committed() + 1
		}
	}
	return 1
}
