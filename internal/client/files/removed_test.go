package files

import (
	"errors"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1490AFlaggedReaderOutlastsItsFile(t *testing.T) {
	g := startGrid(t)
	ctx := t.Context()
	// open returns a handle that a cut-off server opened, of a file that the current one does not have.
	open := func(t *testing.T, f Flags) *Handle {
		e := g.engine(t)
		var h *Handle
		var s openReply
		waitUntil(t, "the file to be saved inline", func() bool { // no store would serve it under the false number
			made := g.create(t, e, []byte("first"))
			check(t, made.Close(ctx))
			h = reopen(t, e, made, f)
			var err error
			s, err = h.access.reopen(ctx, 0)
			check(t, err)
			return isSelfContained(s.layout)
		})
		s.attr, s.stale = s.attr.CloneVT(), true
		s.attr.Generation++
		check(t, h.vnode.catchUp(ctx, s))
		missing := s.attr.CloneVT()
		missing.Ino += 1000 // of its own session's, so it needs no signature
		h.access.file = missing.Ref()
		return h
	}
	wantGone := func(t *testing.T, h *Handle) {
		if _, err := h.ReadAt(ctx, make([]byte, 5), 0); !errors.Is(err, wire.Gone) {
			t.Errorf("the read gave %v, want %v", err, wire.Gone)
		}
	}
	t.Run("a reader goes on", func(t *testing.T) {
		h := open(t, Flags{Read: true})
		wantContents(t, h, []byte("first"))
		if !h.Stale() {
			t.Error("it lost its flag")
		}
	})
	t.Run("a writer does not", func(t *testing.T) { wantGone(t, open(t, readWrite)) })
	t.Run("nor one that was shown a later save", func(t *testing.T) {
		h := open(t, Flags{Read: true})
		later := h.Attr().CloneVT()
		later.Generation++
		later.Size++
		h.vnode.engine.Overlay(later)
		wantGone(t, h)
	})
}
