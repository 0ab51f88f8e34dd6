package meta

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// keeperTimeout ends a call, so that it can be made again. A store's write goes on regardless.
	keeperTimeout = 3 * time.Second
	// keeperLinger keeps a connection for the rest of a failover's calls.
	keeperLinger = 10 * time.Second
	// keeperHeadStart is how long each way to a keeper has before the next is tried too.
	keeperHeadStart = 300 * time.Millisecond
)

// keepers implements membership.Stores: it carries the replica's calls to the stores, and their answers back.
type keepers struct {
	dialer   *transport.Dialer
	database *metadb.DB
	driver   *driver
	tasks    *tasks
	answered func(store string, call membership.StoreCall, held *wire.Milestone)
	// configured has cluster.toml's stores, which may have been added to or moved since.
	configured map[string]config.Node
	listed     []*wire.Keeper

	mu      sync.Mutex
	calling map[keeperCall]bool
	conns   map[keeperAt]*grpc.ClientConn
}

type keeperAt struct{ name, address string }

// A keeperCall is under way at most once. Its address is empty if that is to come from the catalog.
type keeperCall struct {
	keeperAt
	order *wire.Remember
	via   string // the server that forwards it, if any
}

func (s *server) newKeepers() *keepers {
	k := &keepers{
		dialer: s.holder.Dialer, database: s.database, driver: s.driver, tasks: s.tasks,
		configured: map[string]config.Node{}, calling: map[keeperCall]bool{}, conns: map[keeperAt]*grpc.ClientConn{},
	}
	k.answered = func(store string, call membership.StoreCall, held *wire.Milestone) {
		k.driver.step(func(r *replication.Replica, now time.Duration) { r.StoreAnswered(now, store, call, held) })
	}
	for _, node := range s.grid.Stores() {
		k.configured[node.Name] = node
		k.listed = append(k.listed, &wire.Keeper{Name: node.Name, Site: uint32(slices.Index(s.grid.Sites[:], node.Site))})
	}
	return k
}

// Configured implements membership.Stores.
func (k *keepers) Configured() []*wire.Keeper { return k.listed }

// Call implements membership.Stores. Either cluster.toml or the catalog may have an old address, so
// both are tried. The certificate shows whether the right store has answered.
func (k *keepers) Call(store *wire.Keeper, call membership.StoreCall) {
	name := store.GetName()
	configured := k.configured[name].Address
	if configured != "" {
		k.once(keeperCall{keeperAt{name, configured}, call.Remember, ""}, func(ctx context.Context) { k.call(ctx, store, configured, call) })
	}
	k.once(keeperCall{keeperAt{name: name}, call.Remember, ""}, func(ctx context.Context) {
		view := k.database.View(metadb.Latest)
		row, err := catalog.StoreByName(view, name)
		switch {
		case view.Close() != nil || err != nil:
		case row.State == catalog.Removed && call.Remember != nil && !k.runs(ctx, store, row.Address):
			k.driver.step(func(r *replication.Replica, now time.Duration) { r.StoreIsGone(now, name, call) })
		case row.Address != configured:
			k.call(ctx, store, row.Address, call)
		}
	})
}

// runs reports whether a store answers at all, which it does even if its disk hangs.
func (k *keepers) runs(ctx context.Context, store *wire.Keeper, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, membership.Lease)
	defer cancel()
	conn, err := k.connect(keeperAt{store.GetName(), address}, store.GetSite())
	return err == nil && transport.Ping(ctx, conn) == nil
}

func (k *keepers) once(key keeperCall, run func(context.Context)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.calling[key] {
		return
	}
	k.calling[key] = true
	k.tasks.start(func(ctx context.Context) {
		run(ctx)
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.calling, key)
	})
}

// call drops any failure. The replica calls again, and the status names the stores that it waits for.
func (k *keepers) call(ctx context.Context, store *wire.Keeper, address string, call membership.StoreCall) {
	ctx, cancel := context.WithTimeout(ctx, keeperTimeout)
	defer cancel()
	at := keeperAt{store.GetName(), address}
	conn, err := k.connect(at, store.GetSite())
	if err != nil {
		return
	}
	var answered atomic.Bool
	k.goRound(k.node(at, store.GetSite()), call, &answered)
	if !k.ask(ctx, conn, at.name, call, &answered) {
		k.disconnect(at, conn) // or it would back off, and the store be found late
	}
}

func (k *keepers) ask(ctx context.Context, conn *grpc.ClientConn, store string, call membership.StoreCall, answered *atomic.Bool) bool {
	reply, err := wire.NewStoreClient(conn).Command(ctx, &wire.StoreCommand{Remember: call.Remember})
	if err == nil && !answered.Swap(true) {
		k.answered(store, call, reply.Milestone)
	}
	return err == nil
}

// goRound repeats a call through each other server in turn, until it is answered. Keepers
// are called only when commits already wait, which is too late to find out whether a path is cut.
func (k *keepers) goRound(to config.Node, call membership.StoreCall, answered *atomic.Bool) {
	for i, way := range relay.ThroughServers(k.dialer, k.dialer.Site, to.Site) {
		k.once(keeperCall{keeperAt{to.Name, to.Address}, call.Remember, way.Name}, func(ctx context.Context) {
			if !wait.Sleep(ctx, time.Duration(i+1)*keeperHeadStart) || answered.Load() {
				return
			}
			ctx, cancel := context.WithTimeout(ctx, keeperTimeout)
			defer cancel()
			conn, err := k.dialer.Over(way.Connect).Dial(to)
			if err != nil {
				return
			}
			reached := k.ask(ctx, conn, to.Name, call, answered)
			if _ = conn.Close(); !reached {
				<-ctx.Done() // or each dead store would cost that server several handshakes a second
			}
		})
	}
}

func (k *keepers) node(at keeperAt, site uint32) config.Node {
	return config.Node{Name: at.name, Role: config.RoleStore, Site: k.dialer.Grid.Sites[site%2], Address: at.address}
}

func (k *keepers) connect(at keeperAt, site uint32) (*grpc.ClientConn, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if conn := k.conns[at]; conn != nil {
		return conn, nil
	}
	conn, err := k.dialer.Dial(k.node(at, site))
	if err == nil {
		k.conns[at] = conn
	}
	return conn, err
}

func (k *keepers) disconnect(at keeperAt, conn *grpc.ClientConn) {
	k.mu.Lock()
	if k.conns[at] == conn {
		delete(k.conns, at)
	}
	k.mu.Unlock()
	_ = conn.Close() // another call that failed may have closed it
}

// closeIdle closes the connections whenever no call is under way, and all of them once ctx ends.
func (k *keepers) closeIdle(ctx context.Context) {
	for more := true; more; {
		more = wait.Sleep(ctx, keeperLinger)
		k.mu.Lock()
		var idle map[keeperAt]*grpc.ClientConn
		if len(k.calling) == 0 || !more {
			idle, k.conns = k.conns, map[keeperAt]*grpc.ClientConn{}
		}
		k.mu.Unlock()
		for _, conn := range idle {
			_ = conn.Close() // it can only fail for having been closed
		}
	}
}
