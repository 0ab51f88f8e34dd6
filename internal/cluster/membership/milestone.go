package membership

import (
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A majority whose disks are all old or empty cannot tell what it has forgotten. The stores can. Each
// remembers a milestone: the last membership that a primary told it of, and the last commit. This file
// compares milestones with histories. inquiry.go is how voters ask for them, and package replication's
// record.go how a primary makes sure that they are there to be found.

// MilestoneOf names a committed membership, or returns nil if no primary has been elected in it.
func MilestoneOf(m *wire.Membership) *wire.Milestone {
	start := epochOf(&wire.History{Lineage: m.GetLineage()}, m.GetVersion())
	if start == nil {
		return nil
	}
	return &wire.Milestone{Epoch: start.Epoch, Version: m.Version, Boot: start.Boot}
}

// AncestryOf returns what a membership follows from.
func AncestryOf(m *wire.Membership) *wire.Ancestry {
	ancestry := &wire.Ancestry{Version: m.GetVersion(), Overrules: max(m.GetForcedEpoch(), m.GetChoice().GetEpoch())}
	for _, start := range m.GetLineage() {
		ancestry.Epochs = append(ancestry.Epochs, &wire.Milestone{Epoch: start.GetEpoch(), Version: start.GetVersion(), Boot: start.GetBoot()})
	}
	return ancestry
}

// lacks reports whether a milestone is of a history that the ancestry does not include, and that no operator
// has given up. It cannot tell, and says no, if the milestone is from before all of the ancestry's epochs.
func lacks(ancestry *wire.Ancestry, seen *wire.Milestone) bool {
	epochs := ancestry.GetEpochs()
	if seen == nil || len(epochs) == 0 || seen.Epoch < max(ancestry.Overrules, epochs[0].GetEpoch()) {
		return false
	}
	switch i := slices.IndexFunc(epochs, func(start *wire.Milestone) bool { return sameEpoch(start, seen) }); {
	case i < 0:
		return true
	case i == len(epochs)-1:
		return seen.Version > ancestry.Version
	default:
		return seen.Version >= epochs[i+1].GetVersion()
	}
}

// sameEpoch reports whether one process made both memberships, in one term of office.
func sameEpoch(a, b *wire.Milestone) bool {
	return a.GetEpoch() == b.GetEpoch() && a.GetBoot() == b.GetBoot()
}

// Foreign reports to the primary of m whether a store has served a history that the voters have forgotten.
// A later membership of the primary's own epoch is no such thing: it is sent to the stores before it is published.
func Foreign(m *wire.Membership, seen *wire.Milestone) bool {
	return lacks(AncestryOf(m), seen) && !sameEpoch(MilestoneOf(m), seen)
}

// Covers reports whether a store that has held need not be told of the membership that wanted names.
func Covers(held, wanted *wire.Milestone) bool {
	if held == nil || !sameEpoch(held, wanted) {
		return false
	}
	return held.Version > wanted.GetVersion() || held.Version == wanted.GetVersion() && (held.Rejoining || !wanted.GetRejoining())
}

// merge returns all that two milestones of one epoch say, whichever arrived first.
func merge(held, next *wire.Milestone) *wire.Milestone {
	merged := next.CloneVT()
	if Covers(held, next) {
		merged = held.CloneVT()
	}
	merged.Committed = slices.MaxFunc([]*wire.Position{held.GetCommitted(), next.Committed}, (*wire.Position).Compare)
	return merged
}

// Remembered returns what a store that has held should have after an order to remember. The order may be a deposed
// primary's. Or its sender may have forgotten a history, which the store must first show in a registration.
func Remembered(held *wire.Milestone, order *wire.Remember) *wire.Milestone {
	switch next := order.GetMilestone(); {
	case next == nil:
		return held
	case sameEpoch(held, next):
		return merge(held, next)
	case lacks(order.Ancestry, held):
		return held
	default:
		return next
	}
}

// Learned returns what a store that has held should have once a primary has answered next to a
// request that showed it another milestone. A later primary's order may have come in between.
func Learned(held, shown, next *wire.Milestone) *wire.Milestone {
	switch {
	case next == nil:
		return held
	case sameEpoch(held, next):
		return merge(held, next)
	case sameEpoch(held, shown):
		return next
	}
	return held
}
