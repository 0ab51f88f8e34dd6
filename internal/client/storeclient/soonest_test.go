package storeclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func equalStores(count int) (stores []*wire.StoreInfo) {
	for range count {
		stores = append(stores, &wire.StoreInfo{Free: 1 << 30})
	}
	return stores
}

func TestAStoreThatIsListedAsSlowGetsOnlyATrickleAndTheRestFillEvenly(t *testing.T) {
	stores := equalStores(6)
	stores[0].SlowWrites = true
	place, total := placer(t, stores...), map[uint32]int{}
	for range 10 {
		chosen, _ := place(placement{size: SmallBlob})
		for id, count := range chosen {
			total[id] += count
		}
	}
	for id := range uint32(6) {
		least, most := 5500, 6500
		if id == 0 {
			least, most = 30, 300
		}
		if total[id] < least || total[id] > most {
			t.Fatalf("chose %v", total)
		}
	}
}

func TestASlowStoreIsUsedIfNoOtherWillDo(t *testing.T) {
	place := placer(t, &wire.StoreInfo{Free: 1 << 30, SlowWrites: true}, &wire.StoreInfo{Full: true})
	if chosen, err := place(placement{size: SmallBlob}); len(chosen) != 1 || chosen[0] == 0 {
		t.Errorf("chose %v, %v", chosen, err)
	}
}

func TestAClientPassesOverStoresThatDeclineUnlessMostDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e experience
		var all []candidate
		for id := range uint32(4) {
			all = append(all, candidate{store: &wire.StoreInfo{Id: id}})
		}
		for id, want := range []int{3, 2, 4} {
			if e.noteDecline(uint32(id)); len(e.prompt(all)) != want {
				t.Errorf("after %d have declined, %d are left", id+1, len(e.prompt(all)))
			}
		}
		time.Sleep(declineLasts)
		if e.noteDecline(3); len(e.prompt(all)) != 3 {
			t.Errorf("old declines are not forgotten: %d are left", len(e.prompt(all)))
		}
	})
}

func TestAGridThatDeclinesEverythingIsSentLittleTwice(t *testing.T) {
	const uploads = 16000
	var e experience
	l, declined := &listing{bySite: [2][]*wire.StoreInfo{equalStores(3)}}, 0
	for range uploads {
		if e.patience(l, 0, true) > 0 {
			e.noteDecline(0)
			declined++
		}
	}
	if declined == 0 || declined > uploads/16+17 {
		t.Errorf("%d of %d uploads were declined", declined, uploads)
	}
}

func TestReadsGoToTheOtherSiteOnlyPastAStoreThatIsSlowToRead(t *testing.T) {
	dialer := testgrid.New(t).Dialer(config.Admin)
	for _, c := range []struct {
		near, far *wire.StoreInfo
		wantFar   bool
	}{
		{&wire.StoreInfo{SlowReads: true}, &wire.StoreInfo{}, true},
		{&wire.StoreInfo{SlowWrites: true}, &wire.StoreInfo{}, false},
		{&wire.StoreInfo{SlowReads: true}, &wire.StoreInfo{SlowReads: true}, false},
		{&wire.StoreInfo{SlowReads: true}, &wire.StoreInfo{State: wire.StoreInfo_DOWN}, false},
	} {
		c.near.Id, c.far.Id, c.far.Site = 1, 2, 1
		client := New(Options{Dialer: dialer, Stores: func(context.Context) ([]*wire.StoreInfo, error) { return []*wire.StoreInfo{c.near, c.far}, nil }})
		wentFar := 0
		for range 1000 {
			holders, err := (&reading{client: client, Range: Range{Blob: &wire.Blob{Copies: []*wire.Copy{{Store: 1}, {Store: 2}}}}}).holders(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			wentFar += int(holders[0].store.GetSite())
		}
		if c.wantFar && wentFar < 950 || !c.wantFar && wentFar > 50 {
			t.Errorf("with %v and %v, %d of 1000 reads went far", c.near, c.far, wentFar)
		}
		if err := client.Close(); err != nil {
			t.Error(err)
		}
	}
}

func TestX4933RepairReadsALargeBlobPastASlowStoreButNotAcrossTheLink(t *testing.T) {
	dialer := testgrid.New(t).Dialer(config.Admin)
	for site, want := range []uint32{2, 1} {
		stores := []*wire.StoreInfo{{Id: 1, SlowWrites: true}, {Id: 2, Site: uint32(site)}}
		client := New(Options{Dialer: dialer, Stores: func(context.Context) ([]*wire.StoreInfo, error) { return stores, nil }})
		from := Range{Repair: true, Length: SmallBlob + 1, Blob: &wire.Blob{Copies: []*wire.Copy{{Store: 1}, {Store: 2}}}}
		if holders, err := (&reading{client: client, Range: from}).holders(t.Context()); err != nil || holders[0].store.GetId() != want {
			t.Errorf("with the other copy at site %d, the order is %v, %v", site, holders, err)
		}
		if err := client.Close(); err != nil {
			t.Error(err)
		}
	}
}
