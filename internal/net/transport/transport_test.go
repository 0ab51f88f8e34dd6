package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// echo answers a request that has a value with that value and the caller's name.
type echo struct{ wire.UnimplementedMetaServer }

func (echo) Calls(s wire.Meta_CallsServer) error {
	for {
		batch, err := s.Recv()
		if err != nil {
			return nil
		}
		for _, r := range batch.Requests {
			reply := &wire.Reply{Data: r.GetSetXattr().GetValue(), Names: [][]byte{[]byte(transport.Peer(s.Context()).Holder())}}
			if err := s.Send(&wire.Replies{Replies: []*wire.Reply{reply}}); err != nil {
				return err
			}
		}
	}
}

func serve(t testing.TB, node config.Node, cred *auth.Credential) *transport.Server {
	server, listener := transport.NewServer(cred), must(transport.Listen(node))
	wire.RegisterMetaServer(server, echo{})
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(listener) })
	t.Cleanup(func() { server.Stop(); serving.Wait() })
	return server
}

func dial(t testing.TB, d *transport.Dialer, to config.Node) *grpc.ClientConn {
	channel := must(d.Dial(to))
	t.Cleanup(func() { channel.Close() })
	return channel
}

func request(value []byte) *wire.Requests {
	return &wire.Requests{Requests: []*wire.Request{{Op: &wire.Request_SetXattr{SetXattr: &wire.SetXattr{Value: value}}}}}
}

func call(s wire.Meta_CallsClient, value []byte) (*wire.Reply, error) {
	if err := s.Send(request(value)); err != nil && err != io.EOF {
		return nil, transport.FromError(err)
	}
	replies, err := s.Recv()
	if err != nil {
		return nil, transport.FromError(err)
	}
	return replies.Replies[0], nil
}

// open waits for the channel to connect.
func open(t testing.TB, channel *grpc.ClientConn) wire.Meta_CallsClient {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return must(wire.NewMetaClient(channel).Calls(ctx, grpc.WaitForReady(true)))
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want an error with %q", err, words)
	}
}

func TestMessagesKeepTheirBytesWhileBuffersAreReused(t *testing.T) {
	g := testgrid.New(t)
	node := g.Metas()[0]
	serve(t, node, g.Dialer(node.Name).Cred)
	s := open(t, dial(t, g.Dialer(config.Admin), node))
	var sent, received [][]byte
	for _, size := range []int{0, 1, 1000, 1025, 16 << 10, 64 << 10, 64<<10 + 1025, 1 << 20, 1025, 64 << 10, 9 << 20} {
		value := make([]byte, size)
		rand.Read(value)
		reply := must(call(s, value))
		if string(reply.Names[0]) != "admin/admin" {
			t.Errorf("the server saw %s", reply.Names[0])
		}
		sent, received = append(sent, value), append(received, reply.Data)
	}
	for i := range sent {
		if !bytes.Equal(sent[i], received[i]) {
			t.Errorf("the message of %d bytes changed", len(sent[i]))
		}
	}
	if _, err := call(s, make([]byte, transport.MaxMessage)); !errors.Is(err, wire.OverLimit) {
		t.Errorf("a huge message gave %v", err)
	}
}

func TestDialerRefusesTheWrongServer(t *testing.T) {
	g, other := testgrid.New(t), testgrid.New(t)
	node := g.Metas()[0]
	for words, cred := range map[string]*auth.Credential{
		"a certificate from another grid":    other.Dialer(node.Name).Cred,
		"meta/northgate-meta2 answers there": g.Dialer("northgate-meta2").Cred,
		"store/northgate-meta1 answers":      must(g.Authority.Issue(auth.RoleStore, node.Name, "", time.Hour)),
		"user/northgate-meta1 is refused":    must(g.Authority.Issue(auth.RoleUser, node.Name, "", time.Hour)),
		"meta/northgate-meta1 expired":       must(g.Authority.Issue(auth.RoleMeta, node.Name, "", -time.Hour)),
	} {
		server := serve(t, node, cred)
		wantError(t, transport.Ping(t.Context(), dial(t, g.Dialer(config.Admin), node)), words)
		server.Stop()
	}
}

func TestServerStartsOnlyAsItself(t *testing.T) {
	g, other := testgrid.New(t), testgrid.New(t)
	start := func(name string) error {
		_, _, err := transport.NodeDialer(g.Grid, name, config.RoleMeta)
		return err
	}
	wantError(t, start("nobody"), `no node "nobody"`)
	wantError(t, start("northgate-store1"), "run it with `twinfs store`")
	g.Dialer("northgate-meta2").Cred.Save(g.Credential("northgate-meta1"))
	wantError(t, start("northgate-meta1"), "is for meta/northgate-meta2")
	other.Dialer("northgate-meta1").Cred.Save(g.Credential("northgate-meta1"))
	wantError(t, start("northgate-meta1"), "from another grid")

	defer must(transport.Listen(g.Witness())).Close()
	_, err := transport.Listen(g.Witness())
	wantError(t, err, "already in use")
}

