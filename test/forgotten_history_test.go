package test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/test/gridtest"
)

var northgatesVoters = []string{"northgate-meta1", "northgate-meta2", theWitness}

// northgateGoesOnAlone leaves Southmere and the voters stopped, and returns the files that only Northgate has.
// Its servers and the witness have backups from before that.
func (g *copyGrid) northgateGoesOnAlone() (since map[string][]byte) {
	g.fill("shared", 2)
	g.waitForOneCopyAtEachSite()
	g.waitForKeepers(g.allStores()...)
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

// waitForKeepers waits until the witness's disk says that just these stores remember the membership.
func (g *copyGrid) waitForKeepers(stores ...string) {
	witness := &voter.Process{Node: g.Config().Voters()[membership.Witness], FS: vfs.Default, Log: slog.New(slog.DiscardHandler)}
	slices.Sort(stores)
	gridtest.Eventually(g.t, "the keepers to be named", func() error {
		log, err := witness.LoadMembership()
		m := log.GetBase().GetMembership()
		named := slices.Concat(membership.KeepersAt(m.GetKeepers(), 0), membership.KeepersAt(m.GetKeepers(), 1))
		if slices.Sort(named); !slices.Equal(named, stores) || len(m.GetFormerKeepers()) > 0 {
			return errors.Join(err, fmt.Errorf("they are %v, after %v", named, m.GetFormerKeepers()))
		}
		return nil
	})
}

func (g *copyGrid) allStores() []string {
	return slices.Concat(g.storesAt(gridtest.North), g.storesAt(gridtest.South))
}

// waitsForTheStores expects the status to come to give a reason, and Southmere to refuse a change.
func (g *copyGrid) waitsForTheStores(reason string) {
	g.WaitFor("the stores' objection", func(r *status.Report) bool {
		return r.Mode != status.ReadOnly || strings.Contains(strings.Join(r.Why, " "), reason)
	})
	if err := g.Client(gridtest.South).Mkdir(g.ctx, "refused", 0o755); !errors.Is(err, client.ErrReadOnly) {
		g.t.Fatalf("a change at the stale site gave %v", err)
	}
}

func TestX1000OldDisksWaitForTheStoresAndTheStatusNamesThem(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	since := g.northgateGoesOnAlone()
	stores := []string{"northgate-store1", "northgate-store2", "northgate-store3"}
	g.Kill(stores...)
	for _, voter := range northgatesVoters {
		g.SaveDisk(voter, "own")
		g.Rollback(voter, "old")
	}
	g.Start(append(northgatesVoters, gridtest.South)...)
	g.waitsForTheStores("northgate-store1, northgate-store2 and northgate-store3")
	g.Start(stores...)
	g.waitsForTheStores("a later history")

	g.Kill(northgatesVoters...)
	for _, voter := range northgatesVoters {
		g.Rollback(voter, "own")
	}
	g.Start(northgatesVoters...)
	g.WaitHealthy()
	for name, want := range since {
		if got, err := g.Client(gridtest.South).ReadFile(g.ctx, name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes: %v", name, len(got), err)
		}
	}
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
	g.waitsForTheStores("a later history")
	g.Run("promote", gridtest.South, "--lose", gridtest.North)
	g.WaitHealthy()
	gridtest.Eventually(t, "the files to be kept, or deleted", func() error {
		if out := g.Run("status"); !strings.Contains(out, "twinfs node release northgate") && g.intactAt(gridtest.North, since["north1"]) {
			return errors.New(out)
		}
		return nil
	})
	g.Run("node", "release", gridtest.South)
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
	g.waitsForTheStores("a later history")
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

// Three voters are still on the last release. All else has been upgraded.
func TestX1004TheLastReleasesVotersElectNobodyBesideThreeEmptyDisks(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.New(t)
	g.Program = lastRelease(t).build(t)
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

func TestAfterAPowerCutThatMostOfASitesStoresDoNotSurviveAnOperatorGoesOn(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("old", 4)
	g.waitForOneCopyAtEachSite()
	g.waitForKeepers(g.allStores()...)
	g.Kill(gridtest.North, gridtest.South, theWitness)
	g.Start(gridtest.North, theWitness, "southmere-meta1", "southmere-meta2", "southmere-store1")
	g.waitsForTheStores("southmere-store2 and southmere-store3")
	g.Run("promote", gridtest.North, "--lose", gridtest.South)
	g.must(g.Client(gridtest.North).WriteFile(g.ctx, "new", noise(1<<20), 0o644))
	g.readAll(gridtest.North)
}
