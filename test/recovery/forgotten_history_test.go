package recovery

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// northgateGoesOnAlone leaves Southmere and the voters stopped, and returns the files that only Northgate has.
// Its servers and the witness have backups from before that.
func (g *copyGrid) northgateGoesOnAlone() (since map[string][]byte) {
	g.Fill("shared", 2)
	g.WaitForOneCopyAtEachSite()
	g.WaitForKeepers(g.AllStores()...)
	for _, voter := range gridtest.NorthgatesVoters {
		g.SaveDisk(voter, "old")
		g.WaitHealthy()
	}
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	since = map[string][]byte{"north1": noise(1 << 20), "north2": noise(1 << 20)}
	for name, data := range since {
		g.Must(g.North.WriteFile(g.Ctx, name, data, 0o644))
	}
	g.Kill(gridtest.NorthgatesVoters...)
	return since
}

// waitsForTheStores expects the status to come to give a reason, and Southmere to refuse a change.
func (g *copyGrid) waitsForTheStores(reason string) {
	g.WaitFor("the stores' objection", func(r *status.Report) bool {
		return r.Mode != status.ReadOnly || strings.Contains(strings.Join(r.Why, " "), reason)
	})
	if err := g.Client(gridtest.South).Mkdir(g.Ctx, "refused", 0o755); !errors.Is(err, client.ErrReadOnly) {
		g.T.Fatalf("a change at the stale site gave %v", err)
	}
}

func TestX1000OldDisksWaitForTheStoresAndTheStatusNamesThem(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	since := g.northgateGoesOnAlone()
	stores := []string{"northgate-store1", "northgate-store2", "northgate-store3"}
	g.Kill(stores...)
	for _, voter := range gridtest.NorthgatesVoters {
		g.SaveDisk(voter, "own")
		g.Rollback(voter, "old")
	}
	g.Start(append(gridtest.NorthgatesVoters, gridtest.South)...)
	g.waitsForTheStores("northgate-store1, northgate-store2 and northgate-store3")
	g.Start(stores...)
	g.waitsForTheStores("a later history")

	g.Kill(gridtest.NorthgatesVoters...)
	for _, voter := range gridtest.NorthgatesVoters {
		g.Rollback(voter, "own")
	}
	g.Start(gridtest.NorthgatesVoters...)
	g.WaitHealthy()
	for name, want := range since {
		if got, err := g.Client(gridtest.South).ReadFile(g.Ctx, name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes: %v", name, len(got), err)
		}
	}
}

// The stores never restart, so their incarnations are those that the stale site knows.
func TestX960StoresKeepTheFilesOfAHistoryThatTheVotersHaveForgotten(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	since := g.northgateGoesOnAlone()
	for _, voter := range gridtest.NorthgatesVoters {
		g.Rollback(voter, "old")
	}
	g.Start(append(gridtest.NorthgatesVoters, gridtest.South)...)
	g.waitsForTheStores("a later history")
	g.Run("promote", gridtest.South, "--lose", gridtest.North)
	g.WaitHealthy()
	gridtest.Eventually(t, "the files to be kept, or deleted", func() error {
		if out := g.Run("status"); !strings.Contains(out, "twinfs node release northgate") && g.IntactAt(gridtest.North, since["north1"]) {
			return errors.New(out)
		}
		return nil
	})
	g.Run("node", "release", gridtest.South)
	g.North = g.Client(gridtest.North)
	for range 2 {
		g.OutlastTheSweep(gridtest.South)
	}
	for name, data := range since {
		if !g.IntactAt(gridtest.North, data) {
			t.Errorf("%s has been deleted", name)
		}
	}
}

func TestX960TwoEmptyDisksAndAnOldOneNeedAnOperator(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.northgateGoesOnAlone()
	g.Wipe("northgate-meta1", "northgate-meta2")
	g.Rollback(gridtest.Witness, "old")
	g.Start(append(gridtest.NorthgatesVoters, gridtest.South)...)
	g.waitsForTheStores("a later history")
	g.Run("promote", gridtest.South, "--lose", gridtest.North)
	g.WaitHealthy()
	wantPhrases(t, g.Run("status"), "twinfs node release northgate")
}

func TestX952FiveEmptyVotersWaitForTheStores(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("old", 1)
	g.Kill(gridtest.North, gridtest.South, gridtest.Witness)
	voters := append(gridtest.NorthgatesVoters, "southmere-meta1", "southmere-meta2")
	g.Wipe(voters...)
	g.Start(voters...)
	if err := g.Client(gridtest.North).Mkdir(g.Ctx, "refused", 0o755); err == nil {
		t.Error("a new grid has begun")
	}
	if epoch := g.Status().Epoch; epoch != 0 {
		t.Errorf("the voters are in epoch %d", epoch)
	}
}

// Three voters are still on the last release. All else has been upgraded.
func TestX1004TheLastReleasesVotersElectNobodyBesideThreeEmptyDisks(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.New(t)
	g.Program = gridtest.LastRelease(t).Build(t)
	g.Up("--mounts=0")
	upgraded := []string{"northgate-meta2", "southmere-meta2"}
	for _, store := range g.Config().Stores() {
		upgraded = append(upgraded, store.Name)
	}
	succeed(t, g.Lab.Install(t.Context(), gridtest.Binary(t), upgraded...))
	g.Terminate(upgraded...)
	g.Start(upgraded...)
	g.WaitHealthy()

	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "newer", noise(1<<20), 0o644))
	g.Kill(gridtest.NorthgatesVoters...)
	g.Wipe(gridtest.NorthgatesVoters...)
	g.Start(append(gridtest.NorthgatesVoters, gridtest.South)...)
	south := g.Client(gridtest.South)
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if south.Mkdir(t.Context(), "refused", 0o755) == nil {
			_, err := south.ReadFile(t.Context(), "newer")
			t.Fatalf("the stale site takes changes, and reading the newer file gives: %v", err)
		}
	}
}

func TestAfterAPowerCutThatMostOfASitesStoresDoNotSurviveAnOperatorGoesOn(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("old", 4)
	g.WaitForOneCopyAtEachSite()
	g.WaitForKeepers(g.AllStores()...)
	g.Kill(gridtest.North, gridtest.South, gridtest.Witness)
	g.Start(gridtest.North, gridtest.Witness, "southmere-meta1", "southmere-meta2", "southmere-store1")
	g.waitsForTheStores("southmere-store2 and southmere-store3")
	g.Run("promote", gridtest.North, "--lose", gridtest.South)
	g.Must(g.Client(gridtest.North).WriteFile(g.Ctx, "new", noise(1<<20), 0o644))
	g.ReadAll(gridtest.North)
}
