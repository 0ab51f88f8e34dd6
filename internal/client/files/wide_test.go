package files

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/client/storeclient"
)

// A wide job pauses in more large files than there is room to stream, and then goes on with some.
func TestAWideJobWaitsAndNeverFails(t *testing.T) {
	g := startGrid(t)
	here, there := g.engine(t), g.engine(t)
	here.limits.lead, here.space.memoryLimit = 1<<20, 1<<20
	start := noise(1, storeclient.SmallBlob+1)
	var open []*Handle
	for range 300 {
		h, err := here.Create(t.Context(), alice, g.newName(), readWrite)
		check(t, err)
		check(t, h.Append(t.Context(), start))
		open = append(open, h)
	}
	more := noise(2, 5<<20)
	for _, h := range []*Handle{open[0], open[len(open)-1]} {
		for chunk := range slices.Chunk(more, 100_000) {
			check(t, h.Append(t.Context(), chunk))
		}
		check(t, h.Flush(t.Context()))
		wantSaved(t, there, h, slices.Concat(start, more))
	}
	for _, h := range open[len(open)-10 : len(open)-1] {
		check(t, h.Flush(t.Context()))
		wantSaved(t, there, h, start)
	}
}
