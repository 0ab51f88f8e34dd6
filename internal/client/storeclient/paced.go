package storeclient

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// briefBytes of each upload go ahead of its turn, so that a file of middling size
// does not wait behind all its user's checkpoints.
const briefBytes = 1 << 20

// nextTurn returns the time, made unique.
func (c *Client) nextTurn() int64 {
	for {
		last := c.lastTurn.Load()
		if next := max(last+1, time.Now().UnixNano()); c.lastTurn.CompareAndSwap(last, next) {
			return next
		}
	}
}

// sendPaced sends a part across the link, a piece at a time.
func (s *Stream) sendPaced(part Part) error {
	pacer := s.op.peer.client.opts.Pacer
	for at, end := 0, part.Bytes.Len(); at < end; {
		n := pacer.Piece()
		if end-at < n+n/2 {
			n = end - at
		}
		if err := s.awaitPermit(pacer, n); err != nil {
			return err
		}
		var piece Part
		if at+n == end {
			piece = part
		}
		if piece.Last {
			pacer.End(s.flow)
		}
		piece.Bytes = part.Bytes.Slice(at, at+n)
		err := s.send(piece)
		if piece.Bytes.Free(); err != nil {
			return err
		}
		at += n
	}
	return nil
}

// awaitPermit may wait for hours, so it keeps showing the far store that the upload
// is not abandoned.
func (s *Stream) awaitPermit(pacer Pacer, bytes int) error {
	defer s.clock.Since(stages.Permit, time.Now())
	flow := s.flow
	if s.sent < briefBytes {
		flow.Turn = 0
	}
	for {
		brief, cancel := context.WithTimeout(s.op, stillHereEvery)
		err := pacer.Wait(brief, flow, bytes)
		cancel()
		if err == nil {
			return nil
		} else if s.op.Err() != nil {
			return ended(s.op)
		}
		if err := s.say(&wire.UploadPart{}); err != nil {
			return err
		}
	}
}

// pacePut waits until a small upload may be passed on.
func (c *Client) pacePut(ctx context.Context, to *wire.StoreInfo, put *wire.PutBlob) error {
	if int(to.Site) == c.site {
		return nil
	}
	defer stages.Of(ctx).Since(stages.Permit, time.Now())
	if c.opts.Pacer.Wait(ctx, pace.Flow{Class: pace.Small, User: put.Header.User}, len(put.Chunk.GetData())) != nil {
		return ended(ctx)
	}
	return nil
}
