package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// A request costs its bytes plus this, from its arrival until its reply is sent.
	requestCost = 8 << 10
	// streamMemory keeps one stuck stream from taking all of its credential's share.
	streamMemory = 24 << 20

	// maxEnvelope is the most that a client's message may hold besides contents. A seal does not
	// cover unknown fields, and a store would keep them uncounted, and pass them on to another.
	maxEnvelope = 4 << 10

	maxBatchRequests = 1024
	replyBatchBytes  = 256 << 10
)

// calls is one stream of small requests.
type calls struct {
	*server
	stream wire.Store_CallsServer
	peer   auth.Identity
	own    *semaphore.Weighted
	shared *limits.Pool
	who    limits.Person
	// answers has room for all that the stream's memory admits, so workers never block.
	answers chan answer
}

type answer struct {
	reply *wire.StoreReply
	cost  int64
}

// Calls implements wire.StoreServer.
func (s *server) Calls(stream wire.Store_CallsServer) error {
	peer := transport.Peer(stream.Context())
	return s.serveStream(func(timer peerTimer) error {
		c := &calls{
			server: s, stream: stream, peer: peer,
			own:     semaphore.NewWeighted(streamMemory),
			shared:  s.limits.of(peer).callBytes,
			who:     limits.Of(peer.Holder()),
			answers: make(chan answer, streamMemory/requestCost),
		}
		var sender, workers sync.WaitGroup
		sender.Go(func() { c.send(timer) })
		err := c.receive(&workers)
		workers.Wait()
		close(c.answers)
		sender.Wait()
		return err
	})
}

var errPadded = wire.Errorf(wire.TooLarge, "a request has over %d bytes besides its contents", maxEnvelope)

// boundedRequests counts a batch as it decodes it, since a message full of empty
// requests would decode to forty times its size.
type boundedRequests struct {
	wire.StoreRequests
	// fromServer lifts maxEnvelope. What a store passes on may have grown a little,
	// and to refuse it would end a stream that all users share.
	fromServer bool
}

func (b *boundedRequests) UnmarshalVT(data []byte) error {
	for rest, count := data, 1; len(rest) > 0; count++ {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 || count > maxBatchRequests {
			return wire.Errorf(wire.Invalid, "a batch is malformed, or has over %d requests", maxBatchRequests)
		}
		had := len(b.Requests)
		if err := b.StoreRequests.UnmarshalVT(rest[:n]); err != nil {
			return err
		}
		if len(b.Requests) > had && !b.fromServer && n > maxEnvelope+len(b.Requests[had].Put.GetChunk().GetData()) {
			return errPadded
		}
		rest = rest[n:]
	}
	return nil
}

func (c *calls) receive(workers *sync.WaitGroup) error {
	ctx := c.stream.Context()
	for {
		batch := boundedRequests{fromServer: isServer(c.peer)}
		if err := c.stream.RecvMsg(&batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, req := range batch.Requests {
			size := max(uint64(len(req.Put.GetChunk().GetData())), req.Read.GetLength())
			if size > storeclient.SmallBlob {
				return wire.Errorf(wire.TooLarge, "%d bytes need a stream of their own", size)
			}
			cost := requestCost + int64(size)
			if err := c.own.Acquire(ctx, cost); err != nil {
				return err
			}
			if err := c.shared.Acquire(ctx, c.who, cost); err != nil {
				return err
			}
			workers.Go(func() { c.answers <- answer{c.answer(ctx, req), cost} })
		}
	}
}

// send goes on after an error, which also ends receive, so that every cost is given back.
func (c *calls) send(timer peerTimer) {
	for first := range c.answers {
		batch, cost := &wire.StoreReplies{Replies: []*wire.StoreReply{first.reply}}, first.cost
		for size := len(first.reply.Chunk.GetData()); size < replyBatchBytes && len(c.answers) > 0; {
			next := <-c.answers
			batch.Replies = append(batch.Replies, next.reply)
			cost, size = cost+next.cost, size+len(next.reply.Chunk.GetData())
		}
		_ = timer.during(func() error { return c.stream.Send(batch) })
		c.shared.Release(c.who, cost)
		c.own.Release(cost)
	}
}

func (c *calls) answer(ctx context.Context, req *wire.StoreRequest) *wire.StoreReply {
	reply := &wire.StoreReply{Id: req.Id}
	var err error
	switch header := req.Put.GetHeader(); {
	case req.Read != nil:
		err = c.read(ctx, c.peer, req.Read, make([]byte, req.Read.Length), func(chunk *wire.Chunk) error {
			reply.Chunk = chunk
			return nil
		})
	case header == nil:
		err = wire.Errorf(wire.Invalid, "a request with nothing to do")
	case header.Forward != nil && isServer(c.peer):
		err = errForwardedTwice
	default:
		if err = c.mayWrite(ctx, c.peer, header.Grant, header.Ino, header.Blob); err == nil {
			header.User = userOf(c.peer, header)
			reply.Receipt, reply.Forwarded, err = c.put(ctx, req.Put)
		}
	}
	reply.Failure = wire.FailureOf(err)
	return reply
}

var (
	errForwardedTwice = wire.Errorf(wire.Invalid, "an upload is forwarded only once")
	errChecksum       = wire.Errorf(wire.Damaged, "the bytes that arrived fail their checksum")
)

// put keeps a small blob, and forwards it meanwhile if it is asked to.
func (s *server) put(ctx context.Context, put *wire.PutBlob) (r *wire.Receipt, forwarded *wire.Placed, err error) {
	data, sum := put.Chunk.GetData(), put.Chunk.GetChecksum()
	if wire.Checksum(0, data) != sum {
		return nil, nil, errChecksum
	}
	keep := func() {
		blob, digest := blobOf(put.Header.Ino, put.Header.Blob), sha256.Sum256(data)
		s.attempts.begin(blob)
		defer s.attempts.end(blob)
		c, failure := s.disk.Put(blob, data, sum)
		if r, err = s.receiptWith(digest[:], c, failure); err != nil {
			r, err = s.reconsider(ctx, blob, err, known(digest[:]))
		}
		if err == nil && put.Header.TellPrimary && s.TellPrimary != nil {
			s.TellPrimary(r)
		}
	}
	if put.Header.Forward == nil {
		keep()
		return r, nil, err
	}
	var local sync.WaitGroup
	local.Go(keep)
	var clock stages.Clock
	forwarded = placed(s.others.ForwardPut(stages.With(ctx, &clock), put))
	forwarded.PermitWait = int64(clock.Get(stages.Permit))
	local.Wait()
	return r, forwarded, err
}
