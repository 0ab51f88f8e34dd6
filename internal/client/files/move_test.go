package files

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The writer is idle throughout, and must not hold the removals up.
func TestX1121AnUnsavedUploadOutlastsTheRemovalOfItsStores(t *testing.T) {
	g := startGrid(t)
	ctx, writer, operator := t.Context(), g.engine(t), g.engine(t)
	h, want := g.create(t, writer, nil), noise(1, 3<<20)
	check(t, h.WriteAt(ctx, want, 0))
	check(t, h.emptySpool(ctx))
	copies := h.last.buffers[0].stored(ctx).Copies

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
		if slices.ContainsFunc(h.last.buffers[0].stored(ctx).Copies, c.EqualVT) {
			t.Errorf("%s was removed with a copy of the upload", name)
		}
	}
	check(t, h.Flush(ctx))
	wantSaved(t, g.engine(t), h, want)
}
