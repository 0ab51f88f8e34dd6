package storeclient

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// stillHereEvery is how often a paused upload tells its store that it is not abandoned.
const stillHereEvery = 10 * time.Second

// readSmall takes a copy of a small source, once.
func (u *uploader) readSmall() error {
	if u.small != nil || !u.isSmall() {
		return nil
	}
	data := make([]byte, u.size)
	if err := readSource(u.Source, data, 0); err != nil {
		return err
	}
	u.small = &wire.Chunk{Data: data, Checksum: wire.Checksum(0, data)}
	return nil
}

// put sends the whole of a small source in one request.
func (u *uploader) put(ctx context.Context, to *wire.StoreInfo, header *wire.UploadHeader) (*wire.UploadReply, error) {
	replies, err := u.client.timePuts(ctx, to, &wire.StoreRequest{Put: &wire.PutBlob{Header: header, Chunk: u.small}})
	if err != nil {
		return nil, err
	}
	reply := replies[0]
	return &wire.UploadReply{Receipt: reply.Receipt, Forwarded: reply.Forwarded}, reply.Failure.Err()
}

// stream sends the source from its start, following it as it grows.
func (u *uploader) stream(ctx context.Context, to *wire.StoreInfo, header *wire.UploadHeader, e *effort) (*wire.UploadReply, error) {
	if err := u.awaitSource(ctx, 0); err != nil {
		return nil, sourceFailure(ctx, err)
	}
	header.Growing, header.HeldBack, header.TreeDigest = !u.final, transport.HeldBack().GetCause(), u.treeDigest
	endTurn, err := u.client.takeTurn(ctx, header)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	s, err := u.client.openStream(ctx, to, header)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	if copied, ok := u.Source.(*Copied); ok {
		return s.refer(copied.References(s.op))
	}
	s.allowed = s.op.peer.headStart()
	var sent int64
	var sum uint32
	for last := false; !last; {
		e.pause()
		if err := u.awaitPart(s.op, sent); err != nil {
			return nil, err
		}
		e.resume(u.size)
		bytes, err := nextBytes(u.Source, sent, min(u.size-sent, sizes.Part))
		if err != nil {
			return nil, err
		}
		sent, sum = sent+int64(bytes.Len()), wire.Checksum(sum, bytes.ReadOnlyData())
		part := Part{Bytes: bytes}
		if last = u.final && sent == u.size; last {
			part.Last, part.Size, part.Checksum = true, uint64(sent), sum
		}
		err = s.Send(part)
		bytes.Free()
		if err != nil {
			return nil, err
		}
	}
	return s.finish()
}

// headStart returns how much an upload may send before the store has spoken, which would cost a centre a round trip.
// Those bytes lie in the store's memory if the upload must wait its turn. So only a client's sole
// operation at a store gets any, and no more than that store last allowed.
func (p *peer) headStart() uint64 {
	if p.load.Load() > 1 {
		return 0
	}
	return min(p.firstAllowed.Load(), sizes.FirstWindow)
}

// takeTurn counts a large upload against its user. One that is growing does not wait.
func (c *Client) takeTurn(ctx context.Context, h *wire.UploadHeader) (end func(), err error) {
	who := limits.User(cmp.Or(h.User, h.Grant.GetUid()))
	if h.Growing {
		if !c.growing.TryAcquire(who, 1) {
			return nil, wire.Errorf(wire.OverLimit, "%v is writing many large files at once", who)
		}
		return func() { c.growing.Release(who, 1) }, nil
	}
	if c.whole.Acquire(ctx, who, 1) != nil {
		return nil, ended(ctx)
	}
	return func() { c.whole.Release(who, 1) }, nil
}

// awaitPart waits until there is something to send, or it is time to send nothing.
func (u *uploader) awaitPart(ctx context.Context, sent int64) error {
	if u.final || u.size-sent >= sizes.Part {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, stillHereEvery)
	defer cancel()
	err := u.awaitSource(brief, sent)
	if err == nil || brief.Err() != nil && ctx.Err() == nil {
		return nil
	}
	return sourceFailure(ctx, err)
}

func sourceFailure(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ended(ctx)
	}
	return sourceError{err}
}

// A Stream is one large upload to one store. It must be closed.
type Stream struct {
	op     *operation
	to     *wire.StoreInfo
	flow   pace.Flow
	clock  *stages.Clock
	parts  wire.Store_UploadClient
	lane   *lane // which has that stream
	spread spread

	sent, allowed uint64
	answered      bool
	digestFollows bool
}

