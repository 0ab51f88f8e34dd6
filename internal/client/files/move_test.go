package files

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The writer is idle throughout, and must not hold the removals up.
func TestX1121AnUnsavedUploadOutlastsTheRemovalOfItsStores(t *testing.T) {
	g := startGrid(t)
	ctx, writer, operator := t.Context(), g.patientEngine(t), g.engine(t)
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	check(t, h.WriteAt(ctx, want, 0))
	check(t, h.emptySpool(ctx))
	removeStoresOf(t, operator, h.last.buffers[0])
	check(t, h.Flush(ctx))
	wantSaved(t, g.engine(t), h, want)
}

// A slowAccess holds up an upload until granted is closed.
type slowAccess struct {
	*access
	granted chan struct{}
}

func (a slowAccess) ForSession(ctx context.Context, s *metaclient.Session) *wire.Grant {
	_ = work.Await(ctx, a.granted)
	return a.access.ForSession(ctx, s)
}

// The save waits for its second upload while the stores of the first are removed.
func TestX1123ASaveThatIsWaitingFollowsAMovedUpload(t *testing.T) {
	g := startGrid(t)
	ctx, writer := t.Context(), g.patientEngine(t)
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	check(t, h.WriteAt(ctx, want, 0))
	check(t, h.emptySpool(ctx))
	check(t, h.WriteAt(ctx, []byte("tail"), int64(len(want))))
	first, tail := h.last.buffers[0], h.last.buffers[1]

	// A slow upload of the tail: it has its outcome only once the stores have gone.
	slow, target := slowAccess{h.access, make(chan struct{})}, targetOf(h)
	target.Access = slow
	tail.Upload(target)
	saved := make(chan error, 1)
	go func() { saved <- h.Flush(ctx) }()

	for _, name := range removeStoresOf(t, g.engine(t), first) {
		g.stop[name]() // or the old receipts could still be topped up from it
	}
	close(slow.granted)
	check(t, <-saved)
	wantSaved(t, g.engine(t), h, append(want, "tail"...))
}

// removeStoresOf drains and removes each store that has a copy of a freed buffer.
func removeStoresOf(t *testing.T, operator *Engine, buf *unsaved.Buffer) (names []string) {
	ctx := t.Context()
	copies := buf.Stored(ctx).Copies

	stores, err := operator.Stores(ctx)
	check(t, err)
	for _, c := range copies {
		name := stores[slices.IndexFunc(stores, func(s *wire.StoreInfo) bool { return s.Id == c.Store })].Name
		change := func(action wire.ChangeStore_Action) error {
			upkeep := &wire.Upkeep{Op: &wire.Upkeep_ChangeStore{ChangeStore: &wire.ChangeStore{Name: name, Action: action}}}
			_, err := operator.router.Do(ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: upkeep}})
			return err
		}
		check(t, change(wire.ChangeStore_DRAIN))
		err := change(wire.ChangeStore_REMOVE)
		for limit := time.Now().Add(time.Minute); errors.Is(err, wire.NotEmpty) && time.Now().Before(limit); {
			time.Sleep(100 * time.Millisecond)
			err = change(wire.ChangeStore_REMOVE)
		}
		check(t, err)
		if slices.ContainsFunc(buf.Stored(ctx).Copies, c.EqualVT) {
			t.Errorf("%s was removed with a copy of the upload", name)
		}
		names = append(names, name)
	}
	return names
}

// The second site has no store left to take a copy, so only the first site's can move.
func TestX1127AMoveThatIsHalfMadeIsKept(t *testing.T) {
	g := startGrid(t)
	ctx, writer, operator := t.Context(), g.patientEngine(t), g.engine(t)
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	check(t, h.WriteAt(ctx, want, 0))
	check(t, h.emptySpool(ctx))
	holds := func(s *wire.StoreInfo) bool {
		return slices.ContainsFunc(h.last.buffers[0].Stored(ctx).Copies, func(c *wire.Copy) bool { return c.Store == s.Id })
	}
	stores, err := operator.Stores(ctx)
	check(t, err)
	near := stores[slices.IndexFunc(stores, func(s *wire.StoreInfo) bool { return s.Site == 0 && holds(s) })]
	far := slices.DeleteFunc(slices.Clone(stores), func(s *wire.StoreInfo) bool { return s.Site == 0 })
	change := func(action wire.ChangeStore_Action, stores ...*wire.StoreInfo) {
		for _, s := range stores {
			upkeep := &wire.Upkeep{Op: &wire.Upkeep_ChangeStore{ChangeStore: &wire.ChangeStore{Name: s.Name, Action: action}}}
			_, err := operator.router.Do(ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: upkeep}})
			check(t, err)
		}
	}
	change(wire.ChangeStore_DRAIN, far...)
	change(wire.ChangeStore_DRAIN, near)
	for limit := time.Now().Add(2 * time.Minute); holds(near); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the copy that could be moved was not kept")
		}
	}
	change(wire.ChangeStore_RESTORE, far...)
	check(t, h.Flush(ctx))
	wantSaved(t, g.engine(t), h, want)
}
