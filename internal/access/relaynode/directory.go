package relaynode

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// beat is how often each metadata server is called. `twinfs status` goes by those calls.
	beat = wire.GatewayBeat / 2
	// inTouchFor is how long all of them may be silent before the relay tells its clients to try another.
	inTouchFor = 3 * beat
	listEvery  = time.Second
	// currentLasts is how long a list from a server with a lease is preferred to a later one from a server with none.
	currentLasts = time.Minute
)

// A directory knows where the grid's nodes are, and whether the relay reaches the grid.
type directory struct {
	dialer    *transport.Dialer
	log       *slog.Logger
	complaint rate.Sometimes

	mu             sync.Mutex
	list           []*wire.StoreInfo
	servers        []wire.StoreDirectoryClient // those that have answered, the latest first
	heard, current time.Time                   // when a server last answered, and when one with a lease last gave the list
}

func newDirectory(dialer *transport.Dialer, log *slog.Logger) *directory {
	return &directory{dialer: dialer, log: log, complaint: rate.Sometimes{Interval: time.Minute}}
}

// follow calls one metadata server until ctx ends.
func (d *directory) follow(ctx context.Context, server config.Node) {
	channel, err := d.dialer.Dial(server)
	if err != nil {
		d.log.Error("cannot dial a metadata server", "server", server.Name, "error", err)
		return
	}
	defer channel.Close()
	client := wire.NewStoreDirectoryClient(channel)
	for ; ctx.Err() == nil; wait.Sleep(ctx, beat) {
		var known *wire.KnownStores
		if d.wantsList() {
			known, err = client.List(ctx, &wire.RelayCheck{})
		} else {
			err = transport.Ping(ctx, channel)
		}
		if err == nil {
			d.hear(client, known)
		} else if ctx.Err() == nil {
			d.complaint.Do(func() {
				d.log.Warn("a metadata server does not answer, or refuses", "server", server.Name, "error", transport.FromError(err))
			})
		}
	}
}

func (d *directory) wantsList() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.current) >= listEvery
}

func (d *directory) hear(from wire.StoreDirectoryClient, known *wire.KnownStores) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.heard = time.Now()
	d.servers = slices.Insert(slices.DeleteFunc(d.servers, func(s wire.StoreDirectoryClient) bool { return s == from }), 0, from)
	if known.GetCurrent() {
		d.list, d.current = known.Stores, d.heard
	} else if known != nil && time.Since(d.current) > currentLasts {
		d.list = known.Stores
	}
}

func (d *directory) answering() []wire.StoreDirectoryClient {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.servers)
}

func (d *directory) inTouch() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.heard) < inTouchFor
}

func (d *directory) stores(context.Context) ([]*wire.StoreInfo, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.list == nil {
		return nil, wire.Errorf(wire.Unreachable, "no metadata server has listed the stores yet")
	}
	return d.list, nil
}

// find looks a metadata server or a store up by its name. A store is where it last told the primary that it was, whatever the file says.
func (d *directory) find(name string) (config.Node, bool) {
	grid := d.dialer.Grid
	stores, _ := d.stores(context.Background())
	for _, s := range stores {
		if s.Name == name && int(s.Site) < len(grid.Sites) {
			return config.Node{Name: name, Role: config.RoleStore, Site: grid.Sites[s.Site], Address: s.Address}, true
		}
	}
	node, listed := grid.Node(name)
	return node, listed && node.Role != config.RoleWitness
}
