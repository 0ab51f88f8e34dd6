package test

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
		g.fill(fmt.Sprint(round, "-"), 20)
	}
	g.waitForOneCopyAtEachSite(empty)
	for _, store := range []string{old, empty} {
		g.must(os.WriteFile(filepath.Join(g.Disk(store), "capacity"), fmt.Append(nil, 16<<20), 0o644))
	}
	g.Start(empty)
	gridtest.Eventually(t, "copies on the empty store", func() error {
		copies, err := g.census()
		if err == nil && !slices.ContainsFunc(copies, func(c storedCopy) bool { return c.store.Name == empty }) {
			return fmt.Errorf("it has none of %d", len(copies))
		}
		return err
	})
	g.readFromOnly(gridtest.South)
}
