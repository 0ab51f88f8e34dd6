package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const storesAtALargeSite = 200

// partnerPicker picks as a store's client does. The first site's stores have the lower numbers.
type partnerPicker struct{ storeClient }

func (partnerPicker) Pick(_ context.Context, _ int, not ...uint32) (*wire.StoreInfo, error) {
	window := rand.Uint32N(storesAtALargeSite)
	if len(not) > 0 && not[0] < storesAtALargeSite {
		window = not[0]
	}
	return &wire.StoreInfo{Id: storesAtALargeSite + (window+rand.Uint32N(8))%storesAtALargeSite}, nil
}

func TestAReturningStoreCopiesFromFewOthers(t *testing.T) {
	sc := &clusterState{stores: map[uint32]*catalog.Store{}, sites: wire.BothSites}
	for id := range uint32(2 * storesAtALargeSite) {
		sc.stores[id] = &catalog.Store{ID: id, Name: fmt.Sprint(id), Site: int(id / storesAtALargeSite), State: catalog.Up}
	}
	const batches = 1000
	pairs, copies := map[[2]uint32]bool{}, 0
	for range batches {
		p := &planner{Repairer: &Repairer{client: partnerPicker{}}, clusterState: sc, mode: wire.BothSites, cohorts: map[uint32]*cohort{}}
		for range 64 {
			p.plan(t.Context(), catalog.QueueEntry{Blob: &catalog.Blob{Copies: []catalog.Copy{{Store: rand.Uint32N(storesAtALargeSite)}}}})
		}
		for _, o := range p.orders {
			for _, entry := range o.backlog {
				pairs[[2]uint32{entry.Copies[0].Store, o.store.Id}] = true
				copies++
			}
		}
	}
	if each := len(pairs) / storesAtALargeSite; copies != 64*batches || each > 2*cohortStores {
		t.Errorf("%d copies of %d blobs were ordered, and each store reads from %d others", copies, 64*batches, each)
	}
}
