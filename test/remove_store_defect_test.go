package test

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Southmere has burnt. Then a store at Northgate stays away for long enough to be given up, with a sound
// disk. The runbook says to keep that disk until `twinfs node remove` succeeds, and that without
// --force no command gives up data.
func TestS9AStoreWithTheLastCopiesIsNotRemovedWithoutForceWhileTheOthersAreOutOfReach(t *testing.T) {
	knownbug.Open(t, "S9")
	t.Parallel()
	for how, rebuilt := range map[string]bool{"control, with Southmere rebuilt": true, "with Southmere away": false} {
		t.Run(how, func(t *testing.T) {
			g := startCopyGrid(t, "--set=store_gone_after=4s")
			g.fill("f", 40)
			store := g.busiest(0)

			g.Wipe(gridtest.South)
			g.WaitFor("single-site mode", inMode(status.SingleSite))
			g.Kill(store)
			if rebuilt {
				g.Start(gridtest.South)
			}
			before := g.WaitFor("the store to be given up", func(r *status.Report) bool {
				counted := r.StoresInSurvey == 0 && (r.Mode == status.TwoSite) == rebuilt
				return nodeIn(r, store).State == status.Gone && counted && r.UnreachableFiles > 0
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
