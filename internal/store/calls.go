package store

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/auth"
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
	replies []*wire.StoreReply // to one read, or to a bundle
	cost    int64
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
		if err := c.dispatch(ctx, batch.Requests, workers); err != nil {
			return err
		}
	}
}

// dispatch starts the work for one message's requests, as memory allows.
func (c *calls) dispatch(ctx context.Context, requests []*wire.StoreRequest, workers *sync.WaitGroup) error {
	bundles := map[bundleKey]bundle{}
	startBundles := func() {
		for _, b := range bundles {
			workers.Go(func() { c.answers <- answer{c.putBundle(ctx, b.requests), b.cost} })
		}
		clear(bundles)
	}
	defer startBundles()
	for _, req := range requests {
		size := max(uint64(len(req.Put.GetChunk().GetData())), req.Read.GetLength())
		if size > storeclient.SmallBlob {
			return wire.Errorf(wire.TooLarge, "%d bytes need a stream of their own", size)
		}
		// Memory that is held by a bundle which has not started would never come back.
		cost := requestCost + int64(size)
		if !c.own.TryAcquire(cost) {
			startBundles()
			if err := c.own.Acquire(ctx, cost); err != nil {
				return err
			}
		}
		if !c.shared.TryAcquire(c.who, cost) {
			startBundles()
			if err := c.shared.Acquire(ctx, c.who, cost); err != nil {
				return err
			}
		}
		if header := req.Put.GetHeader(); header != nil && req.Read == nil {
			key := c.bundleKeyOf(header)
			bundles[key] = bundle{append(bundles[key].requests, req), bundles[key].cost + cost}
		} else {
			workers.Go(func() { c.answers <- answer{[]*wire.StoreReply{c.answer(ctx, req)}, cost} })
		}
	}
	return nil
}

// send goes on after an error, which also ends receive, so that every cost is given back.
func (c *calls) send(timer peerTimer) {
	for first := range c.answers {
		batch, cost := &wire.StoreReplies{Replies: first.replies}, first.cost
		for size := len(first.replies[0].Chunk.GetData()); size < replyBatchBytes && len(c.answers) > 0; {
			next := <-c.answers
			batch.Replies = append(batch.Replies, next.replies...)
			cost, size = cost+next.cost, size+len(next.replies[0].Chunk.GetData())
		}
		_ = timer.during(func() error { return c.stream.Send(batch) })
		c.shared.Release(c.who, cost)
		c.own.Release(cost)
	}
}

// answer is for any request but a put.
func (c *calls) answer(ctx context.Context, req *wire.StoreRequest) *wire.StoreReply {
	reply := &wire.StoreReply{Id: req.Id}
	var err error
	if req.Read != nil {
		room := func(n int) transport.Buffer { return transport.BufferOf(make([]byte, n)) } // the reply keeps it
		err = c.read(ctx, c.peer, req.Read, room, func(data transport.Buffer, checksum uint32) error {
			reply.Chunk = &wire.Chunk{Data: data.ReadOnlyData(), Checksum: checksum}
			return nil
		})
	} else {
		err = wire.Errorf(wire.Invalid, "a request with nothing to do")
	}
	reply.Failure = wire.FailureOf(err)
	return reply
}

var (
	errForwardedTwice = wire.Errorf(wire.Invalid, "an upload is forwarded only once")
	errChecksum       = wire.Errorf(wire.Damaged, "the bytes that arrived fail their checksum")
)
