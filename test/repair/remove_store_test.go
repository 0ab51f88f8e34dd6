package repair

import (
	"slices"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The runbook: "Keep the disk until that succeeds: it refuses while any file has no known copy."
func TestT11AStoreThatMayHoldTheLastCopyIsNotRemovedWithoutForce(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	givenUp := func(g *copyGrid, store string) {
		g.WaitFor(store+" to be given up", func(r *status.Report) bool {
			gone := slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Name == store && n.State == status.Gone })
			return gone && r.StoresInSurvey == 0
		})
	}
	remove := func(t *testing.T, g *copyGrid, store string) {
		before := g.Status()
		drained, _ := g.Try("node", "drain", store)
		removed, err := g.Try("node", "remove", store)
		if err == nil {
			t.Errorf("status says %q, and yet:\n%s%s", before.AtRisk, drained, removed)
		}
	}

	t.Run("the control: the other copies are given up too", func(t *testing.T) {
		g := startCopyGrid(t, "--set=store_gone_after=2s")
		g.Fill("f", 30)
		g.WaitForOneCopyAtEachSite()
		north, south := g.Busiest(0), g.StoresAt(gridtest.South)
		g.Kill(north)
		g.Wipe(south...)
		g.Start(south...)
		givenUp(g, north)
		g.WaitFor("files with no copy", func(r *status.Report) bool { return r.UnreachableFiles > 0 })
		remove(t, g, north)
	})

	t.Run("all the other site's stores are dead", func(t *testing.T) {
		g := startCopyGrid(t, "--set=store_gone_after=2s")
		g.Fill("f", 30)
		g.WaitForOneCopyAtEachSite()
		north := g.Busiest(0)
		g.Wipe(g.StoresAt(gridtest.South)...)
		g.Kill(north)
		givenUp(g, north)
		remove(t, g, north)
	})

	t.Run("the other site is lost", func(t *testing.T) {
		g := startCopyGrid(t, "--set=store_gone_after=2s")
		g.Fill("f", 30)
		g.WaitForOneCopyAtEachSite()
		north := g.Busiest(0)
		g.Wipe(gridtest.South)
		g.WaitFor("single-site mode", inMode(status.SingleSite))
		g.Kill(north) // its machine fails, and its disk is sound
		givenUp(g, north)
		g.WaitFor("files that cannot be read", func(r *status.Report) bool { return r.UnreachableFiles > 0 })
		remove(t, g, north)
		if !t.Failed() {
			return
		}
		// What it costs to believe that: the disk is reused, and Southmere is rebuilt.
		g.Wipe(north)
		g.Start(gridtest.South)
		g.WaitFor("two-site mode", func(r *status.Report) bool { return r.Mode == status.TwoSite && r.StoresInSurvey == 0 })
		output, _ := g.Try("fsck", "--limit=0")
		for line := range strings.Lines(output) {
			if strings.Contains(line, " lost ") {
				t.Errorf("afterwards fsck says: %s", line)
			}
		}
	})
}

// Southmere has burnt. Then a store at Northgate stays away for long enough to be given up, with a sound
// disk. The runbook says to keep that disk until `twinfs node remove` succeeds, and that without
// --force no command gives up data.
func TestS9AStoreWithTheLastCopiesIsNotRemovedWithoutForceWhileTheOthersAreOutOfReach(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for how, rebuilt := range map[string]bool{"control, with Southmere rebuilt": true, "with Southmere away": false} {
		t.Run(how, func(t *testing.T) {
			g := startCopyGrid(t, "--set=store_gone_after=4s")
			g.Fill("f", 40)
			store := g.Busiest(0)

			g.Wipe(gridtest.South)
			g.WaitFor("single-site mode", inMode(status.SingleSite))
			g.Kill(store)
			if rebuilt {
				g.Start(gridtest.South)
			}
			before := g.WaitFor("the store to be given up", func(r *status.Report) bool {
				counted := r.StoresInSurvey == 0 && (r.Mode == status.TwoSite) == rebuilt
				return gridtest.NodeIn(r, store).State == status.Gone && counted && r.UnreachableFiles > 0
			})

			drained := g.Run("node", "drain", store)
			removed, err := g.Try("node", "remove", store)
			if err != nil {
				t.Logf("it was refused: %v", err)
				return
			}
			g.Wipe(store) // as the command has just allowed
			g.Start(gridtest.South)
			after := g.WaitFor("Southmere to be rebuilt", func(r *status.Report) bool { return r.Mode == status.TwoSite && r.StoresInSurvey == 0 })
			t.Errorf("while status said that %d files could not be read, the commands said %q and %q; %d files are now lost for good",
				before.UnreachableFiles, strings.TrimSpace(drained), strings.TrimSpace(removed), after.UnreachableFiles)
		})
	}
}