func TestConnectionEndsWithItsCertificateAndRenewalRestoresIt(t *testing.T) {
	t.Parallel()
	g := testgrid.New(t)
	node := g.Metas()[0]
	serve(t, node, g.Dialer(node.Name).Cred)
	g.Issue(auth.RoleUser, "ada")
	channel := dial(t, g.Dialer("ada"), node)
	// On a slow machine a short certificate may expire before it is used.
	for lifetime := 2 * time.Second; ; lifetime *= 2 {
		must(g.Authority.Issue(auth.RoleUser, "ada", "", lifetime)).Save(g.Credential("ada"))
		if s, err := wire.NewMetaClient(channel).Calls(t.Context()); err == nil {
			if _, err := s.Recv(); !errors.Is(transport.FromError(err), wire.Unreachable) {
				t.Fatalf("the stream ended with %v", err)
			}
			break
		}
		time.Sleep(lifetime / 4)
	}
	wantError(t, transport.Ping(t.Context(), channel), "user/ada expired")
	g.Issue(auth.RoleUser, "ada")
	must(call(open(t, channel), nil))
}

func TestOnlyASilentConnectionIsGivenUp(t *testing.T) {
	t.Parallel()
	g := testgrid.New(t)
	network := link.New([]string{g.Sites[0], g.Sites[1]}, link.Conditions{})
	relay := must(net.Listen("tcp", "127.0.0.1:0"))
	g.Link = relay.Addr().String()
	var serving sync.WaitGroup
	serving.Go(func() { network.Serve(t.Context(), relay) })
	t.Cleanup(serving.Wait)

	near, far, d := g.Metas()[0], g.Metas()[2], g.Dialer(config.Admin)
	serve(t, near, g.Dialer(near.Name).Cred)
	serve(t, far, g.Dialer(far.Name).Cred)
	idle, oneWay, farChannel := open(t, dial(t, d, near)), open(t, dial(t, d, near)), dial(t, d, far)
	crossing := open(t, farChannel)
	must(call(crossing, nil))

	network.Cut(g.Sites[1], g.Sites[0])
	ended := make(chan error)
	go func() { _, err := call(crossing, nil); ended <- err }()
	for waiting := true; waiting; {
		select {
		case err := <-ended:
			if waiting = false; !errors.Is(err, wire.Unreachable) || strings.Contains(err.Error(), "deadline") {
				t.Errorf("the cut connection ended with %v", err)
			}
		case <-time.After(100 * time.Millisecond):
			oneWay.Send(&wire.Requests{}) // never answered, and keeps the server from pinging
		}
	}
	network.Heal()
	must(call(open(t, farChannel), nil))
	must(call(idle, nil))
	must(call(oneWay, nil))
}

func TestErrorsKeepTheirKind(t *testing.T) {
	for kind, err := range map[wire.Kind]error{
		wire.NoSpace:     wire.NoSpace,
		wire.NotFound:    wire.Errorf(wire.NotFound, "a name that is not UTF-8: \xff"),
		wire.OldEpoch:    fmt.Errorf("forwarding: %w", wire.OldEpoch),
		wire.Damaged:     transport.Error(wire.Damaged),
		wire.Interrupted: context.Canceled,
		wire.Internal:    errors.New("anything else"),
	} {
		if got := transport.FromError(transport.Error(err)); wire.KindOf(got) != kind {
			t.Errorf("%v came back as %v", err, got)
		}
	}
	if transport.Error(nil) != nil || transport.FromError(nil) != nil || transport.FromError(io.EOF) != io.EOF {
		t.Error("nil and io.EOF must stay as they are")
	}
}

func FuzzReadCrossing(f *testing.F) {
	f.Add(transport.Crossing{From: "a", To: "b", Address: "127.0.0.1:1"}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := transport.ReadCrossing(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, c.Encode()) {
			t.Errorf("%q was read as %+v", data, c)
		}
	})
}

// BenchmarkEcho counts each byte once, though it goes there and back.
func BenchmarkEcho(b *testing.B) {
	g := testgrid.New(b)
	node := g.Metas()[0]
	serve(b, node, g.Dialer(node.Name).Cred)
	for _, size := range []int{100, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s, message := open(b, dial(b, g.Dialer(config.Admin), node)), request(make([]byte, size))
			b.SetBytes(int64(size))
			go func() {
				for range b.N {
					s.Send(message)
				}
			}()
			for range b.N {
				must(s.Recv())
			}
		})
	}
}
