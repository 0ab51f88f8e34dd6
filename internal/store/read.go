package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Read implements wire.StoreServer.
func (s *server) Read(req *wire.ReadCopy, stream wire.Store_ReadServer) error {
	ctx := stream.Context()
	peer := transport.Peer(ctx)
	return s.serveStream(func(timer peerTimer) error {
		s.longReads.Add(1)
		defer s.longReads.Add(-1)
		turns, who := s.limits.of(peer).reads, limits.Of(peer.Holder()).For(req.Grant.GetUid())
		if err := turns.Acquire(ctx, who, 1); err != nil {
			return err
		}
		defer turns.Release(who, 1)
		return s.read(ctx, peer, req, transport.NewBuffer, func(data transport.Buffer, checksum uint32) error {
			return timer.during(func() error { return stream.SendMsg(storeclient.LentChunk(data, checksum)) })
		})
	})
}

// read sends a range of a copy, a piece at a time.
func (s *server) read(ctx context.Context, peer auth.Identity, req *wire.ReadCopy, room func(int) transport.Buffer, send func(transport.Buffer, uint32) error) (err error) {
	defer func() { reads[monitor.OutcomeOf(wire.FailureOf(err))].Inc() }()
	if err := s.mayRead(ctx, peer, req); err != nil {
		return err
	}
	r, err := s.disk.Reader(nameOf(req.Copy))
	if err != nil {
		return err
	}
	defer r.Close()
	list, err := rangesOf(req)
	if err != nil {
		return err
	}
	if err := s.mayReadRanges(peer, req, list); err != nil {
		return err
	}
	if size := uint64(r.Size); list.Limit() > size || req.Length > size {
		return wire.Errorf(wire.Invalid, "%d bytes at %d are outside a blob of %d", req.Length, list[0].From, size)
	}
	return s.inPieces(ctx, peer, req, func(offset int64, n int) error {
		data, piece := room(n), list
		defer data.Free()
		if len(req.Bounds) == 0 {
			piece = ranges.Set{ranges.Of(uint64(offset), uint64(n))}
		}
		start := s.gauges.reads.Begin()
		checksum, err := r.FillRanges(data.ReadOnlyData(), piece)
		if s.gauges.reads.End(start); err != nil {
			return err
		}
		return send(data, checksum)
	})
}

// rangesOf returns what a request asks for. A lone range may be empty.
func rangesOf(req *wire.ReadCopy) (ranges.Set, error) {
	if len(req.Bounds) == 0 {
		return ranges.Set{ranges.Of(req.Offset, req.Length)}, nil
	}
	var cost wire.ListCost
	list := ranges.FromBounds(req.Bounds)
	tooLong := slices.ContainsFunc(list, func(r ranges.Range) bool { return !cost.Add(r) })
	if tooLong || !slices.Equal(list.Bounds(), req.Bounds) || cost.Bytes != req.Length || req.Length > storeclient.SmallBlob || req.Offset > wire.MaxBlob {
		return nil, wire.Errorf(wire.Invalid, "a list of ranges is out of order, too long, or not of the length that is given")
	}
	return list, nil
}

// inPieces has a read's range sent, as the link allows if it must cross that. A small range is one piece.
func (s *server) inPieces(ctx context.Context, peer auth.Identity, req *wire.ReadCopy, send func(offset int64, n int) error) error {
	var waited time.Duration
	for offset, end := int64(req.Offset), int64(req.Offset+req.Length); offset < end; {
		n := s.pieceOf(req, end-offset)
		if req.Far {
			if err := s.awaitLink(ctx, peer, req, n, &waited); err != nil {
				return err
			}
		}
		if err := send(offset, n); err != nil {
			return err
		}
		offset += int64(n)
	}
	return nil
}

// spareWait is the longest that a spare read waits for the link, in all.
const spareWait = 100 * time.Millisecond

// awaitLink adds its time to waited.
func (s *server) awaitLink(ctx context.Context, peer auth.Identity, req *wire.ReadCopy, bytes int, waited *time.Duration) error {
	if !req.Spare {
		return s.Pacer.Wait(ctx, flowOf(peer, req), bytes)
	}
	began := time.Now()
	brief, cancel := context.WithTimeout(ctx, spareWait-*waited)
	defer cancel()
	if s.Pacer.Wait(brief, flowOf(peer, req), bytes) != nil {
		return cmp.Or(ctx.Err(), wire.Errorf(wire.Declined, "the link has no room for a spare read"))
	}
	*waited += time.Since(began)
	return nil
}

// pieceOf returns how many of the bytes that are left to read should be sent next.
func (s *server) pieceOf(req *wire.ReadCopy, left int64) int {
	if req.Length <= storeclient.SmallBlob {
		return int(left)
	}
	n := int(min(left, max(sizes.Part, wire.ChecksumBlock)))
	if piece := s.Pacer.Piece(); req.Far && n >= piece+piece/2 {
		n = cmp.Or(piece/wire.ChecksumBlock*wire.ChecksumBlock, piece) // a block that is cut is read twice
	}
	return n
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
