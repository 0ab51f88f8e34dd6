package membership

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// promise is a voter's share of a write lease. While it lasts, the voter takes no part in
// anyone else's election. It is not saved: a voter that starts assumes that it has made one.
type promise struct {
	to    ID            // nobody, for the one that is assumed
	epoch uint64        // of the primary that it is made to
	ask   int64         // when the primary asked, by its clock, from which the primary times it
	until time.Duration // by this voter's clock, from when the ask arrived, and so no sooner
}

// An ownLease is the primary's side of the lease.
type ownLease struct {
	epoch      uint64 // zero unless it wants the lease
	released   uint64 // the epoch whose lease it has given back, if any
	successors Set    // those whom it then asked to take over
}

// Hold starts asking for the lease of the committed membership, which must have been
// this very process's proposal: a restarted primary needs a new epoch.
func (v *Voter) Hold(now time.Duration) {
	if v.Recovering() || ID(v.Committed().Primary) != v.ID {
		invariant.Panicf("member %d is asking for member %d's lease, or has not caught up", v.ID, v.Committed().Primary)
	}
	v.ownLease = ownLease{epoch: v.Committed().Epoch}
	for member := range v.peers {
		v.peers[member].granted = 0
	}
	v.tellAll()
	v.advance(now)
}

// Release gives up the lease, so that nobody has to wait for it to run out. The
// caller must have stopped using it, and every lease under it must have ended.
func (v *Voter) Release(now time.Duration, successors Set) {
	v.ownLease = ownLease{released: v.ownLease.epoch, successors: successors}
	v.abandonProposal()
	if v.promise.to == v.ID {
		v.promise.until = 0
	}
	v.tellAll()
	v.advance(now)
}

// Lapse stops asking for the lease, and leaves it to run out.
func (v *Voter) Lapse() {
	v.ownLease = ownLease{}
	v.abandonProposal()
}

// abandonProposal also drops the messages that were waiting for the disk. Sent once this voter no longer
// asks for the lease, they would pass for a candidate's, and its successors would hold back for a whole Lease.
func (v *Voter) abandonProposal() {
	v.proposal = nil
	for member := range v.peers {
		v.peers[member].raft = nil
	}
}

// LeaseEnd returns when this voter's write lease ends: zero if it has none. The
// lease runs from when it was asked for, so no delay can stretch it.
func (v *Voter) LeaseEnd() time.Duration {
	if !v.backs(v.ID, v.ownLease.epoch) {
		return 0
	}
	var granted [Voters]time.Duration
	for member := range v.peers {
		granted[member] = v.peers[member].granted
	}
	slices.Sort(granted[:])
	if asked := granted[Voters-majority]; asked > 0 {
		return asked + Shorten(Lease)
	}
	return 0
}

// Promised reports whether this voter is bound to a primary.
func (v *Voter) Promised(now time.Duration) bool { return now < v.promise.until }

// Vacant reports whether a majority could elect a primary now.
func (v *Voter) Vacant(now time.Duration) bool {
	if !v.mayElect(v.ID) || v.Promised(now) || v.needsWitness() && !v.HasWitness(now) {
		return false
	}
	free := 1
	for member := range everyone.Without(v.ID).All() {
		if g := v.peers[member].gossip; v.Heard(now, member) && !g.Recovering && !g.Promised {
			free++
		}
	}
	return free >= majority
}

// Successors returns the members that the last primary asked to take over.
func (v *Voter) Successors() Set {
	latest := v.Latest()
	if v.ownLease.released == latest.Epoch {
		return v.ownLease.successors
	}
	for member := range Servers.All() {
		if g := v.peers[member].gossip; g != nil && g.Released == latest.Epoch {
			return Set(g.Successors)
		}
	}
	return 0
}

// backs reports whether this voter would grant member the lease for epoch. Once it
// has logged a later epoch, committed or not, it will not. Nor will it during a conflict:
// a primary would answer as if the other history had never been, and delete its contents.
func (v *Voter) backs(member ID, epoch uint64) bool {
	latest := v.Latest()
	return !v.Recovering() && epoch != 0 && latest.Epoch == epoch && ID(latest.Primary) == member && v.Conflict() == nil
}

func (v *Voter) stepLease(now time.Duration, from ID, g *wire.Gossip) {
	p := &v.peers[from]
	switch {
	case v.backs(from, g.Asks):
		v.promise = promise{to: from, epoch: g.Asks, ask: g.Sent, until: now + Lease}
		v.proposal, v.deferUntil = nil, 0
		p.due = true
	case v.backs(from, g.Released) && v.Promised(now):
		v.promise.until = 0
		v.tellAll()
	}
	if asked := time.Duration(g.GrantedAsk); g.Grants != 0 && g.Grants == v.ownLease.epoch && asked <= now {
		p.granted = max(p.granted, asked)
	}
}

// renewOwnPromise counts the primary as one of its own backers.
func (v *Voter) renewOwnPromise(now time.Duration) {
	if v.backs(v.ID, v.ownLease.epoch) {
		v.promise = promise{to: v.ID, epoch: v.ownLease.epoch, until: now + Lease}
		v.peers[v.ID].granted = now
	}
}

// heeds reports whether this voter may take part in what member proposes: only if
// it is bound to nobody, or member is the primary and acts as such.
func (v *Voter) heeds(now time.Duration, member ID, asks uint64) bool {
	return v.mayElect(member) && (!v.Promised(now) || v.backs(member, asks))
}
