package files

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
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
