// Package relay carries a client's connection through a node that it can reach, to a server that it cannot. That node is
// a metadata server, or a relay at the client's centre. A Pool is a client's use of the latter, and of their cache of blocks.
//
// Invariants:
//   - The client's TLS runs end to end inside the forwarded connection. A relay can delay or
//     drop it, as a router could, and can neither read it nor speak for the client.
//   - A relay forwards only for a peer that has shown a credential of the grid. The peer names
//     a node and never an address, so no relay is a way to any other machine.
//   - A connection is open only once the server has taken it, and ends when either end does.
//     So a client judges a server through a relay as it would without one.
//   - No byte from a relay's cache is used unless a store has signed it.
//
// Why it is built this way:
//   - journal/229-a-way-round-a-cut-path.md
//   - journal/249-a-relay-that-cannot-read.md
//   - journal/561-a-data-set-at-the-centre.md
package relay

import (
	"context"
	"errors"
	"io"
	"net"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// segmentBytes is what each forwarded connection costs a relay in buffers while it is idle.
const segmentBytes = 32 << 10

// Through returns a dialer whose connections are forwarded by the relay at the end of a channel.
func Through(d *transport.Dialer, relay grpc.ClientConnInterface) *transport.Dialer {
	return d.Over(func(ctx context.Context, to config.Node) (net.Conn, error) {
		c, err := connect(ctx, relay, to)
		return c, transport.FromError(err)
	})
}

// connect returns a connection that outlasts ctx, or gRPC's error. Its goroutines end when it is closed.
func connect(ctx context.Context, relay grpc.ClientConnInterface, to config.Node) (net.Conn, error) {
	open, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, hangUp)()
	s, err := wire.NewForwarderClient(relay).Forward(open)
	if err == nil {
		_ = s.Send(&wire.Segment{To: to.Name}) // Recv reports why it failed
		_, err = s.Recv()
	}
	if err != nil {
		hangUp()
		return nil, err
	}
	ours, theirs := net.Pipe()
	go func() {
		defer hangUp()
		pumpOut(theirs, s)
	}()
	go pumpIn(clientStream{s, ours}, theirs)
	return ours, nil
}

// A clientStream tells a relay's failure from the server's hanging up. The first closes the client's own
// end of the pipe, which then gives io.ErrClosedPipe. The second gives io.EOF.
type clientStream struct {
	stream
	ours net.Conn
}

// Send leaves a failure to RecvMsg, which alone can tell whose it is.
func (s clientStream) Send(segment *wire.Segment) error {
	_ = s.stream.Send(segment)
	return nil
}

func (s clientStream) RecvMsg(m any) error {
	err := s.stream.RecvMsg(m)
	if err != nil && !errors.Is(err, io.EOF) {
		s.ours.Close()
	}
	return err
}

// A stream is either end of a call of Forward.
type stream interface {
	Send(*wire.Segment) error
	RecvMsg(any) error
}

// pumpOut sends what it reads from a connection, until either fails. It then closes the connection.
func pumpOut(from net.Conn, to stream) {
	defer from.Close()
	buffer := make([]byte, segmentBytes) // the transport's codec has copied it when Send returns
	for {
		n, err := from.Read(buffer)
		if n > 0 && to.Send(&wire.Segment{Data: buffer[:n]}) != nil || err != nil {
			return
		}
	}
}

// pumpIn is pumpOut for the other direction.
func pumpIn(from stream, to net.Conn) {
	defer to.Close()
	for segment := new(segmentInto); from.RecvMsg(segment) == nil; {
		if cap(segment.Data) <= 2*segmentBytes {
			segment.room = segment.Data[:0]
		}
		if _, err := to.Write(segment.Data); err != nil {
			return
		}
	}
}
