package storeclient

import (
	"context"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1450ASitesAbsenceDoesNotDoubleAnUnsavedUpload(t *testing.T) {
	stores := []*wire.StoreInfo{
		{Id: 0, Site: 0, Address: "127.0.0.1:1", State: wire.StoreInfo_UP},
		{Id: 1, Site: 0, Address: "127.0.0.2:1", State: wire.StoreInfo_UP},
		{Id: 2, Site: 1, Address: "127.0.0.3:1", State: wire.StoreInfo_UP},
	}
	dialer := testgrid.New(t).Dialer(config.Admin)
	for name, tc := range map[string]struct {
		inSync    wire.Sites
		holders   []uint32
		displaced bool
	}{
		"at both sites":                 {wire.BothSites, []uint32{0, 2}, false},
		"one is at a site that left":    {wire.SiteSet(0), []uint32{0, 2}, false},
		"none at a site that came back": {wire.BothSites, []uint32{0, 1}, true},
		"only one copy":                 {wire.SiteSet(0), []uint32{0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := New(Options{
				Dialer: dialer,
				Stores: func(context.Context) ([]*wire.StoreInfo, error) { return stores, nil },
				Sites:  func() wire.Sites { return tc.inSync },
			})
			defer c.Close()
			if _, err := c.listing(t.Context()); err != nil {
				t.Fatal(err)
			}
			have := &wire.Upload{}
			for _, store := range tc.holders {
				have.Receipts = append(have.Receipts, &wire.Receipt{Copy: &wire.Copy{Store: store}})
			}
			if got := c.IsDisplaced(t.Context(), have); got != tc.displaced {
				t.Errorf("displaced is %v", got)
			}
		})
	}
}
