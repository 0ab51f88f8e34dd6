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
