package meta

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/cluster/witness"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store"
)

// A buggyGrid is the real servers, in this process, where a test can reach into them.
type buggyGrid struct {
	*testgrid.Grid
	client *client.Client
	router *metaclient.Router
	saved  []string

	mu      sync.Mutex
	servers map[string]*server // each one's latest run
}

func startBuggyGrid(t *testing.T) *buggyGrid { return startBuggyGridWith(t, store.Run) }

type runNode = func(context.Context, *config.Grid, string, vfs.FS, *slog.Logger) error

func startBuggyGridWith(t *testing.T, runStore runNode) *buggyGrid {
	g := &buggyGrid{Grid: testgrid.New(t), servers: map[string]*server{}}
	testHookServing = func(s *server) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.servers[s.holder.Node.Name] = s
	}
	var running sync.WaitGroup
	t.Cleanup(func() { running.Wait(); testHookServing = func(*server) {} })
	start := func(run runNode, nodes ...config.Node) {
		for _, node := range nodes {
			running.Go(func() {
				if err := run(t.Context(), g.Grid.Grid, node.Name, vfs.Default, slog.New(slog.DiscardHandler)); t.Context().Err() == nil {
					t.Errorf("%s exited: %v", node.Name, err)
				}
			})
		}
	}
	voters := g.Voters()
	start(Run, voters[:4]...)
	start(runStore, g.Stores()...)
	start(witness.Run, voters[4])

	var err error
	if g.client, err = client.Dial(transport.WithDialer(t.Context(), g.Dialer(config.Admin)), "", client.Options{}); err != nil {
		t.Fatal(err)
	}
	g.router = metaclient.New(metaclient.Options{Dialer: g.Dialer(config.Admin)})
	t.Cleanup(func() { g.client.Close(); g.router.Close() })
	g.settle(t)
	return g
}

func (g *buggyGrid) await(t *testing.T, what string, holds func(*status.Report) bool) *status.Report {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if r := status.Collect(t.Context(), g.Grid.Grid, g.router); holds(r) {
			return r
		} else if time.Now().After(deadline) {
			t.Fatalf("waiting for %s: %+v", what, r)
		}
	}
}

// settle waits until every node is up, then saves a file and reads all that were saved before.
func (g *buggyGrid) settle(t *testing.T) (primary *server) {
	t.Helper()
	r := g.await(t, "health", (*status.Report).Healthy)
	name := fmt.Sprint("file", len(g.saved))
	if err := g.client.WriteFile(t.Context(), name, []byte(name), 0o644); err != nil {
		t.Fatal(err)
	}
	g.saved = append(g.saved, name)
	for _, name := range g.saved {
		if got, err := g.client.ReadFile(t.Context(), name); err != nil || string(got) != name {
			t.Fatalf("%s has %q: %v", name, got, err)
		}
	}
	return g.runs()[r.Primary]
}

func (g *buggyGrid) runs() map[string]*server {
	g.mu.Lock()
	defer g.mu.Unlock()
	return maps.Clone(g.servers)
}

// plant runs a bug, which returns the server that should step aside for it, if any. No other may.
func (g *buggyGrid) plant(t *testing.T, reason string, bug func(primary *server) (culprit *server)) {
	primary, before := g.settle(t), g.runs()
	var mu sync.Mutex
	var seen []string
	defer invariant.Observe(func(v *invariant.Violation) {
		mu.Lock()
		defer mu.Unlock()
		seen = append(seen, v.What)
	})()

	culprit := bug(primary)
	if culprit != nil {
		name := culprit.holder.Node.Name
		g.await(t, "status to tell of the bug", func(r *status.Report) bool {
			return g.runs()[name] != culprit &&
				slices.ContainsFunc(r.ToDo, func(s string) bool { return strings.Contains(s, name) && strings.Contains(s, reason) })
		})
	}
	g.settle(t)
	for name, s := range before {
		if s != culprit && s.tasks.ctx.Err() != nil {
			t.Errorf("%s stopped too: %v", name, context.Cause(s.tasks.ctx))
		}
	}
	mu.Lock()
	defer mu.Unlock()
	if len(seen) == 0 || slices.ContainsFunc(seen, func(what string) bool { return !strings.Contains(what, reason) }) {
		t.Errorf("the violations are %q", seen)
	}
}

