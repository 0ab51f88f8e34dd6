package sessions

import (
	"math"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestRoomForSafetyNets(t *testing.T) {
	store := func(site uint32, state wire.StoreInfo_State, free uint64) *wire.StoreInfo {
		return &wire.StoreInfo{Site: site, State: state, Capacity: 1000, Free: free, Full: free == 0}
	}
	const up, down = wire.StoreInfo_UP, wire.StoreInfo_DOWN
	for name, test := range map[string]struct {
		stores []*wire.StoreInfo
		room   int64
	}{
		"no stores":             {nil, math.MaxInt64},
		"a fifth is free":       {[]*wire.StoreInfo{store(0, up, 200), store(1, up, 900)}, math.MaxInt64},
		"one site is short":     {[]*wire.StoreInfo{store(0, up, 900), store(1, up, 199)}, 199},
		"one store is full":     {[]*wire.StoreInfo{store(0, up, 0), store(0, up, 900)}, math.MaxInt64},
		"a site is down":        {[]*wire.StoreInfo{store(0, down, 900), store(1, up, 900)}, math.MaxInt64},
		"all that are up, full": {[]*wire.StoreInfo{store(0, up, 0), store(0, down, 900)}, 0},
	} {
		if got := roomForSafetyNets(test.stores); got != test.room {
			t.Errorf("%s: got %d, want %d", name, got, test.room)
		}
	}
}

func TestTheLargestSafetyNetsGiveWayFirst(t *testing.T) {
	for room, want := range map[int64]int64{0: 0, 15: 5, 100: 45, 160: 100, 1059: 999, 1060: math.MaxInt64, math.MaxInt64: math.MaxInt64} {
		if got := fairShare([]int64{1000, 10, 50}, room); got != want {
			t.Errorf("with room for %d, the share is %d, want %d", room, got, want)
		}
	}
}
