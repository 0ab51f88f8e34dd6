package files

import (
	"testing"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// A file that has long been updated at random has many extents. The client alone decides how
// many writes go in one save, so the primary must not find that too many.
func TestF9ScatteredWritesToAFileOfManyExtentsAreSaved(t *testing.T) {
	knownbug.Open(t, "F9")
	const extents, stride, updates = 1_500_000, 8192, 20_000
	g, ctx := startGrid(t), t.Context()
	h := g.create(t, g.engine(t), nil)
	defer h.Discard()
	for i := range int64(extents) {
		check(t, h.WriteAt(ctx, []byte("old"), i*stride))
	}
	check(t, h.Flush(ctx))

	for _, step := range []int64{1, extents / updates} { // close together, and then all over the file
		for i := range int64(updates) {
			check(t, h.WriteAt(ctx, []byte("new"), i*step*stride))
		}
		if err := h.Flush(ctx); err != nil {
			t.Fatalf("%d writes, %d extents apart, were dropped at the close: %v", updates, step, err)
		}
	}
}
