package disks

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// As when the stores start before their volumes are mounted.
func TestRealDisksThatReturnAfterEmptyOnesAreTakenBack(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	g.Fill("f", 40)
	g.WaitForOneCopyAtEachSite()
	g.OutlastTheSweep(gridtest.North)
	stores := slices.Concat(g.StoresAt(gridtest.North), g.StoresAt(gridtest.South))
	swap := func() {
		for _, store := range stores {
			g.SwapDisk(store)
		}
		g.Start(stores...)
	}
	for range 2 {
		swap()
		g.WaitFor("every file to be missed", func(r *status.Report) bool { return r.UnreachableFiles == 40 })
		swap()
		g.WaitForOneCopyAtEachSite()
		g.WantSound()
	}
	g.ReadFromOnly(gridtest.South)
}
