package replication

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// stagger is how long a server gives each better candidate to win.
	stagger = 500 * time.Millisecond
	// forceFor is how long an operator's order to promote stands.
	forceFor     = 10 * time.Second
	forcedEpochs = wire.ForcedEpochs
	// maxClockEpoch keeps a wild clock from using up the epochs. A true one reaches it in 2109.
	maxClockEpoch = 1 << 42
)

// candidacy is a server's bid to become primary.
type candidacy struct {
	// willing means that it would stand if there were a vacancy. It is gossiped, and others give
	// way to it, so it bears on who wins and how soon, but never on safety.
	willing bool
	// retired means that it is shutting down, and will never be willing again.
	retired bool
	// vacantSince is since when a majority has been free to elect, or zero if it is not.
	// Candidates take their turns from then.
	vacantSince time.Duration
	// bid is the epoch that this process has proposed for itself. A membership from before
	// its start may name the same server, and must not be taken for its own.
	bid *wire.Membership

	// After resigning for a slow disk, it lets the others go first until restUntil.
	// hungOn is the record that its disk had not synced by then.
	restUntil time.Duration
	hungOn    uint64

	// unrecorded means that it resigned because too few stores answered, and that they have not since.
	unrecorded bool

	// forceUntil is when an operator's order to promote it lapses, or zero without one.
	forceUntil time.Duration
	// forcedBlind means that some voter's disk was empty when the order came, so that the
	// voters may not know all the memberships of the site that is given up.
	forcedBlind bool
}

func (r *Replica) journalState() *wire.JournalState {
	state := &wire.JournalState{Last: r.last(), Whole: r.journal.Whole(), Vouched: r.vouched, Willing: r.candidacy.willing, Hung: r.stillHung()}
	state.Overloaded, state.Pausing, state.Halting = r.overloaded(), r.ownGait.pausing(), r.ownGait.halting
	state.Limping, state.Limps = r.ownGait.limping, r.ownGait.limps
	r.describeStarvation(state)
	state.Backup, state.MisledMinutes = r.Backup, r.misled.minutes
	if r.offering {
		state.Committed, state.Epochs = r.journal.Committed(), r.journal.Epochs()
	}
	return state
}

// considerBidding has a server that is not primary bid for a vacancy, or become primary
// if its bid has been committed.
func (r *Replica) considerBidding(now time.Duration) {
	c := &r.candidacy
	if c.forceUntil != 0 && (now >= c.forceUntil || r.voter.Promised(now) && r.following.leaseEnd > now) {
		r.endForce()
	}
	r.takeOverForce(now)
	if r.voter.Recovering() {
		return // the membership that lists it as in sync may be an old one
	}
	if r.Membership().Epoch == 0 {
		r.setWhole() // a new grid: there is nothing to have missed
	}
	// The voters' promises to the last primary ran out before they committed the bid, so that
	// primary's lease is over. A later membership in the log could only mean a rival.
	if c.bid != nil && c.bid.EqualVT(r.Membership()) && c.bid.EqualVT(r.voter.Latest()) && !r.following.restoring {
		r.becomePrimary(now)
		return
	}

	forced := c.forceUntil != 0
	c.willing = !c.retired && !r.following.restoring &&
		(forced && r.compareWithNeighbour(now) >= 0 || !forced && !r.neighbourIsForced(now) && r.unfit(now) == "")
	if !c.willing || !r.voter.Vacant(now) {
		c.vacantSince = 0
		r.voter.Withdraw()
		return
	}
	if c.vacantSince == 0 {
		c.vacantSince = now
	}
	if r.voter.Proposing() || now < c.vacantSince+r.turn(now) {
		return
	}
	latest := r.voter.Latest()
	if !c.bid.EqualVT(latest) {
		c.bid = r.bid(now, latest, forced)
	}
	r.voter.Propose(now, c.bid)
}

