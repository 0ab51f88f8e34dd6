package repair

import (
	"slices"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Keepers returns the stores that could remember the membership, in no order.
func (r *Repairer) Keepers() (stores []replication.Store) {
	for _, s := range r.clusterState.Load().stores {
		if s.State != catalog.Removed {
			keeper := &wire.Keeper{Name: s.Name, Site: uint32(s.Site)}
			stores = append(stores, replication.Store{Keeper: keeper, Up: s.State == catalog.Up, GivenUp: s.GivenUp()})
		}
	}
	return stores
}

// checkDispensable fails if too few keepers run to record that a store has left them, or would be left to record a failover.
func (r *Repairer) checkDispensable(name string) error {
	m, stores := r.primary.Membership(), r.Keepers()
	if !slices.ContainsFunc(m.GetKeepers(), func(k *wire.Keeper) bool { return k.GetName() == name }) {
		return nil
	}
	with := replication.ShortageOf(m, stores)
	without := replication.ShortageOf(m, slices.DeleteFunc(stores, func(s replication.Store) bool { return s.Name == name }))
	switch {
	case with.NoFailover:
		return wire.Errorf(wire.Invalid, "half of one site's stores must be running to record that %s has left; "+
			"start some of %s, or give them up with --force", name, human.List(with.Down))
	case without.Sites&^with.Sites != 0:
		return wire.Errorf(wire.Invalid, "without %s, under half of its site's stores would be running, and a failover could stall; "+
			"start the others first, or add --force", name)
	}
	return nil
}
