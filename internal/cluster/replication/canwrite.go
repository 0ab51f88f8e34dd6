package replication

import (
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file alone says whether the grid can commit a change, whether it can hold a save, and whether it could fail
// over. The status, a switchover and the removal of a store all go by it. See journal/337-can-the-grid-write.md.

const (
	// recordPatience is how long changes are still taken while the drop that they wait for waits for the stores.
	recordPatience = membership.Lease / 2
	// savesPatience, with the time that it takes to miss a store, has saves refused within 10 s in an outage.
	savesPatience = 5 * time.Second
	// restartPatience is for a grid that lacks only stores, as when servers are restarted in turn. An upload waits as long.
	restartPatience = 15 * time.Second
)

// writable reports whether a change could be committed, at worst after a drop.
func (p *primary) writable(now time.Duration) bool {
	return p.phase == serving && now < p.voter.LeaseEnd() && !p.cannotRecordDrop(now) &&
		p.mayShrinkTo(now, membership.InSync(p.Membership())&^p.faulty(now))
}

func (p *primary) cannotRecordDrop(now time.Duration) bool {
	if p.unrecordedSince == 0 || now-p.unrecordedSince < recordPatience {
		return false
	}
	for member := range p.waitFor.Without(p.ID).All() {
		if p.obstruction(now, p.peers[member]) != "" {
			return true
		}
	}
	return false
}

// canHoldSave reports whether there are stores for a save's copies, at worst after a site is dropped for having none.
// Changes are committed even if there are not, since that is how a store registers.
func (p *primary) canHoldSave(now time.Duration) bool {
	stores, known := p.host.Serving()
	sites := p.waitFor.Sites()
	alone := func(site wire.Sites) bool { return site.CoveredBy(stores) && p.canDoAlone(now, site) }
	return !known || sites.CoveredBy(stores) || sites == wire.BothSites && (alone(wire.SiteSet(0)) || alone(wire.SiteSet(1)))
}

func (p *primary) reviewSaves(now time.Duration) {
	if p.canHoldSave(now) {
		p.unsavableSince = 0
	} else {
		p.unsavableSince = cmp.Or(p.unsavableSince, now)
	}
}

func (p *primary) saves(now time.Duration) wire.Availability_Saves {
	patience := savesPatience
	if p.waitFor == membership.Servers {
		patience = restartPatience
	}
	switch {
	case p.unsavableSince == 0:
		return wire.Availability_TAKEN
	case now-p.unsavableSince < patience:
		return wire.Availability_HELD
	}
	return wire.Availability_REFUSED
}

// A Shortage says where too few keepers run to record a membership. Such a site cannot go on alone.
type Shortage struct {
	Sites wire.Sites // of those in sync
	Down  []string   // the keepers there that do not run
	// NoFailover means that every site in sync is short, so that no new primary could take changes.
	NoFailover bool
}

// ShortageOf judges a membership by the stores that the grid has. A keeper that is not among them has been removed.
func ShortageOf(m *wire.Membership, stores []Store) (s Shortage) {
	if len(stores) == 0 {
		return s // they are not known
	}
	k := recorder{of: m, synced: map[string]bool{}, gone: map[string]bool{}}
	for _, keeper := range k.unsynced() {
		k.gone[keeper.GetName()] = true
	}
	for _, store := range stores {
		k.synced[store.Name], k.gone[store.Name] = store.Up, false
	}
	k.tally(1)
	listed := membership.InSync(m).Sites()
	for site, since := range k.enough {
		if listed.Has(site) && since == 0 {
			s.Sites |= wire.SiteSet(site)
		}
	}
	for _, keeper := range k.unsynced() {
		if s.Sites.Has(int(keeper.GetSite())) && !k.gone[keeper.GetName()] {
			s.Down = append(s.Down, keeper.GetName())
		}
	}
	s.NoFailover = !k.at(listed)
	return s
}
