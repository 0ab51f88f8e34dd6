package failover

import (
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX556WritesResumeAfterAPowerCutThatOneServerDoesNotSurvive(t *testing.T) {
	knownbug.Open(t, "X556")
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	g.Kill("northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2")
	g.Start("northgate-meta1", "northgate-meta2", "southmere-meta1")
	gridtest.Eventually(t, "a save", func() error { return g.North.WriteFile(g.Ctx, "f", []byte("after"), 0o644) })
}
