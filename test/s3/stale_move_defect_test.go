package s3

import (
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The DELETE of a move comes to the other site's gateway, which has heard nothing of the GET.
func TestX114WhatAMoveThroughTwoGatewaysDeletesUnseenCanBeRestored(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	succeed(t, putObject(ctx, south, "result", "old"))
	w.cutOffSouthmere()
	succeed(t, putObject(ctx, north, "result", "new"))
	if got := startOf(ctx, south, "result"); got != "old" {
		t.Fatalf("the cut-off site gave %s", got)
	}
	if deleteObject(ctx, north, "result") == nil { // a refusal is right too
		_, err := w.ClientOf("ada", gridtest.North).Restore(ctx, "/ada", client.RestoreOptions{})
		succeed(t, err)
	}
	if got := startOf(ctx, north, "result"); got != "new" {
		t.Errorf("the object that came back is %s", got)
	}
}
