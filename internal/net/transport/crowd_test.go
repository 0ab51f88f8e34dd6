package transport_test

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

// stalled sends a hello, and goes silent once the answer begins.
type stalled struct {
	net.Conn
	silent bool
}

func (s *stalled) Read(p []byte) (int, error) {
	s.silent = true
	s.Conn.Read(p[:1])
	return 0, errors.New("stalled")
}

func (s *stalled) Write(p []byte) (int, error) {
	if s.silent {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

func TestHandshakesThatStallKeepNobodyOut(t *testing.T) {
	t.Parallel()
	g := testgrid.New(t)
	node := g.Metas()[0]
	serve(t, node, g.Dialer(node.Name).Cred)
	for range runtime.GOMAXPROCS(0) + 1 {
		raw := must(net.Dial("tcp", node.Address))
		defer raw.Close()
		tls.Client(&stalled{Conn: raw}, &tls.Config{InsecureSkipVerify: true}).Handshake()
	}
	must(call(open(t, dial(t, g.Dialer(config.Admin), node)), nil))
}

func TestStoppingDoesNotWaitOutAStalledHandshake(t *testing.T) {
	g := testgrid.New(t)
	node := g.Metas()[0]
	// Were it to wait, the test would never end.
	server := transport.NewServer(g.Dialer(node.Name).Cred, grpc.ConnectionTimeout(time.Hour))
	served, listener := make(chan error), must(transport.Listen(node))
	go func() { served <- server.Serve(listener) }()
	raw := must(net.Dial("tcp", node.Address))
	defer raw.Close()
	tls.Client(&stalled{Conn: raw}, &tls.Config{InsecureSkipVerify: true}).Handshake()
	server.Stop()
	if err := <-served; err != nil {
		t.Error(err)
	}
}

func TestRestingConnectionIsGivenUpOnceItIsWaitedOn(t *testing.T) {
	t.Parallel()
	g := testgrid.New(t)
	network := link.New([]string{g.Sites[0], g.Sites[1]}, link.Conditions{})
	relay := must(net.Listen("tcp", "127.0.0.1:0"))
	g.Link = relay.Addr().String()
	var serving sync.WaitGroup
	serving.Go(func() { network.Serve(t.Context(), relay) })
	t.Cleanup(serving.Wait)

	far := g.Metas()[2]
	serve(t, far, g.Dialer(far.Name).Cred)
	var waiting atomic.Bool
	stream := open(t, dial(t, g.Dialer(config.Admin).Resting(func() bool { return !waiting.Load() }), far))
	must(call(stream, nil))

	network.Cut(g.Sites[1], g.Sites[0])
	waiting.Store(true)
	if _, err := call(stream, nil); !errors.Is(err, wire.Unreachable) {
		t.Errorf("the cut connection ended with %v", err)
	}
}
