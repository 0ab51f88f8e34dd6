package mount

// What needs a kernel and a grid is tested in test/posix.

import (
	"math"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestTimesSurviveTheKernelsForm(t *testing.T) {
	for _, want := range []int64{0, 1, -1, -nanosPerSecond, 1_700_000_000_123_456_789} {
		if seconds, nanos := splitTime(want); nanos >= nanosPerSecond || joinTime(seconds, nanos) != want {
			t.Errorf("%d became %d s and %d ns", want, int64(seconds), nanos)
		}
	}
	if joinTime(math.MaxInt64, nanosPerSecond-1) < 0 {
		t.Error("a distant time overflowed")
	}
}

func TestRoomAllowsForTwoCopies(t *testing.T) {
	stores := []*wire.StoreInfo{
		{Site: 0, Capacity: 100, Free: 60},
		{Site: 0, Capacity: 100, Free: 50, State: wire.StoreInfo_DOWN},
		{Site: 0, Capacity: 100, Free: 100, State: wire.StoreInfo_GONE},
		{Site: 1, Capacity: 150, Free: 90},
	}
	if capacity, free := room(stores, wire.BothSites); capacity != 150 || free != 60 {
		t.Errorf("two sites: %d free of %d", free, capacity)
	}
	if capacity, free := room(stores, wire.SiteSet(0)); capacity != 100 || free != 30 {
		t.Errorf("one site: %d free of %d", free, capacity)
	}
}
