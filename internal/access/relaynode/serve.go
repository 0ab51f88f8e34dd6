package relaynode

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	partBytes = 256 << 10
	// sendLimit is for each part of a block. It keeps a client that hangs from holding the room of others.
	sendLimit = 10 * time.Second
)

// Block implements wire.CentreRelayServer.
func (s *server) Block(req *wire.BlockRequest, stream wire.CentreRelay_BlockServer) error {
	err := s.block(req, stream)
	if errors.Is(err, errNotTaken) {
		return err
	}
	return transport.Error(err)
}

func (s *server) block(req *wire.BlockRequest, stream wire.CentreRelay_BlockServer) error {
	ctx := stream.Context()
	peer := transport.Peer(ctx)
	req.Holder, req.Serial = peer.Holder(), peer.Serial
	if err := cmp.Or(s.admitToCache(ctx), relay.CheckRequest(req)); err != nil {
		return err
	}
	if req.Discard {
		s.cache.discard(req)
		return nil
	}
	// A short read is fetched by itself, unless the whole block is here already or is meant to be.
	whole, span := relay.Whole(req)
	ofWhole := whole != nil && s.cache.keeps(keyOf(whole))
	if ofWhole {
		req = whole
	} else {
		span = relay.Span{}
	}
	cost := max(int64(req.Length), busyBytes/busyRequests)
	if err := s.busy.Acquire(ctx, cost); err != nil {
		return err
	}
	defer s.busy.Release(cost)
	parts, err := s.cache.read(ctx, req, span)
	if err != nil {
		return err
	}
	return s.send(parts, func(part transport.Buffer) error { return stream.SendMsg(relay.LentSegment(part, ofWhole)) })
}

// read returns a span of a block, from wherever it is nearest. The caller frees the buffers.
func (c *cache) read(ctx context.Context, req *wire.BlockRequest, span relay.Span) (parts []transport.Buffer, err error) {
	here, _ := c.shelf.find(keyOf(req))
	if here && !c.inMemory(keyOf(req)) {
		if err := c.admit(ctx, req); err != nil {
			return nil, err
		} else if parts = c.shelf.read(keyOf(req), span); parts != nil {
			return parts, nil
		}
		here = false
	}
	block, err := c.get(ctx, req)
	if err != nil {
		return nil, err
	}
	defer block.Free()
	if !here {
		c.shelf.putLater(keyOf(req), block)
	}
	for from, to := range partsOf(span, int64(block.Len())) {
		parts = append(parts, block.Slice(int(from), int(to)))
	}
	return parts, nil
}

// partsOf yields the ranges in which a span of a block is sent.
func partsOf(span relay.Span, size int64) iter.Seq2[int64, int64] {
	return func(yield func(from, to int64) bool) {
		for _, r := range [][2]int64{{span.From, min(span.To, size)}, {span.Tail, size}} {
			for from := r[0]; from < r[1]; from += partBytes {
				if !yield(from, min(from+partBytes, r[1])) {
					return
				}
			}
		}
	}
}

func free(parts []transport.Buffer) {
	for _, part := range parts {
		part.Free()
	}
}

// errNotTaken is no refusal, which would send the client to a store. A client that was only starved asks again.
var errNotTaken = status.Errorf(codes.DeadlineExceeded, "the client took nothing for %v", sendLimit)

// send frees the parts. It needs a goroutine, since only the handler's return can interrupt a stream's Send.
func (s *server) send(parts []transport.Buffer, sendPart func(transport.Buffer) error) error {
	sent, stuck := make(chan error, 1), time.NewTimer(sendLimit)
	defer stuck.Stop()
	s.tasks.Go(func() {
		defer close(sent)
		defer free(parts)
		for _, part := range parts {
			if err := sendPart(part); err != nil {
				sent <- err
				return
			}
			stuck.Reset(sendLimit)
			servedBytes.Add(float64(part.Len()))
		}
	})
	select {
	case err := <-sent:
		return err
	case <-stuck.C:
		return errNotTaken
	}
}
