package posix

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// What F8's fix needs, the mount learns from /proc.
func TestX341AWritevThatTheMountCannotSeeIsNotTorn(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g, blind := startGridWithBlindMount(t)
	untraced := g.AddMountThatCannotTrace(gridtest.North)
	appendInParts(t, blind.join("one"), 300)
	appendInParts(t, twins{blind.here, untraced}.join("both"), 600)
}
