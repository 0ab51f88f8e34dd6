package repair

import (
	"testing"
	"time"
)

func TestWordOfAStoreRenewsOnlyASoundHeartbeatOfTheSameIncarnation(t *testing.T) {
	for name, row := range map[string]struct {
		last    heartbeat
		word    uint64
		renewed bool
	}{
		"the same":               {heartbeat{incarnation: 2}, 2, true},
		"an earlier incarnation": {heartbeat{incarnation: 2}, 1, false},
		"a failing disk":         {heartbeat{incarnation: 2, failing: true}, 2, false},
		"never heard":            {heartbeat{}, 2, false},
		"no incarnation":         {heartbeat{}, 0, false},
	} {
		var r Repairer
		r.heartbeats.stores = map[string]heartbeat{"store": row.last}
		r.clock.advance(time.Second)
		r.StillRunning("store", row.word)
		if heard := r.heartbeats.stores["store"].heard; (heard > 0) != row.renewed {
			t.Errorf("%s: it counts as heard at %v", name, heard)
		}
	}
}
