package transport_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// laneStore gives a read so many chunks as its length, each of its offset's size, and counts an upload's bytes.
type laneStore struct {
	wire.UnimplementedStoreServer
	ended chan error // has the outcome of each read
}

func chunkOf(size, i uint64) []byte { return bytes.Repeat([]byte{byte(i)}, int(size)) }

func (s laneStore) Read(req *wire.ReadCopy, stream wire.Store_ReadServer) (err error) {
	defer func() { s.ended <- err }()
	for i := uint64(0); i < req.Length && err == nil; i++ {
		err = stream.Send(&wire.Chunk{Data: chunkOf(req.Offset, i)})
	}
	if err == nil && req.Far {
		err = transport.Error(wire.Errorf(wire.Damaged, "as %s asked", transport.Peer(stream.Context()).Holder()))
	}
	return err
}

func (laneStore) Upload(stream wire.Store_UploadServer) error {
	var size uint64
	for {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return stream.Send(&wire.UploadReply{Allow: size})
		} else if err != nil {
			return err
		}
		size += uint64(len(part.Data))
	}
}

type laneRig struct {
	grid   *testgrid.Grid
	node   config.Node
	store  laneStore
	server *transport.Server
}

func newLaneRig(t *testing.T) *laneRig {
	r := &laneRig{grid: testgrid.New(t), store: laneStore{ended: make(chan error, 100)}}
	r.node = r.grid.Stores()[0]
	r.grid.Issue(auth.RoleUser, "ada")
	r.serve(t)
	return r
}

func (r *laneRig) serve(t *testing.T) {
	server, listener := transport.NewServer(r.grid.Dialer(r.node.Name).Cred), must(transport.Listen(r.node))
	server.RegisterOnLanes(&wire.Store_ServiceDesc, r.store, wire.Store_Read_FullMethodName, wire.Store_Upload_FullMethodName)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() { server.Stop(); serving.Wait() })
	r.server = server
}

func (r *laneRig) lane(t *testing.T, name string) *transport.Lane {
	d := r.grid.Dialer(name)
	if err := d.Cred.Gate().Retire(); err != nil {
		t.Fatal(err)
	}
	lane := d.Lane(r.node)
	t.Cleanup(lane.Close)
	connectLane(t, lane)
	return lane
}

func connectLane(t *testing.T, lane *transport.Lane) {
	for deadline := time.Now().Add(time.Minute); !lane.Ready(); time.Sleep(time.Millisecond) {
		if lane.Connect(); time.Now().After(deadline) {
			t.Fatal("the lane does not connect")
		}
	}
}

// readAll returns how a read ends, after chunks that are all right.
func readAll(t *testing.T, lane *transport.Lane, req *wire.ReadCopy) error {
	stream, err := wire.NewStoreClient(lane).Read(t.Context(), req)
	for i := uint64(0); err == nil; i++ {
		var chunk *wire.Chunk
		if chunk, err = stream.Recv(); (err == nil) != (i < req.Length) || err == nil && !bytes.Equal(chunk.Data, chunkOf(req.Offset, i)) {
			t.Errorf("chunk %d of %d is wrong: %v", i, req.Length, err)
		}
	}
	return transport.FromError(err)
}

func TestALaneCarriesManyCallsEachPastItsWindow(t *testing.T) {
	lane := newLaneRig(t).lane(t, "ada")
	var calls sync.WaitGroup
	for _, size := range []uint64{0, 1, 1023, 16 << 10, 256 << 10, 1 << 20} {
		calls.Go(func() {
			if err := readAll(t, lane, &wire.ReadCopy{Offset: size, Length: 40}); err != io.EOF {
				t.Errorf("chunks of %d bytes: %v", size, err)
			}
		})
	}
	const parts, size = 160, 256 << 10
	upload := must(wire.NewStoreClient(lane).Upload(t.Context()))
	for range parts {
		_ = upload.Send(&wire.UploadPart{Data: make([]byte, size)}) // the reply has the reason for any failure
	}
	_ = upload.CloseSend()
	if reply, err := upload.Recv(); reply.GetAllow() != parts*size {
		t.Errorf("the store took %d bytes: %v", reply.GetAllow(), err)
	}
	calls.Wait()
	err := readAll(t, lane, &wire.ReadCopy{Offset: 5000, Length: 3, Far: true})
	if wantError(t, err, "as user/ada asked"); !errors.Is(err, wire.Damaged) {
		t.Errorf("the failure has lost its kind: %v", err)
	}
}

func TestACallThatIsNotReadHoldsUpNoOtherAndCanBeCancelled(t *testing.T) {
	r := newLaneRig(t)
	lane := r.lane(t, "ada")
	ctx, cancel := context.WithCancel(t.Context())
	endless := must(wire.NewStoreClient(lane).Read(ctx, &wire.ReadCopy{Offset: 256 << 10, Length: 1 << 40}))
	must(endless.Recv())
	if err := readAll(t, lane, &wire.ReadCopy{Offset: 256 << 10, Length: 100}); err != io.EOF || <-r.store.ended != nil {
		t.Errorf("the other call: %v", err)
	}
	cancel()
	if _, err := endless.Recv(); !errors.Is(transport.FromError(err), wire.Interrupted) || <-r.store.ended == nil {
		t.Errorf("after it was cancelled: %v", err)
	}
	if err := readAll(t, lane, &wire.ReadCopy{Offset: 10, Length: 1}); err != io.EOF {
		t.Errorf("a later call: %v", err)
	}
}

func TestALanesCallsEndWithItsServer(t *testing.T) {
	r := newLaneRig(t)
	lane := r.lane(t, "ada")
	endless := must(wire.NewStoreClient(lane).Read(t.Context(), &wire.ReadCopy{Offset: 256 << 10, Length: 1 << 40}))
	_, err := endless.Recv()
	if r.server.Stop(); len(r.store.ended) == 0 {
		t.Error("a handler has outlasted its server")
	}
	for err == nil {
		_, err = endless.Recv()
	}
	if !errors.Is(transport.FromError(err), wire.Unreachable) {
		t.Errorf("the call ended with %v", err)
	}
	for lane.Ready() {
		time.Sleep(time.Millisecond)
	}
	r.serve(t)
	connectLane(t, lane)
	if err := readAll(t, lane, &wire.ReadCopy{Offset: 10, Length: 1}); err != io.EOF {
		t.Errorf("after the restart: %v", err)
	}
}

func TestALaneTakesOnlyItsOwnCallsFromThoseWhoMayMakeThem(t *testing.T) {
	r := newLaneRig(t)
	_, err := must(wire.NewStoreClient(r.lane(t, "ada")).Calls(t.Context())).Recv()
	if !errors.Is(transport.FromError(err), wire.NotSupported) {
		t.Errorf("another call: %v", err)
	}
	r.grid.Issue(auth.RoleRelay, "relay1")
	if err := readAll(t, r.lane(t, "relay1"), &wire.ReadCopy{}); !errors.Is(err, wire.Unauthorized) {
		t.Errorf("a relay's read: %v", err)
	}
}
