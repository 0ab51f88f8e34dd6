package repair

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAStoreIsNotGivenUpWhileItIsServiced(t *testing.T) {
	withRig(t, func(g *rig) {
		service := func(lasts time.Duration) error {
			_, err := g.repairer.obey(g.Context(), &wire.ChangeStore{Name: identity(north1).Name, Action: wire.ChangeStore_SERVICE, Lasts: int64(lasts)})
			return err
		}
		givenUp := func() bool { return g.repairer.clusterState.Load().stores[north1].GivenUp() }
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error { gate.Record(tx); return nil }))
		if service(-time.Second) == nil || service(1000*time.Hour) == nil {
			t.Error("an absurd time was taken")
		}
		g.must(service(4 * goneAfter))
		g.locked(func() { g.disks[north1].off = true })
		g.promote()
		if time.Sleep(3 * goneAfter); givenUp() {
			t.Error("the store was given up early")
		}
		if time.Sleep(2 * goneAfter); !givenUp() || service(time.Hour) == nil {
			t.Error("the store is still waited for")
		}
	})
}
