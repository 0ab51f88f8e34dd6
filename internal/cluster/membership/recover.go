package membership

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// recover ends the recovery once the voter has learned, from peers who know
// that it has restarted, everything that it may have promised before.
func (v *Voter) recover(now time.Duration) {
	var told, recovering, blank Set
	forced := v.forcing
	for member := range everyone.Without(v.ID).All() {
		g := v.peers[member].gossip
		if !v.Heard(now, member) || g.Boots[v.ID] != v.Boot {
			continue
		}
		if g.LastEntry.Compare(v.log.last()) > 0 {
			return // its log is on the way
		}
		told = told.With(member)
		if g.Recovering {
			recovering = recovering.With(member)
		}
		if g.Blank {
			blank = blank.With(member)
		}
		forced = forced || g.Forcing
	}
	storesAgree := func(unsure Set) bool { return v.storesAgree(now, unsure) }
	if !v.enough(told, recovering, blank, storesAgree) && !(forced && told.Count() >= majority-1) {
		return
	}
	if !forced && v.Latest().Epoch == 0 && !v.gridIsNew() {
		return
	}
	// The others may look caught up only because they have been excused.
	if forced && (told.With(v.ID) != everyone || v.forgotten(blank) || !storesAgree(v.saidUnsure())) {
		v.excuse = &excuse{forcedEpoch: v.Latest().ForcedEpoch, blank: v.Blank()}
	}
	// It may have voted in this term, and cannot know for whom.
	v.log.vote = raftID(v.ID)
	v.raft, v.trust, v.disk.saved = nil, caughtUp, *v.log.clone()
	if v.Latest().Epoch == 0 {
		v.promise.until = 0 // there has never been a primary to promise anything to
	}
	v.save()
	v.tellAll()
	v.Log.Info("caught up with the membership", "epoch", v.Committed().Epoch, "version", v.Committed().Version)
}

// enough reports whether every commit that this voter took part in must be known
// to one of those who have told it their state. The stores are asked only if it comes down to them.
func (v *Voter) enough(told, recovering, blank Set, storesAgree func(unsure Set) bool) bool {
	if v.forgotten(blank) {
		return false
	}
	// A commit is on two other voters, so on one of any three. But one that is recovering too may have
	// as old a disk. If all four have answered, there is nobody left to ask but the stores.
	caughtUp := told &^ recovering
	if caughtUp.IsMajority() || told.With(v.ID) == everyone && storesAgree(recovering) {
		return true
	}
	trio := v.soleSite()
	if trio == 0 {
		return false
	}
	// No membership follows a single-site one without the witness, so the others need only tell of votes.
	if caughtUp.Has(Witness) && (told &^ blank).IsMajority() {
		return true
	}
	// A witness that has restarted may be as old as the sole site's disks.
	return v.soleSiteSuffices(trio, told.With(v.ID), v.withOwn(blank)) && (caughtUp.Has(Witness) || storesAgree(recovering&trio))
}

// withOwn adds this voter to those whose disks were empty, if it is one.
func (v *Voter) withOwn(blank Set) Set {
	if v.Blank() || v.excuse != nil && v.excuse.blank {
		return blank.With(v.ID)
	}
	return blank
}

// forgotten reports whether so many disks were empty that any membership may have been on those alone.
// Only an operator can then say to go on from the rest, as one has by making or restoring the grid.
func (v *Voter) forgotten(blank Set) bool {
	m := v.log.base.Membership
	return m.Epoch != 0 && !restored(m) && v.withOwn(blank).IsMajority()
}

// restored reports whether a membership is the one that a restore from a backup begins with.
func restored(m *wire.Membership) bool {
	return m.Choice.GetEpoch() == m.Epoch && m.ForcedEpoch != m.Epoch && InSync(m).Count() == 1
}

// saidUnsure returns the servers that last said that they were recovering, or that may vote only because of an operator's order.
func (v *Voter) saidUnsure() (unsure Set) {
	for member := range Servers.All() {
		if g := v.peers[member].gossip; g.GetRecovering() || g.GetBlank() || g.GetForcing() {
			unsure = unsure.With(member)
		}
	}
	return unsure
}

// saidBlank returns the others that last said that their disks were empty.
func (v *Voter) saidBlank() (blank Set) {
	for member := range everyone.All() {
		if v.peers[member].gossip.GetBlank() {
			blank = blank.With(member)
		}
	}
	return blank
}

// gridIsNew reports whether voters that know of no epoch may begin the first. One that has no word
// from the stores goes by a server that has caught up, so that all start together.
func (v *Voter) gridIsNew() bool {
	if v.Past != nil {
		if past := v.Past(); past != PastUnknown {
			return past == NoPast
		}
	}
	for member := range Servers.Without(v.ID).All() {
		if g := v.peers[member].gossip; g != nil && !g.Recovering {
			return true
		}
	}
	return false
}

