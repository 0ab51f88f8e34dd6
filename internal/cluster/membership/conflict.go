package membership

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A majority whose disks have all gone back in time cannot know it. If a sole site and the
// witness are both restored from backups, they elect a primary and go on, while the other
// site holds commits that they have never heard of. There are then two histories, and users
// were told of each that it was safe. No rule can say which matters more. So when they meet,
// every voter stops backing any primary, and the journals stay as they are until an operator
// chooses. The voters' own logs are merged as usual: they hold no user's data.
//
// See journal/069-split-brain.md.

// maxLineage is how many epochs a membership remembers. Histories that parted longer ago than
// that are found out by their journals instead (see ReportConflict).
const maxLineage = 64

// BeginEpoch makes r, which must have its new version already, the first membership of an
// epoch that the process named boot leads.
func BeginEpoch(r *wire.Membership, epoch, boot uint64) {
	r.Epoch = epoch
	r.Lineage = append(r.Lineage, &wire.EpochStart{Epoch: epoch, Version: r.Version, Boot: boot})
	r.Lineage = r.Lineage[max(0, len(r.Lineage)-maxLineage):]
}

// Conflict returns the conflict that awaits an operator, or nil.
func (v *Voter) Conflict() *wire.Conflict {
	if v.resolved(v.conflict) {
		return nil
	}
	return v.conflict
}

// Compared reports whether every voter has shown itself to be of this history since a site's servers last
// both restarted. Until then those may have come back on old disks, and the one who could tell be away.
func (v *Voter) Compared() bool {
	var restarted time.Duration
	for member := range Servers.All() {
		restarted = max(restarted, min(v.peers[member].accepted, v.peers[member.Neighbour()].accepted))
	}
	for member := range everyone.Without(v.ID).All() {
		p := &v.peers[member]
		if p.gossip == nil || p.reached < restarted || p.gossip.Recovering || member != Witness && !p.gossip.Journal.GetVouched() {
			return false
		}
	}
	return true
}

func (v *Voter) resolved(c *wire.Conflict) bool {
	return c == nil || c.ThroughEpoch < v.Committed().Choice.GetEpoch()
}

// ReportConflict is for a server that has committed records which a primary lacks, though
// their memberships agree. Neither journal goes beyond the given epoch.
func (v *Voter) ReportConflict(epoch uint64) {
	v.noteConflict(&wire.Conflict{FromEpoch: epoch + 1, ThroughEpoch: epoch})
}

// noteConflict widens the known conflict to cover c. It is saved no later than the
// merged log, since merging is about to destroy the evidence.
func (v *Voter) noteConflict(c *wire.Conflict) {
	if v.resolved(c) {
		return
	}
	known := v.Conflict()
	if known == nil {
		v.Log.Error("two histories have met; nothing is changed until an operator chooses one (see `twinfs status`)")
	} else {
		c = &wire.Conflict{FromEpoch: min(c.FromEpoch, known.FromEpoch), ThroughEpoch: max(c.ThroughEpoch, known.ThroughEpoch)}
	}
	if c.EqualVT(known) {
		return
	}
	v.conflict = c
	if !v.Recovering() {
		v.save()
	}
	v.tellAll()
}

func (l *raftLog) history() *wire.History {
	latest := l.latest()
	return &wire.History{
		Committed: l.base.Membership.Version, Latest: latest.Version, Epoch: latest.Epoch,
		Lineage: latest.Lineage, Overrules: latest.Choice.GetEpoch(),
	}
}

// compareHistories looks for a conflict with a peer, or takes its word for one.
func (v *Voter) compareHistories(g *wire.Gossip) {
	v.noteConflict(g.Conflict)
	ours, theirs := v.log.history(), g.History
	// Logs that end alike are each as up to date as the other.
	order := g.LastEntry.Compare(v.log.last())
	if theirs != nil && (order >= 0 && omits(theirs, ours) || order <= 0 && omits(ours, theirs)) {
		v.noteConflict(&wire.Conflict{FromEpoch: lastSharedEpoch(ours, theirs) + 1, ThroughEpoch: max(ours.Epoch, theirs.Epoch)})
	} else if theirs != nil && order >= 0 && reuses(theirs, ours) {
		v.noteConflict(&wire.Conflict{FromEpoch: lastSharedEpoch(ours, theirs) + 1, ThroughEpoch: ours.Epoch})
	}
}

// omits reports whether a log that is at least as up to date as another lacks a membership that
// the other has committed. Raft proves that impossible for as long as every majority has
// one member who remembers. So this is never a false alarm.
func omits(newer, older *wire.History) bool {
	if newer.Overrules > older.Epoch {
		return false // an operator has given that history up already
	}
	if older.Committed > newer.Latest {
		return true
	}
	// One process makes all of an epoch's memberships, so those of one epoch and version are the same.
	a, b := epochOf(newer, older.Committed), epochOf(older, older.Committed)
	return a != nil && b != nil && !a.EqualVT(b)
}

// reuses reports whether a history that overrules another has given the number of one of that one's
// epochs to an epoch of its own. The conflict is over as soon as the choice is learned, but it is
// noted all the same, since the journals cannot show it: see Contested.
func reuses(newer, older *wire.History) bool {
	return newer.Overrules > older.Epoch && slices.ContainsFunc(older.Lineage, func(lost *wire.EpochStart) bool {
		return lost.GetVersion() <= older.Committed && slices.ContainsFunc(newer.Lineage, func(kept *wire.EpochStart) bool {
			return kept.GetEpoch() == lost.GetEpoch() && !kept.EqualVT(lost)
		})
	})
}

// Contested reports whether an epoch is part of the last conflict that this voter heard of, and that is over.
func (v *Voter) Contested(epoch uint64) bool {
	c := v.conflict
	return c != nil && v.resolved(c) && c.FromEpoch <= epoch && epoch <= c.ThroughEpoch
}

// epochOf returns the epoch that a version belongs to, or nil if that has been forgotten.
func epochOf(h *wire.History, version uint64) *wire.EpochStart {
	for _, start := range slices.Backward(h.Lineage) {
		if start.GetVersion() <= version {
			return start
		}
	}
	return nil
}

func lastSharedEpoch(a, b *wire.History) uint64 {
	for _, start := range slices.Backward(a.Lineage) {
		if slices.ContainsFunc(b.Lineage, start.EqualVT) {
			return start.GetEpoch()
		}
	}
	return 0
}
