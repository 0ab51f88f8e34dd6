package metaclient

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxListings bounds those that are being fetched unasked.
	maxListings = 8
	// maxWaits bounds a read's waits for a slow primary. The first may bring a lease that was over before the read began.
	maxWaits = 2
)

// An askFunc sends a read once. With current, it waits for an answer that is not stale.
type askFunc func(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error)

// A reader answers reads: from a shadow or a hold if it can, else from the cache, else from a server.
type reader struct {
	leases   *leases.Keeper
	followed *followedLinks
	// makeWay ends the hold or the delegation for which a request was refused.
	makeWay        func(ctx context.Context, req *wire.Request, refusal *wire.Reply) error
	cache          *cache.Cache // nil if the client keeps none
	refuseStale    bool
	ask            askFunc
	awaitGrantor   func(context.Context) error
	awaitSuccessor func(context.Context) bool
	spawn          func(func(context.Context)) bool
	listings       chan struct{} // has an element for each that is being fetched
}

// read answers from the cache if it can, and otherwise fills that.
func (r *reader) read(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error) {
	if link := req.GetReadLink(); link != nil {
		r.followed.note(req.Caller, link.File.GetIno(), time.Now())
	}
	free, missed := r.leases.Search(req)
	if free {
		return &wire.Reply{Failure: wire.FailureOf(wire.NotFound)}, wire.NotFound
	}
	if err := r.leases.CommitNoticed(ctx, req); err != nil {
		return nil, err
	}
	reply, err := r.query(ctx, req, current, r.cache != nil)
	if found := reply.GetAttr(); req.GetLookup() != nil && found.GetMode()&syscall.S_IFMT == syscall.S_IFDIR {
		r.followed.note(req.Caller, found.Ino, time.Now()) // a path may leave it again by "..", which the kernel tells nobody
	}
	if missed != nil && errors.Is(err, wire.NotFound) && !reply.GetStale() {
		missed()
	}
	return reply, err
}

func (r *reader) readThroughCache(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error) {
	began := leaseclock.Now()
	asked := began
	for waits := 0; ; waits++ {
		cached := r.cache.Answer(began, asked, req)
		if cached.Suspended && waits == 0 && r.awaitSuccessor(ctx) {
			asked = leaseclock.Now()
			cached = r.cache.Answer(began, asked, req)
		}
		if cached.Listing != nil {
			r.fetchListing(asked, cached.Listing)
		}
		if cached.Reply != nil {
			return cached.Reply, cached.Reply.Failure.Err()
		}
		if reply, worthCaching := r.leases.Watched(req); reply != nil {
			if r.cache.NoteHit(); worthCaching {
				wider, _ := r.cache.Widen(asked, req)
				r.fetchListing(asked, wider)
			}
			return reply, reply.Failure.Err()
		}
		if !cached.Await || waits == maxWaits || r.awaitGrantor(ctx) != nil {
			break
		}
		asked = leaseclock.Now()
	}
	r.cache.NoteMiss(req)
	req, listing := r.cache.Widen(asked, req)
	if listing != nil {
		r.fetchListing(asked, listing)
	}
	reply, err := r.ask(ctx, req, current)
	r.cache.Fill(asked, req, reply)
	return reply, err
}

// fetchListing fills the cache in the background. It ends no hold, as nobody has asked.
func (r *reader) fetchListing(asked time.Time, req *wire.Request) {
	select {
	case r.listings <- struct{}{}:
	default:
		return
	}
	r.spawn(func(ctx context.Context) {
		defer func() { <-r.listings }()
		reply, _ := r.ask(ctx, req, false)
		r.cache.Fill(asked, req, reply)
	})
}

// query ends the holds and delegations that are in a read's way. If that cannot be done, the answer is flagged.
func (r *reader) query(ctx context.Context, req *wire.Request, current, cached bool) (*wire.Reply, error) {
	var held heldCounts
	for {
		way, err := r.leases.Route(ctx, req)
		if err == nil {
			var reply *wire.Reply
			reply, err = r.follow(ctx, way, current, cached)
			if !errors.Is(err, wire.Held) || !held.count(reply) {
				return reply, err
			}
			if held.total == starvedAfter {
				defer r.leases.Suspend()()
			}
			err = r.makeWay(ctx, req, reply)
		}
		switch {
		case err == nil:
		case current || !errors.Is(err, wire.ReadOnly):
			return nil, err
		case r.refuseStale:
			return nil, wire.Errorf(wire.StaleRefused, "a client holds the directory: %v", err)
		default:
			return r.ask(ctx, &wire.Request{Caller: req.Caller, Session: req.Session, Op: req.Op, IgnoreHolds: true}, false)
		}
	}
}

func (r *reader) follow(ctx context.Context, way leases.Route, current, cached bool) (*wire.Reply, error) {
	switch {
	case way.Answer != nil:
		return way.Answer, way.Answer.Failure.Err()
	case way.Uncached || !cached:
		return r.ask(ctx, way.Request, current)
	}
	return r.readThroughCache(ctx, way.Request, current)
}
