package metaclient

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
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
}

type stream interface {
	Send(*wire.Requests) error
	Recv() (*wire.Replies, error)
}

type grpcServer struct {
	dialer *transport.Dialer
	node   config.Node
	conn   *grpc.ClientConn
}

func (g *grpcServer) open(ctx context.Context) (stream, error) {
	if g.conn == nil {
		conn, err := g.dialer.Dial(g.node)
		if err != nil {
			return nil, err
		}
		g.conn = conn
	}
	s, err := wire.NewMetaClient(g.conn).Calls(ctx)
	if err != nil {
		return nil, transport.FromError(err)
	}
	return grpcStream{s, g.dialer.Cred}, nil
}

func (g *grpcServer) close() {
	if g.conn != nil {
		g.conn.Close()
		g.conn = nil
	}
}

type grpcStream struct {
	wire.Meta_CallsClient
	cred *auth.Credential
}

func (s grpcStream) Send(batch *wire.Requests) error {
	batch.OldestProtocol = s.cred.Gate().Oldest()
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
