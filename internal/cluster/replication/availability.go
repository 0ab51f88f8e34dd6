package replication

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Availability is what a server may do for clients.
type Availability struct {
	Role wire.Availability_Role
	// Epoch and Primary are those of its lease, or without one, of the last membership that it knows.
	Epoch   uint64
	Primary membership.ID
	// Sites are those that a save must reach. A joining site counts at once, and a
	// leaving one until it has been dropped.
	Sites wire.Sites
	// Listed are those that are sure to have every commit: neither of those counts.
	// If that is one site, Parted is the first record that the other may lack.
	Listed wire.Sites
	Parted uint64
	// Writable means that it is primary, and that a change could be committed, at worst after a drop.
	Writable bool
	// Saves says, of a primary, whether there are stores enough for a save.
	Saves wire.Availability_Saves
	// Marooned means that it is stale, and has heard no majority that could elect a primary for longer than a client waits for a failover.
	Marooned bool
	// LeftOut means that it knows that the membership does not list it, so that waiting will not help.
	LeftOut bool
	// Lagging means that it is stale, and its neighbour would give newer answers.
	Lagging bool
	// Full means that a server which cannot be spared has room only for deletions.
	Full bool
	// Stuck means that it is primary, and that commits have long stood still. A current answer might
	// have to wait for one, so it gives flagged answers, and grants no read leases.
	Stuck bool
	// Uncompared means that it is primary, and that a voter which is away may hold another history.
	Uncompared bool
	// SetBackAt is when a primary last met a server that had been put back on an old disk, or zero.
	SetBackAt time.Duration
	// Misled means that it is primary, and that some server has given a flagged answer within a day.
	Misled bool
	// Until is when a primary's or follower's lease ends. An answer is current if
	// the lease still holds, in the same epoch, after the answer has been read.
	Until time.Duration
}

// Current reports whether the server's answers are up to date.
func (s Availability) Current(now time.Duration) bool {
	return s.Role >= wire.Availability_FOLLOWER && now < s.Until && !s.Stuck
}

// Availability returns what the server may do now.
func (r *Replica) Availability(now time.Duration) Availability {
	committed := r.Membership()
	s := Availability{
		Epoch: committed.Epoch, Primary: membership.ID(committed.Primary % membership.Voters),
		Sites: membership.InSync(committed).Sites(), LeftOut: !membership.InSync(committed).Has(r.ID),
	}
	s.Listed, s.Parted = s.Sites, committed.Parted
	if latest := r.voter.Latest(); s.Listed == wire.BothSites {
		s.Listed, s.Parted = membership.InSync(latest).Sites(), latest.Parted
	}
	if r.Err() != nil || !r.journal.Whole() || r.lastSeq() == 0 {
		return s
	}
	s.Role = wire.Availability_STALE
	switch p, f := r.primary, &r.following; {
	case p != nil && p.phase == serving && now < r.voter.LeaseEnd():
		s.Role, s.Until = wire.Availability_PRIMARY, r.voter.LeaseEnd()
		s.Stuck, s.Uncompared = p.isStuck(now), !r.voter.Compared()
		s.Sites, s.Writable, s.Full = p.waitFor.Sites(), p.writable(now) && !s.Stuck, p.full(now)
		s.Saves, s.SetBackAt, s.Misled = p.saves(now), p.setBackAt, now < r.misled.until
	case p == nil && now < f.leaseEnd:
		s.Role, s.Until = wire.Availability_FOLLOWER, f.leaseEnd
		s.Epoch, s.Primary, s.LeftOut = f.epoch, f.primary, false
	case p == nil && now < f.reunionEnd:
		s.Role = wire.Availability_NONE
	default:
		s.Lagging, s.Marooned = r.lagsNeighbour(now), now-r.inTouch > maroonedAfter
	}
	return s
}

// maroonedAfter, with the lease that it takes to miss the others, is under the 10 s within which changes are refused.
const maroonedAfter = 7 * time.Second

func (r *Replica) noteTouch(now time.Duration) {
	var heard membership.Set
	for member := range membership.ID(membership.Voters) {
		if r.voter.Heard(now, member) {
			heard = heard.With(member)
		}
	}
	if heard.IsMajority() && heard&membership.InSync(r.Membership()) != 0 {
		r.inTouch = now
	}
}

// restartTime is how long after a server fell silent it may only be restarting.
const restartTime = 4 * time.Second

// lagsNeighbour reports whether the site's other server has a newer journal, and is worth
// waiting for. With no primary in reach, this one cannot catch up.
func (r *Replica) lagsNeighbour(now time.Duration) bool {
	neighbour := r.ID.Neighbour()
	theirs := r.voter.Gossip(neighbour).GetJournal()
	return theirs.GetWhole() && theirs.Last.Compare(r.last()) > 0 && now-r.voter.LastHeard(neighbour) < restartTime
}

