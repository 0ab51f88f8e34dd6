package relay_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// echo answers with the value that it is sent, and with the name of its caller.
type echo struct{}

func (echo) Calls(s wire.Meta_CallsServer) error {
	for {
		batch, err := s.Recv()
		if err != nil {
			return err
		}
		reply := &wire.Reply{Data: batch.Requests[0].GetSetXattr().GetValue(), Names: [][]byte{[]byte(transport.Peer(s.Context()).Holder())}}
		if err := s.Send(&wire.Replies{Replies: []*wire.Reply{reply}}); err != nil {
			return err
		}
	}
}

// A rig has a relay that serves all metadata servers but the last. Only the target is running.
type rig struct {
	*testing.T
	dialer                    func(name string) *transport.Dialer
	via, target, dead, barred config.Node
	service                   *relay.Service
	server                    *transport.Server // the target's
}

func newRig(t *testing.T) *rig {
	g := testgrid.New(t)
	metas := g.Metas()
	r := &rig{T: t, dialer: g.Dialer, via: metas[0], target: metas[1], dead: metas[2], barred: metas[3]}
	r.server = transport.NewServer(g.Dialer(r.target.Name).Cred)
	wire.RegisterMetaServer(r.server, echo{})
	r.serve(r.server, r.target)
	d := g.Dialer(r.via.Name)
	r.service = &relay.Service{Server: transport.NewServer(d.Cred), Dialer: d, Serves: func(n config.Node) bool { return n.Name != r.barred.Name }}
	wire.RegisterForwarderServer(r.service.Server, r.service)
	r.serve(r.service.Server, r.via)
	return r
}

func (r *rig) serve(s *transport.Server, node config.Node) {
	listener := must(transport.Listen(node))
	var serving sync.WaitGroup
	serving.Go(func() { _ = s.Serve(listener) })
	r.Cleanup(func() { s.Stop(); serving.Wait() })
}

func (r *rig) dial(d *transport.Dialer, to config.Node) *grpc.ClientConn {
	channel := must(d.Dial(to))
	r.Cleanup(func() { channel.Close() })
	return channel
}

func (r *rig) through(holder string) *transport.Dialer {
	d := r.dialer(holder)
	return relay.Through(d, r.dial(d, r.via))
}

func (r *rig) awaitNoneOpen() {
	for began := time.Now(); len(r.service.Forwarded()) > 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.Fatalf("the relay still carries %v", r.service.Forwarded())
		}
	}
}

func TestTheServerSeesTheClientAndItsBytes(t *testing.T) {
	r := newRig(t)
	channel := r.dial(r.through(config.Admin), r.target)
	s := must(wire.NewMetaClient(channel).Calls(t.Context()))
	for _, size := range []int{1, 40 << 10, 12 << 20} {
		value := make([]byte, size)
		rand.Read(value)
		_ = s.Send(&wire.Requests{Requests: []*wire.Request{{Op: &wire.Request_SetXattr{SetXattr: &wire.SetXattr{Value: value}}}}})
		if reply := must(s.Recv()).Replies[0]; !bytes.Equal(reply.Data, value) || string(reply.Names[0]) != "admin/admin" {
			t.Errorf("%d bytes came back changed, or the server saw %s", size, reply.Names[0])
		}
	}
	if open := r.service.Forwarded(); len(open) != 1 || !open[0].EqualVT(&wire.Forwarded{Account: "admin/admin", To: r.target.Name, Connections: 1}) {
		t.Errorf("the relay lists %v", open)
	}
	channel.Close()
	r.awaitNoneOpen()
}

func TestAConnectionEndsWithItsServer(t *testing.T) {
	r := newRig(t)
	s := must(wire.NewMetaClient(r.dial(r.through(config.Admin), r.target)).Calls(t.Context()))
	r.server.Stop()
	if _, err := s.Recv(); wire.KindOf(transport.FromError(err)) != wire.Unreachable {
		t.Errorf("the stream gave %v", err)
	}
	r.awaitNoneOpen()
}

func TestWhatIsNotForwarded(t *testing.T) {
	r := newRig(t)
	for _, c := range []struct{ holder, to, why string }{
		{config.Admin, r.dead.Name, "cannot reach"},
		{config.Admin, r.barred.Name, "does not forward"},
		{config.Admin, r.target.Address, "does not forward"},
		{config.Admin, "", "does not forward"},
		{r.dead.Name, r.target.Name, "only for clients"},
	} {
		if _, err := r.through(c.holder).Connect(t.Context(), config.Node{Name: c.to}); err == nil || !strings.Contains(err.Error(), c.why) {
			t.Errorf("%s asked for %q, and got %v", c.holder, c.to, err)
		}
	}
}

func TestX2041ARelaysDeathInAHandshakeIsNotHeldAgainstTheServer(t *testing.T) {
	r, pulse := newRig(t), new(transport.Pulse)
	slow := must(transport.Listen(r.dead))
	defer slow.Close()
	channel := r.dial(r.dialer(config.Admin), r.via)
	var dials atomic.Int32
	once := r.dialer(config.Admin).Feeling(pulse).Over(func(ctx context.Context, to config.Node) (net.Conn, error) {
		if dials.Add(1) > 1 {
			<-ctx.Done()
		}
		return relay.Through(r.dialer(config.Admin), channel).Connect(ctx, to)
	})
	var pinging sync.WaitGroup
	pinging.Go(func() { _ = transport.Ping(t.Context(), r.dial(once, r.dead)) })
	c := must(slow.Accept())
	defer c.Close()
	must(c.Read(make([]byte, 1)))
	r.service.Server.Stop()
	if pinging.Wait(); !pulse.Accepted() {
		t.Error("the server counts as gone, so reads would not wait for it")
	}
}