func TestABugCostsOneRequestOrOneServer(t *testing.T) {
	g := startBuggyGrid(t)
	t.Run("a request that meets a wrong count", func(t *testing.T) {
		g.plant(t, "is losing a name", func(primary *server) *server {
			err := errors.Join(g.client.Mkdir(t.Context(), "dir", 0o755), g.client.WriteFile(t.Context(), "dir/file", nil, 0o644))
			if err = errors.Join(err, primary.driver.primary.Load().Update(t.Context(), forgetEntryCounts)); err != nil {
				t.Fatal(err)
			}
			for range 5 {
				if err := g.client.Remove(t.Context(), "dir/file"); !errors.Is(err, syscall.EIO) {
					t.Errorf("the removal gave %v", err)
				}
			}
			return nil
		})
	})
	t.Run("a transaction that writes the database's own key", func(t *testing.T) {
		g.plant(t, "reserved key", func(primary *server) *server {
			err := primary.driver.primary.Load().Update(t.Context(), func(tx kv.Txn, _ catalog.Env) error {
				tx.Delete([]byte("\x00position"))
				return nil
			})
			if wire.KindOf(err) != wire.Internal {
				t.Errorf("the transaction gave %v", err)
			}
			return nil
		})
	})
	t.Run("a follower that misplaces a record", func(t *testing.T) {
		g.plant(t, "cannot follow", func(primary *server) *server {
			follower := g.runs()[g.Metas()[primary.holder.ID.Neighbour()].Name]
			follower.driver.step(func(*replication.Replica, time.Duration) { follower.database.Append([]*wire.Record{{Seq: 1}}) })
			return follower
		})
	})
	t.Run("a primary that panics in a step", func(t *testing.T) {
		g.plant(t, "planted", func(primary *server) *server {
			primary.driver.step(func(*replication.Replica, time.Duration) { panic("planted") })
			if primary.driver.availability.Load().Current(primary.holder.Now()) {
				t.Error("it still answers reads")
			}
			return primary
		})
	})
	t.Run("a record that is damaged on its way to every follower", func(t *testing.T) {
		g.plant(t, "has changed since it was numbered", func(primary *server) *server {
			primary.driver.step(func(r *replication.Replica, now time.Duration) { proposeAndDamage(t, primary, r, now) })
			return primary
		})
	})
}

// forgetEntryCounts makes every directory but the root count as empty.
func forgetEntryCounts(tx kv.Txn, _ catalog.Env) error {
	var keys [][]byte
	tx.Scan([]byte("t"), []byte("u"), func(key, _ []byte) bool {
		keys = append(keys, slices.Clone(key))
		return true
	})
	for _, key := range keys[1:] {
		tx.Delete(key)
	}
	return nil
}

// proposeAndDamage spoils a record after the primary has checked it, and before it is sent or written.
func proposeAndDamage(t *testing.T, s *server, r *replication.Replica, now time.Duration) {
	propose := func() []byte {
		draft := kv.NewDraft(nil)
		draft.Delete([]byte("~unused"))
		changes := draft.Changes()
		_, reserveErr := r.Begin(now, r.ServingEpoch())
		_, err := r.Propose(now, r.ServingEpoch(), changes)
		if err := errors.Join(reserveErr, err); err != nil {
			t.Error(err)
		}
		return changes
	}
	// Having synced something, the journal's writer waits for this step to end.
	synced := s.database.Synced()
	for propose(); s.database.Synced() == synced; {
		time.Sleep(time.Millisecond)
	}
	changes := propose()
	changes[0] = 0x7f // a key that is longer than the record
}
