package storeclient

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// onMachines returns stores at the first site, so many on each machine, and numbered one machine after another.
func onMachines(counts ...int) (stores []*wire.StoreInfo) {
	for machine, count := range counts {
		for port := range count {
			id := uint32(len(stores))
			stores = append(stores, &wire.StoreInfo{
				Id: id, Name: fmt.Sprint("store", id), Address: fmt.Sprintf("m%d.invalid:%d", machine, 7400+port), Free: 1 << 30,
			})
		}
	}
	return stores
}

// asStore returns the client of a store, which it puts in the place of the first that is given. It connects to none.
func asStore(t *testing.T, stores []*wire.StoreInfo, sites wire.Sites) (*Client, *listing) {
	g := testgrid.New(t)
	stores[0].Name = g.Stores()[0].Name
	c := New(Options{
		Dialer: g.Dialer(stores[0].Name), Sites: func() wire.Sites { return sites },
		Stores: func(context.Context) ([]*wire.StoreInfo, error) { return stores, nil },
	})
	t.Cleanup(func() { c.Close() })
	l, err := c.listing(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return c, l
}

// secondCopies returns the stores that may be chosen for a second copy, when a site is alone.
func secondCopies(t *testing.T, c *Client, l *listing, first *wire.StoreInfo) (ids []uint32) {
	for range 500 {
		second, err := (&uploader{client: c}).pick(l, 0, l.partners(first, 0), []uint32{first.Id})
		if err != nil || second.Machine() == first.Machine() {
			t.Fatalf("after %v came %v, %v", first, second, err)
		}
		ids = append(ids, second.Id)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func TestX5010ALoneSitesSecondCopiesFallOnAllItsStoresAlike(t *testing.T) {
	stores := onMachines(20, 20, 20, 20)
	c, l := asStore(t, stores, wire.SiteSet(0))
	senders := make([]int, len(stores))
	for _, first := range stores {
		for _, second := range secondCopies(t, c, l, first) {
			senders[second]++
		}
	}
	if slices.Min(senders) != windowStores || slices.Max(senders) != windowStores {
		t.Errorf("the stores are sent copies by %v others", senders)
	}
}

func TestNoMachineHasMostOfAWindowUnlessItHasMostOfTheStores(t *testing.T) {
	for _, counts := range [][]int{{50, 50, 50, 50}, {10, 10}, {30, 20, 10, 3, 1}, append(slices.Repeat([]int{1}, 20), 20)} {
		stores := newListing(onMachines(counts...)).bySite[0]
		for first := range stores {
			has := map[string]int{}
			for i := range windowStores {
				machine := stores[(first+i)%len(stores)].Machine()
				if has[machine]++; has[machine] > windowStores/2+1 {
					t.Fatalf("with %v stores on the machines, the window at %d has %v", counts, first, has)
				}
			}
		}
	}
}

// So a grid whose stores have a machine each keeps the last release's windows while it is upgraded.
func TestStoresOnMachinesOfTheirOwnKeepTheirOrder(t *testing.T) {
	stores := onMachines(slices.Repeat([]int{1}, 30)...)
	if got := newListing(stores).bySite[0]; !slices.Equal(got, stores) {
		t.Errorf("the order is %v", got)
	}
}

func TestAStoreKeepsWarmThoseThatItWouldForwardToAtALoneSite(t *testing.T) {
	stores := onMachines(20, 20, 20)
	c, l := asStore(t, stores, wire.BothSites)
	var warm []uint32
	for _, s := range c.nearForwardees(l) {
		warm = append(warm, s.Id)
	}
	slices.Sort(warm)
	if want := secondCopies(t, c, l, stores[0]); !slices.Equal(warm, want) {
		t.Errorf("it keeps %v warm, and would forward to %v", warm, want)
	}
}

func TestAtALoneSiteAStoreForwardsPastASlowOneButNeverToItsOwnMachine(t *testing.T) {
	for _, row := range []struct {
		counts []int
		want   uint32
	}{{[]int{3, 2}, 4}, {[]int{3, 1}, 3}} {
		c, _ := asStore(t, onMachines(row.counts...), wire.SiteSet(0))
		const slow = 3
		c.experience.declined = map[uint32]time.Time{slow: time.Now().Add(time.Hour)}
		for range 100 {
			to, err := c.onwardStore(t.Context(), &wire.UploadHeader{Forward: new(uint32(slow)), AnyForward: true}, SmallBlob)
			if err != nil || to.Id != row.want {
				t.Fatalf("with %v stores on the machines, it chose %v, %v", row.counts, to, err)
			}
		}
	}
}

func TestAStoreSeeksNoWayRoundToASiteThatHasJustLeft(t *testing.T) {
	for sites, want := range map[wire.Sites]bool{wire.BothSites: true, wire.SiteSet(0): false} {
		stores := onMachines(1, 1)
		stores[1].Site = 1
		c, _ := asStore(t, stores, sites)
		far := config.Node{Name: stores[1].Name, Role: config.RoleStore, Site: c.opts.Dialer.Grid.Sites[1]}
		if ways := c.waysRound(far); (len(ways) > 0) != want {
			t.Errorf("with the sites %v in sync, it has %d ways round", sites, len(ways))
		}
	}
}
