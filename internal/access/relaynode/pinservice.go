package relaynode

import (
	"bytes"
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// pinningBytes bounds the blocks that are being fetched for pins. It is apart from busyBytes, so that no reader waits for them.
const pinningBytes = 128 << 20

// Do implements wire.PinsServer. The centre's credential says which of its users asks, as it does to the metadata servers.
func (s *server) Do(ctx context.Context, req *wire.PinRequest) (*wire.PinReply, error) {
	if err := s.admitToCache(ctx); err != nil {
		return nil, transport.Error(err)
	} else if s.pins == nil {
		return nil, transport.Error(wire.Errorf(wire.NotSupported, "it has no disk for pins; ask the centre's administrator to give it a --cache-dir"))
	} else if req.Pin == nil {
		return nil, transport.Error(wire.Errorf(wire.Invalid, "the request names no user"))
	}
	if req.Step != wire.PinRequest_ADD { // which needs a run that has begun, and a grant that a store accepts
		if err := s.directory.checkRevoked(ctx); err != nil {
			return nil, transport.Error(err)
		}
		s.pins.expire()
	}
	reply := &wire.PinReply{Limit: uint64(s.pins.limit)}
	var err error
	switch req.Step {
	case wire.PinRequest_LIST:
		reply.Pins = s.pins.list(req.Pin.Uid)
	case wire.PinRequest_BEGIN:
		reply.Pins, err = s.pins.begin(req.Pin, time.Duration(req.KeepNanos))
	case wire.PinRequest_ADD:
		err = s.pinBlock(ctx, req.Pin, req.Block)
	case wire.PinRequest_FINISH:
		reply.Pins, err = s.pins.finish(req.Pin)
	case wire.PinRequest_RELEASE:
		reply.Pins, err = s.pins.release(req.Pin.Uid, func(p *wire.Pin) bool { return bytes.Equal(p.Path, req.Pin.Path) })
	default:
		err = wire.Errorf(wire.NotSupported, "the relay does not know that request")
	}
	return reply, transport.Error(err)
}

func (s *server) pinBlock(ctx context.Context, pin *wire.Pin, req *wire.BlockRequest) error {
	if req == nil {
		return wire.Errorf(wire.Invalid, "the request names no block")
	}
	req.Holder, req.Serial = transport.Peer(ctx).Holder(), transport.Peer(ctx).Serial
	if err := relay.CheckRequest(req); err != nil {
		return err
	}
	key, cost := keyOf(req), max(int64(req.Length), pinningBytes/pinningRequests)
	if err := s.pins.add(pin, key); err != nil {
		return err
	}
	if err := s.pinning.Acquire(ctx, cost); err != nil {
		return err
	}
	defer s.pinning.Release(cost)
	// A file that is listed may have been lost. One that is there is not fetched, and so tells the client nothing.
	if here, _ := s.cache.shelf.find(key); here && s.cache.shelf.isIntact(key) {
		return nil
	}
	block, err := s.cache.get(ctx, req)
	if err != nil {
		return err
	}
	return s.pins.onDisk(func() error {
		defer block.Free() // here, since the write may outlast this call. If none begins, the collector takes the block
		return s.cache.shelf.put(ctx, key, block.ReadOnlyData())
	})
}
