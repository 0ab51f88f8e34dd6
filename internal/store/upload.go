package store

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/lag"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

// A boundedPart keeps to maxEnvelope.
type boundedPart struct{ storeclient.ReusedPart }

func (p *boundedPart) UnmarshalVT(data []byte) error {
	err := p.ReusedPart.UnmarshalVT(data)
	if err == nil && len(data) > maxEnvelope+len(p.Data) {
		return errPadded
	}
	return err
}

// Upload implements wire.StoreServer.
func (s *server) Upload(stream wire.Store_UploadServer) error {
	ctx := stream.Context()
	return s.serveStream(func(timer peerTimer) error {
		var last boundedPart
		defer last.Release()
		next := func() (*wire.UploadPart, error) {
			last.Release() // the wait may be long
			err := timer.during(func() error { return stream.RecvMsg(&last) })
			if errors.Is(err, io.EOF) {
				err = wire.Errorf(wire.Invalid, "the upload ended before its last part")
			}
			return &last.UploadPart, err
		}
		first, err := next()
		if err != nil {
			return err
		}
		header := first.Header
		s.uploadCount.open.Add(1)
		defer s.uploadCount.open.Add(-1)
		release, err := s.admit(ctx, header)
		if err != nil {
			return err
		}
		defer release()
		send := func(reply *wire.UploadReply) error { return timer.during(func() error { return stream.Send(reply) }) }
		w := window{uploadCount: &s.uploadCount}
		reply, err := s.receive(ctx, header, func() (*wire.UploadPart, error) {
			if allow, raised := w.open(); raised {
				if err := send(&wire.UploadReply{Allow: allow}); err != nil {
					return nil, err
				}
			}
			part, err := next()
			w.taken += uint64(len(part.GetData()))
			return part, err
		})
		if err != nil {
			return err
		}
		return send(reply)
	})
}

// admit checks a large upload's grant, and gives it a turn.
func (s *server) admit(ctx context.Context, h *wire.UploadHeader) (release func(), err error) {
	peer := transport.Peer(ctx)
	switch {
	case h == nil:
		return nil, wire.Errorf(wire.Invalid, "an upload must start with its header")
	case h.Forward != nil && isServer(peer):
		return nil, errForwardedTwice
	}
	if err := s.mayWrite(ctx, peer, h.Grant, h.Ino, h.Blob); err != nil {
		return nil, err
	}
	if err := s.disk.Accepting(0); err != nil {
		return nil, err
	}
	if err := decline(h, &s.gauges.streams); err != nil {
		return nil, err
	}
	h.User = userOf(peer, h)
	pools, who := s.limits.of(peer), personOf(h)
	switch {
	case h.Growing:
		return tryOne(pools.growing, who)
	case isServer(peer): // waiting would hold up the first hop, which has its turn
		return tryOne(pools.uploads, who)
	}
	leaveQueue, err := tryOne(pools.queued, who)
	if err != nil {
		return nil, err
	}
	if err := pools.uploads.Acquire(ctx, who, 1); err != nil {
		leaveQueue()
		return nil, err
	}
	return func() { pools.uploads.Release(who, 1); leaveQueue() }, nil
}

// personOf counts a forwarded upload against the client that it came from.
func personOf(h *wire.UploadHeader) limits.Person { return limits.Of(h.Grant.GetHolder()).For(h.User) }

// A digestWriter builds a copy whose receipt will have its digest.
type digestWriter struct {
	*disk.Writer
	digest *digester
	gauge  *lag.Gauge
}

func (s *server) create(blob disk.Blob) digestWriter {
	return digestWriter{s.disk.Create(blob), newDigester(s.unhashed), &s.gauges.streams}
}

func (w digestWriter) Write(p []byte) (n int, err error) {
	w.digest.add(p, func() {
		defer w.gauge.End(w.gauge.Begin())
		n, err = w.Writer.Write(p)
	})
	return n, err
}

func (w digestWriter) Close() {
	w.Writer.Close()
	w.digest.catchUp(0)
}

func (s *server) commit(w digestWriter) (*wire.Receipt, error) {
	start := w.gauge.Begin()
	c, err := w.Commit()
	w.gauge.End(start)
	return s.receiptWith(w.digest.sum(), c, err)
}

// A relay is an upload's second hop. Its failure does not stop the first: the
// client can have the copy fetched from here afterwards.
type relay struct {
	stream *storeclient.Stream
	to     *uint32
	clock  stages.Clock
	err    error
}

func (r *relay) send(part *wire.UploadPart) {
	if r.stream != nil && r.err == nil {
		r.err = r.stream.Send(part)
	}
}

func (r *relay) outcome() *wire.Placed {
	var p *wire.Placed
	switch {
	case r.err != nil:
		p = placed(nil, r.err)
	case r.stream != nil:
		p = placed(r.stream.Receipt())
		p.PermitWait = int64(r.clock.Get(stages.Permit))
	default:
		return nil
	}
	p.Store = r.to
	return p
}

