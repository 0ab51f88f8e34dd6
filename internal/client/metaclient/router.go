// Package metaclient carries a client's requests to whichever metadata server can
// answer them, and hides failovers from its callers.
//
// A Router keeps one stream to each server, on which the server says what it
// can do (its Standing). Queries, which may safely be repeated, go to the best
// server of the moment. Changes go to the writable primary.
//
// Invariants:
//   - Changes reach a primary in the order of their ids, all on one stream. When
//     they must move, that stream is ended and all are sent again in order. The
//     primary keeps that order for each caller, but lets one caller pass another. It also
//     lets a change pass one that waits for a recall, unless both touch one subject, and
//     pass a save that waits for its receipts.
//   - A change that has been sent keeps its place until it has an outcome, even
//     if its caller leaves. When the Router gives one up, it gives up every
//     earlier one too, so the low-water mark of later changes fences its stragglers.
//   - A change fails with ReadOnly only if no attempt can have taken effect.
//   - A change that is given up for want of a primary can no longer begin, though a cut
//     should deliver it late: the primary needs a recent echo of its own clock.
//   - Every wait is bounded; the bounds are the constants below.
//
// One mutex guards a Router, its lines and its calls. It is never held across
// I/O or a callback. The cache's lock comes after it.
package metaclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	tick         = 50 * time.Millisecond   // how often waiting calls are looked at
	pingAfter    = 200 * time.Millisecond  // of silence, while calls wait for a server
	idlePing     = 3750 * time.Millisecond // of silence from the primary, while none do
	suspectAfter = time.Second             // with a ping unanswered
	recently     = 250 * time.Millisecond  // a primary quiet for longer is pinged before a change
	echoEvery    = wire.EchoLasts / 4      // while changes wait

	staleAfter    = 4 * time.Second // with no current server; a site failover takes less
	silentAfter   = 2 * time.Second // with no server at all; one that restarts is back sooner
	readOnlyAfter = 7 * time.Second // with no writable primary
	// hindsight is how long before it was noticed a primary may count as lost. What
	// is left of readOnlyAfter covers a failover and outlasts wire.EchoLasts. With idlePing
	// and suspectAfter it has even an idle client refuse changes within 10 s of a fault.
	hindsight = 2 * time.Second

	// A server that comes within reach more than strandedAfter into an outage must stay so for
	// probation before it counts as a primary. Paths flap as they change over, and a glimpse
	// too brief to finish any call would otherwise make each wait all of readOnlyAfter again.
	// An earlier glimpse still leaves changes refused within 10 s of the fault.
	strandedAfter = 3 * time.Second
	probation     = 300 * time.Millisecond

	// A client is at work for this long after any call but a KeepAlive. One that is not
	// hears news later, and is in no hurry to reach a server that it can do without.
	workLasts   = wire.AtWorkFor / 2
	idleBackoff = 10 * time.Second
	idleDoubt   = 2 * time.Second // at most until it first redials, and at least until it pings the rest
	// idleFailover is how long it waits to be told of a new primary. It then has time
	// to redial before it would refuse a change.
	idleFailover = readOnlyAfter - hindsight - redialledAfter

	queryLimit  = time.Minute // for a server that answers pings but not the query
	changeLimit = 10 * time.Minute

	reservedPause = 50 * time.Millisecond // between tries at a name that is reserved
	reservedLimit = 30 * time.Second

	// callerWindow leaves room for the other users of a shared client.
	callerWindow = wire.ChangeWindow * 2 / 3
)

// Options configures a Router.
type Options struct {
	Dialer      *transport.Dialer // its Site is the site that reads prefer
	RefuseStale bool              // fail reads that cannot be shown to be current
	CacheBytes  int64             // of answers that are kept under leases; with none, every read asks a server
	Log         *slog.Logger

	idleRenewal time.Duration // between the KeepAlives of a session that holds nothing
	repassing   time.Duration // what a connection may take beyond redialledAfter
}

