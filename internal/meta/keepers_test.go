package meta

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

type willingKeeper struct{ wire.StoreServer }

func (willingKeeper) Command(context.Context, *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	return &wire.StoreCommandReply{}, nil
}

func TestX3820TheFirstCallToAKeeperGoesRoundACut(t *testing.T) {
	g := testgrid.New(t)
	from, via, store := g.Dialer(g.Metas()[0].Name), g.Dialer(g.Metas()[1].Name), g.Stores()[0]
	forwarder, keeper := transport.NewServer(via.Cred), transport.NewServer(g.Dialer(store.Name).Cred)
	wire.RegisterForwarderServer(forwarder, &relay.Service{Server: forwarder, Dialer: via, Serves: func(config.Node) bool { return true }})
	wire.RegisterStoreServer(keeper, willingKeeper{})
	for server, node := range map[*transport.Server]config.Node{forwarder: g.Metas()[1], keeper: store} {
		listener, err := transport.Listen(node)
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
	}
	for _, d := range []*transport.Dialer{from, via} {
		if err := d.Cred.Gate().Retire(); err != nil {
			t.Fatal(err)
		}
	}
	cut := from.Over(func(ctx context.Context, to config.Node) (net.Conn, error) {
		if to.Name == store.Name {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return from.Connect(ctx, to)
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	answers := make(chan string, 1)
	k := &keepers{dialer: cut, tasks: &tasks{ctx: ctx}, calling: map[keeperCall]bool{}, conns: map[keeperAt]*grpc.ClientConn{}}
	k.answered = func(store string, _ membership.StoreCall, _ *wire.Milestone) { answers <- store }
	defer k.tasks.Wait()
	defer cancel()
	k.tasks.start(func(ctx context.Context) {
		k.call(ctx, &wire.Keeper{Name: store.Name}, store.Address, membership.StoreCall{})
	})
	select {
	case <-answers:
	case <-ctx.Done():
		t.Error("the keeper was not reached")
	}
}
