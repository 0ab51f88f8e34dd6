package files

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/files/unsaved"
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
func copyAt(t *testing.T, e *Engine, buf *unsaved.Buffer, site uint32) (*wire.Copy, *wire.StoreInfo) {
	stores, _ := e.Stores(t.Context()) // the caller asks again
	for _, c := range buf.Stored(t.Context()).GetCopies() {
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

// stopStoresAt stops every store of a site, and returns the way to start them again.
func (g *grid) stopStoresAt(t *testing.T, site int) (start func()) {
	stores := slices.DeleteFunc(slices.Clone(g.Stores()), func(n config.Node) bool { return n.Site != g.Sites[site] })
	for _, n := range stores {
		g.stop[n.Name]()
	}
	return func() {
		for _, n := range stores {
			g.start(t, n.Name, n.Role)
		}
	}
}

// interrupt ends an upload, which cannot finish, once it has had time to do what it can.
func interrupt(t *testing.T, u *unsaved.Upload) *unsaved.Upload {
	time.Sleep(5 * time.Second)
	if u.Cancel(); u.Wait(t.Context()) == nil {
		t.Fatal("the upload succeeded without one site's stores")
	}
	return u
}

func targetOf(h *Handle) unsaved.Target {
	return unsaved.Target{Ino: h.vnode.ino, Access: h.access, User: h.user()}
}

func TestY4AFailedTopUpKeepsTheCopiesOfAFreedBuffer(t *testing.T) {
	g := startGrid(t)
	ctx, writer := t.Context(), g.patientEngine(t)
	awaitSites(t, writer, wire.BothSites)
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	check(t, h.WriteAt(ctx, want, 0))
	check(t, h.emptySpool(ctx))
	buf, restart := h.last.buffers[0], g.stopStoresAt(t, 1)
	writer.buffers.TopUp(ctx, targetOf(h), h.last.buffers, []*unsaved.Upload{buf.Upload(targetOf(h))})
	interrupt(t, buf.Upload(targetOf(h)))
	restart()
	check(t, h.Flush(ctx))
	wantSaved(t, g.engine(t), h, want)
}

func TestY1ARetryGoesOnFromTheCopyThatWasMade(t *testing.T) {
	g := startGrid(t)
	ctx, writer := t.Context(), g.patientEngine(t)
	awaitSites(t, writer, wire.BothSites)
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	restart := g.stopStoresAt(t, 1)
	check(t, h.WriteAt(ctx, want, 0))
	buf := h.last.buffers[0]
	buf.Seal()
	made := interrupt(t, buf.Upload(targetOf(h))).Result().GetReceipts()
	if len(made) != 1 {
		t.Fatalf("the failed upload kept %d receipts, and one site had taken it", len(made))
	}
	restart()
	check(t, h.Flush(ctx))
	saved, err := h.access.reopen(ctx, 0)
	check(t, err)
	if copies := saved.layout.Blobs[0].Copies; !slices.ContainsFunc(copies, made[0].Copy.EqualVT) {
		t.Errorf("the file has %v, and the first attempt's %v is wasted", copies, made[0].Copy)
	}
	wantSaved(t, g.engine(t), h, want)
}

func TestY6OnlyADeadStoresCopiesAreMadeAgain(t *testing.T) {
	g := startGrid(t)
	ctx, writer := t.Context(), g.patientEngine(t)
	awaitSites(t, writer, wire.BothSites)
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	var uploaded []*wire.Copy
	for part := range 3 { // too few to be merged
		check(t, h.WriteAt(ctx, want[part<<20:][:1<<20], int64(part)<<20))
		check(t, h.emptySpool(ctx))
		uploaded = append(uploaded, h.last.buffers[part].Stored(ctx).Copies...)
	}
	_, dead := copyAt(t, writer, h.last.buffers[0], 1)
	g.stopAndMiss(t, writer, dead.Name)
	check(t, h.Flush(ctx))
	saved, err := h.access.reopen(ctx, 0)
	check(t, err)
	for _, blob := range saved.layout.Blobs {
		uploaded = slices.DeleteFunc(uploaded, func(c *wire.Copy) bool { return c.Store == dead.Id || slices.ContainsFunc(blob.Copies, c.EqualVT) })
	}
	if len(uploaded) > 0 {
		t.Errorf("these sound copies were made again: %v", uploaded)
	}
	wantSaved(t, g.engine(t), h, want)
}
