package disks

import (
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX4480ANewPrimaryVouchesForNoStoreThatItHasNotHeard(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const absent = "southmere-store1"
	g := gridtest.Start(t, "--mounts=0")
	g.WaitHealthy()
	g.Kill(everyServer...)
	g.Start(gridtest.North, gridtest.Witness, "southmere-meta1", "southmere-meta2", "southmere-store2", "southmere-store3")
	g.WaitFor("the store to be missed", func(r *status.Report) bool {
		state := gridtest.NodeIn(r, absent).State
		if state == status.Up {
			t.Fatalf("%s has not been started, yet it is up, and the status says: %s", absent, r.Summary)
		}
		return r.Primary != "" && state == status.Down && gridtest.NodeIn(r, "southmere-store2").State == status.Up
	})
}
