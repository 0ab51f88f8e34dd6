package files

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// givenUpAndKept returns a reader that has "lost" from before a forced promotion, and a writer
// who has "kept". The two have one generation and one size.
func (g *grid) givenUpAndKept(t *testing.T, f Flags) (reader, writer *Handle) {
	ctx := t.Context()
	writer = g.create(t, g.engine(t), []byte("lost"))
	check(t, writer.Flush(ctx))
	reader = reopen(t, g.engine(t), writer, f)
	check(t, writer.WriteAt(ctx, []byte("kept"), 0))
	check(t, writer.Flush(ctx))
	v := reader.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	v.base.attr.Generation = writer.Attr().Generation
	v.base.held = writer.vnode.base.held + 1 // the lost history's numbers may be higher
	v.epoch -= wire.ForcedEpochs
	return reader, writer
}

func TestX1480AnOpenFileForgetsAHistoryThatWasGivenUp(t *testing.T) {
	g := startGrid(t)
	t.Run("a new open", func(t *testing.T) {
		holder, writer := g.givenUpAndKept(t, Flags{Read: true})
		before := holder.View()
		holder.vnode.engine.Overlay(writer.Attr()) // as a lookup does
		wantContents(t, reopen(t, holder.vnode.engine, writer, Flags{Read: true}), []byte("kept"))
		after := holder.View()
		if after == before {
			t.Error("a cache of the lost bytes would be kept")
		}
		check(t, holder.Refresh(t.Context()))
		if holder.View() != after {
			t.Error("a cache of the kept bytes would be dropped")
		}
	})
	t.Run("the holder's next read", func(t *testing.T) {
		holder, _ := g.givenUpAndKept(t, Flags{Read: true})
		wantContents(t, holder, []byte("kept"))
	})
	t.Run("a private reader moves only when asked", func(t *testing.T) {
		reader, _ := g.givenUpAndKept(t, Flags{Read: true, Private: true})
		check(t, reader.relocate(t.Context(), 0))
		wantContents(t, reader, []byte("lost"))
		check(t, reader.Refresh(t.Context()))
		wantContents(t, reader, []byte("kept"))
	})
}
