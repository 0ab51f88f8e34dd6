package procs

import "testing"

func TestACacheEarnsNoRoomForGarbage(t *testing.T) {
	const cache, rest = 2 << 30, 200 << 20
	if room := garbagePercent(cache+rest, cache) * (cache + rest) / 100; room > rest || room < rest/2 {
		t.Errorf("%d bytes beside a cache have room for %d of garbage", rest, room)
	}
}
