// Package metaclient carries a client's requests to whichever metadata server can
// answer them, and hides failovers from its callers.
//
// A Router keeps one stream to each server, on which the server says what it
// can do (its Availability). Queries, which may safely be repeated, go to the best
// server of the moment. Changes go to the writable primary.
//
// The Router itself only joins these parts, each of which is handed what it needs of the others:
//
//	reader         answers reads from a hold, the cache or a server
//	leases.Keeper  the directories in which the client may answer changes by itself
//	rangeLeases    the ranges in which it may buffer writes
//	sessionKeeper  keep-alives, and inode numbers
//	lockQuestions  lets go of closed files' locks when the primary asks
//	leaseChannel   carries renewals and recalls between those and the primary
//	dispatcher     queues, retries and fails over; beneath it, a serverSet of conns
//	pathFinder     reaches the primary through the other site, while the path to its own is cut
//
// Invariants:
//   - Changes reach a primary in the order of their ids, all on one stream. When
//     they must move, that stream is ended and all are sent again in order. The
//     primary keeps that order for each caller, but lets one caller pass another. It also
//     lets a change pass one that waits for a recall, unless both touch one subject, and
//     pass a save that waits for its receipts.
//   - A change that has been sent keeps its place until it has an outcome, even
//     if its caller leaves. It is then withdrawn: the primary is told not to begin it, and
//     it is never sent again. When the Router gives one up, it gives up every
//     earlier one too, so the low-water mark of later changes fences its stragglers.
//   - A change fails with ReadOnly only if no attempt can have taken effect.
//   - A change that is given up for want of a primary can no longer begin, though a cut
//     should deliver it late: each batch carries a deadline, as an echo of the primary's own clock.
//   - Every wait is bounded; the bounds are the constants in dispatcher.go.
//
// Lock order: the dispatcher's, that of leases.Keeper or of rangeLeases, the cache's.
//
// Why it is built this way:
//   - journal/009-stale-reads.md
//   - journal/012-ordering-through-failover.md
//   - journal/055-batched-look-ups.md
//   - journal/062-request-deadlines.md
package metaclient

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/client/reads"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	closeLimit    = time.Second     // for each step of closing
	farewellLimit = 3 * time.Second // for the end of the session, while the primary answers

	reservedPause = 50 * time.Millisecond // between tries at a name that is reserved
	reservedLimit = 30 * time.Second
)

// Options configures a Router.
type Options struct {
	Dialer      *transport.Dialer // its Site is the site that reads prefer
	RefuseStale bool              // fail reads that cannot be shown to be current
	CacheBytes  int64             // of answers that are kept under leases; with none, every read asks a server
	// WriteBehind lets changes be answered before they are committed, until the next Barrier. It needs a cache.
	WriteBehind bool
	ChangeLimit time.Duration // how long a change may go without news; the default is ten minutes
	OnPrimary   func()        // if set, is called when the primary or its Sites change. It must not block
	Mount       string        // a mount's host and directory, for `twinfs top`
	Log         *slog.Logger

	idleRenewal time.Duration // between the KeepAlives of a session that holds nothing
	reissueTime time.Duration // what a connection may take beyond redialledAfter
}

// Router routes requests. It is safe for concurrent use.
type Router struct {
	dispatcher *dispatcher
	cache      *cache.Cache
	reader     *reader
	leases     *leases.Keeper
	ranges     *rangeLeases
	keeper     *sessionKeeper
	questions  *lockQuestions
	reads      *reads.Log
	workers    *wait.Workers
	relays     *relay.Pool
}

// New returns a Router, which connects in the background.
func New(o Options) *Router {
	relays := relay.NewPool(o.Dialer, o.Log)
	o.Dialer = relays.Carry(o.Dialer)
	var conns []*conn
	for _, node := range o.Dialer.Grid.Metas() {
		l := newConn(node.Name, node.Site == o.Dialer.Site, nil)
		pulse := new(transport.Pulse)
		direct := &grpcServer{dialer: o.Dialer.Resting(l.answered.Load).Feeling(pulse), node: node, mount: o.Mount}
		l.pulse, l.server, l.paths = pulse, direct, direct
		conns = append(conns, l)
	}
	o.idleRenewal = min(o.Dialer.Grid.Tuning.SessionTimeout/5, time.Minute)
	if o.Dialer.Cred.Identity().ShortLived {
		// A server that has restarted may refuse the certificate. It must then be replaced, and the server dialled again.
		o.reissueTime = 2 * redialledAfter
	}
	r := start(o, conns)
	r.relays = relays
	return r
}

