package storeclient

import (
	"context"
	"errors"
	"io"
	"sync"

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
	wake wait.Notifier

	mu      sync.Mutex
	lastID  uint64
	queue   []*wire.StoreRequest
	waiting map[uint64]chan *wire.StoreReply
}

// call makes one small request. Repair's go on the bulk connection, out of the way
// of saves. The reply's own failure is left for the caller.
func (c *Client) call(ctx context.Context, store *wire.StoreInfo, req *wire.StoreRequest) (*wire.StoreReply, error) {
	p, err := c.acquire(store)
	if err != nil {
		return nil, err
	}
	defer p.release()
	l, err := p.batchStream(req.GetRead().GetRepair())
	if err != nil {
		return nil, err
	}
	answer := make(chan *wire.StoreReply, 1)
	l.mu.Lock()
	l.lastID++
	req.Id = l.lastID
	l.queue, l.waiting[req.Id] = append(l.queue, req), answer
	l.mu.Unlock()
	l.wake.Notify()

	select {
	case reply := <-answer:
		return reply, nil
	case <-l.Done():
		return nil, ended(l)
	case <-ctx.Done():
		l.take(req.Id)
		return nil, ended(ctx)
	}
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
		l := &batchStream{lifetime: newLifetime(p.alive), wake: wait.NewNotifier(), waiting: map[uint64]chan *wire.StoreReply{}}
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
			continue
		}
		select {
		case <-l.wake:
		case <-l.Done():
			return
		}
	}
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
