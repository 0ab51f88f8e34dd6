package s3

import (
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// These are the requests of `aws s3 mv s3://partly/result .`, which repeats its DELETE after a 503.
func TestX114AMoveOutOfACutOffSiteDeletesNothingThatItDidNotGet(t *testing.T) {
	knownbug.Open(t, "X114")
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	succeed(t, putObject(ctx, south, "result", "old"))
	w.cutOffSouthmere()
	succeed(t, putObject(ctx, north, "result", "new"))
	if startOf(ctx, south, "result") != "old" {
		return
	}
	w.Heal()
	w.WaitHealthy()
	outcome := codeOf(deleteObject(ctx, south, "result"))
	if got := startOf(ctx, north, "result"); got != "new" {
		t.Errorf("a save was confirmed before the move began. The move got the old contents, its DELETE gave %s, and the object is %s", outcome, got)
	}
}