func (r *Replica) bid(now time.Duration, latest *wire.Membership, forced bool) *wire.Membership {
	name, old := r.Names[r.ID], r.Names[latest.Primary%membership.Voters]
	var reason string
	switch {
	case forced && r.InConflict():
		reason = fmt.Sprintf("an operator chose the history that %s has, and set the other site's aside", name)
	case forced:
		reason = fmt.Sprintf("an operator forced %s to become primary, giving up the other site's unshared changes", name)
	case latest.Epoch == 0:
		reason = fmt.Sprintf("%s became the first primary", name)
	case r.voter.Successors() != 0:
		reason = fmt.Sprintf("%s handed over to %s", old, name)
	case r.voter.Heard(now, membership.ID(latest.Primary%membership.Voters)):
		reason = fmt.Sprintf("%s became primary, as %s had lost the lease or restarted", name, old)
	default:
		reason = fmt.Sprintf("%s became primary, as %s had fallen silent", name, old)
	}
	return r.amend(latest, reason, func(next *wire.Membership) {
		next.Primary = uint32(r.ID)
		if forced {
			r.impose(now, next)
		} else {
			membership.BeginEpoch(next, latest.Epoch+1, r.Boot)
		}
	})
}

// impose makes next a membership in which this server's journal is the only one that counts.
func (r *Replica) impose(now time.Duration, next *wire.Membership) {
	conflict, site := r.voter.Conflict(), r.ID.Site()
	epoch := forcedEpoch(max(next.Epoch, conflict.GetThroughEpoch(), r.last().Epoch), r.host.WallTime(), site)
	membership.BeginEpoch(next, epoch, r.Boot)
	next.InSync = uint32(membership.Set(0).With(r.ID))
	next.Parted, next.OnlySite = min(cmp.Or(next.Parted, math.MaxUint64), r.journal.Committed()+1), 0
	next.ForcedEpoch, next.ForcedSite = epoch, uint32(site)
	next.Keepers, next.FormerKeepers = nil, nil // it may be for want of those that the order was given
	// As a rule the voters know all the memberships of the site that is given up, and this one
	// follows from them. If that site is later found to contradict it, the site has gone on
	// taking changes, which the operator has not given up. There are two exceptions.
	switch {
	case conflict != nil:
		next.Choice = &wire.Choice{Epoch: epoch, AmbiguousFrom: conflict.FromEpoch}
		next.Parted = 1 // the membership that this one amends may be the other history's
	case r.candidacy.forcedBlind:
		next.Choice = &wire.Choice{Epoch: epoch}
	}
}

// forcedEpoch returns the epoch for a forced promotion. The voters may have lost all record of an earlier
// one, which clients and stores remember. So it keeps up with the time in milliseconds, like a restore's.
// Clocks can go back, so each site also has epochs of its own, a leap away from any of the other's.
func forcedEpoch(known uint64, now time.Time, site int) uint64 {
	const apart, period = 2 * forcedEpochs, 4 * forcedEpochs
	least := known - known%forcedEpochs + apart
	if clock := clockEpoch(now); clock > period {
		least = max(least, clock-period+1)
	}
	return least + (period+uint64(site)*apart-least%period)%period
}

// clockEpoch returns the time in milliseconds, or zero if the clock is wild.
func clockEpoch(now time.Time) uint64 {
	if clock := now.UnixMilli(); clock > 0 && clock < maxClockEpoch {
		return uint64(clock)
	}
	return 0
}

// unfit says why this server may not become primary, or is empty if it may.
//
// A primary must have every commit. A server that is listed as in sync had each on its disk, so
// the only doubt is whether that is still the same disk. Being vouched for settles that. Failing
// that, it needs other listed servers to show journals that are no newer than its own.
func (r *Replica) unfit(now time.Duration) string {
	inSync := membership.InSync(r.voter.Latest())
	switch {
	case r.InConflict():
		return "two histories have met, and an operator must choose one"
	case !inSync.Has(r.ID):
		return "it is not in sync"
	case !r.journal.Whole():
		return "its disk was empty and has not caught up"
	case r.last().Epoch > r.voter.Latest().Epoch:
		// Its bid would be for an epoch that has been used, and its records would not follow on.
		return "its journal is of a later epoch than the voters remember"
	case r.candidacy.unrecorded:
		return "too few stores answer to remember that it had"
	case inSync.Count() == 1:
		return "" // it was forced, and nobody has joined it yet
	case r.last().Compare(r.voter.HighWater()) < 0:
		return "its disk is older than a commit that the voters or the stores know of"
	case r.lastSeq()+1 < r.voter.Latest().Parted:
		return "its disk is older than a commit that was made before the sites parted"
	case r.awaited(now) != 0:
		return "servers have restarted together, and a voter that could tell whether their disks are old is not there"
	case r.vouched:
		return ""
	}
	newer, compared := r.compareJournals(inSync, func(member membership.ID) *wire.JournalState {
		// A server that has fallen silent vouches for nobody, but what it has said of
		// a newer journal stands: both of this site's disks may be old.
		theirs := r.voter.Gossip(member).GetJournal()
		if r.voter.Heard(now, member) || theirs.GetWhole() && theirs.Last.Compare(r.last()) > 0 {
			return theirs
		}
		return nil
	})
	switch {
	case newer != "":
		return newer + " has a newer journal"
	case !compared:
		return "it has restarted, and an in-sync server that it must compare journals with is not there"
	}
	return ""
}