// ServingEpoch returns the epoch in which the server is primary, from when it has
// committed the epoch's first record until it resigns. Otherwise it is zero.
func (r *Replica) ServingEpoch() uint64 {
	if p := r.primary; p != nil && p.phase == serving && r.Err() == nil {
		return p.epoch
	}
	return 0
}

// Status describes the membership and the voters as this server sees them.
func (r *Replica) Status(now time.Duration) *wire.Status {
	committed, availability := r.Membership(), r.Availability(now)
	status := &wire.Status{
		Server: r.Names[r.ID], Epoch: committed.Epoch, Primary: r.Names[availability.Primary],
		Serving: availability.Role == wire.Availability_PRIMARY, Writable: availability.Writable,
		Sites: uint32(membership.InSync(committed).Sites()), Events: committed.Events,
		Committed: r.voter.HighWater(), WaitingFor: r.waitingFor(now, availability),
		ReadLease: availability.Role == wire.Availability_FOLLOWER, OnlySite: committed.OnlySite, Full: availability.Full,
		Conflict: r.InConflict(),
	}
	status.AwaitedStores, status.ObjectingStores = r.voter.StoresInTheWay(now)
	status.AwaitedStores = slices.Concat(status.AwaitedStores, r.awaitedStores())
	if status.Serving {
		short := ShortageOf(committed, r.host.Stores())
		status.ShortOfStores, status.HoldsNoSaves = uint32(short.Sites), availability.Saves != wire.Availability_TAKEN
		status.SaveSites = uint32(availability.Sites)
		if short.NoFailover {
			status.FailoverNeeds = short.Down
		}
	}
	status.Contradicted = len(status.ObjectingStores) > 0
	for member := range membership.ID(membership.Voters) {
		g := r.voter.Gossip(member)
		if member == r.ID {
			g = &wire.Gossip{Recovering: r.voter.Abstains(now), Blank: r.voter.Blank(), Journal: r.journalState()}
		}
		voter := &wire.VoterStatus{
			Name: r.Names[member], Heard: r.voter.Heard(now, member), Recovering: g.GetRecovering(), Blank: g.GetBlank(),
			InSync: membership.InSync(committed).Has(member), Whole: g.GetJournal().GetWhole(), Last: g.GetJournal().GetLast(),
			Vouched: g.GetJournal().GetVouched(),
		}
		// The membership lists a restarted server until it is dropped, whatever its disk now holds.
		if p := r.primary; p != nil && p.others().Has(member) && voter.InSync {
			f := p.peers[member]
			voter.Recovering = voter.Recovering || f.transition == leaving || f.synced < r.journal.Committed()
		}
		voter.Limping = r.primary != nil && member != membership.Witness && r.primary.seenToLimp(now, member)
		voter.LagNanos = int64(r.Lag(now, member))
		status.Voters = append(status.Voters, voter)
	}
	return status
}

// Lag returns the age of the oldest record that an awaited follower has not synced.
// It is zero for any other member, and at any server but the primary.
func (r *Replica) Lag(now time.Duration, member membership.ID) time.Duration {
	if p := r.primary; p != nil && p.others().Has(member) && p.waitFor.Has(member) {
		return p.waited(now, p.peers[member].synced)
	}
	return 0
}

// waitingFor says in plain words why the server takes no changes.
func (r *Replica) waitingFor(now time.Duration, s Availability) string {
	var silent []string
	for member := range membership.ID(membership.Voters) {
		if !r.voter.Heard(now, member) {
			silent = append(silent, r.Names[member])
		}
	}
	unheard := strings.Join(silent, ", ")
	switch awaited, objecting := r.voter.StoresInTheWay(now); {
	case s.Writable || s.Role == wire.Availability_FOLLOWER:
		return ""
	case len(awaited)+len(objecting) > 0:
		return "it has restarted along with other voters, and the stores have yet to vouch for their disks"
	case r.voter.Recovering() && len(silent) == 0:
		return "it has restarted, and the other voters have yet to vouch for its disk; if three are empty, they cannot"
	case r.voter.Recovering():
		return fmt.Sprintf("it has restarted, and must hear from more voters before it can trust its disk (silent: %s)", unheard)
	case r.voter.Abstains(now):
		return "the voters may have forgotten a history, as when three disks were empty, so only `twinfs promote` can elect a primary"
	case s.Role == wire.Availability_PRIMARY && r.primary.writable(now):
		return "the metadata servers' disks do not answer, so no change can be made safe"
	case s.Role == wire.Availability_PRIMARY && r.primary.cannotRecordDrop(now):
		return "too few stores answer to record that it goes on without the servers that it has lost"
	case s.Role == wire.Availability_PRIMARY:
		return fmt.Sprintf("too few machines are in sync to make a change safe (silent: %s)", unheard)
	case r.primary != nil:
		return "it is taking over, or handing over"
	case r.unfit(now) != "":
		return "it cannot become primary: " + r.unfit(now)
	case len(silent) > 2:
		return fmt.Sprintf("it cannot reach a majority of the voters (silent: %s)", unheard)
	}
	return "no majority is free to elect it yet"
}
