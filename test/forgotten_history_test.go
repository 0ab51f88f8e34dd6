package test

import (
	"testing"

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
	g.outlastTheSweep(gridtest.North) // by then the stores have been told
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
	g.north = g.Client(gridtest.North)
	for range 2 { // orphans must be found before their grace begins
		g.outlastTheSweep(gridtest.South)
	}
	for name, data := range since {
		if !g.intactAt(gridtest.North, data) {
			t.Errorf("%s has been deleted", name)
		}
	}
	wantPhrases(t, g.Run("status"), "twinfs node release northgate")
}
