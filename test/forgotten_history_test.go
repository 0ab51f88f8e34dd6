package test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

var northgatesVoters = []string{"northgate-meta1", "northgate-meta2", theWitness}

// northgateGoesOnAlone leaves Southmere and the voters stopped, and returns the files that only Northgate has.
// Its servers and the witness have backups from before that.
func (g *copyGrid) northgateGoesOnAlone() (since map[string][]byte) {
	g.fill("shared", 2)
	g.waitForOneCopyAtEachSite()
	for _, voter := range northgatesVoters {
		g.SaveDisk(voter, "old")
		g.WaitHealthy()
	}
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	since = map[string][]byte{"north1": noise(1 << 20), "north2": noise(1 << 20)}
	for name, data := range since {
		g.must(g.north.WriteFile(g.ctx, name, data, 0o644))
	}
	g.Kill(northgatesVoters...)
	return since
}

// The stores never restart, so their incarnations are those that the stale site knows.
func TestX960StoresKeepTheFilesOfAHistoryThatTheVotersHaveForgotten(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	since := g.northgateGoesOnAlone()
	for _, voter := range northgatesVoters {
		g.Rollback(voter, "old")
	}
	g.Start(append(northgatesVoters, gridtest.South)...)
	g.WaitHealthy()
	gridtest.Eventually(t, "the files to be kept, or deleted", func() error {
		if out := g.Run("status"); !strings.Contains(out, "twinfs node release northgate") && g.intactAt(gridtest.North, since["north1"]) {
			return errors.New(out)
		}
		return nil
	})
	g.north = g.Client(gridtest.North)
	for range 2 {
		g.outlastTheSweep(gridtest.South)
	}
	for name, data := range since {
		if !g.intactAt(gridtest.North, data) {
			t.Errorf("%s has been deleted", name)
		}
	}
}

func TestX960TwoEmptyDisksAndAnOldOneNeedAnOperator(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.northgateGoesOnAlone()
	g.Wipe("northgate-meta1", "northgate-meta2")
	g.Rollback(theWitness, "old")
	g.Start(append(northgatesVoters, gridtest.South)...)
	g.WaitFor("the stores' objection", func(r *status.Report) bool {
		return r.Mode != status.ReadOnly || strings.Contains(strings.Join(r.Why, " "), "a later history")
	})
	if err := g.Client(gridtest.South).Mkdir(g.ctx, "refused", 0o755); !errors.Is(err, client.ErrReadOnly) {
		t.Fatalf("a change at the stale site gave %v", err)
	}
	g.Run("promote", gridtest.South, "--lose", gridtest.North)
	g.WaitHealthy()
	wantPhrases(t, g.Run("status"), "twinfs node release northgate")
}

func TestX952FiveEmptyVotersWaitForTheStores(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("old", 1)
	g.Kill(gridtest.North, gridtest.South, theWitness)
	voters := append(northgatesVoters, "southmere-meta1", "southmere-meta2")
	g.Wipe(voters...)
	g.Start(voters...)
	if err := g.Client(gridtest.North).Mkdir(g.ctx, "refused", 0o755); err == nil {
		t.Error("a new grid has begun")
	}
	if epoch := g.Status().Epoch; epoch != 0 {
		t.Errorf("the voters are in epoch %d", epoch)
	}
}

// Three voters are still on the last release, and elect the stale site. All the stores have been upgraded.
func TestX1004UpgradedStoresKeepTheFilesThatTheLastReleasesVotersForgot(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, released := buildLastRelease(t)
	for name, primary := range map[string]string{"saved by that release": "northgate-meta1", "saved by this one": "northgate-meta2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := &copyGrid{Grid: gridtest.New(t), t: t, ctx: t.Context(), files: map[string][]byte{}}
			g.Program = released
			g.Up("--mounts=0", "--rtt=2ms", "--set=grace=3s")
			upgrade := func(nodes ...string) {
				succeed(t, g.Lab.Install(t.Context(), gridtest.Binary(t), nodes...))
				g.Terminate(nodes...)
				g.Start(nodes...)
				g.WaitHealthy()
			}
			for _, store := range g.Config().Stores() {
				upgrade(store.Name)
			}
			upgrade("southmere-meta2")
			upgrade("northgate-meta2")
			if strings.HasPrefix(g.Status().Primary, gridtest.South) {
				g.Run("switchover", gridtest.North)
				g.WaitHealthy()
			}
			if g.Status().Primary != primary {
				standby := strings.NewReplacer("1", "2", "2", "1").Replace(primary)
				g.Terminate(standby)
				g.Start(standby)
				g.WaitHealthy()
			}

			g.Kill(gridtest.South)
			g.WaitFor("single-site mode", inMode(status.SingleSite))
			newer := noise(1 << 20)
			succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "newer", newer, 0o644))
			time.Sleep(3 * time.Second) // the stores have heard of the parting, so this is not X1001
			g.Kill(northgatesVoters...)
			g.Wipe(northgatesVoters...)
			g.Start(append(northgatesVoters, gridtest.South)...)
			g.WaitHealthy()
			time.Sleep(15 * time.Second) // several grace periods

			upgrade("northgate-meta1")
			upgrade(theWitness)
			upgrade("southmere-meta1")
			g.north = g.Client(gridtest.North)
			g.outlastTheSweep(gridtest.South)
			if !g.intactAt(gridtest.North, newer) {
				t.Error("the newer file has been deleted")
			}
			wantPhrases(t, g.Run("status"), "twinfs node release northgate")
		})
	}
}

// Three voters are still on the last release, which has no guard against this. All else has been upgraded.
func TestX1004TheLastReleasesVotersElectNobodyBesideThreeEmptyDisks(t *testing.T) {
	knownbug.Open(t, "X1004")
	g := gridtest.New(t)
	_, g.Program = buildLastRelease(t)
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
	g.Kill(northgatesVoters...)
	g.Wipe(northgatesVoters...)
	g.Start(append(northgatesVoters, gridtest.South)...)
	south := g.Client(gridtest.South)
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if south.Mkdir(t.Context(), "refused", 0o755) == nil {
			_, err := south.ReadFile(t.Context(), "newer")
			t.Fatalf("the stale site takes changes, and reading the newer file gives: %v", err)
		}
	}
}
