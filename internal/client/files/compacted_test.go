package files

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
)

func TestAnIdleFileLetsGoOfWhatCompactionHasReplaced(t *testing.T) {
	g := startGrid(t)
	e, want := g.engine(t), noise(1, int(sizes.Middling))
	h := g.create(t, e, want)
	// The first blob is left mostly dead, and so is rewritten.
	check(t, h.WriteAt(t.Context(), want[:copy(want, noise(2, len(want)*3/4))], 0))
	check(t, h.Sync(t.Context()))
	held := func() uint64 { return e.vnodes.openFiles()[0].Version }
	saved, generation := held(), h.Attr().Generation
	h.vnode.mu.Lock()
	if h.vnode.layoutWatch.timer == nil {
		t.Error("the file would never ask again")
	}
	h.vnode.mu.Unlock()
	for deadline := time.Now().Add(2 * time.Minute); held() == saved; time.Sleep(50 * time.Millisecond) {
		if h.vnode.checkLayout(t.Context()); time.Now().After(deadline) {
			t.Fatal("the hold stays at the layout that was saved")
		}
	}
	if h.Attr().Generation != generation || !bytes.Equal(contents(t, h), want) {
		t.Error("the file has changed")
	}
}