// Relays returns the pool that carries the Router's connections, or nil.
func (r *Router) Relays() *relay.Pool { return r.relays }

func start(o Options, conns []*conn) *Router {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	w, channel := wait.NewWorkers(), new(leaseChannel)
	d := newDispatcher(o, conns, channel)
	r := &Router{dispatcher: d, workers: w, cache: cache.New(cache.Options{Bytes: o.CacheBytes, Send: channel.ring})}
	caches, scope := o.CacheBytes > 0, leases.Nothing
	if caches && o.WriteBehind {
		scope = leases.Everything
	} else if caches {
		scope = leases.NewNames
	}

	r.ranges = newRangeLeases(r.cache, &channel.grantor)
	r.reads = reads.New(r.Do)
	channel.cache, channel.ranges, channel.reads = r.cache, r.ranges, r.reads
	r.leases = leases.New(leases.Config{
		Scope: scope, Cache: r.cache, Log: o.Log, Do: r.Do, Query: d.query, Session: r.checkedSession,
		Spawn: w.Spawn, HasRoom: d.backlog.hasRoom, Sites: r.Sites,
		Start: func(ctx context.Context, req *wire.Request) leases.Call { return d.start(ctx, req) },
		WhileQueued: func(f func(iter.Seq[*wire.Request])) {
			if channel.grantor.Load() != nil {
				d.whileQueued(f)
			}
		},
	})
	r.reader = &reader{leases: r.leases, followed: &d.followed, makeWay: r.MakeWay,
		refuseStale: o.RefuseStale, ask: d.query, awaitGrantor: d.awaitGrantor, awaitSuccessor: d.leases.awaitSuccessor,
		spawn: w.Spawn, listings: make(chan struct{}, maxListings)}
	r.keeper = &sessionKeeper{sessions: &d.sessions, open: d.session, do: r.Do, askFollower: r.AskFollower, lost: r.leases.LostLately, log: o.Log, wake: wait.NewNotifier()}
	r.questions = &lockQuestions{ask: d.askServer, asked: wait.NewNotifier()}
	d.onLockQuestion, d.onChange = r.questions.receive, func(*wire.Request) *leases.Flight { return nil }
	d.answersAlone = func() bool { return r.ranges.hasAny() || r.leases.HasLeases() }
	d.onBacklog = r.yieldToAnswered
	if caches {
		r.reader.cache = r.cache
		d.onOutcome = r.leases.Changed
		d.onChange = func(req *wire.Request) *leases.Flight {
			r.cache.Changing(leaseclock.Now(), req)
			return r.leases.Changing(req, !slices.ContainsFunc(d.servers.conns, func(l *conn) bool { return l.live() && !l.isRemote() }))
		}
	}

	w.Spawn(d.run)
	w.Spawn(r.keeper.refill)
	w.Spawn(func(ctx context.Context) { r.ranges.reportEnds(ctx, d.start) })
	w.Spawn(r.ranges.speakWhileSaving)
	w.Spawn(r.questions.answer)
	w.Spawn(r.reads.Run)
	w.Spawn(func(ctx context.Context) { r.keeper.keepAlive(ctx, o.idleRenewal) })
	return r
}

// Close gives back the client's leases and ends its session, if it can do so quickly, and fails the calls that remain.
func (r *Router) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeLimit)
	defer cancel()
	var reporting sync.WaitGroup
	if r.Writable() == nil {
		reporting.Go(func() { r.reads.Flush(ctx) })
	}
	r.leases.Close(ctx) // what is left is logged
	for _, ending := range r.ranges.sendEnds(ctx, r.Start) {
		_, _ = ending.Wait(ctx) // at worst the next writer waits for a recall to run out
	}
	r.dispatcher.surrenderLease()
	r.dispatcher.closeSession()
	reporting.Wait()
	r.dispatcher.close()
	r.workers.Stop()
	r.relays.Close()
	return nil
}

// Do sends a request where its class belongs and waits for the answer. The
// caller must not modify req afterwards, nor the reply, which a cache may share. If a server answered, Do returns its
// reply even with an error, so that a stale NotFound can be told from a sure one.
//
// A change that names no session moves on if its session, or its lock epoch, has ended.
// One that finds its name reserved, or its directory held, waits for that to end. A Create without an inode
// number is given one.
func (r *Router) Do(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	if req.Class() == wire.Read {
		return r.reader.read(ctx, req, false)
	}
	if err := r.leases.CommitNoticed(ctx, req); err != nil {
		return nil, err
	}
	var doubt Doubt
	reply, err := r.persist(ctx, req, &doubt)
	return reply, doubt.handOver(req, err)
}

