package storeclient

import (
	"context"
	"errors"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX3005AnUploadWhoseReceiptsWereRefusedWaitsForAStoreThatIsUp(t *testing.T) {
	down := &wire.StoreInfo{Name: "southmere-store1", Site: 1, State: wire.StoreInfo_DOWN, Free: 1 << 40}
	c := New(Options{Dialer: testgrid.New(t).Dialer(config.Admin), Stores: func(context.Context) ([]*wire.StoreInfo, error) {
		return []*wire.StoreInfo{down}, nil
	}})
	defer c.Close()
	l, err := c.listing(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for refused, want := range map[bool]error{false: nil, true: wire.Unreachable} {
		u := &uploader{client: c, refused: refused}
		if _, err := u.pick(l, 1, 0, nil); !errors.Is(err, want) {
			t.Errorf("with receipts refused %v, the choice of a store gave %v", refused, err)
		}
	}
}
