package repair

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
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

func TestX5000WordThatArrivesAfterAStoresDeathDoesNotVouchForIt(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "saved unasked", north1, south1)
		time.Sleep(downAfter) // for its first heartbeat
		store := g.repairer.clusterState.Load().stores[south1]
		g.power(false, south1)
		time.AfterFunc(time.Second, func() { g.repairer.StillRunning(store.Name, store.Incarnation) }) // a follower held it up
		if g.must(g.repairer.AskStores(g.Context(), file)); g.state(south1) != wire.StoreInfo_DOWN {
			g.Errorf("the dead store is still %v", g.state(south1))
		}
	})
}
