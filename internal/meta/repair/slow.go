package repair

import (
	"context"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/lag"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func marksOf(s *catalog.Store) lag.Marks { return lag.Marks{Writes: s.SlowWrites, Reads: s.SlowReads} }

// A batch takes as long as its slowest copy, and draws on many stores. So a few slow ones would be in every batch, and the throttle
// would take them for a grid that is choking. Repair therefore goes round the stores that are marked, as sources and as targets.
// The blobs that only such a store can give have batches and a throttle of their own. See journal/721-repair-goes-round-slow-stores.md.

func (sc *clusterState) slow(store uint32) bool {
	s := sc.stores[store]
	return s != nil && marksOf(s) != lag.Marks{}
}

// slowAt returns a site's slow stores.
func (sc *clusterState) slowAt(site int) (stores []uint32) {
	for id, s := range sc.stores {
		if s.Site == site && sc.slow(id) {
			stores = append(stores, id)
		}
	}
	return stores
}

// pickPrompt passes over a slow store for a sound one, but not for one that is full or stalled.
func (p *planner) pickPrompt(ctx context.Context, site int, not []uint32) (*wire.StoreInfo, error) {
	if slow := p.clusterState.slowAt(site); len(slow) > 0 {
		if store, err := p.client.PickSound(ctx, site, slices.Concat(not, slow)...); err == nil {
			return store, nil
		}
	}
	return p.client.Pick(ctx, site, not...)
}

// needsSlowSource reports whether some site has a blob on slow stores alone. A copy is read from the near site if it can be.
func (sc *clusterState) needsSlowSource(b *catalog.Blob) bool {
	var slow, prompt wire.Sites
	for _, c := range b.Copies {
		switch {
		case c.Damaged || !sc.readable(c.Store):
		case sc.slow(c.Store):
			slow |= wire.SiteSet(c.Site)
		default:
			prompt |= wire.SiteSet(c.Site)
		}
	}
	return slow&^prompt != 0
}

// speedVerdict returns the change to a running store's marks that the heartbeats call for, if any.
func (r *Repairer) speedVerdict(s *catalog.Store) func(kv.Txn, uint32) (*catalog.Store, error) {
	marks, heard := r.speeds.Marks(s.ID)
	if !heard || marks == marksOf(s) || !r.clusterState.Load().mayMarkSlow {
		return nil
	}
	return func(tx kv.Txn, id uint32) (*catalog.Store, error) {
		return catalog.MarkSlow(tx, id, marks.Writes, marks.Reads)
	}
}

// SlowStores says, by name, whether each running store is marked as slow.
func (r *Repairer) SlowStores() map[string]bool {
	slow := map[string]bool{}
	for _, s := range r.clusterState.Load().stores {
		if s.State == catalog.Up {
			slow[s.Name] = marksOf(s) != lag.Marks{}
		}
	}
	return slow
}
