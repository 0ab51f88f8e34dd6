package transport_test

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A herald speaks when it is told to, and says when its stream has ended.
type herald struct {
	wire.UnimplementedMetaServer
	speak, ended chan struct{}
}

func (h herald) Calls(s wire.Meta_CallsServer) error {
	defer close(h.ended)
	for {
		select {
		case <-h.speak:
			s.Send(&wire.Replies{})
		case <-s.Context().Done():
			return nil
		}
	}
}

// A tap passes on the connections that it accepts.
type tap struct {
	net.Listener
	accepted chan *net.TCPConn
}

func (l tap) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- c.(*net.TCPConn)
	}
	return c, err
}

// deafen makes the kernel drop every packet for a socket. Unlike the lab's relay, which
// acknowledges what it holds, this is a cut as TCP sees one.
func deafen(t *testing.T, c *net.TCPConn) {
	must(c.SyscallConn()).Control(func(fd uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll); err != nil {
			t.Error(err)
		}
	})
}

// The client is at rest, and knows nothing of the cut. If the server kept the connection,
// its replies would wait for a retransmission long after the path had healed.
func TestAServerDropsAConnectionOnWhichTCPHasBackedOff(t *testing.T) {
	t.Parallel()
	g := testgrid.New(t)
	node := g.Metas()[0]
	server := transport.NewServer(g.Dialer(node.Name).Cred, transport.Crowded()...)
	h := herald{speak: make(chan struct{}), ended: make(chan struct{})}
	wire.RegisterMetaServer(server, h)
	listener := tap{must(transport.Listen(node)), make(chan *net.TCPConn, 100)}
	go server.Serve(listener)
	defer server.Stop()

	stream := open(t, dial(t, g.Dialer(config.Admin).Resting(func() bool { return true }), node))
	h.speak <- struct{}{}
	must(stream.Recv())
	deafen(t, <-listener.accepted)
	h.speak <- struct{}{}
	select {
	case <-h.ended:
	case <-time.After(12 * time.Second): // gRPC by itself waits for 15 s at least
		t.Error("the server has kept the connection")
	}
}

// With that option, the kernel ends a connection whose peer is alive and merely not reading.
func TestX4403AnAcceptedSocketHasNoUserTimeout(t *testing.T) {
	t.Parallel()
	g := testgrid.New(t)
	node := g.Metas()[0]
	server := transport.NewServer(g.Dialer(node.Name).Cred)
	wire.RegisterMetaServer(server, echo{})
	listener := tap{must(transport.Listen(node)), make(chan *net.TCPConn, 100)}
	go func() { _ = server.Serve(listener) }() // until Stop
	defer server.Stop()

	must(call(open(t, dial(t, g.Dialer(config.Admin), node)), nil))
	for len(listener.accepted) > 1 { // a dialer that was starved has tried again
		<-listener.accepted
	}
	err := must((<-listener.accepted).SyscallConn()).Control(func(fd uintptr) {
		if ms := must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)); ms != 0 {
			t.Errorf("TCP_USER_TIMEOUT is %d ms", ms)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
