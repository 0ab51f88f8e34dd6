package repair

import (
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
