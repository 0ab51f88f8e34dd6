package store

import (
	"context"
	"crypto/sha256"
	"hash"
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
type boundedPart struct{ storeclient.ReceivedPart }

func (p *boundedPart) UnmarshalVT(data []byte) error {
	err := p.ReceivedPart.UnmarshalVT(data)
	if err == nil && len(data) > maxEnvelope+len(p.Data) {
		return errPadded
	}
	return err
}

// Upload implements wire.StoreServer.
func (s *server) Upload(stream wire.Store_UploadServer) error {
	ctx := stream.Context()
	return s.serveStream(func(timer peerTimer) error {
		parts := partReader{own: stream, timer: timer}
		defer parts.release()
		first, err := parts.next()
		if err != nil {
			return err
		}
		header := first.Header
		if parts.junction, err = s.junctions.begin(ctx, header.GetTicket()); err != nil {
			return err
		}
		s.uploadCount.open.Add(1)
		defer s.uploadCount.open.Add(-1)
		release, err := s.admit(ctx, header)
		if err != nil {
			return err
		}
		defer release()
		send := func(reply *wire.UploadReply) error { return timer.during(func() error { return stream.Send(reply) }) }
		w, references := window{uploadCount: &s.uploadCount}, s.newResolver(ctx)
		defer references.close()
		reply, err := s.receive(ctx, header, func() (*storeclient.ReceivedPart, error) {
			if allow, raised := w.open(); raised {
				if err := send(&wire.UploadReply{Allow: allow}); err != nil {
					return nil, err
				}
			}
			part, err := references.next(parts.next)
			if err == nil {
				w.taken += uint64(len(part.Data))
			}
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
	case h.DigestFollows && peer.Role != auth.RoleStore:
		return nil, wire.Errorf(wire.Unauthorized, "only a store may vouch for a digest")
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
	if h.HeldBack != wire.HeldBack_NONE {
		s.heldBack.Note(&wire.HeldBack{Cause: h.HeldBack, From: peer.Holder()})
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

// A digestWriter builds a copy whose receipt will have its digest, and times the disk's part in that.
type digestWriter struct {
	*disk.Writer
	digest *digester
	gauge  *lag.Gauge
}

func (s *server) create(blob disk.Blob, hash hash.Hash) digestWriter {
	return digestWriter{s.disk.Create(blob), newDigester(s.unhashed, hash), &s.gauges.streams}
}

func (w digestWriter) Write(p []byte) (n int, err error) {
	w.digest.add(p, func() { n, err = w.writeTimed(p) })
	return n, err
}

func (w digestWriter) writeCounted(bytes transport.Buffer) (err error) {
	w.digest.addCounted(bytes, func() { _, err = w.writeTimed(bytes.ReadOnlyData()) })
	return err
}

func (w digestWriter) writeTimed(p []byte) (int, error) {
	if len(p) > 0 { // a paused upload's empty parts say nothing of the disk
		defer w.gauge.End(w.gauge.Begin())
	}
	return w.Writer.Write(p)
}

func (w digestWriter) Commit() (disk.Copy, error) {
	defer w.gauge.End(w.gauge.Begin())
	return w.Writer.Commit()
}

func (w digestWriter) Close() {
	w.Writer.Close()
	w.digest.catchUp(0)
}

// A relay is an upload's second hop. Its failure does not stop the first: the
// client can have the copy fetched from here afterwards.
type relay struct {
	stream *storeclient.Stream
	to     *uint32
	clock  stages.Clock
	err    error
}

func (r *relay) send(part storeclient.Part) {
	if r.stream != nil && r.err == nil {
		r.err = r.stream.Send(part)
	}
}

func (r *relay) outcome(digest []byte) *wire.Placed {
	var p *wire.Placed
	switch {
	case r.err != nil:
		p = placed(nil, r.err)
	case r.stream != nil:
		p = placed(r.stream.Receipt(digest))
		p.PermitWait = int64(r.clock.Get(stages.Permit))
	default:
		return nil
	}
	p.Store = r.to
	return p
}

func (s *server) receive(ctx context.Context, h *wire.UploadHeader, next func() (*storeclient.ReceivedPart, error)) (*wire.UploadReply, error) {
	var onward relay
	if h.Forward != nil {
		onward.stream, onward.to, onward.err = s.others.ForwardStream(stages.With(ctx, &onward.clock), h)
		if onward.err == nil {
			defer onward.stream.Close()
		}
	}
	grown := s.growthOf(transport.Peer(ctx), h)
	defer grown.release()
	receipt, err := s.keepParts(ctx, h, func() (*storeclient.ReceivedPart, error) {
		part, err := next()
		if err == nil && !part.Last {
			err = grown.add(ctx, len(part.Data))
		}
		if err != nil {
			return nil, err
		}
		s.uploadCount.heldUp.Add(1)
		defer s.uploadCount.heldUp.Add(-1)
		onward.send(part.Part())
		return part, nil
	})
	if err != nil {
		return nil, err
	}
	s.tellPrimary(h, receipt)
	return &wire.UploadReply{Receipt: receipt, Forwarded: onward.outcome(receipt.Digest)}, nil
}

// tellPrimary passes a receipt on, if a save may be waiting for it there.
func (s *server) tellPrimary(h *wire.UploadHeader, r *wire.Receipt) {
	if !h.GetTellPrimary() || s.TellPrimary == nil {
		return
	}
	if h.GetRepeat() != 0 {
		r = r.CloneVT()
		r.Repeat = h.GetRepeat()
		s.seal.SealReceipt(r)
	}
	s.TellPrimary(r)
}

// keepParts makes a copy of an upload's parts.
//
// A second hop may take the first's digest. That store passed on the very bytes that it hashed, and the
// checksum of the whole catches an accident on the way. See journal/479-fewer-passes-over-a-byte.md.
func (s *server) keepParts(ctx context.Context, h *wire.UploadHeader, next func() (*storeclient.ReceivedPart, error)) (*wire.Receipt, error) {
	blob := blobOf(h.Ino, h.Blob)
	s.attempts.begin(blob)
	defer s.attempts.end(blob)
	w := s.create(blob, hashFor(h.TreeDigest))
	defer w.Close()
	w.digest.off = h.DigestFollows
	part := new(storeclient.ReceivedPart)
	digest := func() (_ []byte, err error) {
		for !part.Last {
			if part, err = next(); err != nil {
				return nil, err
			}
			w.digest.addCounted(part.Part().Bytes, func() {})
		}
		if h.DigestFollows {
			return digestIn(next())
		}
		return w.digest.sum(), nil
	}
	reconsider := func(refusal error) (*wire.Receipt, error) {
		return s.reconsider(ctx, blob, refusal, func() ([]byte, error) {
			w.Close() // others can use its room meanwhile
			return digest()
		})
	}
	for !part.Last {
		var err error
		if part, err = next(); err != nil {
			return nil, err
		}
		if err := w.writeCounted(part.Part().Bytes); err != nil {
			return reconsider(err)
		}
	}
	if size, sum := w.Sum(); uint64(size) != part.Size || sum != part.Checksum {
		return nil, errChecksum
	}
	c, err := w.Commit()
	if err != nil {
		_, err = s.receipt(c, err) // which counts it
		return reconsider(err)
	}
	sum, err := digest()
	if err != nil {
		return nil, err
	}
	return s.receiptWith(sum, c, nil)
}

func digestIn(part *storeclient.ReceivedPart, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	if len(part.Digest) != sha256.Size && !wire.IsTreeDigest(part.Digest) {
		return nil, wire.Errorf(wire.Invalid, "the upload's digest did not follow it")
	}
	return part.Digest, nil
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
	receipt, err := s.fetch(ctx, storeclient.Range{Grant: req.Grant, Ino: from.Ino, Blob: blob}, hashFor(wire.IsTreeDigest(from.Digest)))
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
func (s *server) fetch(ctx context.Context, from storeclient.Range, hash hash.Hash) (*wire.Receipt, error) {
	from.Length = int64(from.Blob.GetSize())
	if err := s.disk.Accepting(from.Length); err != nil {
		return nil, err
	}
	w := s.create(blobOf(from.Ino, from.Blob.GetId()), hash)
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
	c, err := w.Commit()
	return s.receiptWith(w.digest.sum(), c, err)
}
