package files

import "testing"

// showLostSave does to a handle what a cut-off server does that shows a save, of 5 zeros, which is later cut.
func showLostSave(t *testing.T, h *Handle) {
	s, err := h.access.reopen(t.Context(), 0)
	check(t, err)
	s.attr, s.stale = s.attr.CloneVT(), true
	s.attr.Generation++
	s.attr.Size += 5
	check(t, h.vnode.catchUp(t.Context(), s))
}

func TestX1324AnOpenFileForgetsASaveThatWasCut(t *testing.T) {
	g := startGrid(t)
	ctx := t.Context()
	for name, saved := range map[string]string{"no save since": "", "a save with its number": "saved elsewhere"} {
		t.Run(name, func(t *testing.T) {
			e := g.engine(t)
			writer := g.create(t, g.engine(t), []byte("first"))
			check(t, writer.Flush(ctx))
			reader := reopen(t, e, writer, Flags{Read: true})
			showLostSave(t, reader)
			if saved != "" {
				check(t, writer.WriteAt(ctx, []byte(saved), 5))
				check(t, writer.Flush(ctx))
			}
			if got, want := e.Overlay(writer.Attr()).Size, writer.Attr().Size; got != want {
				t.Errorf("the size is shown as %d, want %d", got, want)
			}
			wantContents(t, reader, []byte("first"+saved))
		})
	}
	t.Run("its own save", func(t *testing.T) {
		other := g.create(t, g.engine(t), []byte("first"))
		check(t, other.Flush(ctx))
		h := reopen(t, g.engine(t), other, readWrite)
		showLostSave(t, h)
		before := h.View()
		check(t, other.WriteAt(ctx, []byte("saved"), 5))
		check(t, other.Flush(ctx))
		check(t, h.WriteAt(ctx, []byte("F"), 0))
		check(t, h.Flush(ctx))
		if h.View() == before {
			t.Error("a cache of the lost bytes would be kept")
		}
	})
}

// lostAndSaved returns a reader that has been shown "first-lost", flagged, and a writer who has since given
// that generation's number to "first-saved elsewhere".
func (g *grid) lostAndSaved(t *testing.T, f Flags) (reader, writer *Handle) {
	ctx := t.Context()
	writer = g.create(t, g.engine(t), []byte("first-lost"))
	check(t, writer.Flush(ctx))
	reader = reopen(t, g.engine(t), writer, f)
	showLostSave(t, reader)
	reader.vnode.base.attr.Size = uint64(len("first-lost"))
	check(t, writer.WriteAt(ctx, []byte("saved elsewhere"), 6))
	check(t, writer.Flush(ctx))
	return reader, writer
}

func TestX1380TwoSavesOfOneNumberAreNotMixed(t *testing.T) {
	g := startGrid(t)
	t.Run("a private reader keeps its own", func(t *testing.T) {
		reader, _ := g.lostAndSaved(t, Flags{Read: true, Private: true})
		check(t, reader.relocate(t.Context(), 0)) // as when its grant has run out
		wantContents(t, reader, []byte("first-lost"))
	})
	t.Run("a private reader moves when asked", func(t *testing.T) {
		reader, _ := g.lostAndSaved(t, Flags{Read: true, Private: true})
		before := reader.View()
		check(t, reader.Refresh(t.Context()))
		wantContents(t, reader, []byte("first-saved elsewhere"))
		if reader.View() == before {
			t.Error("a cache of the lost bytes would be kept")
		}
	})
	t.Run("attributes in a second cut", func(t *testing.T) {
		reader, writer := g.lostAndSaved(t, Flags{Read: true})
		reader.vnode.adoptAttr(writer.Attr())
		if size := reader.Attr().Size; size != uint64(len("first-lost")) {
			t.Errorf("the lost bytes are filled out to %d", size)
		}
	})
	t.Run("an open in a second cut", func(t *testing.T) {
		reader, _ := g.lostAndSaved(t, Flags{Read: true})
		before := reader.View()
		s, err := reader.access.reopen(t.Context(), 0)
		check(t, err)
		s.stale = true
		check(t, reader.vnode.catchUp(t.Context(), s))
		if reader.View() == before {
			t.Error("a cache of the lost bytes would be kept")
		}
	})
	t.Run("the lost save is heard of last", func(t *testing.T) {
		reader, writer := g.lostAndSaved(t, Flags{Read: true})
		lost := reader.Attr()
		check(t, reader.Refresh(t.Context()))
		reader.vnode.engine.Overlay(lost)
		wantContents(t, reader, []byte("first-saved elsewhere"))
		if got, want := reader.Attr().Size, writer.Attr().Size; got != want {
			t.Errorf("the size is %d, want %d", got, want)
		}
	})
}
