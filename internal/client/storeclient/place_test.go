package storeclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Uploads and reads are tested against real stores, in package store.

// placer returns a way to count where many placements go among these stores.
func placer(t *testing.T, stores ...*wire.StoreInfo) func(placement) (map[uint32]int, error) {
	for i, s := range stores {
		s.Id, s.Name = uint32(i), fmt.Sprint("store", i)
	}
	c := New(Options{
		Dialer: testgrid.New(t).Dialer(config.Admin),
		Stores: func(context.Context) ([]*wire.StoreInfo, error) { return stores, nil },
	})
	t.Cleanup(func() { c.Close() })
	l, err := c.listing(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return func(want placement) (map[uint32]int, error) {
		chosen := map[uint32]int{}
		for range 3000 {
			s, err := c.pick(l, want)
			if err != nil {
				return nil, err
			}
			chosen[s.Id]++
		}
		return chosen, nil
	}
}

func TestPlacementFollowsFreeSpaceWithoutStarvingAnyStore(t *testing.T) {
	chosen, _ := placer(t, &wire.StoreInfo{Free: 9 << 30}, &wire.StoreInfo{Free: 3 << 30}, &wire.StoreInfo{Free: 1 << 30})(placement{})
	if chosen[0] <= chosen[1] || chosen[1] <= chosen[2] || chosen[2] == 0 {
		t.Errorf("chose %v", chosen)
	}
}

func TestPlacementPassesOverUnfitStores(t *testing.T) {
	const free = 1 << 30
	place := placer(t,
		&wire.StoreInfo{Free: free},
		&wire.StoreInfo{Free: free, State: wire.StoreInfo_DOWN},
		&wire.StoreInfo{Free: free, State: wire.StoreInfo_DRAINING},
		&wire.StoreInfo{Free: free, State: wire.StoreInfo_GONE},
		&wire.StoreInfo{Free: free, Site: 1},
		&wire.StoreInfo{Free: 10},
		&wire.StoreInfo{Full: true},
	)
	if chosen, _ := place(placement{size: 100}); len(chosen) != 1 || chosen[0] == 0 {
		t.Errorf("with a good store, chose %v", chosen)
	}
	// The listing lags, so a store that seems down or full is still worth asking.
	if chosen, _ := place(placement{size: 100, not: []uint32{0}}); len(chosen) != 3 || chosen[1]*chosen[5]*chosen[6] == 0 {
		t.Errorf("with no good store, chose %v", chosen)
	}
	if chosen, err := place(placement{size: 100, not: []uint32{0}, onlyGood: true}); err == nil {
		t.Errorf("where only a good store would do, chose %v", chosen)
	}
	if _, err := place(placement{size: 100, refused: []uint32{0, 1, 5}}); !errors.Is(err, wire.NoSpace) {
		t.Errorf("with the site full, got %v", err)
	}
	if _, err := place(placement{site: 1, not: []uint32{4}}); !errors.Is(err, wire.Unreachable) {
		t.Errorf("with no other store, got %v", err)
	}
}

func TestAClientWritesToFewOfALargeSitesStores(t *testing.T) {
	var stores []*wire.StoreInfo
	for range 500 {
		stores = append(stores, &wire.StoreInfo{Free: 1 << 30})
	}
	if chosen, _ := placer(t, stores...)(placement{window: 497}); len(chosen) != windowStores {
		t.Errorf("chose %v", chosen)
	}
}

func TestALargeUploadGoesToTheLeastBusyStoreThatAnswers(t *testing.T) {
	const silent = math.MaxUint32
	for _, c := range []struct {
		uploads []uint32
		want    uint32
		wait    time.Duration
	}{
		{[]uint32{5, 2, 3}, 1, 0},
		{[]uint32{2, 2, 2}, 0, 0},
		{[]uint32{0, silent, 0}, 0, 0},
		{[]uint32{silent, 9, silent}, 1, askFor},
		{[]uint32{silent, silent}, 0, askFor},
		{[]uint32{silent}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var stores []*wire.StoreInfo
			for id := range c.uploads {
				stores = append(stores, &wire.StoreInfo{Id: uint32(id)})
			}
			began := time.Now()
			got := leastBusy(t.Context(), stores, func(ctx context.Context, s *wire.StoreInfo) uint32 {
				if c.uploads[s.Id] == silent {
					<-ctx.Done()
				}
				return c.uploads[s.Id]
			})
			if got.Id != c.want || time.Since(began) != c.wait {
				t.Errorf("among %v, chose %d after %v", c.uploads, got.Id, time.Since(began))
			}
		})
	}
}

func TestForwardingIsEvenWhateverTheStoresNumbers(t *testing.T) {
	var stores []*wire.StoreInfo
	for id := range uint32(48) {
		stores = append(stores, &wire.StoreInfo{Id: id, Name: fmt.Sprint("store", id), Site: uint32(bits.OnesCount32(id) % 2)})
	}
	l := newListing(stores)
	feeders := make([]int, len(l.bySite[1]))
	for _, s := range l.bySite[0] {
		for i := range windowStores {
			feeders[(l.partners(s, 1)+i)%len(feeders)]++
		}
	}
	if slices.Min(feeders) != slices.Max(feeders) {
		t.Errorf("the far stores have %v that forward to them", feeders)
	}
}

func TestReadsAvoidASiteThatHasLeftUntilTheListingCanTell(t *testing.T) {
	dialer := testgrid.New(t).Dialer(config.Admin)
	synctest.Test(t, func(t *testing.T) {
		const near, far = 0, 1
		var sites atomic.Uint32
		sites.Store(uint32(wire.BothSites))
		c := New(Options{
			Dialer: dialer, Sites: func() wire.Sites { return wire.Sites(sites.Load()) },
			Stores: func(context.Context) ([]*wire.StoreInfo, error) {
				return []*wire.StoreInfo{{Id: 1, Site: near}, {Id: 2, Site: far}}, nil
			},
		})
		defer c.Close()
		wantFirst := func(site uint32, when string) {
			r := &reading{client: c, Range: Range{Blob: &wire.Blob{Copies: []*wire.Copy{{Store: 1}, {Store: 2}}}}}
			if holders, err := r.holders(t.Context()); err != nil || holders[0].store.Site != site {
				t.Errorf("%s, site %d is not tried first: %v", when, site, err)
			}
			synctest.Wait()
		}
		wantFirst(near, "with both sites up")
		sites.Store(uint32(wire.SiteSet(far)))
		wantFirst(far, "as the near site leaves")
		time.Sleep(2 * stillListed)
		wantFirst(far, "with the old listing")
		wantFirst(near, "with its store still listed as up")
	})
}
