package files

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// A file that has long been updated at random has many extents. The client alone decides how
// many writes go in one save, so the primary must not find that too many.
func TestF9ScatteredWritesToAFileOfManyExtentsAreSaved(t *testing.T) {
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

func TestF7AScatteredReplacementIsSavedWhole(t *testing.T) {
	const columns, rows, width = 2, 70_000, 64
	g, ctx := startGrid(t), t.Context()
	e := g.engine(t)
	old := g.create(t, e, []byte("old"))
	h, want := reopen(t, e, old, Flags{Write: true, Private: true, Replace: true}), make([]byte, rows*width+1)
	write := func(off int, text string) {
		copy(want[off:], text)
		check(t, h.WriteAt(ctx, []byte(text), int64(off)))
	}
	write(len(want)-1, "!")
	for column := range columns {
		for row := range rows {
			write(row*width+column*(9+row%7), "12345678")
		}
	}
	wantSaved(t, e, old, []byte("old"))
	generation := h.Attr().Generation
	check(t, h.Close(ctx))
	wantSaved(t, e, old, want)
	if saves := h.Attr().Generation - generation; saves != 1 {
		t.Errorf("it took %d saves", saves)
	}
}

func TestF7APrivateHandleSavesNothingOverOldBytesUnasked(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	e := g.engine(t)
	old := g.create(t, e, []byte("old"))
	h := reopen(t, e, old, Flags{Write: true, Private: true})
	defer h.Discard()
	var err error
	for i := int64(0); i < 70_000 && err == nil; i++ {
		err = h.WriteAt(ctx, []byte("x"), 2*i)
	}
	wantSaved(t, e, old, []byte("old"))
	wantKind(t, err, wire.TooLarge)
	check(t, h.Sync(ctx))
	check(t, h.WriteAt(ctx, []byte("x"), 1))
}

func TestX143APrivateHandleSavesNothingUnaskedInAFileThatItMade(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	e := g.engine(t)
	h, err := e.Create(ctx, alice, g.newName(), Flags{Write: true, Private: true})
	check(t, err)
	defer h.Discard()
	for i := int64(0); i < 70_000 && err == nil; i++ {
		err = h.WriteAt(ctx, []byte("x"), 2*i)
	}
	wantSaved(t, e, h, nil)
	wantKind(t, err, wire.TooLarge)
	check(t, h.Sync(ctx))
	check(t, h.WriteAt(ctx, []byte("x"), 1))
}

// The pieces that are joined may by then be only on the stores, and the handle cannot read.
func TestF7AReplacementIsJoinedFromBuffersThatHaveLeft(t *testing.T) {
	const rows, width, stride = 400, 1000, 1500
	g, ctx := startGrid(t), t.Context()
	e := g.engine(t)
	e.limits = limits{edits: 200, layers: 3, buffers: 100}
	e.buffers.Blob, e.buffers.Lead = 30_000, 1<<20
	e.buffers.Memory = 2000
	old := g.create(t, e, []byte("old"))
	h := reopen(t, e, old, Flags{Write: true, Private: true, Replace: true})
	var want model
	for row := range int64(rows) {
		data := noise(byte(row), width)
		check(t, h.WriteAt(ctx, data, row*stride))
		want = want.write(data, row*stride)
	}
	check(t, h.emptySpool(ctx))
	check(t, h.Close(ctx))
	wantSaved(t, e, old, want)
}

// sieve makes a file of so many extents of a byte.
func (g *grid) sieve(t *testing.T, e *Engine, extents, stride int64) *Handle {
	h := g.create(t, e, nil)
	t.Cleanup(h.Discard)
	for i := range extents {
		check(t, h.WriteAt(t.Context(), []byte("o"), i*stride))
	}
	check(t, h.Flush(t.Context()))
	return h
}

// Each write covers several pages of extents, where the client reckons with one.
func TestK4LongWritesOverTinyExtentsAreSaved(t *testing.T) {
	const extents, writes = 1_500_000, 6000
	g := startGrid(t)
	h := g.sieve(t, g.engine(t), extents, 2)
	for i := range int64(writes) {
		check(t, h.WriteAt(t.Context(), make([]byte, 300), i*2*extents/writes))
	}
	check(t, h.Flush(t.Context()))
}

// A write may be refused, since the handle can then sync and go on. A refused close drops them all.
func TestX146APrivateHandleTakesNoMoreScatteredWritesThanItCanSave(t *testing.T) {
	const extents, stride, writes = 1_500_000, 8192, 30_000
	g, ctx := startGrid(t), t.Context()
	e := g.engine(t)
	h := reopen(t, e, g.sieve(t, e, extents, stride), Flags{Write: true, Private: true})
	for i := int64(0); i < writes && h.WriteAt(ctx, []byte("new"), i*(extents/writes)*stride) == nil; i++ {
	}
	check(t, h.Close(ctx))
}

func TestX146AFileOfFewExtentsTakesManyScatteredWrites(t *testing.T) {
	const writes = 3 * maxScatter
	g, ctx := startGrid(t), t.Context()
	e := g.engine(t)
	h := reopen(t, e, g.create(t, e, make([]byte, 64*writes)), Flags{Write: true, Private: true})
	for i := range int64(writes) {
		check(t, h.WriteAt(ctx, []byte("new"), 64*i))
	}
	check(t, h.Close(ctx))
}

func TestX462SoDoesOneWhoseLayoutTheHandleLacks(t *testing.T) {
	const writes = 2 * maxScatter
	g, ctx := startGrid(t), t.Context()
	e := g.engine(t)
	for _, reads := range []bool{false, true} {
		h := reopen(t, e, g.create(t, e, make([]byte, 64*writes)), Flags{Read: reads, Write: true, Private: true})
		for range 2 {
			for i := range int64(writes) {
				check(t, h.WriteAt(ctx, []byte("new"), 64*i))
			}
			check(t, h.Save(ctx))
		}
		check(t, h.Close(ctx))
	}
}

func TestX147ALayoutOfSeveralRepliesCanBeFetchedWhileOthersSave(t *testing.T) {
	knownbug.Open(t, "X147")
	g, ctx := startGrid(t), t.Context()
	writer := g.sieve(t, g.engine(t), 1_000_000, 8192)
	var done atomic.Bool
	var saves sync.WaitGroup
	defer saves.Wait()
	defer done.Store(true)
	saves.Go(func() {
		for !done.Load() && writer.WriteAt(ctx, []byte("n"), 0) == nil && writer.Save(ctx) == nil {
		}
	})
	reopen(t, g.engine(t), writer, Flags{Read: true, Private: true}).Discard()
}

func TestX3827ScatteredWritesAreSavedThoughAnotherHasSplitTheFile(t *testing.T) {
	knownbug.Open(t, "X3827")
	const extents, stride, writes = 1_500_000, 8192, 30_000
	g, ctx := startGrid(t), t.Context()
	other := g.sieve(t, g.engine(t), 2, extents*stride)
	h := reopen(t, g.engine(t), other, Flags{Write: true, Private: true})
	for i := int64(0); i < writes && h.WriteAt(ctx, []byte("new"), i*(extents/writes)*stride+2) == nil; i++ {
	}
	for i := range int64(extents) {
		check(t, other.WriteAt(ctx, []byte("o"), i*stride))
	}
	check(t, other.Flush(ctx))
	check(t, h.Close(ctx))
}
