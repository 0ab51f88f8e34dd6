package store

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/blobio"
	"github.com/twinfs/twinfs/internal/monitor"
	"github.com/twinfs/twinfs/internal/transport"
	"github.com/twinfs/twinfs/internal/wire"
)

var parts = sync.Pool{New: func() any { return new([blobio.PartSize]byte) }}

// Read implements wire.StoreServer.
func (s *server) Read(req *wire.ReadCopy, stream wire.Store_ReadServer) error {
	ctx := stream.Context()
	peer := transport.Peer(ctx)
	return s.attend(func(timer peerTimer) error {
		release, err := s.limits.of(peer).reads.await(ctx, peer.Holder(), 1)
		if err != nil {
			return err
		}
		defer release()
		buffer := parts.Get().(*[blobio.PartSize]byte)
		defer parts.Put(buffer)
		return s.read(ctx, peer, req, buffer[:], func(chunk *wire.Chunk) error {
			return timer.during(func() error { return stream.Send(chunk) })
		})
	})
}

// read sends a range of a copy, a buffer at a time.
func (s *server) read(ctx context.Context, peer auth.Identity, req *wire.ReadCopy, buffer []byte, send func(*wire.Chunk) error) (err error) {
	defer func() { reads[monitor.OutcomeOf(wire.FailureOf(err))].Inc() }()
	if err := s.mayRead(peer, req); err != nil {
		return err
	}
	r, err := s.depot.Reader(nameOf(req.Copy))
	if err != nil {
		return err
	}
	defer r.Close()
	if size := uint64(r.Size); req.Offset > size || req.Length > size-req.Offset {
		return wire.Errorf(wire.Invalid, "%d bytes at %d are outside a blob of %d", req.Length, req.Offset, size)
	}
	flow := blobio.Flow{Repair: req.Repair && isServer(peer), User: req.Grant.GetUid()}
	paced := req.Far && (flow.Repair || req.Length > blobio.SmallBlob)
	for offset, end := int64(req.Offset), int64(req.Offset+req.Length); offset < end; {
		data := buffer[:min(int64(len(buffer)), end-offset)]
		if paced {
			if err := s.others.Pace(ctx, flow, len(data)); err != nil {
				return err
			}
		}
		if err := r.Fill(data, offset); err != nil {
			return err
		}
		if err := send(&wire.Chunk{Data: data, Checksum: wire.Checksum(0, data)}); err != nil {
			return err
		}
		offset += int64(len(data))
	}
	return nil
}
