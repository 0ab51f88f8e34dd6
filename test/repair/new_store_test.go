package repair

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestAnEmptyStoreIsFilledFromItsNeighbour(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2", "--set=store_gone_after=6s")
	const old, empty = gridtest.South + "-store1", gridtest.South + "-store2"
	g.Kill(empty)
	for round := range 4 {
		g.Fill(fmt.Sprint(round, "-"), 20)
	}
	g.WaitForOneCopyAtEachSite(empty)
	for _, store := range []string{old, empty} {
		g.Must(os.WriteFile(filepath.Join(g.Disk(store), "capacity"), fmt.Append(nil, 16<<20), 0o644))
	}
	g.Start(empty)
	gridtest.Eventually(t, "copies on the empty store", func() error {
		copies, err := g.Census()
		if err == nil && !slices.ContainsFunc(copies, func(c gridtest.StoredCopy) bool { return c.Store.Name == empty }) {
			return fmt.Errorf("it has none of %d", len(copies))
		}
		return err
	})
	g.ReadFromOnly(gridtest.South)
}