// awaited returns the voters that may alone know of a later membership, and have yet to tell.
func (r *Replica) awaited(now time.Duration) membership.Set {
	var vouched, told membership.Set
	for member := range membership.ID(membership.Voters) {
		heard := r.voter.Heard(now, member)
		if member == r.ID && r.vouched || heard && r.voter.Gossip(member).GetJournal().GetVouched() {
			vouched = vouched.With(member)
		}
		if member == r.ID || heard && r.voter.HasLogOf(member) {
			told = told.With(member)
		}
	}
	return mustTell(membership.InSync(r.voter.Latest()), vouched&membership.Servers) &^ told
}

// mustTell returns the voters that must be heard before an election. A vouched server may have been dropped
// unawares, by a majority that has since restarted on old disks or is away. So unless the vouched servers are a
// majority, the witness is needed, and while one site is listed that is enough: no membership follows without it.
// With both listed, a lone vouched server needs its neighbour too, since the other site's disks may be from a
// backup. If no server is vouched for, any of them may have rejoined since the others' disks were backed up.
//
// Voters that have caught up have ruled all that out, so this is a second line of defence.
func mustTell(inSync, vouched membership.Set) (voters membership.Set) {
	if !vouched.IsMajority() {
		voters = voters.With(membership.Witness)
	}
	if inSync.Sites() != wire.BothSites || vouched.Count() > 1 {
		return voters
	}
	for lone := range vouched.All() {
		return voters.With(lone.Neighbour())
	}
	return voters | membership.Servers
}

// compareJournals names an in-sync server with a newer journal, if one is known.
// Failing that it reports whether enough have been seen: a whole one that is vouched for, or else all of
// them, so that nobody is left to ask. One that has restarted too is no evidence, as its disk may be as old.
func (r *Replica) compareJournals(inSync membership.Set, known func(membership.ID) *wire.JournalState) (newer string, enough bool) {
	all := true
	for member := range inSync.Without(r.ID).All() {
		theirs := known(member)
		if theirs.GetWhole() && theirs.Last.Compare(r.last()) > 0 {
			return r.Names[member], false
		}
		enough, all = enough || theirs.GetWhole() && theirs.GetVouched(), all && theirs != nil
	}
	return "", enough || all
}

// turn returns how long to leave a vacancy to better candidates: those that the
// last primary named, then those at its site, then those with lower IDs, and last the starved.
func (r *Replica) turn(now time.Duration) time.Duration {
	latest, named := r.voter.Latest(), r.voter.Successors()
	rank := func(member membership.ID) int {
		switch {
		case named.Has(member):
			return int(member)
		case r.quieter(now, member, starvedPrimary, membership.InSync(latest)) != 0:
			return 3*membership.Voters + int(member)
		case member.Site() == membership.ID(latest.Primary).Site():
			return membership.Voters + int(member)
		}
		return 2*membership.Voters + int(member)
	}
	var wait time.Duration
	for member := range membership.InSync(latest).Without(r.ID).All() {
		// In a new grid the first server may simply not have said yet that it is willing.
		theirs := r.voter.Gossip(member).GetJournal()
		willing := theirs.GetWilling() && !theirs.GetHung() || latest.Epoch == 0
		if r.voter.Heard(now, member) && willing && rank(member) < rank(r.ID) {
			wait += stagger
		}
	}
	// One that was named must not rest, or the primary that is trying to leave would win again.
	if now < r.candidacy.restUntil && (!named.Has(r.ID) || r.stillHung()) {
		wait += 3 * stagger
	}
	return wait
}

// Force makes this server stand although it may lack commits. It lapses if the
// server has not been elected within forceFor.
//
// The order gives up only what the other site alone has. So if the neighbour turns
// out to have a newer journal, this server does not stand, and that one takes the order over.
func (r *Replica) Force(now time.Duration) error {
	err := r.beginForce(now)
	if err == nil {
		r.Tick(now)
	}
	return err
}