// Router routes requests. It is safe for concurrent use.
type Router struct {
	refuseStale   bool
	prefersSecond bool // of its site's two servers, for news of commits
	repassing     time.Duration
	log           *slog.Logger
	lines         []*line
	window        *limits.Pool  // the cost of the changes in flight
	wake          wait.Notifier // tells the watcher that calls are waiting
	runningLow    wait.Notifier // tells refill that the session needs more inode numbers
	session       atomic.Pointer[Session]
	reported      atomic.Pointer[report] // nil unless the last KeepAlive was answered
	sites         atomic.Uint32
	inlineLimit   atomic.Uint32
	stop          context.CancelFunc
	workers       sync.WaitGroup
	cache         *cache.Cache
	caches        bool
	grantor       atomic.Pointer[grantor] // changed under mu; nil if there is none
	dirHolds      holds
	rangeLeases   rangeLeases
	ctx           context.Context // of its own work; stop ends it
	questioned    wait.Notifier   // rings for a new question

	mu          sync.Mutex
	closed      bool
	leaving     bool      // it has stopped caching, and is about to close
	listings    int       // being fetched for the cache
	worked      time.Time // when its last call began, KeepAlives aside
	doubted     time.Time // when it last had reason to ping every server, but was idle
	doubtDue    time.Time // when it will; zero if it has
	dozing      bool      // the watcher is on its idle timer
	current     outage    // of servers whose answers are current
	readable    outage    // of servers that answer at all
	newest      outage    // of a best server that does not lag its neighbour
	writable    outage    // of a primary that takes changes
	queries     queries
	changes     changes
	provisional []provisional     // replies whose records are not known to be committed
	committed   *wire.Position    // as a server at the far site last said
	opening     *Call             // the OpenSession in flight
	secrets     map[uint64]uint64 // of the sessions that may still be alive
	holds       func() []*wire.Hold

	abandoned []abandonedChange

	question      lockQuestion // the newest
	releaseClosed func(context.Context)
}

// New returns a Router, which connects in the background.
func New(o Options) *Router {
	var lines []*line
	for _, node := range o.Dialer.Grid.Metas() {
		l := newLine(node.Name, node.Site == o.Dialer.Site, nil)
		l.server = &grpcServer{dialer: o.Dialer.Resting(l.answered.Load), node: node}
		lines = append(lines, l)
	}
	o.idleRenewal = min(o.Dialer.Grid.Tuning.SessionTimeout/5, time.Minute)
	if o.Dialer.Cred.Identity().ShortLived {
		// A server that has restarted may refuse the certificate. It must then be replaced, and the server dialled again.
		o.repassing = 2 * redialledAfter
	}
	return start(o, lines)
}

func start(o Options, lines []*line) *Router {
	ctx, stop := context.WithCancel(context.Background())
	now := time.Now()
	r := &Router{
		refuseStale:   o.RefuseStale,
		prefersSecond: rand.N(2) == 1,
		repassing:     o.repassing,
		log:           cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		lines:         lines,
		window:        limits.NewPool(wire.ChangeWindow, limits.ForAll(limits.Limit{Person: callerWindow})),
		wake:          wait.NewNotifier(),
		runningLow:    wait.NewNotifier(),
		secrets:       map[uint64]uint64{},
		questioned:    wait.NewNotifier(),
		ctx:           ctx,
		stop:          stop,
		dirHolds:      newHolds(),
		rangeLeases:   newRangeLeases(),
		current:       outage{limit: staleAfter, hindsight: staleAfter / 4, since: now},
		readable:      outage{limit: silentAfter, hindsight: silentAfter / 4, since: now},
		newest:        outage{limit: staleAfter, since: now},
		// A newcomer waits just long enough for a failover that began this moment.
		writable: outage{limit: readOnlyAfter, hindsight: hindsight, announced: true, since: now.Add(-hindsight)},
		changes:  changes{pending: map[uint64]*Call{}, lowWater: 1},
	}
	r.newCache(o.CacheBytes)
	r.sites.Store(uint32(wire.BothSites))
	for _, l := range lines {
		l.asked = now
	}
	for _, l := range lines {
		r.workers.Go(func() { r.maintain(ctx, l) })
	}
	r.workers.Go(func() { r.watch(ctx) })
	r.workers.Go(func() { r.refill(ctx) })
	r.workers.Go(func() { r.watchHolds(ctx) })
	r.workers.Go(func() { r.reportEnds(ctx) })
	r.workers.Go(func() { r.speakWhileSaving(ctx) })
	r.workers.Go(func() { r.answerLockQuestions(ctx) })
	r.workers.Go(func() { r.keepAlive(ctx, o.idleRenewal) })
	return r
}

// Close ends the session if it can do so quickly, and fails the calls that remain.
func (r *Router) Close() error {
	r.stopCaching()
	r.closeSession()
	r.mu.Lock()
	r.closed = true
	r.failChanges(r.changes.last, errClosed)
	for _, l := range r.lines {
		r.hangUp(l, errClosed)
	}
	r.advanceQueries(time.Now())
	r.mu.Unlock()
	r.stop()
	r.workers.Wait()
	return nil
}