// persist sends a request until it has an answer that is for its caller.
func (r *Router) persist(ctx context.Context, req *wire.Request, doubt *Doubt) (*wire.Reply, error) {
	mayMoveOn, held, waited := req.Session == 0, heldCounts{}, time.Duration(0)
	for {
		reply, err := r.leases.Change(ctx, req)
		doubt.Note(err)
		switch {
		case mayMoveOn && (errors.Is(err, wire.SessionExpired) || errors.Is(err, wire.LocksExpired)):
			mayMoveOn = false
		case errors.Is(err, wire.Held) && held.count(reply):
			if held.total == starvedAfter {
				defer r.leases.Suspend()()
			}
			if err := r.MakeWay(ctx, req, reply); err != nil {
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
// started. It blocks only to open a session, while too many are in flight, or
// to keep a lock or an unlock behind the changes that have been answered.
func (r *Router) Start(ctx context.Context, req *wire.Request) *Call {
	if req.GetSetLock() != nil {
		ordered, err := r.leases.BeforeLock(ctx, req)
		if err != nil {
			c := r.dispatcher.newCall(req)
			c.complete(nil, err)
			return c
		}
		req = ordered
	}
	return r.dispatcher.start(ctx, req)
}

// DoBeforeChange is Do for a read that says what a change is to be made to. A stale answer
// could lead it to the wrong file. So it waits for a current one, or fails as the change would.
func (r *Router) DoBeforeChange(ctx context.Context, read *wire.Request) (*wire.Reply, error) {
	return r.reader.read(ctx, read, true)
}

// DoAfresh is Do for a read that a server must answer, as it is about where copies are, or when files were read.
func (r *Router) DoAfresh(ctx context.Context, read *wire.Request) (*wire.Reply, error) {
	if err := r.leases.CommitNoticed(ctx, read); err != nil {
		return nil, err
	}
	return r.reader.query(ctx, read, false, false)
}

// Guess is Do for a read whose answer can only spare later ones. It costs no client a hold or a delegation, and may be stale instead.
func (r *Router) Guess(ctx context.Context, read *wire.Request, cached bool) (*wire.Reply, error) {
	reply, err := r.reader.follow(ctx, leases.Route{Request: read}, false, cached && r.reader.cache != nil)
	if errors.Is(err, wire.Held) {
		return r.reader.ask(ctx, &wire.Request{Caller: read.Caller, Op: read.Op, IgnoreHolds: true}, false)
	}
	return reply, err
}

// Ask sends a request to the named server, whatever its role.
func (r *Router) Ask(ctx context.Context, server string, req *wire.Request) (*wire.Reply, error) {
	return r.dispatcher.askServer(ctx, server, req)
}

// AskFollower is Ask for any follower that is in reach, and by choice one at the client's own site.
func (r *Router) AskFollower(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	return r.dispatcher.askFollower(ctx, req)
}

// Session returns the open session, opening one if need be.
func (r *Router) Session(ctx context.Context) (*Session, error) { return r.dispatcher.session(ctx) }

// Renew sends a KeepAlive, which refreshes the session's grant or finds that it
// has ended. The Router does so by itself, within two seconds of a change in what is open.
func (r *Router) Renew(ctx context.Context, s *Session) error { return r.keeper.renew(ctx, s) }

// SetOpenFiles names the function that lists the client's open files for each
// KeepAlive. A client with an open file keeps a session.
func (r *Router) SetOpenFiles(list func() []*wire.Hold) { r.keeper.setOpenFiles(list) }

// AnnounceOpen follows an open, so that the file is kept even if the client falls silent at once. If the
// primary takes the client to have nothing open, or only a follower is in reach, it waits briefly for a report to get there.
func (r *Router) AnnounceOpen(ctx context.Context) { r.announce(ctx, false) }

// AnnouncePinnedOpen is AnnounceOpen for a handle that stays at its generation, whose stores must stay too.
// It also waits if the primary takes the client to have no such handle.
func (r *Router) AnnouncePinnedOpen(ctx context.Context) { r.announce(ctx, true) }

func (r *Router) announce(ctx context.Context, pinned bool) {
	if r.Writable() == nil || !r.keeper.failing.Load() && r.dispatcher.sessions.live() != nil {
		r.keeper.announce(ctx, pinned)
	}
}

// Leases returns the client's leases on directories.
func (r *Router) Leases() *leases.Keeper { return r.leases }

// Abandon says that a user has stopped waiting for a change that another goroutine is making,
// and that has its outcome once done is closed. Call.Wait says so by itself.
func (r *Router) Abandon(caller *wire.Caller, done <-chan struct{}) {
	r.dispatcher.abandoned.add(caller, done)
}

// AwaitAbandoned returns once a user's abandoned changes have their outcomes, or ctx ends.
// It comes before an unlock.
func (r *Router) AwaitAbandoned(ctx context.Context, caller *wire.Caller) {
	r.dispatcher.abandoned.await(ctx, caller)
}

// OutlastAbandoned returns once none of a user's abandoned changes can still begin. A caller who has left is kept
// until then, since no withdrawal overtakes what is on its way, and that could undo what they do next, from anywhere.
func (r *Router) OutlastAbandoned(caller *wire.Caller) {
	const margin = wire.EchoLasts / 8 // for a save in the background to hear that it is withdrawn
	ctx, cancel := context.WithTimeout(r.workers.Context(), wire.EchoLasts+margin)
	defer cancel()
	r.AwaitAbandoned(ctx, caller)
}

// CheckBuild waits for the first word of the servers, and fails if those that can be reached
// cannot work with this build. Silence is no failure, and is not waited for long.
func (r *Router) CheckBuild(ctx context.Context) error {
	for ctx.Err() == nil {
		var heard, dialling bool
		var err error
		r.dispatcher.withServers(func(s *serverSet) {
			heard = slices.ContainsFunc(s.conns, (*conn).live)
			dialling = slices.ContainsFunc(s.conns, func(l *conn) bool { return l.state == connecting })
			err = s.rejection()
		})
		switch {
		case errors.Is(err, transport.ErrIncompatible):
			return err
		case heard || !dialling:
			return nil
		}
		wait.Sleep(ctx, tick/10)
	}
	return nil
}

// Sites returns the sites that a save must reach, as a primary last said.
func (r *Router) Sites() wire.Sites { return wire.Sites(r.dispatcher.sites.Load()) }

// Epoch returns that of the last primary that was heard from.
func (r *Router) Epoch() uint64 { return r.dispatcher.epoch.Load() }

// InlineLimit returns how many bytes may go inline in a save that sets out now.
func (r *Router) InlineLimit() int64 {
	d := r.dispatcher
	return int64(d.backlog.inlineLimit(int(d.inlineLimit.Load()), int(d.inlineBurst.Load())))
}

// MiddlingLimit is InlineLimit for a longer save that gains a round trip by going inline. It is zero unless the primary has room to spare.
func (r *Router) MiddlingLimit() int64 { return int64(r.dispatcher.middlingLimit.Load()) }

// Writable returns the error with which a change would fail at once, if any.
func (r *Router) Writable() error { return r.dispatcher.refusal() }

// Current reports whether some server gives current answers just now.
func (r *Router) Current() (current bool) {
	r.dispatcher.withServers(func(s *serverSet) { current = s.current.since.IsZero() })
	return current
}

// CurrentAt is Current for the servers at the site that this client prefers, or else at the other.
func (r *Router) CurrentAt(near bool) (current bool) {
	r.dispatcher.withServers(func(s *serverSet) {
		current = slices.ContainsFunc(s.conns, func(l *conn) bool { return l.near == near && l.role() >= wire.Availability_FOLLOWER })
	})
	return current
}

// WherePrimaryIs reports whether changes go to another place than this client's, and whether to the site that it prefers.
func (r *Router) WherePrimaryIs() (far, preferred bool) {
	r.dispatcher.withServers(func(s *serverSet) {
		if l := s.writablePrimary(); l != nil {
			far, preferred = !l.near || l.isRemote(), l.near
		}
	})
	return far, preferred
}

// LiveSession returns the open session, or nil. It never waits.
func (r *Router) LiveSession() *Session { return r.dispatcher.sessions.live() }

// maxUnsentReceipts keeps a batch of them within batchBytes.
const maxUnsentReceipts = 1024

// SendReceipt is for a store: it passes a receipt to the primary, where a save waits for it.
// It never blocks. The receipt may be lost, since the client gets it too.
func (r *Router) SendReceipt(receipt *wire.Receipt) {
	r.dispatcher.withServers(func(s *serverSet) {
		if l := s.writablePrimary(); l != nil && len(l.out.receipts) < maxUnsentReceipts {
			l.out.receipts = append(l.out.receipts, receipt)
			l.out.ready.Notify()
		}
	})
}

// Reads returns the log of the client's reads.
func (r *Router) Reads() *reads.Log { return r.reads }

// RefusesStale reports whether a read fails where its answer would be flagged.
func (r *Router) RefusesStale() bool { return r.reader.refuseStale }

// CacheStats returns the cache's figures.
func (r *Router) CacheStats() cache.Stats { return r.cache.Stats() }