// takeOverForce obeys an order that was given to a neighbour with an older journal.
func (r *Replica) takeOverForce(now time.Duration) {
	if r.candidacy.forceUntil == 0 && r.voter.Gossip(r.ID.Neighbour()).GetForcing() && r.compareWithNeighbour(now) > 0 {
		_ = r.beginForce(now) // a refusal leaves the order to lapse
	}
}

// neighbourIsForced reports whether an operator is promoting the neighbour. This server must not then win an
// ordinary election, as voters that have caught up would let it: that would skip all of a promotion's guards.
func (r *Replica) neighbourIsForced(now time.Duration) bool {
	return r.voter.Heard(now, r.ID.Neighbour()) && r.voter.Gossip(r.ID.Neighbour()).GetForcing()
}

// compareWithNeighbour is above zero if this journal is the newer, and zero if they
// end alike or the neighbour shows no whole one.
func (r *Replica) compareWithNeighbour(now time.Duration) int {
	theirs := r.voter.Gossip(r.ID.Neighbour()).GetJournal()
	if !r.voter.Heard(now, r.ID.Neighbour()) || !theirs.GetWhole() {
		return 0
	}
	return r.last().Compare(theirs.Last)
}

func (r *Replica) beginForce(now time.Duration) error {
	if !r.journal.Whole() {
		return wire.Errorf(wire.Invalid, "%s has no whole namespace to serve", r.Names[r.ID])
	}
	blind := r.voter.Blank()
	for member := range membership.ID(membership.Voters) {
		g := r.Hears(now, member)
		if r.primary != nil || g.GetAsks() != 0 {
			return wire.Errorf(wire.Invalid, "there is a primary, so nothing needs to be forced")
		}
		// In a conflict neither journal is newer: each has what the other lacks.
		if member.Site() != r.ID.Site() && !r.InConflict() && g.GetJournal().GetLast().Compare(r.last()) > 0 {
			return wire.Errorf(wire.Invalid, "%s is running and has a newer journal; promote its site, or stop it first", r.Names[member])
		}
		blind = blind || g.GetBlank()
	}
	r.candidacy.forceUntil, r.candidacy.forcedBlind = now+forceFor, blind
	r.voter.Force(clockEpoch(r.host.WallTime()))
	return nil
}

// ForcedSince returns how many forced promotions a journal that ends in the given epoch
// has missed, the one that made the membership included, as far as the membership remembers.
func ForcedSince(r *wire.Membership, epoch uint64) uint64 {
	if epoch >= r.ForcedEpoch {
		return 0
	}
	missed := uint64(1)
	for _, start := range r.Lineage {
		if start.GetEpoch() > epoch && start.GetEpoch() < r.ForcedEpoch && start.GetEpoch()%forcedEpochs == 0 {
			missed++
		}
	}
	// Histories that parted by themselves count as one more.
	if r.Choice.GetAmbiguousFrom() != 0 && epoch < r.Choice.Epoch {
		missed++
	}
	return missed
}

func (r *Replica) endForce() {
	r.candidacy.forceUntil = 0
	r.voter.EndForce()
}

// Retire prepares for a shutdown: the server hands over if it is primary, does not
// stand again, and gives up its read lease so that it can be dropped at once.
func (r *Replica) Retire(now time.Duration) {
	r.candidacy.retired, r.candidacy.willing = true, false
	if p := r.primary; p != nil {
		successors := membership.InSync(r.Membership()).Without(r.ID)
		if near := successors & membership.AtSite(r.ID.Site()); near != 0 {
			successors = near
		}
		p.resign(now, successors)
	}
}

// Switchover hands the lease to an in-sync server at a site.
func (r *Replica) Switchover(now time.Duration, site int) error {
	p := r.primary
	if p == nil || p.phase != serving {
		return wire.WrongServer
	}
	if site == r.ID.Site() {
		return nil
	}
	var successors membership.Set
	for member := range (membership.InSync(r.Membership()) & membership.AtSite(site)).All() {
		if r.voter.Heard(now, member) && r.voter.Gossip(member).GetJournal().GetWilling() {
			successors = successors.With(member)
		}
	}
	if successors == 0 {
		return wire.Errorf(wire.Invalid, "no metadata server at that site is in sync")
	}
	if short := ShortageOf(r.Membership(), r.host.Stores()); short.NoFailover {
		return wire.Errorf(wire.Invalid, "a new primary needs half of one site's stores, and these are down: %s", strings.Join(short.Down, ", "))
	}
	p.resign(now, successors)
	return nil
}
