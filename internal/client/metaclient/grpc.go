package metaclient

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// server is the way to one metadata server. One goroutine uses it.
type server interface {
	open(context.Context) (stream, error) // the stream ends with the context
	close()                               // it may be opened again
}

// A pulse is what the transport knows of a server that has not spoken. See transport.Pulse.
type pulse interface {
	Flowed() time.Time
	Crowded(least transport.Standing) time.Time
	Accepted() bool
	Greeted() bool
}

type stream interface {
	Send(*wire.Requests) error
	Recv() (*wire.Replies, error)
}

// A path is a server that can be tested without a stream. It is safe for concurrent use.
type path interface {
	server
	ping(context.Context) error
}

// paths is the direct path to a server, and the source of its detours.
type paths interface {
	path
	through(relay string) path
}

type grpcServer struct {
	dialer *transport.Dialer
	node   config.Node
	relay  *grpcServer // nil for the direct path
	mount  string      // see Options.Mount

	mu   sync.Mutex
	conn *grpc.ClientConn
}

func (g *grpcServer) through(name string) path {
	node, _ := g.dialer.Grid.Node(name)
	// The forwarded connection's own probes test this one, and what this one feels is not the server's pulse.
	outer := g.dialer.Resting(func() bool { return true }).Feeling(nil)
	return &grpcServer{dialer: g.dialer, node: g.node, mount: g.mount, relay: &grpcServer{dialer: outer, node: node}}
}

func (g *grpcServer) channel() (_ *grpc.ClientConn, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.conn != nil {
		return g.conn, nil
	}
	dialer := g.dialer
	if g.relay != nil {
		outer, err := g.relay.channel()
		if err != nil {
			return nil, err
		}
		dialer = relay.Through(dialer, outer)
	}
	g.conn, err = dialer.Dial(g.node)
	return g.conn, err
}

func (g *grpcServer) ping(ctx context.Context) error {
	channel, err := g.channel()
	if err != nil {
		return err
	}
	return transport.Ping(ctx, channel)
}

func (g *grpcServer) open(ctx context.Context) (stream, error) {
	channel, err := g.channel()
	if err != nil {
		return nil, err
	}
	s, err := wire.NewMetaClient(channel).Calls(transport.NamingMount(ctx, g.mount))
	if err != nil {
		return nil, transport.FromError(err)
	}
	return grpcStream{s, g.dialer.Cred, leaseclock.Now()}, nil
}

func (g *grpcServer) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.conn != nil {
		g.conn.Close()
		g.conn = nil
	}
	if g.relay != nil {
		g.relay.close()
	}
}

type grpcStream struct {
	wire.Meta_CallsClient
	cred   *auth.Credential
	opened time.Time
}

func (s grpcStream) Send(batch *wire.Requests) error {
	batch.OldestProtocol, batch.Clock = s.cred.Gate().Oldest(), int64(leaseclock.Now().Sub(s.opened))
	return s.Meta_CallsClient.Send(batch)
}

func (s grpcStream) Recv() (*wire.Replies, error) {
	batch, err := s.Meta_CallsClient.Recv()
	switch err {
	case nil:
		s.cred.LearnSuccessors(batch.Successors)
		_ = s.cred.Gate().Learn(batch.OldestProtocol) // a store whose disk fails tries again at the next batch
		return batch, nil
	case io.EOF:
		return nil, wire.Errorf(wire.Unreachable, "the server ended the stream")
	}
	return nil, transport.FromError(err)
}
