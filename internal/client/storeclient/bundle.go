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

// mayGather reports whether a request may wait for others. So may a second hop: each of many clients brings a store only a put or two.
func mayGather(req *wire.StoreRequest) bool {
	return req.Put != nil && len(req.Put.Chunk.Data) <= maxBundled
}

// ForwardPuts is for a store: it makes the second hop of some small uploads, which all name the same store, and
// agree on whether another will do.
func (c *Client) ForwardPuts(ctx context.Context, puts []*wire.PutBlob) []*wire.Placed {
	var clock stages.Clock
	results := c.forwardPuts(stages.With(ctx, &clock), puts, maxDeclines)
	for _, r := range results {
		r.PermitWait = int64(clock.Get(stages.Permit))
	}
	return results
}

// forwardPuts sends those that are declined to another store, so many times at most.
func (c *Client) forwardPuts(ctx context.Context, puts []*wire.PutBlob, declines int) []*wire.Placed {
	var replies []*wire.StoreReply
	to, err := c.onwardStore(ctx, puts[0].GetHeader(), SmallBlob)
	if err == nil {
		replies, err = c.passOn(ctx, to, puts, declines > 0)
	}
	results := make([]*wire.Placed, len(puts))
	var again []*wire.PutBlob
	var places []int // of those, among the puts
	for i := range results {
		results[i] = &wire.Placed{Failure: wire.FailureOf(err), Store: idOf(to)}
		if i < len(replies) {
			results[i].Receipt, results[i].Failure = replies[i].GetReceipt(), replies[i].GetFailure()
		}
		if declines > 0 && isDeclined(results[i].GetFailure()) {
			again, places = append(again, puts[i]), append(places, i)
		}
	}
	if len(again) > 0 {
		for i, result := range c.forwardPuts(ctx, again, declines-1) {
			results[places[i]] = result
		}
	}
	return results
}

func (c *Client) passOn(ctx context.Context, to *wire.StoreInfo, puts []*wire.PutBlob, mayDecline bool) ([]*wire.StoreReply, error) {
	requests := make([]*wire.StoreRequest, len(puts))
	for i, put := range puts {
		if err := c.pacePut(ctx, to, put); err != nil {
			return nil, err
		}
		requests[i] = &wire.StoreRequest{Put: &wire.PutBlob{Header: c.onwardHeader(put.GetHeader(), to, mayDecline, true), Chunk: put.GetChunk()}}
	}
	return c.timePuts(ctx, to, requests...)
}
