package files

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX3733AReadDoesNotWaitWithASaveForAStore(t *testing.T) {
	g := startGrid(t)
	ctx, e := t.Context(), g.engine(t)
	awaitSites(t, e, wire.BothSites)
	h := g.create(t, e, noise(1, 3<<20))
	holders := append(holdersAt(t, h, 0), holdersAt(t, h, 1)...)
	for _, store := range holders {
		g.stopAndMiss(t, e, store)
	}
	check(t, h.Append(ctx, []byte("\n")))
	waitUntil(t, "a save, which is made to seem old", func() bool {
		v := h.vnode
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.ask(v.open); v.saving != nil {
			v.saving.began = time.Now().Add(-readStuckAfter)
		}
		return v.saving != nil
	})
	brief, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	last := make([]byte, 1)
	if _, err := h.ReadAt(brief, last, 3<<20); !errors.Is(err, wire.Unreachable) || brief.Err() != nil {
		t.Errorf("the read gave %v", err)
	}
	for _, store := range holders {
		g.start(t, store, config.RoleStore)
	}
	check(t, h.Flush(ctx))
	if _, err := h.ReadAt(ctx, last, 3<<20); err != nil || last[0] != '\n' {
		t.Errorf("afterwards the read gave %q, %v", last, err)
	}
}
