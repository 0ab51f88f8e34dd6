package membership

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A majority whose disks are all old or empty cannot tell what it has forgotten. The stores can: they
// hold that history's files, and each remembers the last membership that a primary told it of.

// MilestoneOf names a committed membership, or returns nil if no primary has been elected in it.
func MilestoneOf(m *wire.Membership) *wire.Milestone {
	start := epochOf(&wire.History{Lineage: m.GetLineage()}, m.GetVersion())
	if start == nil {
		return nil
	}
	return &wire.Milestone{Epoch: start.Epoch, Version: m.Version, Boot: start.Boot}
}

// Misses reports whether a milestone is of a history that m does not follow from, and that no operator
// has given up. It cannot tell, and says no, if the milestone is from before all of m's lineage.
func Misses(m *wire.Membership, seen *wire.Milestone) bool {
	lineage := m.GetLineage()
	if seen == nil || len(lineage) == 0 || seen.Epoch < max(m.ForcedEpoch, m.Choice.GetEpoch(), lineage[0].GetEpoch()) {
		return false
	}
	i := slices.IndexFunc(lineage, func(start *wire.EpochStart) bool {
		return start.GetEpoch() == seen.Epoch && start.GetBoot() == seen.Boot
	})
	switch {
	case i < 0:
		return true
	case i == len(lineage)-1:
		return seen.Version > m.Version
	}
	return seen.Version >= lineage[i+1].GetVersion()
}

// storesObject reports whether a disk was empty, so that others may be old, and the stores have yet to be
// asked, or know of a history that the log lacks. The witness cannot ask them, and waits for the servers.
func (v *Voter) storesObject(blank Set) bool {
	switch {
	case v.withOwn(blank) == 0 || v.Latest().Epoch == 0:
		return false
	case v.ID == Witness:
		return slices.ContainsFunc(v.peers[:Witness], func(p peer) bool {
			return p.gossip.GetRecovering() || p.gossip.GetBlank() || p.gossip.GetForcing()
		})
	case v.Milestones == nil:
		return false
	}
	seen, asked := v.Milestones()
	v.contradicted = slices.ContainsFunc(seen, func(m *wire.Milestone) bool { return Misses(v.Latest(), m) })
	return !asked || v.contradicted
}

// Contradicted reports whether the voter abstains because a store knows of a history that the voters have forgotten.
func (v *Voter) Contradicted(now time.Duration) bool { return v.contradicted && v.Abstains(now) }
