package store

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var parts = sync.Pool{New: func() any { return new([storeclient.PartSize]byte) }}

// Read implements wire.StoreServer.
func (s *server) Read(req *wire.ReadCopy, stream wire.Store_ReadServer) error {
	ctx := stream.Context()
	peer := transport.Peer(ctx)
	return s.serveStream(func(timer peerTimer) error {
		turns, who := s.limits.of(peer).reads, limits.Of(peer.Holder()).For(req.Grant.GetUid())
		if err := turns.Acquire(ctx, who, 1); err != nil {
			return err
		}
		defer turns.Release(who, 1)
		buffer := parts.Get().(*[storeclient.PartSize]byte)
		defer parts.Put(buffer)
		return s.read(ctx, peer, req, buffer[:], func(chunk *wire.Chunk) error {
			return timer.during(func() error { return stream.Send(chunk) })
		})
	})
}

// read sends a range of a copy, a buffer at a time.
func (s *server) read(ctx context.Context, peer auth.Identity, req *wire.ReadCopy, buffer []byte, send func(*wire.Chunk) error) (err error) {
	defer func() { reads[monitor.OutcomeOf(wire.FailureOf(err))].Inc() }()
	if err := s.mayRead(ctx, peer, req); err != nil {
		return err
	}
	r, err := s.disk.Reader(nameOf(req.Copy))
	if err != nil {
		return err
	}
	defer r.Close()
	if err := s.mayReadRange(peer, req); err != nil {
		return err
	}
	if size := uint64(r.Size); req.Offset > size || req.Length > size-req.Offset {
		return wire.Errorf(wire.Invalid, "%d bytes at %d are outside a blob of %d", req.Length, req.Offset, size)
	}
	for offset, end := int64(req.Offset), int64(req.Offset+req.Length); offset < end; {
		data := buffer[:min(int64(len(buffer)), end-offset)]
		start := s.gauges.reads.Begin()
		err := r.Fill(data, offset)
		if s.gauges.reads.End(start); err != nil {
			return err
		}
		if err := s.sendPaced(ctx, peer, req, data, send); err != nil {
			return err
		}
		offset += int64(len(data))
	}
	return nil
}

// sendPaced sends some of a read's bytes, as the link allows if they must cross it.
func (s *server) sendPaced(ctx context.Context, peer auth.Identity, req *wire.ReadCopy, data []byte, send func(*wire.Chunk) error) error {
	for len(data) > 0 {
		n := len(data)
		if req.Far {
			if piece := s.Pacer.Piece(); req.Length > storeclient.SmallBlob && n >= piece+piece/2 {
				n = piece
			}
			if err := s.Pacer.Wait(ctx, flowOf(peer, req), n); err != nil {
				return err
			}
		}
		if err := send(&wire.Chunk{Data: data[:n], Checksum: wire.Checksum(0, data[:n])}); err != nil {
			return err
		}
		data = data[n:]
	}
	return nil
}

func flowOf(peer auth.Identity, req *wire.ReadCopy) pace.Flow {
	switch {
	case isServer(peer) && req.Repair:
		return pace.Flow{Class: pace.Repair}
	case req.Grant == nil: // a copy that a save is waiting for
		return pace.Flow{Class: pace.Awaited}
	case req.Length <= storeclient.SmallBlob:
		return pace.Flow{Class: pace.Small, User: req.Grant.Uid}
	}
	return pace.Flow{Class: pace.Large, User: req.Grant.Uid}
}