func (c *Client) openStream(ctx context.Context, to *wire.StoreInfo, header *wire.UploadHeader) (*Stream, error) {
	ctx, fail := context.WithCancelCause(ctx)
	op, err := c.begin(ctx, to)
	if err != nil {
		fail(nil)
		return nil, err
	}
	if c.opts.Dialer.Retired() {
		header.Ticket = rand.Uint64()
	}
	s := &Stream{op: op, to: to, clock: stages.Of(ctx), flow: pace.Flow{Class: pace.Large, User: header.User, Turn: c.nextTurn()}}
	s.lane, s.spread = op.peer.lanes.takeForUpload(), spread{op: op, fail: fail, ticket: header.Ticket}
	if s.parts, err = s.lane.Upload(op); err != nil {
		err = op.outcome(err)
	} else {
		err = s.say(&wire.UploadPart{Header: header})
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Send passes on one part, and blocks while the store or the link is behind.
func (s *Stream) Send(part Part) error {
	for part.Bytes.Len() > 0 && s.sent >= s.allowed {
		if _, err := s.receive(); err != nil {
			return err
		}
	}
	if s.op.peer.far && part.Bytes.Len() > 0 {
		return s.sendPaced(part)
	}
	return s.send(part)
}

func (s *Stream) send(part Part) error {
	s.sent += uint64(part.Bytes.Len())
	message, err := s.spread.send(part)
	if err != nil {
		return err
	}
	return s.say(message)
}

// say sends a message on the upload's own stream.
func (s *Stream) say(message any) error {
	err := s.parts.SendMsg(message)
	if errors.Is(err, io.EOF) { // the store has ended the stream, and its replies say why
		_, err = s.finish()
		return cmp.Or(err, wire.Errorf(wire.Internal, "%s answered before the upload's end", s.op.peer.name))
	} else if err != nil {
		return s.op.outcome(err)
	}
	return nil
}

func (s *Stream) receive() (*wire.UploadReply, error) {
	reply, err := s.parts.Recv()
	if errors.Is(err, io.EOF) {
		err = wire.Errorf(wire.Internal, "%s ended an upload with no outcome", s.op.peer.name)
	}
	if err == nil && !s.answered {
		s.answered = true
		s.op.peer.firstAllowed.Store(reply.Allow)
	}
	s.allowed = max(s.allowed, reply.GetAllow())
	if err = s.op.outcome(err); errors.Is(err, wire.Declined) {
		s.op.peer.client.experience.noteDecline(s.to.GetId())
	}
	return reply, err
}

func (s *Stream) finish() (*wire.UploadReply, error) {
	for began := time.Now(); ; {
		if reply, err := s.receive(); err != nil {
			return reply, err
		} else if reply.GetReceipt() != nil {
			s.op.peer.client.experience.streams[s.to.GetSite()].Note(s.to.GetId(), time.Since(began))
			s.op.peer.client.firstHops.noteWait(time.Since(began))
			return reply, nil
		}
	}
}

// Receipt waits for the store's answer to the last part. digest is that of all the parts.
func (s *Stream) Receipt(digest []byte) (*wire.Receipt, error) {
	if s.digestFollows {
		if err := s.say(&wire.UploadPart{Digest: digest}); err != nil {
			return nil, err
		}
	}
	reply, err := s.finish()
	return reply.GetReceipt(), err
}

// Close abandons the upload, unless it has ended.
func (s *Stream) Close() {
	s.op.peer.client.opts.Pacer.End(s.flow)
	s.spread.close()
	s.lane.release()
	s.op.end()
}

func forwardedHeader(h *wire.UploadHeader) *wire.UploadHeader {
	return &wire.UploadHeader{
		Grant: h.Grant, Ino: h.Ino, Blob: h.Blob, Growing: h.Growing, User: h.User, TellPrimary: h.TellPrimary, Repeat: h.Repeat, TreeDigest: h.TreeDigest,
	}
}

// ForwardStream is for a store: it starts the second hop of a large upload, and says to which store.
func (c *Client) ForwardStream(ctx context.Context, header *wire.UploadHeader) (s *Stream, store *uint32, err error) {
	to, err := c.onwardStore(ctx, header, sizes.Middling)
	if err != nil {
		return nil, nil, err
	}
	header = c.onwardHeader(header, to, true, false)
	header.DigestFollows = c.opts.Dialer.Retired()
	s, err = c.openStream(ctx, to, header)
	if err == nil {
		s.digestFollows = header.DigestFollows
		s.allowed = sizes.FirstWindow // waiting to be told would cost a round trip of the link
	}
	return s, idOf(to), err
}

// ForwardTopUp is for a store: it passes on the request of a client that has no path to the other site.
func (c *Client) ForwardTopUp(ctx context.Context, req *wire.TopUpRequest) (_ *wire.Placed, err error) {
	defer func() {
		if errors.Is(err, wire.Unreachable) { // which the client would take to be said of this store
			err = wire.Errorf(wire.NeedsCopy, "%s", wire.FailureOf(err).Detail)
		}
	}()
	to, err := c.forwardee(ctx, req.GetForward())
	if err != nil {
		return nil, err
	}
	op, err := c.begin(ctx, to)
	if err != nil {
		return nil, err
	}
	defer op.end()
	placed, err := op.peer.quick.TopUp(op, &wire.TopUpRequest{Grant: req.Grant, From: req.From})
	return placed, op.outcome(err)
}
