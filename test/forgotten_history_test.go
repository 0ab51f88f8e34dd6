package test

import (
	"errors"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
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
