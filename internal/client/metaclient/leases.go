package metaclient

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file connects the cache to the primary's stream, and ends others' holds on directories.

const (
	// maxListings bounds those that are being fetched unasked.
	maxListings = 8
	// maxHoldsEnded bounds the directories that one request may find held, one after another.
	maxHoldsEnded = 8
)

// grantor is the stream and epoch under which the cache was filled. A callback is a
// promise to that stream, and no other primary knows of it.
type grantor struct {
	out   *outbox
	epoch uint64
}

func (r *Router) newCache(bytes int64) {
	r.cache = cache.New(cache.Options{Bytes: bytes, Send: func() {
		if g := r.grantor.Load(); g != nil {
			g.out.ready.Notify()
		}
	}})
	r.caches = bytes > 0
}

// followPrimary empties the cache once its grantor is gone. One that is merely silent may
// speak again, and meanwhile the lease runs out by itself.
func (r *Router) followPrimary() {
	was, next := r.grantor.Load(), (*grantor)(nil)
	for _, l := range r.lines {
		if l.standing.GetRole() == wire.Standing_PRIMARY && (next == nil || l.standing.Epoch > next.epoch) {
			next = &grantor{l.out, l.standing.Epoch}
		}
	}
	switch {
	case r.leaving:
		r.setGrantor(nil)
	case was == nil || next == nil || *was != *next:
		r.setGrantor(next)
	}
}

func (r *Router) setGrantor(next *grantor) {
	was := r.grantor.Swap(next)
	if was == next {
		return
	}
	var epoch uint64
	if next != nil {
		epoch = next.epoch
		r.rangeLeases.primaryChanged()
	}
	// A primary that is handing over waits for this.
	if surrender := r.cache.Reset(epoch); was != nil && surrender != nil {
		was.out.surrender, was.out.surrendered = surrender, true
		was.out.ready.Notify()
	}
}

// leaseRequests returns what a stream is to say about the cache, ahead of its requests.
func (r *Router) leaseRequests(out *outbox) (said []*wire.LeaseRequest) {
	if out.surrender != nil {
		said, out.surrender = append(said, out.surrender), nil
	}
	if g := r.grantor.Load(); g != nil && g.out == out {
		if req := r.cache.Outbox(); req != nil {
			said = append(said, req)
		}
	}
	return said
}

func (r *Router) receiveLease(out *outbox, reply *wire.LeaseReply) {
	r.rangeLeases.recall(reply.RecalledRanges)
	if g := r.grantor.Load(); g != nil && g.out == out {
		r.cache.Receive(leaseclock.Now(), reply)
	}
}

// read answers from the cache if it can, and otherwise fills that.
func (r *Router) read(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error) {
	free, missed := r.dirHolds.search(req)
	if free {
		return &wire.Reply{Failure: wire.FailureOf(wire.NotFound)}, wire.NotFound
	}
	if err := r.dirHolds.commitNoticed(ctx, req); err != nil {
		return nil, err
	}
	reply, err := r.readThroughCache(ctx, req, current)
	if missed != nil && errors.Is(err, wire.NotFound) && !reply.GetStale() {
		missed()
	}
	return reply, err
}

func (r *Router) readThroughCache(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error) {
	if !r.caches {
		return r.query(ctx, req, current)
	}
	asked := leaseclock.Now()
	if reply := r.cache.Answer(asked, req); reply != nil {
		return reply, reply.Failure.Err()
	}
	req, listing := r.cache.Widen(asked, req)
	if listing != nil {
		r.fetchListing(asked, listing)
	}
	reply, err := r.query(ctx, req, current)
	r.cache.Fill(asked, req, reply)
	return reply, err
}

// fetchListing fills the cache in the background. It ends no hold, as nobody has asked.
func (r *Router) fetchListing(asked time.Time, req *wire.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed || r.listings >= maxListings {
		return
	}
	r.listings++
	r.workers.Go(func() {
		reply, _ := r.Start(context.Background(), req).Wait(context.Background()) // Close ends it
		r.cache.Fill(asked, req, reply)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.listings--
	})
}

// query sends a read. With current, it waits for an answer that is not stale.
func (r *Router) query(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error) {
	for ended := 0; ; ended++ {
		c := r.newCall(req)
		c.current = current
		r.startQuery(c)
		reply, err := c.Wait(ctx)
		if !errors.Is(err, wire.Held) || ended == maxHoldsEnded {
			return reply, err
		}
		switch err := r.endHold(ctx, req.Caller, reply); {
		case err == nil:
		case current || !errors.Is(err, wire.ReadOnly):
			return nil, err
		case r.refuseStale:
			return nil, wire.Errorf(wire.StaleRefused, "another client holds the directory: %v", err)
		default:
			req = &wire.Request{Caller: req.Caller, Session: req.Session, Op: req.Op, IgnoreHolds: true}
		}
	}
}

// endHold has the holder of the directory in a refusal commit its files.
func (r *Router) endHold(ctx context.Context, caller *wire.Caller, refusal *wire.Reply) error {
	if r.endOwnHolds(ctx, refusal.GetAttr().GetIno()) {
		return nil // if ctx has ended, the next attempt says so
	}
	end := &wire.Request_EndHold{EndHold: &wire.EndHold{Dir: refusal.GetAttr().Ref()}}
	_, err := r.Do(ctx, &wire.Request{Caller: caller, Op: end})
	switch {
	case err == nil, errors.Is(err, wire.Gone):
		return nil
	case ctx.Err() != nil:
		return gaveUp(ctx)
	case errors.Is(err, wire.Unknown): // of no concern to the caller, whose own request did nothing
		return wire.Errorf(wire.ReadOnly, "%v", err)
	}
	return err
}

// Claim asks for the callbacks that a right rests on. See cache.Cache.Claim.
func (r *Router) Claim(d *wire.Dependencies, lost func()) *cache.Claim {
	return r.cache.Claim(leaseclock.Now(), d, lost)
}

// CacheStats returns the cache's figures.
func (r *Router) CacheStats() cache.Stats { return r.cache.Stats() }

// stopCaching gives the lease back, so that nobody has to wait for it to run out.
func (r *Router) stopCaching() {
	ctx, cancel := context.WithTimeout(context.Background(), closeLimit)
	defer cancel()
	r.endOwnHolds(ctx, 0)
	for _, ending := range r.sendEnds(ctx) {
		_, _ = ending.Wait(ctx) // at worst the next writer waits for a recall to run out
	}
	r.mu.Lock()
	g := r.grantor.Load()
	r.leaving = true
	r.followPrimary()
	var server string
	for _, l := range r.lines {
		if g != nil && l.out == g.out && l.out.surrender != nil && l.live() {
			server = l.name
		}
	}
	r.mu.Unlock()
	if server != "" {
		// Any answer shows that the surrender, which went first, has been read.
		ctx, cancel := context.WithTimeout(context.Background(), wire.CacheLease/4)
		defer cancel()
		_, _ = r.Ask(ctx, server, &wire.Request{Op: &wire.Request_AnswerHolder{AnswerHolder: new(wire.AnswerHolder)}})
	}
}
