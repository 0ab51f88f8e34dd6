package repair

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

func TestKJ56TheAuditReachesTheLastCopiesDespiteFrequentFailovers(t *testing.T) {
	withRig(t, func(g *rig) {
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error { gate.Record(tx); return nil }))
		const pages, perPage = 9, grace / 8
		for i := range uint64(pages * catalog.InventoryPage) {
			g.write(file+1+i, "x", north1, south1)
		}
		last := g.write(file, "data", north1, south1)
		time.Sleep(aWhile)
		g.promote()
		g.locked(func() { delete(g.disks[south1].copies, last.Receipts[1].Copy.Serial) })
		for range 6 {
			time.Sleep(7 * perPage)
			g.promote()
		}
		g.wantSafe(file, "data")
	})
}