func (s *server) receive(ctx context.Context, h *wire.UploadHeader, next func() (*wire.UploadPart, error)) (*wire.UploadReply, error) {
	var onward relay
	if h.Forward != nil {
		onward.stream, onward.to, onward.err = s.others.ForwardStream(stages.With(ctx, &onward.clock), h)
		if onward.err == nil {
			defer onward.stream.Close()
		}
	}
	grown := s.growthOf(transport.Peer(ctx), h)
	defer grown.release()
	receipt, err := s.keepParts(ctx, blobOf(h.Ino, h.Blob), func() (*wire.UploadPart, error) {
		part, err := next()
		if err == nil && !part.Last {
			err = grown.add(ctx, len(part.Data))
		}
		if err != nil {
			return nil, err
		}
		s.uploadCount.heldUp.Add(1)
		defer s.uploadCount.heldUp.Add(-1)
		onward.send(part)
		return part, nil
	})
	if err != nil {
		return nil, err
	}
	if h.TellPrimary && receipt.Size <= storeclient.MiddlingBlob && s.TellPrimary != nil {
		s.TellPrimary(receipt)
	}
	return &wire.UploadReply{Receipt: receipt, Forwarded: onward.outcome()}, nil
}

// keepParts makes a copy of an upload's parts.
func (s *server) keepParts(ctx context.Context, blob disk.Blob, next func() (*wire.UploadPart, error)) (*wire.Receipt, error) {
	s.attempts.begin(blob)
	defer s.attempts.end(blob)
	w := s.create(blob)
	defer w.Close()
	var part *wire.UploadPart
	digestRest := func() (_ []byte, err error) {
		w.Close() // others can use its room meanwhile
		for !part.Last {
			if part, err = next(); err != nil {
				return nil, err
			}
			w.digest.add(part.Data, func() {})
		}
		return w.digest.sum(), nil
	}
	for !part.GetLast() {
		var err error
		if part, err = next(); err != nil {
			return nil, err
		}
		if _, err := w.Write(part.Data); err != nil {
			return s.reconsider(ctx, blob, err, digestRest)
		}
	}
	if size, sum := w.Sum(); uint64(size) != part.Size || sum != part.Checksum {
		return nil, errChecksum
	}
	receipt, err := s.commit(w)
	if err != nil {
		return s.reconsider(ctx, blob, err, digestRest)
	}
	return receipt, nil
}

// TopUp implements wire.StoreServer.
func (s *server) TopUp(ctx context.Context, req *wire.TopUpRequest) (*wire.Placed, error) {
	placed, err := s.topUp(ctx, transport.Peer(ctx), req)
	return placed, transport.Error(err)
}

func (s *server) topUp(ctx context.Context, peer auth.Identity, req *wire.TopUpRequest) (*wire.Placed, error) {
	from := req.From
	switch {
	case req.SizeVT() > maxEnvelope:
		return nil, errPadded
	case req.Forward != nil && isServer(peer):
		return nil, errForwardedTwice
	case from == nil || !s.seal.CheckReceipt(from):
		return nil, wire.Errorf(wire.Unauthorized, "the receipt is not from this grid's stores")
	}
	if err := s.mayWrite(ctx, peer, req.Grant, from.Ino, from.Blob); err != nil {
		return nil, err
	}
	// Counted in bytes, since when a site fails thousands of small saves come at once.
	memory, who := s.limits.of(peer).topUpBytes, limits.Of(peer.Holder()).For(req.Grant.GetUid())
	if err := memory.Acquire(ctx, who, fetchCost(from.Size)); err != nil {
		return nil, err
	}
	defer memory.Release(who, fetchCost(from.Size))
	if req.Forward != nil {
		return s.others.ForwardTopUp(ctx, req)
	}
	blob := &wire.Blob{Id: from.Blob, Size: from.Size, Checksum: from.Checksum, Copies: []*wire.Copy{from.Copy}}
	name := blobOf(from.Ino, from.Blob)
	s.attempts.begin(name)
	defer s.attempts.end(name)
	receipt, err := s.fetch(ctx, storeclient.Range{Grant: req.Grant, Ino: from.Ino, Blob: blob})
	if err != nil {
		receipt, err = s.reconsider(ctx, name, err, known(from.Digest))
	}
	if source, ok := err.(sourceError); ok {
		return placed(nil, source.error), nil
	}
	return placed(receipt, nil), err
}

// A sourceError is the fault of the copies that were to be read, not of this store.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// faultWriter remembers whether its writer failed.
type faultWriter struct {
	io.Writer
	err error
}

func (w *faultWriter) Write(p []byte) (n int, err error) {
	n, w.err = w.Writer.Write(p)
	return n, w.err
}

// A countingWriter adds up what passes through it.
type countingWriter struct {
	io.Writer
	total *atomic.Uint64
}

func (w countingWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.total.Add(uint64(n))
	return n, err
}

// fetch makes a copy here of the whole of a blob.
func (s *server) fetch(ctx context.Context, from storeclient.Range) (*wire.Receipt, error) {
	from.Length = int64(from.Blob.GetSize())
	if err := s.disk.Accepting(from.Length); err != nil {
		return nil, err
	}
	w := s.create(blobOf(from.Ino, from.Blob.GetId()))
	defer w.Close()
	w.Background = from.Repair
	var spare uint64
	if from.Repair {
		spare = wire.RoomForSaves(uint64(s.disk.Space().Capacity))
	}
	// All the room is taken first, or copies that run together could each fill half of it and fail.
	if err := w.Reserve(from.Length, int64(spare)); err != nil {
		return nil, err
	}
	sink := &faultWriter{Writer: w}
	if err := s.others.Copy(ctx, countingWriter{sink, &s.fetched}, from); sink.err != nil {
		return nil, sink.err
	} else if err != nil {
		return nil, sourceError{err}
	}
	if _, sum := w.Sum(); sum != from.Blob.GetChecksum() {
		return nil, sourceError{errChecksum}
	}
	return s.commit(w)
}
