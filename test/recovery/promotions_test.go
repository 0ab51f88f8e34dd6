package recovery

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Southmere goes on alone, and is given up. Northgate goes on alone, and is given up in
// turn for a server at Southmere that was away even earlier. So two histories are lost.
func TestWhatTwoForcedPromotionsGaveUpIsAllSalvaged(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("shared", 4)
	g.WaitForOneCopyAtEachSite()
	g.SaveDisk("southmere-meta2", "early")
	lost := map[string][]byte{"south": noise(1 << 20), "north": noise(1 << 20)}
	goOnAlone := func(site, file string, data []byte) {
		g.WaitFor("single-site mode", inMode(status.SingleSite))
		g.North = g.Client(site)
		g.Must(g.North.WriteFile(g.Ctx, file, data, 0o644))
	}
	promote := func(site, lose string) {
		gridtest.Eventually(t, "the promotion", func() error {
			_, err := g.Try("promote", site, "--lose", lose)
			return err
		})
	}

	g.Kill(gridtest.North)
	goOnAlone(gridtest.South, "south", lost["south"])
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	promote(gridtest.North, gridtest.South)
	goOnAlone(gridtest.North, "north", lost["north"])
	g.Kill(gridtest.North)

	g.SaveDisk("southmere-meta1", "lost")
	g.Rollback("southmere-meta2", "early")
	g.Wipe("southmere-meta1")
	g.Start(gridtest.South)
	promote(gridtest.South, gridtest.North)
	goOnAlone(gridtest.South, "third", noise(1<<20)) // it would have had the inode of "north"
	g.Rollback("southmere-meta1", "lost")
	g.Start("southmere-meta1", gridtest.North)
	g.WaitHealthy()
	wantPhrases(t, g.Run("status"), "twinfs node release northgate", "twinfs node release southmere")

	listing := g.Run("salvage", "--json")
	wantPhrases(t, listing, `"change":"new","path":"/south"`, `"change":"new","path":"/north"`)
	local := filepath.Join(t.TempDir(), "salvaged")
	g.Run("salvage", local)
	for name, want := range lost {
		found, _ := filepath.Glob(filepath.Join(local, "*", "*", name))
		if len(found) != 1 {
			t.Fatalf("%s came back as %v", name, found)
		}
		if got, err := os.ReadFile(found[0]); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s came back with %d bytes: %v", name, len(got), err)
		}
	}
}

// The promoted server's neighbour had the files, and answers, but from an empty disk.
func TestX528APromotionKeepsTheContentsOfWhatItsOwnSiteHasForgotten(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Kill("southmere-meta2")
	data := noise(1 << 20)
	g.Must(g.North.WriteFile(g.Ctx, "both", data, 0o644))
	g.Kill(gridtest.North)
	g.Wipe("southmere-meta1")
	g.Start("southmere-meta1", "southmere-meta2")
	g.WaitFor("Southmere's servers to answer", func(r *status.Report) bool {
		return gridtest.NodeIn(r, "southmere-meta1").State != status.Down && gridtest.NodeIn(r, "southmere-meta2").State != status.Down
	})
	time.Sleep(2 * time.Second) // for them to hear from each other; otherwise this is M4's case
	g.promote(gridtest.South, gridtest.North)
	g.Start(gridtest.North)
	g.WaitHealthy()
	wantPhrases(t, g.Run("status"), "twinfs node release northgate", "twinfs node release southmere")
}

// The promoted server knows that its site was dropped, and nobody who is left knows that it rejoined.
func TestX581APromotionKeepsTheContentsOfARejoinThatTheVotersHaveForgotten(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Run("mode", "single-site", gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	time.Sleep(2 * time.Second) // for Southmere to hear of it; otherwise this is X528's case
	g.Kill("southmere-meta1")
	g.Run("mode", "two-site")
	g.WaitFor("two-site mode", inMode(status.TwoSite))
	g.Must(g.North.WriteFile(g.Ctx, "both", noise(1<<20), 0o644))
	g.Kill(gridtest.North)
	g.Wipe("southmere-meta2", "witness")
	g.Start("southmere-meta1", "southmere-meta2", "witness")
	time.Sleep(2 * time.Second) // for them to hear from each other; otherwise this is M4's case
	g.promote(gridtest.South, gridtest.North)
	g.Start(gridtest.North)
	g.WaitHealthy()
	wantPhrases(t, g.Run("status"), "twinfs node release northgate", "twinfs node release southmere")
}

// As X581, but the neighbour and the witness come back on backups from before the rejoin.
func TestX740APromotionKeepsTheContentsOfARejoinThatBackupsHaveUndone(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Run("mode", "single-site", gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	time.Sleep(2 * time.Second) // for Southmere to hear of it; otherwise this is X528's case
	g.Kill("southmere-meta1")
	g.SaveDisk("southmere-meta2", "dropped")
	g.SaveDisk("witness", "dropped")
	g.Run("mode", "two-site")
	g.WaitFor("two-site mode", inMode(status.TwoSite))
	g.Must(g.North.WriteFile(g.Ctx, "both", noise(1<<20), 0o644))
	g.Kill(gridtest.North)
	g.Rollback("southmere-meta2", "dropped")
	g.Rollback("witness", "dropped")
	g.Start("southmere-meta1", "southmere-meta2", "witness")
	time.Sleep(2 * time.Second) // for them to hear from each other; otherwise this is M4's case
	g.promote(gridtest.South, gridtest.North)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	wantPhrases(t, g.Run("status"), "twinfs node release southmere")
}

func (g *copyGrid) promote(site, lose string) {
	gridtest.Eventually(g.T, "the promotion", func() error {
		_, err := g.Try("promote", site, "--lose", lose)
		return err
	})
}
