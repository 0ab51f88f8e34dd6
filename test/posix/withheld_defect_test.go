package posix

import (
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// What F8's fix needs, the mount learns from /proc.
func TestX341AWritevThatTheMountCannotSeeIsNotTorn(t *testing.T) {
	knownbug.Open(t, "X341")
	t.Parallel()
	appendInParts(t, startWithBlindMount(t).fresh(t).join("log"), 300)
}
