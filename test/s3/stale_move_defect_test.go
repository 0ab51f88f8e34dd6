package s3

import (
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The DELETE of a move comes to the other site's gateway, which has heard nothing of the GET.
func TestX114AMoveThroughTwoGatewaysDeletesNothingThatItDidNotGet(t *testing.T) {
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
	outcome := codeOf(deleteObject(ctx, north, "result"))
	if got := startOf(ctx, north, "result"); got != "new" {
		t.Errorf("the move got the old contents, its DELETE gave %s, and the object is %s", outcome, got)
	}
}
