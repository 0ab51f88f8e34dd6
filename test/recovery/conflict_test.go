package recovery

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// restoreFormerSoleSite leaves every node stopped. Southmere is on disks from when it was
// the only site in sync, and the witness has a backup as old. It returns the files that were
// saved since, which only Northgate still has.
func (g *copyGrid) restoreFormerSoleSite() (since map[string][]byte) {
	g.Fill("shared", 4)
	g.WaitForOneCopyAtEachSite()
	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	// A backup of stopped servers makes both histories begin an epoch at the same record.
	g.Kill(gridtest.South, gridtest.Witness)
	g.SaveDisk(gridtest.South, "old")
	g.SaveDisk(gridtest.Witness, "old")
	g.Start(gridtest.South, gridtest.Witness)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Start(gridtest.North)
	g.WaitHealthy()
	g.North = g.Client(gridtest.North)
	since = map[string][]byte{"north1": noise(1 << 20), "north2": noise(1 << 20)}
	for name, data := range since {
		g.Must(g.North.WriteFile(g.Ctx, name, data, 0o644))
	}
	g.Kill(gridtest.North, gridtest.South, gridtest.Witness)
	g.Rollback(gridtest.South, "old")
	return since
}

func TestAFormerSoleSiteDoesNotTakeOverWithAnEmptyWitness(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	since := g.restoreFormerSoleSite()
	g.Wipe(gridtest.Witness)
	g.Start(gridtest.South, gridtest.Witness)
	if err := g.Client(gridtest.South).WriteFile(g.Ctx, "later", nil, 0o644); !errors.Is(err, client.ErrReadOnly) {
		t.Fatalf("a save at the restored site gave %v", err)
	}
	wantPhrases(t, g.Run("status"), "whose disk is empty, cannot vouch", "twinfs promote southmere --lose northgate")
	g.Start(gridtest.North)
	g.WaitHealthy()
	maps.Copy(g.Files, since)
	g.ReadAll(gridtest.South)
}

func TestTwoHistoriesAreKeptUntilAnOperatorChooses(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	t.Run("northgate", func(t *testing.T) { chooseAHistory(t, gridtest.North, gridtest.South) })
	t.Run("southmere", func(t *testing.T) { chooseAHistory(t, gridtest.South, gridtest.North) })
}

func chooseAHistory(t *testing.T, keep, lose string) {
	g := startCopyGrid(t)
	only := map[string]map[string][]byte{gridtest.North: g.restoreFormerSoleSite(), gridtest.South: {"south": noise(1 << 20)}}
	g.Rollback(gridtest.Witness, "old")
	// Southmere's stores are as old as its servers. Northgate's would object, so they are
	// late, but they meet the wrong primary well before their metadata servers do.
	g.Start(gridtest.South, gridtest.Witness)
	g.WaitFor("a second history", inMode(status.SingleSite))
	g.Start(g.StoresAt(gridtest.North)...)
	g.North = g.Client(gridtest.South)
	g.Must(g.North.WriteFile(g.Ctx, "south", only[gridtest.South]["south"], 0o644))
	g.OutlastTheSweep(gridtest.South)

	g.Start("northgate-meta1", "northgate-meta2")
	g.WaitFor("the conflict", func(r *status.Report) bool { return r.Conflict && r.Mode == status.ReadOnly })
	wantPhrases(t, g.Run("status"), "different histories", "twinfs promote "+keep+" --lose "+lose, "twinfs salvage")
	if err := g.North.Mkdir(g.Ctx, "refused", 0o755); !errors.Is(err, client.ErrReadOnly) {
		t.Fatalf("a change during the conflict gave %v", err)
	}

	g.Run("promote", keep, "--lose", lose)
	g.WaitHealthy()
	maps.Copy(g.Files, only[keep])
	g.ReadAll(lose)
	wantPhrases(t, g.Run("status"), "twinfs node release northgate", "twinfs node release southmere")
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	g.Run("salvage", salvaged)
	for name, want := range only[lose] {
		if got, err := os.ReadFile(filepath.Join(salvaged, name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s came back with %d bytes: %v", name, len(got), err)
		}
	}
	g.Run("node", "release", keep)
	g.Run("node", "release", lose)
	g.WaitForOneCopyAtEachSite()
	g.WantSound()
}
