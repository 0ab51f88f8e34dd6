package files

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// holdersAt names a site's stores that have the start of a saved file.
func holdersAt(t *testing.T, h *Handle, site uint32) (names []string) {
	s, err := h.access.reopen(t.Context(), 0)
	check(t, err)
	stores, err := h.vnode.engine.Stores(t.Context())
	check(t, err)
	for _, store := range stores {
		if store.Site == site && slices.ContainsFunc(s.layout.Blobs[0].Copies, func(c *wire.Copy) bool { return c.Store == store.Id }) {
			names = append(names, store.Name)
		}
	}
	return names
}

func awaitSites(t *testing.T, e *Engine, sites wire.Sites) {
	waitUntil(t, "the mode to change", func() bool { return e.router.Sites() == sites && e.router.Writable() == nil })
}

// stopAndMiss stops a store, and waits until the primary knows.
func (g *grid) stopAndMiss(t *testing.T, e *Engine, name string) {
	g.stop[name]()
	waitUntil(t, "the store to be missed", func() bool {
		reply, _ := e.router.Do(t.Context(), &wire.Request{Op: &wire.Request_ListStores{ListStores: new(wire.ListStores)}})
		return slices.ContainsFunc(reply.GetStores(), func(s *wire.StoreInfo) bool { return s.Name == name && s.State == wire.StoreInfo_DOWN })
	})
}

func TestY23ACloseVouchesForAFileThatItLastSawEmpty(t *testing.T) {
	g := startGrid(t)
	ctx, first := t.Context(), g.engine(t)
	awaitSites(t, first, wire.BothSites)
	h := g.create(t, first, nil)
	other := reopen(t, g.engine(t), h, readWrite)
	check(t, other.WriteAt(ctx, noise(1, 3<<20), 0))
	check(t, other.Flush(ctx))
	dead := holdersAt(t, other, 1)[0]
	g.stopAndMiss(t, first, dead)
	time.Sleep(reconfirmAfter)
	check(t, h.Flush(ctx))
	wantCopyBeside(t, other, dead)
}

func TestQ32ACloseAsksTheStoresOfWhatWasSavedUnasked(t *testing.T) {
	g := startGrid(t)
	ctx, e := t.Context(), g.engine(t)
	awaitSites(t, e, wire.BothSites)
	h := g.create(t, e, nil)
	check(t, h.WriteAt(ctx, noise(1, 3<<20), 0))
	check(t, h.vnode.sync(ctx))
	dead := holdersAt(t, h, 1)[0]
	g.stop[dead]()
	check(t, h.Flush(ctx))
	wantCopyBeside(t, h, dead)
}

func TestKJ1SoDoesTheCloseOfAFileThatEndsAtABlobsLimit(t *testing.T) {
	const limit = 12 << 20
	for _, blobs := range []int{1, 2} {
		g := startGrid(t)
		ctx, e := t.Context(), g.engine(t)
		e.buffers.Blob = limit
		awaitSites(t, e, wire.BothSites)
		h := g.create(t, e, nil)
		for at := 0; at < blobs*limit; at += 1 << 20 {
			check(t, h.WriteAt(ctx, noise(1, 1<<20), int64(at)))
		}
		time.Sleep(time.Second) // for any upload that would end by itself
		for _, n := range g.Nodes {
			if n.Role == config.RoleStore && n.Site == g.Sites[1] {
				g.stop[n.Name]()
			}
		}
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		if err := h.Flush(brief); err == nil && e.router.Sites() == wire.BothSites {
			t.Errorf("the close of %d blobs succeeded for both sites, though one has no store", blobs)
		}
		cancel()
	}
}

// maroonPrimary stops the voters outside the primary's site.
func (g *grid) maroonPrimary(t *testing.T, e *Engine) {
	reply, err := e.router.Ask(t.Context(), g.Metas()[0].Name, &wire.Request{Op: &wire.Request_GetStatus{GetStatus: new(wire.GetStatus)}})
	check(t, err)
	primary := g.Nodes[slices.IndexFunc(g.Nodes, func(n config.Node) bool { return n.Name == reply.Status.Primary })]
	var stopping sync.WaitGroup
	for _, n := range g.Nodes {
		if n.Role != config.RoleStore && n.Site != primary.Site {
			stopping.Go(g.stop[n.Name])
		}
	}
	stopping.Wait()
}

func TestX3062AnEmptyFileClosesThoughThePrimaryNeverAnswers(t *testing.T) {
	g := startGrid(t)
	e := g.engine(t)
	awaitSites(t, e, wire.BothSites)
	h := g.create(t, e, nil)
	time.Sleep(reconfirmAfter)
	g.create(t, e, nil) // a client that has just heard from the primary sends to it at once
	g.maroonPrimary(t, e)
	check(t, h.Flush(t.Context()))
}

func wantCopyBeside(t *testing.T, h *Handle, dead string) {
	t.Helper()
	if holders := holdersAt(t, h, 1); !slices.ContainsFunc(holders, func(name string) bool { return name != dead }) {
		t.Errorf("the close succeeded with the second site's copies on %v, and %s is dead", holders, dead)
	}
}

func TestX3595AStatDoesNotWaitWithASaveForAStore(t *testing.T) {
	g := startGrid(t)
	ctx, e := t.Context(), g.engine(t)
	awaitSites(t, e, wire.BothSites)
	h := g.create(t, e, noise(1, 3<<20))
	holders := append(holdersAt(t, h, 0), holdersAt(t, h, 1)...)
	for _, store := range holders {
		g.stopAndMiss(t, e, store)
	}
	check(t, h.Append(ctx, []byte("\n")))
	closed := make(chan error, 1)
	go func() { closed <- h.Flush(ctx) }()
	time.Sleep(time.Second)
	brief, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if a, err := e.Stat(brief, h.Attr(), SizeAndTimes); err != nil || a.Size != 3<<20+1 {
		t.Errorf("the stat gave %d bytes: %v", a.GetSize(), err)
	}
	for _, store := range holders {
		g.start(t, store, config.RoleStore)
	}
	check(t, <-closed)
}

func TestX3874ARestoreAndASnapshotAskTheStores(t *testing.T) {
	for _, command := range []string{"restore", "snapshot"} {
		t.Run(command, func(t *testing.T) {
			g := startGrid(t)
			e, root := g.engine(t), &wire.Ref{Ino: wire.RootIno}
			awaitSites(t, e, wire.BothSites)
			do := func(req *wire.Request) {
				_, err := e.router.Do(t.Context(), req)
				check(t, err)
			}
			project := &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root, TrashNanos: new(int64(time.Hour))}
			do(&wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: project}})
			create := g.newName()
			h, err := e.Create(t.Context(), alice, create, readWrite)
			check(t, err)
			check(t, h.WriteAt(t.Context(), noise(1, 3<<20), 0))
			check(t, h.Flush(t.Context()))
			dead := holdersAt(t, h, 1)[0]
			snapshot := &wire.SnapshotChange{Dir: root, Action: wire.SnapshotChange_CREATE, Name: []byte("s")}
			vouch := &wire.Request{Op: &wire.Request_SnapshotChange{SnapshotChange: snapshot}}
			if command == "restore" {
				do(&wire.Request{Op: &wire.Request_Remove{Remove: &wire.Remove{Dir: create.Dir, Name: create.Name}}})
				vouch.Op = &wire.Request_TrashChange{TrashChange: &wire.TrashChange{Ino: h.Attr().Ino, Dir: create.Dir, Name: create.Name}}
			}
			g.stop[dead]()
			do(vouch)
			wantCopyBeside(t, h, dead)
		})
	}
}
