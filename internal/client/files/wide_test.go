package files

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// withAndWithoutTimer runs a test as clients run, and again with no background save to relieve the writer.
func withAndWithoutTimer(t *testing.T, test func(t *testing.T, g *grid, here, there *Engine)) {
	g := startGrid(t)
	t.Run("with the timer", func(t *testing.T) { test(t, g, g.engine(t), g.engine(t)) })
	t.Run("without", func(t *testing.T) { test(t, g, g.patientEngine(t), g.engine(t)) })
}

// A wide job pauses in more large files than there is room to stream, and then goes on with some.
func TestAWideJobWaitsAndNeverFails(t *testing.T) { withAndWithoutTimer(t, runWideJob) }

func runWideJob(t *testing.T, g *grid, here, there *Engine) {
	here.buffers.Lead, here.buffers.Memory = 1<<20, 1<<20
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

// Alice leaves ever more files open, while Bob has one.
func TestAUserWhoFillsTheSpoolWaitsAndOthersDoNot(t *testing.T) { withAndWithoutTimer(t, fillSpool) }

func fillSpool(t *testing.T, g *grid, here, there *Engine) {
	const limit, size = 1 << 20, 100_000
	here.buffers.Memory, here.buffers.UserSpool = 1, limit
	write := func(who *wire.Caller) *Handle {
		h, err := here.Create(t.Context(), who, g.newName(), readWrite)
		check(t, err)
		check(t, h.Append(t.Context(), noise(1, size)))
		return h
	}
	bobs := write(&wire.Caller{Uid: alice.Uid + 1})
	var open []*Handle
	for range 60 {
		open = append(open, write(alice))
		if spooled := here.buffers.Usage().Spooled; spooled > limit+2*size {
			t.Fatalf("the spool holds %d bytes", spooled)
		}
	}
	if here.savesInBackground() { // and so seals Bob's bytes too
		waitUntil(t, "a save in the background", func() bool {
			saved := reopen(t, there, bobs, Flags{Read: true, Private: true})
			defer saved.Discard()
			return saved.Attr().Size == size
		})
	} else if _, sealed := bobs.last.buffers[0].Length(); sealed {
		t.Error("Bob's file was made to give way")
	}
	check(t, bobs.Flush(t.Context()))
	for _, h := range open {
		check(t, h.Append(t.Context(), []byte("end")))
		check(t, h.Flush(t.Context()))
		wantSaved(t, there, h, append(noise(1, size), "end"...))
	}
	if left := here.buffers.Usage().Users; left != 0 {
		t.Errorf("%d users are still charged", left)
	}
}
