package commands

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestBadInputGetsAClearErrorAndLosesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, other := gridtest.Start(t, "--mounts=0", "--stores=2"), testgrid.New(t)
	succeed(t, g.Client(gridtest.North).WriteFile(t.Context(), "kept", []byte("safe"), 0o644))

	t.Run("commands", func(t *testing.T) {
		misspelt := filepath.Join(t.TempDir(), "cluster.toml")
		text, _ := os.ReadFile(g.ConfigPath())
		succeed(t, os.WriteFile(misspelt, []byte(strings.Replace(string(text), "address", "adress", 1)), 0o644))
		wantRefusal(t, g, `unknown key "node.adress"`, "status", "--config", misspelt)
		wantRefusal(t, g, "`twinfs init` or `twinfs up` makes one", "ls", "--config", misspelt+".gone", "/")
		wantRefusal(t, g, "from another grid", "ls", "--credential", other.Credential(config.Admin), "/")
		wantRefusal(t, g, `no site "eastwick"`, "ls", "--site", "eastwick", "/")
		wantRefusal(t, g, `no node "nobody"`, "meta", "nobody")
		wantRefusal(t, g, "in use by another `twinfs up`", "up", "--dir", g.Dir)
		wantRefusal(t, g, "is for real machines", "up", "--dir", other.Dir)
		wantRefusal(t, g, "never overwritten", "init", "--dir", g.Dir, "--witness=w", "--meta=a=1,2", "--meta=b=3,4", "--store=a=5", "--store=b=6")
		wantRefusal(t, g, `called "eastwick"`, "lab", "kill", "eastwick")
		wantRefusal(t, g, "no lab is running", "lab", "heal", "--dir", other.Dir)
	})
	for _, name := range []string{"southmere-meta2", "southmere-store1", "witness"} {
		node, _ := g.Config().Node(name)
		t.Run(name, func(t *testing.T) {
			sendRubbish(t, g, node)
			startWrongly(t, g, node, other)
		})
	}

	g.WaitHealthy()
	if data, err := g.Client(gridtest.South).ReadFile(t.Context(), "kept"); err != nil || string(data) != "safe" {
		t.Errorf("afterwards the file holds %q, %v", data, err)
	}
}

func startWrongly(t *testing.T, g *gridtest.Grid, node config.Node, other *testgrid.Grid) {
	wantRefusal(t, g, "in use", node.Role, node.Name)
	succeed(t, g.Lab.Do(t.Context(), "kill", node.Name))

	squatter, err := net.Listen("tcp", node.Address)
	succeed(t, err)
	wantRefusal(t, g, "address already in use", "lab", "start", node.Name)
	stopListening(t, squatter)

	foreign, _ := other.Node(node.Name)
	claim, err := config.ClaimDataDir(vfs.Default, foreign.Data, other.ID, node.Name)
	succeed(t, err)
	claim.Close()
	for words, paths := range map[string][2]string{
		"it belongs to another grid":          {node.Data, foreign.Data},
		"the credential is from another grid": {g.Config().Credential(node.Name), other.Credential(node.Name)},
	} {
		own, wrong := paths[0], paths[1]
		succeed(t, errors.Join(os.Rename(own, own+".own"), os.Rename(wrong, own)))
		wantRefusal(t, g, words, "lab", "start", node.Name)
		succeed(t, errors.Join(os.RemoveAll(own), os.Rename(own+".own", own)))
	}
	succeed(t, g.Lab.Do(t.Context(), "start", node.Name))
}

// stopListening frees a port at once. Close alone does not, while a process that a parallel test
// is starting still has its copy of the socket, which can be for seconds.
func stopListening(t *testing.T, l net.Listener) {
	raw, err := l.(*net.TCPListener).SyscallConn()
	succeed(t, err)
	var shut error
	err = raw.Control(func(fd uintptr) { shut = syscall.Shutdown(int(fd), syscall.SHUT_RD) })
	succeed(t, errors.Join(err, shut, l.Close()))
}

// sendRubbish tries each layer: bytes that are not TLS, a message that is not
// protobuf, and a request that asks for nothing.
func sendRubbish(t *testing.T, g *gridtest.Grid, node config.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), gridtest.Patience)
	defer cancel()
	raw, err := net.Dial("tcp", node.Address)
	succeed(t, err)
	_, _ = raw.Write(gridtest.ContentsOf("rubbish", 4096))
	raw.Close()

	channel, err := g.Dialer(gridtest.South).Dial(node)
	succeed(t, err)
	defer channel.Close()
	if node.Role == config.RoleMeta {
		rubbish := &emptypb.Empty{}
		rubbish.ProtoReflect().SetUnknown([]byte{0x0a, 0x7f, 0xff}) // a field longer than its message
		stream, err := wire.NewMetaClient(channel).Calls(ctx, grpc.WaitForReady(true))
		succeed(t, err)
		stream.SendMsg(rubbish)
		for err == nil {
			_, err = stream.Recv()
		}
		if !strings.Contains(err.Error(), "unmarshal") {
			t.Errorf("a malformed message gave %v", err)
		}

		stream, err = wire.NewMetaClient(channel).Calls(ctx)
		succeed(t, err)
		succeed(t, stream.Send(&wire.Requests{Requests: []*wire.Request{{Id: 1}}}))
		replies := &wire.Replies{}
		for len(replies.Replies) == 0 {
			replies, err = stream.Recv()
			succeed(t, err)
		}
		if replies.Replies[0].Failure == nil {
			t.Error("a request with no operation succeeded")
		}
	}
	succeed(t, transport.Ping(ctx, channel))
}
