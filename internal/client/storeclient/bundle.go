package storeclient

import (
	"context"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A store handles the puts of one message as a bundle. So a client that makes many small puts at once keeps to
// one pair of stores for a while, and lets the puts gather for a moment. See journal/201-bundles.md.
const (
	// maxBundled is the largest put that gains enough by a bundle.
	maxBundled = 64 << 10
	// A run of puts to one store ends after runTime, or runPuts of them.
	runTime = 50 * time.Millisecond
	runPuts = 512
	// Once gatherAfter requests to a store are unanswered, messages of puts leave gatherFor apart.
	gatherAfter = 8
	gatherFor   = time.Millisecond
)

// A run is the store at a site that a client's small puts are going to just now.
type run struct {
	mu    sync.Mutex
	store uint32
	ends  time.Time
	left  int
}

// choose returns the run's store if that is among the candidates and the run lasts, and otherwise begins another run.
func (r *run) choose(from []candidate) *wire.StoreInfo {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, c := range from {
		if c.store.Id == r.store && r.left > 0 && now.Before(r.ends) {
			r.left--
			return c.store
		}
	}
	store := chooseOfTwo(from)
	r.store, r.ends, r.left = store.Id, now.Add(runTime), runPuts
	return store
}

// mayGather reports whether a request may wait for others. A second hop comes in a bundle already.
func mayGather(req *wire.StoreRequest) bool {
	return req.Put != nil && req.Put.Header.Forward != nil && len(req.Put.Chunk.Data) <= maxBundled
}

// ForwardPuts is for a store: it makes the second hop of some small uploads, which all name the same store.
func (c *Client) ForwardPuts(ctx context.Context, puts []*wire.PutBlob) []*wire.Placed {
	var clock stages.Clock
	replies, err := c.forwardPuts(stages.With(ctx, &clock), puts)
	results := make([]*wire.Placed, len(puts))
	for i := range results {
		results[i] = &wire.Placed{Failure: wire.FailureOf(err), PermitWait: int64(clock.Get(stages.Permit))}
		if i < len(replies) {
			results[i].Receipt, results[i].Failure = replies[i].Receipt, replies[i].Failure
		}
	}
	return results
}

func (c *Client) forwardPuts(ctx context.Context, puts []*wire.PutBlob) ([]*wire.StoreReply, error) {
	to, err := c.forwardee(ctx, puts[0].Header.GetForward())
	if err != nil {
		return nil, err
	}
	requests := make([]*wire.StoreRequest, len(puts))
	for i, put := range puts {
		if err := c.pacePut(ctx, to, put); err != nil {
			return nil, err
		}
		requests[i] = &wire.StoreRequest{Put: &wire.PutBlob{Header: forwardedHeader(put.Header), Chunk: put.Chunk}}
	}
	return c.callAll(ctx, to, requests...)
}
