package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// sink answers each batch, until one says AtWork: then it stops reading.
type sink struct{ wire.UnimplementedMetaServer }

func (sink) Calls(s wire.Meta_CallsServer) error {
	for {
		batch, err := s.Recv()
		if err != nil {
			return err
		}
		if s.Send(&wire.Replies{}); batch.AtWork {
			<-s.Context().Done()
		}
	}
}

// limited starts a server at which users have small limits, and returns the
// way to connect as one.
func limited(t *testing.T, connections, calls, bytes int64) func(user string) *grpc.ClientConn {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	pool := func(each int64) *limits.Pool { return limits.NewPool(0, limits.ForAll(limits.Limit{Person: each})) }
	authority, err := auth.NewAuthority("grid")
	check(err)
	cred, err := authority.Issue(auth.RoleMeta, "meta", "north", time.Hour)
	check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	server := newServer(cred, &peerLimits{pool(connections), pool(calls), pool(bytes)}, spoken())
	wire.RegisterMetaServer(server, sink{})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return func(user string) *grpc.ClientConn {
		cred, err := authority.Issue(auth.RoleUser, user, "", time.Hour)
		check(err)
		d := Dialer{Grid: &config.Grid{ID: "grid"}, Cred: cred}
		channel, err := d.Dial(config.Node{Name: "meta", Role: config.RoleMeta, Address: listener.Addr().String()})
		check(err)
		t.Cleanup(func() { channel.Close() })
		return channel
	}
}

func bulky(bytes int) *wire.Requests {
	return &wire.Requests{Requests: []*wire.Request{{Op: &wire.Request_SetXattr{SetXattr: &wire.SetXattr{Value: make([]byte, bytes)}}}}}
}

// exchange opens a call, and has each of the batches answered.
func exchange(ctx context.Context, channel *grpc.ClientConn, batches ...*wire.Requests) error {
	s, err := wire.NewMetaClient(channel).Calls(ctx)
	for _, batch := range batches {
		if err == nil {
			s.Send(batch)
			_, err = s.Recv()
		}
	}
	return FromError(err)
}

func TestBytesThatNobodyReadsCutOffOnlyTheirAccount(t *testing.T) {
	connect := limited(t, 8, 100, 4<<20)
	ada, part := connect("ada"), bulky(1<<20)
	for range 10 { // far more than the limit, but all of it is dealt with
		ctx, hangUp := context.WithCancel(t.Context())
		if err := exchange(ctx, ada, part, part, part, part, part); err != nil {
			t.Fatal(err)
		}
		hangUp()
	}
	part.AtWork = true
	var err error
	for i := 0; i < 5 && err == nil; i++ {
		err = exchange(t.Context(), connect("mallory"), part)
	}
	if !errors.Is(err, wire.Unreachable) {
		t.Errorf("going over the limit gave %v", err)
	}
	if err := exchange(t.Context(), ada, part); err != nil {
		t.Error(err)
	}
}

func TestCallsAndConnectionsAreCountedByAccount(t *testing.T) {
	connect := limited(t, 3, 2, 1<<20)
	for i, want := range []error{nil, nil, wire.OverLimit, wire.Unreachable} {
		if err := exchange(t.Context(), connect("mallory"), bulky(1)); !errors.Is(err, want) {
			t.Errorf("client %d got %v, want %v", i, err, want)
		}
	}
	if err := exchange(t.Context(), connect("ada"), bulky(1)); err != nil {
		t.Error(err)
	}
}

func FuzzGrowthCoversWhatIsDecoded(f *testing.F) {
	save := &wire.Save{Edits: make([]*wire.Edit, 600)}
	seed, _ := (&wire.Requests{Requests: []*wire.Request{{Op: &wire.Request_Save{Save: save}}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch wire.Requests
		growth, err := GrowthOf(&batch, data)
		if err != nil || len(data) < tooShort || batch.UnmarshalVT(data) != nil {
			return
		}
		parts := len(batch.Requests)
		for _, req := range batch.Requests {
			parts += len(req.GetSave().GetEdits()) + len(req.GetKeepAlive().GetHolds()) + len(req.GetLookup().GetNames())
		}
		if growth < int64(parts)*partBytes {
			t.Errorf("%d parts were charged %d bytes", parts, growth)
		}
	})
}
