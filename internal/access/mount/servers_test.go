package mount

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	pebblefs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/cluster/witness"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

// startServers runs the real servers as goroutines, with no delay between them, until the test ends.
func startServers(t *testing.T) *testgrid.Grid {
	g, servers := testgrid.New(t), new(sync.WaitGroup)
	t.Cleanup(servers.Wait)
	for _, n := range g.Nodes {
		run := map[string]func(context.Context, *config.Grid, string, pebblefs.FS, *slog.Logger) error{
			config.RoleMeta: meta.Run, config.RoleStore: store.Run, config.RoleWitness: witness.Run,
		}[n.Role]
		servers.Go(func() {
			if err := run(t.Context(), g.Grid, n.Name, pebblefs.Default, slog.New(slog.DiscardHandler)); err != nil && t.Context().Err() == nil {
				t.Errorf("%s: %v", n.Name, err)
			}
		})
	}
	return g
}

// startMount serves a fakeMachine, once the servers take changes.
func startMount(t *testing.T, g *testgrid.Grid) *fakeMachine {
	dialer := g.Dialer(config.Admin)
	o := Options{Sites: g.Sites, Protected: ProtectAll, Log: slog.New(slog.DiscardHandler)}
	o.Router = metaclient.New(metaclient.Options{Dialer: dialer, CacheBytes: MetadataCache})
	o.Engine = files.New(files.Options{Router: o.Router, Dialer: dialer, Spool: spool.In(t.TempDir()), RootIsOpen: true})
	eventually(t, "the servers", func() bool {
		stores, err := o.Engine.Stores(t.Context())
		return err == nil && len(stores) == len(g.Stores()) && o.Router.Writable() == nil && o.Router.Sites() == wire.BothSites
	})
	var err error
	o.IDs, err = idmap.Load(t.Context(), o.Router, auth.RoleAdmin)
	must(t, err)
	m := &fakeMachine{ended: make(chan struct{}), sizes: map[uint64]uint64{}, versions: map[uint64]int{}}
	fs := newFileSystem(o, m)
	m.fs = fuse.RawFileSystem(newHandlers(fs))
	fs.adapt(m)
	var served sync.WaitGroup
	served.Go(fs.serve)
	t.Cleanup(func() {
		close(m.ended)
		served.Wait()
		_ = o.Engine.Close() // the servers have stopped
		o.Router.Close()
	})
	return m
}
