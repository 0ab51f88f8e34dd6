package replication

import (
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A disk that hangs must cost a short pause, and disks that are all busy must cost
// no failover. At first the two look alike: one server has not synced a record, and
// the writers are waiting for it. So the primary then numbers empty records. If the
// others keep syncing those promptly, the fault is that one server's.
//
// Every limit here runs from a server's last progress. One that is advancing, however
// far behind, is waited for.
const (
	// stall is how long a server that still answers may take to sync a record
	// which another has synced.
	stall = 8 * time.Second
	// starve takes its place for a follower that has synced all that has reached it. Its
	// voter answers, so the link is more likely to be full than to have lost the journal alone.
	starve = 30 * time.Second
	// hang takes stall's place for a server that is slow alone, and that its site can spare.
	hang = membership.Lease
	// prompt is how soon a server that is not slow syncs a record.
	prompt = 500 * time.Millisecond
	// calm is how long after several servers were slow together none is dropped for being slow alone.
	calm = 5 * time.Second
	// letGo is how long a successor waits before it drops a primary whose disk hung.
	letGo = 300 * time.Millisecond

	// stuckAlone is how long a sole site's commits may stand still before it says that it takes
	// no changes. Clients wait 5 s more, and so refuse them within 10 s of the fault.
	stuckAlone = 3500 * time.Millisecond
	// stuck takes its place with two sites, which must first have the time to drop a server.
	stuck = 2 * stall
)

// diskWatch is what a primary knows of slow disks.
type diskWatch struct {
	laggard   membership.Set // the one server that is slow alone, if any; see journal/128-the-last-failing-seeds.md
	busyUntil time.Duration  // until then the laggard's disk is not taken to hang; see calm
	// frozenUntil is stall after all the disks last stood still together. The first to move
	// again must not find the others too slow for the time that it lost itself.
	frozenUntil time.Duration
	// suspectUntil is calm after each follower's probe last found its disk slow.
	suspectUntil [membership.Witness]time.Duration

	synced    [membership.Witness]advance // of each server's disk
	committed advance
}

// An advance is how far something had got in the journal at the last look, and when that last rose.
type advance struct {
	seq uint64
	at  time.Duration
}

func (a *advance) note(now time.Duration, seq uint64) {
	if seq > a.seq {
		a.seq, a.at = seq, now
	}
}

// stoodStill returns for how long a server has had a record to sync, and has synced none.
func (p *primary) stoodStill(now time.Duration, member membership.ID) time.Duration {
	return min(p.waited(now, p.syncedAt(member)), now-p.synced[member].at)
}

// starved reports whether a follower has synced all that has reached it, and more is on its way.
func (p *primary) starved(member membership.ID) bool {
	if member == p.ID {
		return false
	}
	f := p.peers[member]
	reached := max(f.lastAck.GetLast().GetSeq(), p.voter.Gossip(member).GetJournal().GetLast().GetSeq())
	return f.inFlight > 0 && reached <= f.synced && f.lastAck.GetMalformed() == 0 && !f.lastAck.GetDiskStalled()
}

func (p *primary) syncedAt(member membership.ID) uint64 {
	if member == p.ID {
		return p.journal.Synced()
	}
	return p.peers[member].synced
}

// watchDisks finds the laggard, and keeps the other disks at work to be sure of it.
func (p *primary) watchDisks(now time.Duration) {
	for member := range membership.Servers.All() {
		p.synced[member].note(now, p.syncedAt(member))
	}
	p.committed.note(now, p.journal.Committed())
	p.laggard = 0
	if p.phase != serving {
		return
	}
	p.tryStalledDisks(now)
	var slow, frozen membership.Set
	var member membership.ID
	for s := range p.waitFor.All() {
		if p.waited(now, p.syncedAt(s)) > prompt {
			slow, member = slow.With(s), s
		}
		if p.stoodStill(now, s) > stall/2 {
			frozen = frozen.With(s)
		}
	}
	if frozen == p.waitFor {
		p.frozenUntil = now + stall
	}
	if slow.Count() > 1 {
		p.busyUntil = now + calm
	}
	if slow.Count() != 1 || p.waitFor.Count() < 3 || !p.staysAt(member.Neighbour()) {
		return
	}
	if f := p.peers[member]; member != p.ID && f.lastAck.GetLast().GetSeq() <= f.synced {
		return // the record has not reached it, so this is no news of its disk
	}
	p.laggard = slow
	if now >= p.busyUntil && !p.drafting && p.waited(now, p.lastSeq()-1) >= membership.Beat && p.stoodStill(now, member) < stall {
		p.number(now, nil, &wire.Touched{Boot: p.Boot})
		p.stream(now)
	}
}

// tryStalledDisks gives an idle grid a record to sync when some server suspects its own
// disk. If that does hang, it is then found out as above, and not at a writer's expense.
func (p *primary) tryStalledDisks(now time.Duration) {
	stalled := p.journal.DiskStalled()
	for member := range p.waitFor.Without(p.ID).All() {
		if p.peers[member].lastAck.GetDiskStalled() {
			stalled, p.suspectUntil[member] = true, now+calm
		}
	}
	if stalled && len(p.window) == 0 && !p.drafting && now >= p.nextBeat {
		p.number(now, nil, &wire.Touched{Boot: p.Boot})
		p.stream(now)
	}
}

// hangs reports whether a server's disk alone has held up commits for too long.
func (p *primary) hangs(now time.Duration, member membership.ID) bool {
	return p.laggard.Has(member) && now >= p.busyUntil && p.stoodStill(now, member) > hang
}

// tooSlow reports whether a server has used up the time that any has to sync a record.
func (p *primary) tooSlow(now time.Duration, member membership.ID) bool {
	limit := stall
	if p.starved(member) {
		limit = starve
	}
	return p.stoodStill(now, member) > limit && now >= p.frozenUntil
}

// draftWaited returns how long the next record has been in the making, if the disk may be
// to blame. A change that hangs in a read numbers nothing, so no record shows that wait.
func (p *primary) draftWaited(now time.Duration) time.Duration {
	if !p.drafting || !p.journal.DiskStalled() {
		return 0
	}
	return now - p.draftedAt
}

// ownDiskStalls reports whether others would do better. Two are enough to go on with, so
// another disk may hang with this one, as when neighbours share an array.
func (p *primary) ownDiskStalls(now time.Duration) bool {
	own, others := p.journal.Synced(), p.waitFor.Without(p.ID)
	var ahead, unsuspected membership.Set
	for member := range others.All() {
		if p.peers[member].synced > own {
			ahead = ahead.With(member)
		}
		if now >= p.suspectUntil[member] {
			unsuspected = unsuspected.With(member)
		}
	}
	if ahead.Count() >= min(2, others.Count()) && p.tooSlow(now, p.ID) || ahead == others && p.hangs(now, p.ID) {
		return true
	}
	limit := stall
	if unsuspected == others && p.staysAt(p.ID.Neighbour()) {
		limit = hang
	}
	return unsuspected.Count() >= 2 && p.draftWaited(now) > limit
}

// yieldIfStalled resigns if this server's disk is holding up commits.
func (p *primary) yieldIfStalled(now time.Duration) {
	if p.phase != serving && p.phase != opening || !p.ownDiskStalls(now) {
		return
	}
	p.Log.Warn("this server's disk is holding up commits")
	if p.journal.Synced() == p.lastSeq() {
		p.number(now, nil, &wire.Touched{Boot: p.Boot}) // for stillHung to go by
	}
	p.candidacy.restUntil = now + 2*stall
	p.candidacy.hungOn = p.journal.Synced() + 1
	p.resign(now, 0)
}

// isStuck reports whether commits have stood still for longer than any drop or failover
// could explain. Too many disks hang, and clients should not go on waiting for them.
func (p *primary) isStuck(now time.Duration) bool {
	still := max(min(p.waited(now, p.journal.Committed()), now-p.committed.at), p.draftWaited(now))
	if still <= stuckAlone {
		return false
	}
	if p.waitFor.Sites() != wire.BothSites || !p.writable(now) {
		return true // there is no drop to wait for
	}
	for member := range (p.waitFor & membership.AtSite(1-p.ID.Site())).All() {
		if p.starved(member) && p.syncedAt(member) <= p.journal.Committed() && p.journal.Synced() > p.journal.Committed() {
			return still > starve+stall // it is the link that commits are waiting for
		}
	}
	return still > stuck
}

// stillHung reports whether the record that made this server resign is not synced yet.
// It says so as it resigns, since it may never finish writing the next membership.
func (r *Replica) stillHung() bool {
	return r.journal.Synced() < min(r.candidacy.hungOn, r.lastSeq())
}

// resignedHung reports whether a follower has said that its disk hangs. The successor
// then need not wait to find out for itself.
func (p *primary) resignedHung(now time.Duration, f *follower) bool {
	return now-f.since > letGo && p.voter.Gossip(f.member).GetJournal().GetHung()
}

// hangsOpening reports whether a follower has saved neither the epoch's membership nor its first
// record, long after the primary did. Until that is committed no more records can try the disks.
func (p *primary) hangsOpening(now time.Duration, f *follower) bool {
	return p.phase == opening && p.voter.Gossip(f.member).GetSaving() && !p.starved(f.member) &&
		p.journal.Synced() >= p.first && min(p.stoodStill(now, f.member), now-p.synced[p.ID].at) > hang
}

// A server whose disk is nearly full steps aside if the grid can spare it, and nobody
// notices. If it cannot be spared it stays, and changes that take space are refused. A full
// disk thus never costs a site, and files can always be deleted.

func (p *primary) isFull(member membership.ID) bool {
	if member == p.ID {
		return p.journal.NearlyFull()
	}
	return p.peers[member].lastAck.GetNearlyFull()
}

// sound reports whether a server is in sync, and gives no reason but space to think
// that it will not stay so.
func (p *primary) sound(now time.Duration, member membership.ID) bool {
	if !p.staysAt(member) || p.excluded(member) {
		return false
	}
	f := p.peers[member]
	return member == p.ID || f.lastAck != nil && f.transition != leaving && p.obstruction(now, f) == ""
}

func (p *primary) sparedAsFull(now time.Duration, member membership.ID) bool {
	return p.isFull(member) && !p.isFull(member.Neighbour()) && p.canSpare(now, member)
}

// canSpare reports whether both sites would be in sync without a server. The primary
// also needs its standby to be willing to take over.
func (p *primary) canSpare(now time.Duration, member membership.ID) bool {
	neighbour := member.Neighbour()
	if !p.sound(now, neighbour) {
		return false
	}
	if member == p.ID && !p.voter.Gossip(neighbour).GetJournal().GetWilling() {
		return false
	}
	for far := range membership.AtSite(1 - member.Site()).All() {
		if p.sound(now, far) {
			return true
		}
	}
	return false
}

// full reports whether a server that must stay is running out of disk. One that has been
// dropped is awaited a little longer, but only for its read lease.
func (p *primary) full(now time.Duration) bool {
	for member := range membership.InSync(p.Membership()).All() {
		if p.isFull(member) && !p.sparedAsFull(now, member) {
			return true
		}
	}
	return p.farSiteLacksOnlyRoom()
}

// farSiteLacksOnlyRoom reports whether the other site is out though it is there, and neither of its servers has
// room. That is no outage, so saves do not go on without it unless an operator orders that.
func (p *primary) farSiteLacksOnlyRoom() bool {
	far := 1 - p.ID.Site()
	if p.OutOfRoom == nil || p.waitFor.Sites().Has(far) {
		return false
	}
	for member := range membership.AtSite(far).All() {
		if !p.OutOfRoom(member) || p.excluded(member) {
			return false
		}
	}
	return p.host.HasStore(far)
}

// yieldIfFull hands over to the standby, which will then drop this server.
func (p *primary) yieldIfFull(now time.Duration) {
	if p.phase == serving && p.sparedAsFull(now, p.ID) {
		p.Log.Warn("handing over, as this server's disk is full")
		p.resign(now, membership.Set(0).With(p.ID.Neighbour()))
	}
}
