// Package attack turns a modified client, and a stranger, on a whole grid. Each test
// ends by checking that the grid is as it was and still serves an honest user.
package attack

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

const primary = "northgate-meta1"

// secret is too large to go inline in the journal, so it is on the stores at once.
var secret = bytes.Repeat([]byte("the secret "), 16<<10)

// A target is a grid in which Ada has a private file, and Mallory has a credential.
type target struct {
	*gridtest.Grid
	epoch uint64
}

func newTarget(t *testing.T, flags ...string) *target {
	t.Parallel()
	g := &target{Grid: gridtest.Start(t, append([]string{"--mounts=0", "--stores=2", "--rtt=1ms"}, flags...)...)}
	local := filepath.Join(t.TempDir(), "secret")
	succeed(t, os.WriteFile(local, secret, 0o600))
	for _, line := range []string{
		"user add ada --uid 2001", "user add mallory --uid 2002", "centre add harwell", "centre map harwell mallory 501",
		"credential issue user/ada", "credential issue user/mallory", "credential issue centre/harwell",
		"--credential=ada cp " + local + " twinfs:/secret",
	} {
		g.Run(strings.Fields(line)...)
	}
	ada := g.connect(t, "ada")
	ada.must(&wire.SetAttr{File: ada.lookup("secret").Ref(), Change: &wire.AttrChange{Mode: new(uint32(0o600))}})
	g.epoch = g.Status().Epoch
	return g
}

// unharmed checks that no primary was lost, and that Ada can still work.
func (g *target) unharmed(t *testing.T) {
	t.Helper()
	g.Run("--credential=ada", "mkdir", "/after")
	if got := g.Run("--credential=ada", "cat", "/secret"); got != string(secret) {
		t.Errorf("Ada's file now has %d bytes: %.40q", len(got), got)
	}
	if g.WaitHealthy(); g.Status().Epoch != g.epoch {
		t.Error("the primary has changed")
	}
}

func (g *target) node(t *testing.T, name string) config.Node {
	node, ok := g.Config().Node(name)
	if !ok {
		t.Fatalf("there is no %s", name)
	}
	return node
}

func (g *target) dial(t *testing.T, credential string, to config.Node) *grpc.ClientConn {
	grid := g.Config()
	d, err := transport.NewDialer(grid, grid.Credential(credential), gridtest.North)
	succeed(t, err)
	channel, err := d.Dial(to)
	succeed(t, err)
	t.Cleanup(func() { channel.Close() })
	return channel
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), gridtest.Patience)
	t.Cleanup(cancel)
	return ctx
}

// A speaker says whatever it likes to the primary, in a session of its own.
type speaker struct {
	t       *testing.T
	stream  wire.Meta_CallsClient
	caller  *wire.Caller
	session uint64
	secret  uint64
	grant   *wire.Grant
	id      uint64
}

func (g *target) connect(t *testing.T, credential string) *speaker {
	s := speakOn(t, g.dial(t, credential, g.node(t, primary)))
	if credential == "harwell" { // with no user it could write nothing, and most attacks would end at once
		s.caller = &wire.Caller{Uid: 2002}
	}
	return s
}

func speakOn(t *testing.T, channel *grpc.ClientConn) *speaker {
	stream, err := wire.NewMetaClient(channel).Calls(patiently(t))
	succeed(t, err)
	s := &speaker{t: t, stream: stream}
	opened := s.must(&wire.OpenSession{})
	s.session, s.secret, s.grant = opened.Session, opened.Secret, opened.Grant
	return s
}

type operation interface{ ProtoReflect() protoreflect.Message }

func (s *speaker) request(op operation) *wire.Request {
	s.id++
	req := &wire.Request{Id: s.id, Session: s.session, Secret: s.secret, Caller: s.caller}
	fields := req.ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range fields.Len() {
		if fields.Get(i).Message() == op.ProtoReflect().Descriptor() {
			req.ProtoReflect().Set(fields.Get(i), protoreflect.ValueOfMessage(op.ProtoReflect()))
		}
	}
	return req
}

// send returns the replies, or the error that ended the stream.
func (s *speaker) send(requests ...*wire.Request) (replies []*wire.Reply, err error) {
	_ = s.stream.Send(&wire.Requests{Requests: requests}) // Recv says why it failed
	for len(replies) < len(requests) {
		batch, err := s.stream.Recv()
		if err != nil {
			return nil, transport.FromError(err)
		}
		replies = append(replies, batch.Replies...)
	}
	return replies, nil
}

func (s *speaker) do(op operation) (*wire.Reply, error) {
	replies, err := s.send(s.request(op))
	if err != nil {
		return nil, err
	}
	return replies[0], replies[0].Failure.Err()
}

func (s *speaker) must(op operation) *wire.Reply {
	s.t.Helper()
	reply, err := s.do(op)
	succeed(s.t, err)
	return reply
}

var root = &wire.Ref{Ino: wire.RootIno}

func (s *speaker) lookup(path string) *wire.Attr {
	s.t.Helper()
	return s.must(&wire.Lookup{Dir: root, Names: bytes.Split([]byte(path), []byte("/"))}).Attr
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refused(t *testing.T, act string, err error) {
	t.Helper()
	if !errors.Is(err, os.ErrPermission) {
		t.Errorf("%s gave %v, not a refusal", act, err)
	}
}
