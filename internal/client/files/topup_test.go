package files

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func waitUntil(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// copyAt returns a freed buffer's copy at a site and its store, or nil.
func copyAt(t *testing.T, e *Engine, buf *writeBuffer, site uint32) (*wire.Copy, *wire.StoreInfo) {
	stores, _ := e.Stores(t.Context()) // the caller asks again
	for _, c := range buf.stored(t.Context()).GetCopies() {
		if i := slices.IndexFunc(stores, func(s *wire.StoreInfo) bool { return s.Id == c.Store && s.Site == site }); i >= 0 {
			return c, stores[i]
		}
	}
	return nil, nil
}

func TestX1323AnUnsavedUploadReachesASiteThatReturns(t *testing.T) {
	g := startGrid(t)
	ctx, writer := t.Context(), g.patientEngine(t)
	for _, node := range g.Nodes {
		if node.Site == g.Sites[1] {
			g.stop[node.Name]()
		}
	}
	waitUntil(t, "one site to go on alone", func() bool { return writer.router.Sites() == wire.SiteSet(0) && writer.router.Writable() == nil })
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	check(t, h.WriteAt(ctx, want, 0))
	check(t, h.emptySpool(ctx))
	for _, node := range g.Nodes {
		if node.Site == g.Sites[1] {
			g.start(t, node.Name, node.Role)
		}
	}
	waitUntil(t, "a copy at the other site", func() bool {
		c, _ := copyAt(t, writer, h.last.buffers[0], 1)
		return c != nil
	})
	check(t, h.Flush(ctx))
	wantSaved(t, g.engine(t), h, want)
}

func TestX1323AnUnsavedUploadGetsBackACopyThatWasLostWithItsDisk(t *testing.T) {
	g := startGrid(t)
	ctx, writer := t.Context(), g.patientEngine(t)
	waitUntil(t, "both sites", func() bool { return writer.router.Sites() == wire.BothSites })
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	check(t, h.WriteAt(ctx, want, 0))
	check(t, h.emptySpool(ctx))
	var lost *wire.Copy
	var holder *wire.StoreInfo
	waitUntil(t, "the first copy", func() bool {
		lost, holder = copyAt(t, writer, h.last.buffers[0], 1)
		return lost != nil
	})
	for _, node := range g.Nodes {
		if node.Name == holder.Name {
			g.stop[node.Name]()
			check(t, os.RemoveAll(node.Data))
			check(t, os.Mkdir(node.Data, 0o700))
			g.start(t, node.Name, node.Role)
		}
	}
	waitUntil(t, "another copy", func() bool {
		c, _ := copyAt(t, writer, h.last.buffers[0], 1)
		return c != nil && !c.EqualVT(lost)
	})
	check(t, h.Flush(ctx))
	wantSaved(t, g.engine(t), h, want)
}
