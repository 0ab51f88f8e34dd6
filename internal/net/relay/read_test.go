package relay_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A faultyRelay sends whatever answer returns.
type faultyRelay struct {
	answer   func(*wire.BlockRequest) []byte
	discards atomic.Int32
}

func (*faultyRelay) Check(_ context.Context, req *wire.RelayCheck) (*wire.RelayCheck, error) {
	return req, nil
}

func (f *faultyRelay) Block(req *wire.BlockRequest, s wire.CentreRelay_BlockServer) error {
	if req.Discard {
		f.discards.Add(1)
		return nil
	}
	for part := range slices.Chunk(f.answer(req), 100<<10) {
		if err := s.Send(&wire.Segment{Data: part}); err != nil {
			return err
		}
	}
	return nil
}

func TestOnlyTheBlockThatAStoreMadeIsUsed(t *testing.T) {
	const ino = 7
	contents := make([]byte, 2*relay.MaxBlock)
	rand.Read(contents)
	seal := auth.NewSeal([]byte("key"))
	blob := &wire.Blob{Id: &wire.BlobID{Number: 1}, Size: uint64(len(contents)), Checksum: 5}
	blob.Passes = []*wire.Pass{seal.Pass(ino, blob.Id, []uint64{0, blob.Size})}
	var store, reader, forwarder *auth.Credential
	made := func(req *wire.BlockRequest) []byte {
		return relay.KeyOf(seal.Pass(req.Ino, req.Blob, req.Bounds), req).Encrypt(store, contents[req.Offset:][:req.Length])
	}
	// Every reader has the key (X2212).
	forged := func(req *wire.BlockRequest, signer *auth.Credential) []byte {
		return relay.KeyOf(blob.Passes[0], req).Encrypt(signer, make([]byte, req.Length))
	}
	foreign := testgrid.New(t)
	for name, answer := range map[string]func(*wire.BlockRequest) []byte{
		"good":            made,
		"a bit flipped":   func(r *wire.BlockRequest) []byte { b := made(r); b[len(b)/2] ^= 1; return b },
		"short":           func(r *wire.BlockRequest) []byte { return made(r)[1:] },
		"long":            func(r *wire.BlockRequest) []byte { return append(made(r), contents...) },
		"empty":           func(*wire.BlockRequest) []byte { return nil },
		"another offset":  func(r *wire.BlockRequest) []byte { r.Offset++; return made(r) },
		"another file":    func(r *wire.BlockRequest) []byte { r.Ino++; return made(r) },
		"another history": func(r *wire.BlockRequest) []byte { r.Checksum++; return made(r) },
		"a stray copy":    func(r *wire.BlockRequest) []byte { r.Copies = []*wire.Copy{{Serial: 9}}; return made(r) },
		"a reader's":      func(r *wire.BlockRequest) []byte { return forged(r, reader) },
		"the relay's":     func(r *wire.BlockRequest) []byte { return forged(r, forwarder) },
		"another grid's":  func(r *wire.BlockRequest) []byte { return forged(r, foreign.Dialer(foreign.Stores()[0].Name).Cred) },
		"another's signature": func(r *wire.BlockRequest) []byte {
			end := r.Length + 12 + 16 // with the nonce and the tag
			return append(forged(r, reader)[:end], made(r)[end:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := testgrid.New(t)
			g.Relays = []config.Relay{{Name: "relay1", Centre: "harwell", Address: g.Witness().Address}}
			store, reader, forwarder = g.Dialer(g.Stores()[0].Name).Cred, g.Issue(auth.RoleCentre, "harwell"), g.Issue(auth.RoleRelay, "relay1")
			faulty := &faultyRelay{answer: func(req *wire.BlockRequest) []byte {
				if bytes.Contains(must(req.MarshalVT()), blob.Passes[0].Seal) {
					t.Error("the relay was sent the secret that keys come from")
				}
				return answer(req)
			}}
			server := transport.NewServer(forwarder)
			wire.RegisterCentreRelayServer(server, faulty)
			(&rig{T: t}).serve(server, g.Relays[0].Node())
			pool := relay.NewPool(&transport.Dialer{Grid: g.Grid, Cred: reader}, nil)
			defer pool.Close()

			got := make([]byte, len(contents)-10)
			got = got[:pool.ReadAt(t.Context(), &wire.Grant{Ino: ino, Read: true}, ino, blob, got, 10)]
			want, discards := contents[10:], int32(0)
			if name != "good" {
				want, discards = nil, 1
			}
			if !bytes.Equal(got, want) || faulty.discards.Load() != discards {
				t.Errorf("%d bytes were used, and %d blocks reported", len(got), faulty.discards.Load())
			}
		})
	}
}

// A lateRelay runs out of time at the first request for each block, and notes the blocks that it is asked for.
type lateRelay struct {
	faultyRelay
	keepers *sync.Map // of the first *lateRelay to be asked, by offset
	strays  atomic.Int32
}

// Check fails, so that however slow the machine is, the judge has no witness for leaving a relay.
func (*lateRelay) Check(context.Context, *wire.RelayCheck) (*wire.RelayCheck, error) {
	return nil, transport.Error(wire.Unreachable)
}

func (l *lateRelay) Block(req *wire.BlockRequest, s wire.CentreRelay_BlockServer) error {
	if keeper, asked := l.keepers.LoadOrStore(req.Offset, l); !asked {
		return context.DeadlineExceeded
	} else if keeper != l {
		l.strays.Add(1)
	}
	return l.faultyRelay.Block(req, s)
}

func TestX2213ABlockIsAskedOfItsKeeperAgain(t *testing.T) {
	const ino = 7
	g, contents := testgrid.New(t), make([]byte, 3*relay.MaxBlock)
	blob := &wire.Blob{Id: &wire.BlobID{Number: 1}, Size: uint64(len(contents))}
	blob.Passes = []*wire.Pass{g.Seal().Pass(ino, blob.Id, []uint64{0, blob.Size})}
	store, keepers := g.Dialer(g.Stores()[0].Name).Cred, new(sync.Map)
	var relays [2]lateRelay
	for i, name := range []string{"relay1", "relay2"} {
		relays[i].keepers = keepers
		relays[i].answer = func(req *wire.BlockRequest) []byte {
			return relay.KeyOf(blob.Passes[0], req).Encrypt(store, make([]byte, req.Length))
		}
		g.Relays = append(g.Relays, config.Relay{Name: name, Centre: "harwell", Address: g.Stores()[i].Address})
		server := transport.NewServer(g.Issue(auth.RoleRelay, name))
		wire.RegisterCentreRelayServer(server, &relays[i])
		(&rig{T: t}).serve(server, g.Relays[i].Node())
	}
	pool := relay.NewPool(&transport.Dialer{Grid: g.Grid, Cred: g.Issue(auth.RoleCentre, "harwell")}, nil)
	defer pool.Close()
	filled := pool.ReadAt(t.Context(), &wire.Grant{Ino: ino, Read: true}, ino, blob, contents, 0)
	if strays := relays[0].strays.Load() + relays[1].strays.Load(); filled != len(contents) || strays > 0 {
		t.Errorf("the relays gave %d bytes, and %d blocks were asked of both", filled, strays)
	}
}

// A lanedRelay counts the blocks that it is asked for on a lane, and fails the first as a lane that breaks would.
type lanedRelay struct {
	faultyRelay
	onLanes atomic.Int32
}

func (l *lanedRelay) Block(req *wire.BlockRequest, s wire.CentreRelay_BlockServer) error {
	if grpc.ServerTransportStreamFromContext(s.Context()) == nil && l.onLanes.Add(1) == 1 {
		_ = s.Send(&wire.Segment{Data: make([]byte, 100<<10)})
		return status.Error(codes.Unavailable, "the connection has failed")
	}
	return l.faultyRelay.Block(req, s)
}

func TestLongBlocksComeToTakeALane(t *testing.T) {
	const ino = 7
	g, contents, laned := testgrid.New(t), make([]byte, relay.MaxBlock), new(lanedRelay)
	rand.Read(contents)
	blob := &wire.Blob{Id: &wire.BlobID{Number: 1}, Size: uint64(len(contents))}
	blob.Passes = []*wire.Pass{g.Seal().Pass(ino, blob.Id, []uint64{0, blob.Size})}
	store, reader := g.Dialer(g.Stores()[0].Name).Cred, g.Issue(auth.RoleCentre, "harwell")
	laned.answer = func(req *wire.BlockRequest) []byte {
		return relay.KeyOf(blob.Passes[0], req).Encrypt(store, contents[:req.Length])
	}
	g.Relays = []config.Relay{{Name: "relay1", Centre: "harwell", Address: g.Witness().Address}}
	server := transport.NewServer(g.Issue(auth.RoleRelay, "relay1"))
	wire.RegisterCentreRelayServer(server, laned)
	server.RegisterOnLanes(&wire.CentreRelay_ServiceDesc, laned, wire.CentreRelay_Block_FullMethodName)
	(&rig{T: t}).serve(server, g.Relays[0].Node())
	if err := reader.Gate().Retire(); err != nil {
		t.Fatal(err)
	}
	pool := relay.NewPool(&transport.Dialer{Grid: g.Grid, Cred: reader}, nil)
	defer pool.Close()
	read := func(length int) {
		got := make([]byte, length)
		if n := pool.ReadAt(t.Context(), &wire.Grant{Ino: ino, Read: true}, ino, blob, got, 0); !bytes.Equal(got, contents[:length]) {
			t.Fatalf("the relay gave %d bytes of %d, which may be wrong", n, length)
		}
	}
	for began := time.Now(); laned.onLanes.Load() < 3; read(len(contents)) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("no lane was used")
		}
	}
	if read(4 << 10); laned.onLanes.Load() != 3 {
		t.Error("a short block took the lane")
	}
}
