package metaclient

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/limits"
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
	// backdating is how long before it was noticed a primary may count as lost. What
	// is left of readOnlyAfter covers a failover and outlasts wire.EchoLasts. With idlePing
	// and suspectAfter it has even an idle client refuse changes within 10 s of a fault.
	backdating = 2 * time.Second

	// readOnlyAtLast takes the place of readOnlyAfter while the servers are only slow. It runs from the
	// earliest that a fault can have struck, so changes are still refused within 10 s of one.
	readOnlyAtLast = 9 * time.Second
	// noticeLasts is how long a crowded server's word of what it can do is believed. Its lease may
	// outlast a cut by 1.6 s, so changes are still refused within 10 s of one.
	noticeLasts = 8 * time.Second
	// crowdedFor is how long reads wait for a busy server's next sign of life, if no other can answer.
	crowdedFor = 30 * time.Second

	// A server that comes within reach more than probationAfter into an outage must stay so for
	// probation before it counts as a primary. Paths flap as they change over, and a glimpse
	// too brief to finish any call would otherwise make each wait all of readOnlyAfter again.
	// An earlier glimpse still leaves changes refused within 10 s of the fault.
	probationAfter = 3 * time.Second
	probation      = 300 * time.Millisecond

	// A client is at work for this long after any call but a KeepAlive. One that is not
	// hears news later, and is in no hurry to reach a server that it can do without.
	workLasts   = wire.AtWorkFor / 2
	idleBackoff = 10 * time.Second
	idleDelay   = 2 * time.Second // at most until it first redials, and at least until it pings the rest
	// idleFailover is how long it waits to be told of a new primary. It then has time
	// to redial before it would refuse a change.
	idleFailover = readOnlyAfter - backdating - redialledAfter

	queryLimit  = time.Minute      // for a server that answers pings but not the query
	hungLimit   = 15 * time.Second // of a server's disk standing still, after which queries hardly wait for it
	changeLimit = 10 * time.Minute

	// callerWindow leaves room for the other users of a shared client.
	callerWindow = wire.ChangeWindow * 2 / 3
)

// A dispatcher gets each call to a server that can answer it, and a change to the primary
// exactly once. It knows nothing of what the calls mean.
//
// One mutex guards it, its connections and its calls. That is never held across I/O.
type dispatcher struct {
	onPrimary   func()
	refuseStale bool
	reissueTime time.Duration // see Options
	changeLimit time.Duration // likewise
	log         *slog.Logger
	// These are called with mu held.
	answersAlone   func() bool // the client has a lease under which it may have answered calls
	leases         *leaseChannel
	onChange       func(*wire.Request) *leases.Flight // as it takes its place in the queue
	onOutcome      func(*leases.Flight, *wire.Reply, error)
	onLockQuestion func(lockQuestion)
	// onBacklog may hold back or refuse a change for which the backlog has no room.
	onBacklog func(context.Context, *wire.Request) error

	window        *limits.Pool // the cost of the changes in flight
	backlog       backlog
	abandoned     abandonedChanges
	followed      followedLinks
	sites         atomic.Uint32 // as a primary last said
	epoch         atomic.Uint64 // likewise
	inlineLimit   atomic.Uint32 // likewise
	middlingLimit atomic.Uint32 // likewise
	inlineBurst   atomic.Uint32 // likewise
	wake          wait.Notifier // tells the watcher that calls are waiting
	workers       sync.WaitGroup

	mu       wait.Latch
	closed   bool
	servers  serverSet
	sessions sessions
	queries  queries
	changes  changes
	unwoken  *[]*Call // see lockForMany

	worked      time.Time // when its last call began, KeepAlives aside
	probeWanted time.Time // when it last had reason to ping every server, but was idle
	probeDue    time.Time // when it will; zero if it has
	watcherIdle bool      // the watcher is on its long timer

	misledUntil time.Time // a day after the last flagged answer
}

