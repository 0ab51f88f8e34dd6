package storeclient

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	batchBytes    = 256 << 10
	batchRequests = 256
)

// A batchStream is one long-lived stream of small requests. Whatever queued up during one
// send goes out together in the next, so batching adds no wait to an idle stream.
type batchStream struct {
	lifetime
	wake   wait.Notifier
	urgent wait.Notifier // a request has been queued that may not gather

	mu      sync.Mutex
	lastID  uint64
	queue   []*wire.StoreRequest
	waiting map[uint64]chan *wire.StoreReply
}

// call makes one small request. Repair's go on the bulk connection, out of the way
// of saves. The reply's own failure is left for the caller.
func (c *Client) call(ctx context.Context, store *wire.StoreInfo, req *wire.StoreRequest) (*wire.StoreReply, error) {
	replies, err := c.callAll(ctx, store, req)
	if err != nil {
		return nil, err
	}
	return replies[0], nil
}

// callAll is call for requests of one kind, which are queued together. If it fails, it returns the first replies.
func (c *Client) callAll(ctx context.Context, store *wire.StoreInfo, requests ...*wire.StoreRequest) (replies []*wire.StoreReply, err error) {
	p, err := c.acquire(store)
	if err != nil {
		return nil, err
	}
	defer p.release()
	l, err := p.batchStream(requests[0].GetRead().GetRepair())
	if err != nil {
		return nil, err
	}
	answers := make([]chan *wire.StoreReply, len(requests))
	l.mu.Lock()
	for i, req := range requests {
		l.lastID++
		req.Id, answers[i] = l.lastID, make(chan *wire.StoreReply, 1)
		l.queue, l.waiting[req.Id] = append(l.queue, req), answers[i]
	}
	l.mu.Unlock()
	l.wake.Notify()
	if !mayGather(requests[0]) {
		l.urgent.Notify()
	}

	for i, answer := range answers {
		select {
		case reply := <-answer:
			replies = append(replies, reply)
		case <-l.Done():
			return replies, ended(l)
		case <-ctx.Done():
			for _, req := range requests[i:] {
				l.take(req.Id)
			}
			return replies, ended(ctx)
		}
	}
	return replies, nil
}

func (p *peer) batchStream(bulk bool) (*batchStream, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, errClosed
	}
	slot, store := &p.streams[0], p.quick
	if bulk {
		slot, store = &p.streams[1], p.bulk
	}
	if *slot == nil || (*slot).Err() != nil {
		l := &batchStream{lifetime: newLifetime(p.alive), wake: wait.NewNotifier(), urgent: wait.NewNotifier(), waiting: map[uint64]chan *wire.StoreReply{}}
		p.client.tasks.Go(func() { l.run(p, store) })
		*slot = l
	}
	return *slot, nil
}

func (l *batchStream) run(p *peer, store wire.StoreClient) {
	var sender sync.WaitGroup
	defer sender.Wait()
	stream, err := store.Calls(l)
	if err == nil {
		sender.Go(func() { l.send(stream) })
	}
	for err == nil {
		var batch *wire.StoreReplies
		if batch, err = stream.Recv(); err == nil {
			p.heard.Store(true)
		}
		for _, reply := range batch.GetReplies() {
			if answer := l.take(reply.Id); answer != nil {
				answer <- reply
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = wire.Errorf(wire.Unreachable, "%s ended the stream", p.name)
	}
	err = p.outcome(l, err)
	l.end(&wire.Error{Kind: wire.KindOf(err), Detail: wire.FailureOf(err).Detail})
}

func (l *batchStream) take(id uint64) chan *wire.StoreReply {
	l.mu.Lock()
	defer l.mu.Unlock()
	answer := l.waiting[id]
	delete(l.waiting, id)
	return answer
}

// send leaves errors to the receiving side, which gets the reason.
func (l *batchStream) send(stream wire.Store_CallsClient) {
	for {
		if batch := l.nextBatch(); len(batch) > 0 {
			if stream.Send(&wire.StoreRequests{Requests: batch}) != nil {
				return
			}
			if mayGather(batch[0]) {
				l.gather()
			}
			continue
		}
		select {
		case <-l.wake:
		case <-l.Done():
			return
		}
	}
}

// gather waits for more puts to share the next message, for as long as the stream is crowded and nothing else is queued.
func (l *batchStream) gather() {
	if !l.worthGathering() {
		return
	}
	over := time.NewTimer(gatherFor)
	defer over.Stop()
	for more := true; more; more = l.worthGathering() {
		select {
		case <-l.urgent:
		case <-over.C:
			return
		}
	}
}

func (l *batchStream) worthGathering() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	size := 0
	for _, req := range l.queue {
		if size += len(req.GetPut().GetChunk().GetData()); size >= batchBytes || !mayGather(req) {
			return false
		}
	}
	return len(l.waiting) >= gatherAfter && len(l.queue) < batchRequests
}

func (l *batchStream) nextBatch() (batch []*wire.StoreRequest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for size := 0; len(l.queue) > 0 && size < batchBytes && len(batch) < batchRequests; {
		req := l.queue[0]
		l.queue[0], l.queue = nil, l.queue[1:]
		if l.waiting[req.Id] != nil {
			batch, size = append(batch, req), size+len(req.GetPut().GetChunk().GetData())
		}
	}
	return batch
}