// soleSite returns the witness and the servers of the site that is on record as the only one in sync, if one is.
func (v *Voter) soleSite() Set {
	trio := home(v.Committed())
	// A rejoin that is in the log may have been committed, and then the other site may
	// have gone on without any of the three.
	for _, e := range v.log.tail {
		if e.Membership != nil && home(e.Membership) != trio {
			return 0
		}
	}
	return trio
}

// soleSiteSuffices reports whether a sole site can recover with the witness alone. It must be
// able to, or a restart during the other site's outage would need an operator. While it is
// the only one in sync, every commit is on two of the three.
func (v *Voter) soleSiteSuffices(trio, present, blank Set) bool {
	if !trio.Has(v.ID) || present&trio != trio {
		return false
	}
	// The record itself may be out of date, and only the witness could say so. Both of the
	// site's disks may come from one backup, made before the other site rejoined. Or an
	// operator may have given the site up, which its servers need not have heard, even if
	// they have been running all along. An empty witness would believe whatever they say.
	if blank.Has(Witness) {
		return false
	}
	// Two empty disks may have been the two that had a commit.
	return (blank & trio).Count() <= 1
}

// Voting returns those of some running voters that vote, or will once they have heard from
// one another, if all have a membership that lists inSync and no change of it is under way, and the stores agree.
func Voting(inSync, running, recovering, blank Set) Set {
	for member := range (running & recovering).All() {
		v := Voter{Config: Config{ID: member}}
		if blank.Has(member) {
			v.trust = recoveringBlank
		}
		v.log.base = &wire.MembershipEntry{Membership: &wire.Membership{Epoch: 1, InSync: uint32(inSync)}}
		agree := func(unsure Set) bool { return v.storesAgree(0, unsure) }
		if others := running.Without(member); v.enough(others, recovering&others, blank&others, agree) {
			// It has caught up, which may be enough for others.
			return Voting(inSync, running, recovering.Without(member), blank.Without(member))
		}
	}
	return running &^ recovering
}

// IsMajority reports whether the members are enough to change the membership.
func (s Set) IsMajority() bool { return s.Count() >= majority }

// forcedTerms is how far a forced promotion moves the term on, so that its
// entries prevail over any that only the lost voters know of.
const forcedTerms = 1 << 20

// TermOf turns an epoch that was taken from the clock into a term that no lost voter has reached.
func TermOf(epoch uint64) uint64 { return epoch * forcedTerms }

// Force sets aside, for this voter and those who hear it, the guards against old
// disks, so that an operator can promote a site that may be stale. A majority
// must still agree, and any lease must still run out.
//
// A lost voter may remember a restore or a promotion that these have forgotten, so the
// term also passes that of clockEpoch, which is the time in milliseconds.
func (v *Voter) Force(clockEpoch uint64) {
	if !v.forcing {
		v.log.raiseTerm(max(v.log.term+forcedTerms, TermOf(clockEpoch)))
		v.raft = nil
		if !v.Recovering() {
			v.save()
		}
	}
	v.forcing = true
	v.tellAll()
}

// EndForce undoes Force, but for the term.
func (v *Voter) EndForce() {
	v.forcing = false
	v.tellAll()
}

// An excuse lets a voter that has not caught up take part in a forced promotion, and in no other
// election. An ordinary primary would not guard the files and numbers of the history that is given up.
type excuse struct {
	forcedEpoch uint64 // the last before it
	blank       bool   // the voter's disk was empty
}

// reviewExcuse ends the excuse once the promotion is in the log, or there is a primary, or nobody is left to ask.
func (v *Voter) reviewExcuse(now time.Duration) {
	heardAll, blank := true, v.saidBlank()
	for member := range everyone.Without(v.ID).All() {
		heardAll = heardAll && v.Heard(now, member) && v.HasLogOf(member)
	}
	if v.Latest().ForcedEpoch > v.excuse.forcedEpoch || v.promise.to != nobody || heardAll && !v.forgotten(blank) && v.storesAgree(now, v.saidUnsure()) {
		v.excuse = nil
		v.save()
		v.tellAll()
	}
}

// mayElect reports whether this voter knows enough to help elect member, or has been excused for it.
func (v *Voter) mayElect(member ID) bool {
	return !v.Recovering() && (v.excuse == nil || v.isForcing(member))
}

func (v *Voter) isForcing(member ID) bool {
	return member == v.ID && v.forcing || v.peers[member].gossip.GetForcing()
}

// Abstains reports whether the voter would help to elect nobody: it is recovering, or is excused for an order that has lapsed.
func (v *Voter) Abstains(now time.Duration) bool {
	for member := range Servers.All() {
		if v.Heard(now, member) && v.mayElect(member) {
			return false
		}
	}
	return v.Recovering() || v.excuse != nil
}