func newDispatcher(o Options, conns []*conn, leases *leaseChannel) *dispatcher {
	d := &dispatcher{
		refuseStale: o.RefuseStale,
		reissueTime: o.reissueTime,
		changeLimit: cmp.Or(o.ChangeLimit, changeLimit),
		onPrimary:   o.OnPrimary,
		log:         o.Log,
		leases:      leases,
		window:      limits.NewPool(wire.ChangeWindow, limits.ForAll(limits.Limit{Person: callerWindow})),
		wake:        wait.NewNotifier(),
		servers:     newServerSet(conns, time.Now()),
		sessions:    sessions{log: o.Log, runningLow: wait.NewNotifier(), secrets: map[uint64]uint64{}},
		changes:     changes{pending: map[uint64]*Call{}, lowWater: 1},
	}
	d.sites.Store(uint32(wire.BothSites))
	return d
}

// run keeps the connections until ctx ends.
func (d *dispatcher) run(ctx context.Context) {
	for _, l := range d.servers.conns {
		d.workers.Go(func() { streamer{d, l}.maintain(ctx) })
	}
	watcher{d}.watch(ctx)
	d.workers.Wait()
	for _, l := range d.servers.conns {
		l.server.close()
	}
}

// close fails the calls that remain, and all later ones.
func (d *dispatcher) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	d.failChanges(errClosed)
	for _, l := range d.servers.conns {
		d.closeStream(l, errClosed)
	}
	d.advanceQueries(time.Now())
}

var errClosed = wire.Errorf(wire.Unreachable, "the client is closed")

func (d *dispatcher) start(ctx context.Context, req *wire.Request) *Call {
	c := d.newCall(req)
	switch c.class {
	case wire.Change:
		d.startChange(ctx, c)
	case wire.Read, wire.ForPrimary:
		d.startQuery(c)
	default:
		c.complete(nil, wire.Errorf(wire.Invalid, "the request names no operation that can be routed"))
	}
	return c
}

// query sends a read once. With current, it waits for an answer that is not stale.
func (d *dispatcher) query(ctx context.Context, req *wire.Request, current bool) (*wire.Reply, error) {
	c := d.newCall(req)
	c.current = current
	d.startQuery(c)
	return c.Wait(ctx)
}

// askServer sends a request to the named server, whatever its role.
func (d *dispatcher) askServer(ctx context.Context, server string, req *wire.Request) (*wire.Reply, error) {
	for _, l := range d.servers.conns {
		if l.name == server {
			c := d.newCall(req)
			c.class, c.only = wire.ForServer, l
			d.startQuery(c)
			return c.Wait(ctx)
		}
	}
	return nil, wire.Errorf(wire.Invalid, "the grid has no metadata server named %q", server)
}

// askFollower is askServer for any follower that is in reach.
func (d *dispatcher) askFollower(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	var l *conn
	d.withServers(func(s *serverSet) {
		l = s.choose(func(l *conn) bool { return l.role() == wire.Availability_FOLLOWER })
	})
	if l == nil {
		return nil, wire.Errorf(wire.Unreachable, "no follower is in reach")
	}
	return d.askServer(ctx, l.name, req)
}

// whileQueued calls f with the changes that have no outcome yet, and lets no other be queued meanwhile.
func (d *dispatcher) whileQueued(f func(pending iter.Seq[*wire.Request])) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f(func(yield func(*wire.Request) bool) {
		for _, c := range d.changes.pending {
			if !yield(c.req) {
				return
			}
		}
	})
}

// withServers calls f, which must not wait, with what is known of the servers.
func (d *dispatcher) withServers(f func(*serverSet)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f(&d.servers)
}

// refusal returns the error with which a change would fail at once, if any.
func (d *dispatcher) refusal() error {
	if d.servers.allWell.Load() {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.servers.writable.since.IsZero() {
		return nil
	}
	return d.whyReadOnly(time.Now())
}

// surrenderLease gives the cache lease back for good, so that nobody has to wait for it to run out.
func (d *dispatcher) surrenderLease() {
	d.mu.Lock()
	g := d.leases.grantor.Load()
	d.leases.left = true
	d.leases.follow(nil)
	var server string
	for _, l := range d.servers.conns {
		if g != nil && l.out == g.out && l.out.surrender != nil && l.live() {
			server = l.name
		}
	}
	d.mu.Unlock()
	if server != "" {
		ctx, cancel := context.WithTimeout(context.Background(), wire.CacheLease/4)
		defer cancel()
		_ = d.flushLeases(ctx, server)
	}
}
