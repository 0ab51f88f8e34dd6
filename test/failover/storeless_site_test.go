package failover

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A site whose metadata servers run, but whose stores are all dead, could take no copy of any save.
func TestX61SavesGoOnWithoutASiteWhoseStoresAreAllDead(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	g.Kill("southmere-store1", "southmere-store2")
	time.Sleep(time.Minute)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Files["result"] = noise(1 << 20)
	g.Must(g.North.WriteFile(g.Ctx, "result", g.Files["result"], 0o644))
	g.WaitFor("the file to be marked", func(r *status.Report) bool { return r.SingleSiteFiles == 1 })

	g.Start("southmere-store1")
	g.WaitFor("the file to be at both sites", func(r *status.Report) bool { return r.Mode == status.TwoSite && r.SingleSiteFiles == 0 })
	g.ReadFromOnly(gridtest.South)
}
