package files

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// A site restarts alone, so each of its metadata servers has its own clock. The stores reach only one, and the client only the other.
func TestX2170AStoreThatCannotDateANewGrantIsNoRefusalOfTheUser(t *testing.T) {
	t.Parallel()
	if readWithAnUndatableGrant(t) == nil {
		t.Error("the read succeeded")
	}
}

func TestX3822AFileCanBeReadThoughItsStoreIsCutFromARestartedServer(t *testing.T) {
	knownbug.Open(t, "X3822")
	check(t, readWithAnUndatableGrant(t))
}

// readWithAnUndatableGrant returns nil, or the error that blames the store's path. Any other ends the test.
func readWithAnUndatableGrant(t *testing.T) error {
	g, ctx := startGrid(t), t.Context()
	made := g.create(t, g.engine(t), make([]byte, 1<<20))
	file := made.Attr().Ref()
	made.Discard()
	for _, stop := range g.stop {
		stop()
	}
	metas := g.Metas()
	without := func(grid *config.Grid, meta config.Node) *config.Grid {
		cut := *grid
		cut.Nodes = slices.Clone(cut.Nodes)
		cut.Nodes[slices.IndexFunc(cut.Nodes, func(n config.Node) bool { return n.Name == meta.Name })].Address = metas[3].Address // which is stopped
		return &cut
	}
	g.start(t, metas[0].Name, config.RoleMeta)
	g.start(t, metas[1].Name, config.RoleMeta)
	forStores := *g.Grid
	forStores.Grid = without(g.Grid.Grid, metas[0])
	for _, store := range g.Stores() {
		(&grid{Grid: &forStores, stop: g.stop}).start(t, store.Name, store.Role)
	}
	dialer := g.Dialer(config.Admin)
	dialer.Grid = without(dialer.Grid, metas[1])
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	defer router.Close()
	e := New(Options{Router: router, Dialer: dialer, Spool: spool.In(t.TempDir())})
	defer e.Close()

	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		h, err := e.Open(ctx, alice, file, Flags{Read: true})
		if err == nil {
			_, err = h.ReadAt(ctx, make([]byte, 1), 0)
			h.Discard()
		}
		if errors.Is(err, wire.Unauthorized) || time.Now().After(deadline) {
			t.Fatalf("the read gave %v", err)
		}
		if err == nil || errors.Is(err, wire.Unreachable) && strings.Contains(err.Error(), "a store cannot reach") {
			return err
		}
	}
}