var errClosed = wire.Errorf(wire.Unreachable, "the client is closed")

// Do sends a request where its class belongs and waits for the answer. The
// caller must not modify req afterwards, nor the reply, which a cache may share. If a server answered, Do returns its
// reply even with an error, so that a stale NotFound can be told from a sure one.
//
// A change that names no session moves on if its session, or its lock epoch, has ended.
// One that finds its name reserved, or its directory held, waits for that to end. A Create without an inode
// number is given one.
func (r *Router) Do(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	if req.Class() == wire.Read {
		return r.read(ctx, req, false)
	}
	if err := r.dirHolds.commitNoticed(ctx, req); err != nil {
		return nil, err
	}
	mayMoveOn, holdsEnded, waited := req.Session == 0, 0, time.Duration(0)
	for {
		reply, err := r.Start(ctx, req).Wait(ctx)
		switch {
		case mayMoveOn && (errors.Is(err, wire.SessionExpired) || errors.Is(err, wire.LocksExpired)):
			mayMoveOn = false
		case errors.Is(err, wire.Held) && holdsEnded < maxHoldsEnded:
			holdsEnded++
			if err := r.endHold(ctx, req.Caller, reply); err != nil {
				return nil, err
			}
		case errors.Is(err, wire.Reserved) && waited < reservedLimit:
			waited += reservedPause
			if !wait.Sleep(ctx, reservedPause) {
				return nil, gaveUp(ctx)
			}
		default:
			return reply, err
		}
	}
}

// Start queues a request. One caller's changes reach the primary in the order that they were
// started. It blocks only to open a session, or while too many are in flight.
func (r *Router) Start(ctx context.Context, req *wire.Request) *Call {
	c := r.newCall(req)
	switch c.class {
	case wire.Change:
		r.startChange(ctx, c)
	case wire.Read, wire.ForPrimary:
		r.startQuery(c)
	default:
		c.complete(nil, wire.Errorf(wire.Invalid, "the request names no operation that can be routed"))
	}
	return c
}

// DoBeforeChange is Do for a read that says what a change is to be made to. A stale answer
// could lead it to the wrong file. So it waits for a current one, or fails as the change would.
func (r *Router) DoBeforeChange(ctx context.Context, read *wire.Request) (*wire.Reply, error) {
	return r.read(ctx, read, true)
}

// DoAfresh is Do for a read that a server must answer, as it is about where copies are.
func (r *Router) DoAfresh(ctx context.Context, read *wire.Request) (*wire.Reply, error) {
	if err := r.dirHolds.commitNoticed(ctx, read); err != nil {
		return nil, err
	}
	return r.query(ctx, read, false)
}

// Ask sends a request to the named server, whatever its role.
func (r *Router) Ask(ctx context.Context, server string, req *wire.Request) (*wire.Reply, error) {
	for _, l := range r.lines {
		if l.name == server {
			c := r.newCall(req)
			c.class, c.only = wire.ForServer, l
			r.startQuery(c)
			return c.Wait(ctx)
		}
	}
	return nil, wire.Errorf(wire.Invalid, "the grid has no metadata server named %q", server)
}

// CheckBuild waits for the first word of the servers, and fails if those that can be reached
// cannot work with this build. Silence is no failure, and is not waited for long.
func (r *Router) CheckBuild(ctx context.Context) error {
	for {
		r.mu.Lock()
		heard := slices.ContainsFunc(r.lines, (*line).live)
		dialling := slices.ContainsFunc(r.lines, func(l *line) bool { return !l.silent() })
		err := r.rejection()
		r.mu.Unlock()
		switch {
		case errors.Is(err, transport.ErrIncompatible):
			return err
		case heard || !dialling || !wait.Sleep(ctx, tick/10):
			return nil
		}
	}
}

// Sites returns the sites that a save must reach, as a primary last said.
func (r *Router) Sites() wire.Sites { return wire.Sites(r.sites.Load()) }

// InlineLimit returns how many bytes may go inline in a save, as a primary last said.
func (r *Router) InlineLimit() int64 { return int64(r.inlineLimit.Load()) }

// Writable returns the error with which a change would fail at once, if any.
func (r *Router) Writable() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.writable.since.IsZero() {
		return nil
	}
	return r.whyReadOnly(time.Now())
}

// Current reports whether some server gives current answers just now.
func (r *Router) Current() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current.since.IsZero()
}
