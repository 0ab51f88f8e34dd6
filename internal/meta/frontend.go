package meta

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/activity"
	"github.com/twinfs/twinfs/internal/meta/admission"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/meta/rules"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// A stream's unanswered requests may cost this much in all. Each is charged its
	// own size, and a read also for the reply that it may bring.
	streamBudget = 2 * wire.ChangeWindow
	readCost     = 128 << 10

	// replyBatchBytes is where a batch of replies is split.
	replyBatchBytes = 1 << 20

	// unheardAfter is the silence of a waiting client that the primary tells it of.
	unheardAfter = 2 * keepAlive
)

// The frontend serves the clients' streams. It charges for each request, and passes it to whoever answers it.
type frontend struct {
	driver     *driver
	database   *metadb.DB
	rules      *rules.Runner
	readers    *readers
	stores     *storeReports
	reports    *reports
	administer func(call) (*wire.Reply, error)
	limits     clientLimits
	now        func() time.Duration
	tasks      *tasks
	names      *auditNames
	successors func() *auth.Successors
	retirement *retirement
	pauses     *pauseGuard

	keepAlives  keepAlivePacer
	subscribers *subscribers
	lockHolders lockHolders
	activity    activity.Table
	streams     atomic.Uint64 // ever opened
}

// A call is a request that has yet to be answered.
type call struct {
	*wire.Request
	from    *caller
	cost    primary.Cost
	arrived time.Time
}

// person returns whom the call counts against.
func (c call) person() limits.Person { return c.from.Who.For(c.Caller.GetUid()) }

func (c call) forPrimary() primary.Call {
	return primary.Call{Request: c.Request, From: &c.from.Client, Cost: c.cost, Arrived: c.arrived}
}

func (c call) answer(reply *wire.Reply) {
	reply.Id = c.Id
	c.countAndAudit(reply.Failure)
	if c.from.count != nil {
		c.from.count(c.Request, reply.Failure)
	}
	if reply.Failure == nil && (c.GetSetLock() != nil || c.GetKeepAlive() != nil || c.GetEndRangeLeases() != nil || reply.Leased != nil) {
		c.from.holders.heard(c.Session, c.from)
	}
	var surplus int64
	if c.Class() == wire.Read {
		if surplus = surplusOf(reply); !c.from.unread.add(surplus) {
			reply, surplus = &wire.Reply{Id: c.Id, Failure: wire.FailureOf(wire.WrongServer)}, 0
		}
	}
	c.from.queue(reply, c.cost, surplus)
}

func (c call) refuse(err error) { c.answer(&wire.Reply{Failure: wire.FailureOf(err)}) }

// A caller is one client's stream.
type caller struct {
	primary.Client
	count      func(*wire.Request, *wire.Failure) // for twinfs top; nil for the grid's own nodes
	names      *auditNames
	budget     *semaphore.Weighted
	memory     *limits.Pool // the server's, which the budget's costs also come from
	unread     unread
	waiting    atomic.Int64 // requests without a reply
	quiet      *time.Timer  // runs only while some are waiting
	worksUntil atomic.Int64 // by holder.Now
	savesUntil atomic.Int64 // likewise
	toldStatus atomic.Int64 // likewise
	heard      atomic.Int64 // likewise: when a batch last came, or part of one was noted
	listening  atomic.Int64 // likewise: since when a batch has been awaited; zero while one is being dealt with

	// Only receive uses these. primary is the only one that runs this stream's changes, so that they
	// stay in order. parked are the changes that came with an old echo, and wait for a fresh one.
	// On a slow link they would be as late if they were sent again.
	primary *primary.Primary
	parked  []call

	holders     *lockHolders
	lockSession uint64          // guarded by their lock
	questions   unsentQuestions // guarded by mu

	committed atomic.Pointer[wire.Position] // to be sent
	watched   uint64                        // a session; guarded by the commitWatch's lock
	leftWatch bool                          // likewise

	mu          sync.Mutex
	replies     []*wire.Reply
	provisional []*wire.Reply // bounded by the requests that are unanswered
	cost        primary.Cost  // of their requests
	surplus     int64         // theirs; see unread
	pinged      bool
	gone        bool // replies are no longer sent
}

// Answer implements primary.Replier.
func (c *caller) Answer(to primary.Call, reply *wire.Reply) {
	call{Request: to.Request, from: c, cost: to.Cost, arrived: to.Arrived}.answer(reply)
}

func (c *caller) queue(reply *wire.Reply, cost primary.Cost, surplus int64) {
	c.mu.Lock()
	switch {
	case reply == nil:
		c.pinged = true
	case c.gone:
		c.memory.Release(c.Who, cost.Account)
	default:
		c.replies = append(c.replies, reply)
		c.cost.Stream += cost.Stream
		c.cost.Account += cost.Account
		c.surplus += surplus
	}
	c.mu.Unlock()
	c.Wake.Notify()
}

// ping has the availability sent.
func (c *caller) ping() { c.queue(nil, primary.Cost{}, 0) }

// AnswerProvisionally implements primary.Replier.
func (c *caller) AnswerProvisionally(reply *wire.Reply) {
	c.mu.Lock()
	if !c.gone {
		c.provisional = append(c.provisional, reply)
	}
	c.mu.Unlock()
	c.Wake.Notify()
}

// depart gives back what the unsent replies cost. Requests that are still being
// worked on stay charged to the account until they end.
func (c *caller) depart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.memory.Release(c.Who, c.cost.Account)
	c.replies, c.cost, c.gone = nil, primary.Cost{}, true
}

// answered stops the timer of a caller that has gone idle, as nearly all are.
func (c *caller) answered(replies int) {
	if c.waiting.Add(-int64(replies)) > 0 {
		return
	}
	c.quiet.Stop()
	if c.waiting.Load() > 0 {
		c.quiet.Reset(keepAlive) // a request came in between
	}
}

// isUnheard reports whether a client has been silent while the server was listening.
func (c *caller) isUnheard(now int64) bool {
	since := c.listening.Load()
	return since != 0 && time.Duration(now-max(since, c.heard.Load())) >= unheardAfter
}

// Calls implements wire.MetaServer.
func (f *frontend) Calls(stream wire.Meta_CallsServer) error {
	ctx, hangUp := context.WithCancelCause(stream.Context())
	defer hangUp(nil)
	peer := transport.Peer(ctx)
	c := &caller{names: f.names, budget: semaphore.NewWeighted(streamBudget), memory: f.limits.memory, holders: &f.lockHolders, pinged: true}
	c.Client = primary.Client{Ctx: ctx, Peer: peer, Who: limits.Of(peer.Holder()), Number: f.streams.Add(1), Replies: c, Wake: wait.NewNotifier()}
	c.count = f.counterOf(c)
	c.quiet = time.NewTimer(keepAlive)
	defer c.quiet.Stop()
	if err := f.admitStream(c); err != nil {
		audit.Refusal(c.Peer.Holder(), func() string { return "connect" }, err)
		return transport.Error(err)
	}
	defer f.limits.streams.Release(c.Who, 1)
	defer c.depart()
	c.unread = unread{pool: f.limits.unread, who: c.Who}
	defer c.unread.end()
	f.subscribers.join(c)
	defer f.subscribers.leave(c)
	context.AfterFunc(ctx, func() { f.lockHolders.leave(c) })

	// Returning from this handler is what ends a Recv, so the server waits for it.
	f.tasks.Go(func() { hangUp(f.receive(c, stream)) })
	if err := f.send(c, stream); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (f *frontend) admitStream(c *caller) error {
	if c.Peer.Role.OnlyRedeems() {
		return wire.Errorf(wire.Unauthorized, "%s may only ask for short-lived certificates", c.Peer.Holder())
	}
	if !f.limits.streams.TryAcquire(c.Who, 1) {
		return wire.Errorf(wire.OverLimit, "%v has too many clients connected already", c.Who)
	}
	return nil
}

func (f *frontend) receive(c *caller, stream wire.Meta_CallsServer) error {
	defer c.LeaveLeases()
	defer f.driver.commits.leave(c)
	defer f.unpark(c)
	defer transport.OnFlow(c.Ctx, func() { f.noteFlow(c) })()
	var lead clockLead
	for {
		var weighed weighedRequests
		c.listening.Store(int64(f.now()))
		if err := stream.RecvMsg(&weighed); err != nil {
			return err
		}
		c.listening.Store(0)
		batch := &weighed.Requests
		if slices.ContainsFunc(batch.Requests, isChange) {
			c.savesUntil.Store(int64(f.now() + wire.AtWorkFor))
		}
		if !c.Peer.Role.Server() {
			f.readers.turnstile.pass(f.isSaving(c))
		}
		if asks := len(batch.Requests) > 0 || batch.Lease != nil; asks && !c.Peer.Role.Server() {
			if err := f.pauses.admit(c.Ctx, &lead, time.Duration(batch.Clock)); err != nil {
				return err
			}
		}
		c.heard.Store(int64(f.now()))
		f.retirement.hear(c.Peer, batch.OldestProtocol)
		c.NoteAwaited(batch.Echo, batch.Withdrawn)
		if len(c.parked) > 0 && !c.EchoIsOld(f.now()) {
			f.unpark(c)
		}
		if batch.AtWork {
			c.worksUntil.Store(int64(f.now() + wire.AtWorkFor))
		}
		for _, record := range batch.Awaited {
			f.driver.commits.await(c, record)
		}
		if p := f.driver.primary.Load(); p != nil && len(batch.Receipts) > 0 {
			p.TakeReceipts(&c.Client, batch.Receipts)
		}
		if batch.Lease != nil {
			if err := f.paceLease(c, batch.Lease); err != nil {
				return err
			}
			f.handleLease(c, batch.Lease)
		} else if len(batch.Requests) == 0 && len(batch.Awaited)+len(batch.Receipts) == 0 {
			c.ping()
		}
		if err := f.take(c, batch.Requests, weighed.weights); err != nil {
			return err
		}
	}
}

// noteFlow is for a path so narrow that one batch of changes takes longer to arrive than a recall lasts.
// The client is told that the server lives, too. Its own pings are behind the batch, so otherwise:
//  1. It hears nothing for some seconds, and gives the connection up.
//  2. On the next connection it sends all its changes again, in a batch as long.
func (f *frontend) noteFlow(c *caller) {
	const longBatch = wire.CacheLease / 8
	if now, p := f.now(), f.driver.primary.Load(); p != nil && now-time.Duration(c.heard.Load()) >= longBatch {
		c.heard.Store(int64(now))
		p.Arriving(&c.Client)
		c.ping()
	}
}

// paceLease makes a client wait if its account has lately given the table much to do.
func (f *frontend) paceLease(c *caller, req *wire.LeaseRequest) error {
	const (
		surrenderWork = 1 << 6  // it looks at every recall
		step          = 1 << 16 // which is within any burst
	)
	work := len(req.Released) + len(req.Unfinished) + len(req.Finished)
	for _, want := range req.Wanted {
		work += 1 + len(want.On.GetSubjects())
	}
	if req.Surrender {
		work += surrenderWork
	}
	for ; work > 0; work -= step {
		if f.limits.subjects.Allow(c.Who, min(work, step)) {
			continue
		}
		end := f.excuse(c)
		err := f.limits.subjects.Wait(c.Ctx, c.Who, min(work, step))
		if end(); err != nil {
			return err
		}
	}
	return nil
}

// excuse says that a stream goes unread until end is called. That is the server's doing, and
// must cost its client neither its session nor the work that it has to commit.
func (f *frontend) excuse(c *caller) (end func()) {
	if p := f.driver.primary.Load(); p != nil {
		return p.Excuse(&c.Client)
	}
	return func() {}
}

// take charges for each request, and starts it.
func (f *frontend) take(c *caller, requests []*wire.Request, weights []primary.Cost) error {
	arrived, reads := time.Now(), bundler{readers: f.readers, batch: len(requests)}
	defer reads.handOver()
	if p := f.driver.primary.Load(); p != nil && slices.ContainsFunc(requests, isChange) {
		p.Arriving(&c.Client)
	}
	for i, req := range requests {
		next, class := call{Request: req, from: c, arrived: arrived}, req.Class()
		base := int64(wire.ChangeCost)
		// A question about a lock waits in a goroutine, and tens of thousands of those keep the voter from running.
		if class == wire.Read || req.GetAskHolder() != nil {
			base = readCost
		}
		next.cost = primary.Cost{Stream: min(base+weights[i].Stream, streamBudget), Account: base + weights[i].Account}
		if !c.tryCharge(next.cost) {
			reads.handOver() // the room may have to come from them
			f.unpark(c)
			if err := f.charge(c, next.cost); err != nil {
				return err
			}
		}
		if c.waiting.Add(1) == 1 {
			c.quiet.Reset(keepAlive)
		}
		f.dispatch(next, class, &reads)
	}
	return nil
}

func isChange(req *wire.Request) bool { return req.Class() == wire.Change }

func (c *caller) tryCharge(cost primary.Cost) bool {
	if !c.budget.TryAcquire(cost.Stream) {
		return false
	}
	if !c.memory.TryAcquire(c.Who, cost.Account) {
		c.budget.Release(cost.Stream)
		return false
	}
	return true
}

// charge waits for room.
func (f *frontend) charge(c *caller, cost primary.Cost) error {
	defer f.excuse(c)()
	if err := c.budget.Acquire(c.Ctx, cost.Stream); err != nil {
		return err
	}
	return c.memory.Acquire(c.Ctx, c.Who, cost.Account)
}

func (f *frontend) dispatch(c call, class wire.Class, reads *bundler) {
	switch class {
	case wire.Read:
		reads.add(c)
	case wire.Change:
		if len(c.from.parked) > 0 || c.from.EchoIsOld(f.now()) {
			c.from.parked = append(c.from.parked, c)
		} else {
			f.change(c)
		}
	case wire.ForPrimary, wire.ForServer:
		f.startHandling(c)
	default:
		c.refuse(wire.Errorf(wire.Invalid, "the request has no operation that this server knows"))
	}
}

// unpark passes the parked changes to the sequencer, which has the last word on their echo.
func (f *frontend) unpark(c *caller) {
	for _, next := range c.parked {
		f.change(next)
	}
	c.parked = nil
}

func (f *frontend) change(c call) {
	if c.from.primary == nil {
		c.from.primary = f.driver.primary.Load()
	}
	if p := c.from.primary; p != nil {
		p.Change(c.forPrimary())
	} else {
		c.forPrimary().TurnAway(wire.WrongServer)
	}
}

// send writes replies as they become ready, and the availability when it changes.
func (f *frontend) send(c *caller, stream wire.Meta_CallsServer) error {
	told, toldLimit := f.driver.availability.Load(), admission.Limits{}
	var toldSuccessors *auth.Successors
	var toldSince int64
	inCrowd := !c.Peer.Role.Server() // a store that was kept waiting would count as down
	if inCrowd {
		f.readers.turnstile.streams.Add(1)
		defer f.readers.turnstile.streams.Add(-1)
	}
	for {
		if inCrowd {
			f.readers.turnstile.pass(f.isSaving(c))
		}
		c.mu.Lock()
		replies, provisional, cost, surplus, tell := c.replies, c.provisional, c.cost, c.surplus, c.pinged
		c.replies, c.provisional, c.cost, c.surplus, c.pinged = nil, nil, primary.Cost{}, 0, false
		questions := c.questions
		c.questions = unsentQuestions{}
		c.mu.Unlock()

		batch := &wire.Replies{Committed: c.committed.Swap(nil), Lease: f.leaseReply(c), EchoWanted: c.TakeEchoWanted()}
		batch.LockQuestion, batch.FilesOpened = questions.newest, slices.Sorted(maps.Keys(questions.files))
		batch.Stamp = int64(f.now()) // after that, so that it is late enough
		batch.LastSync, batch.KeepAliveStretch = int64(f.database.LastSync()), int64(f.keepAlives.stretch(time.Duration(batch.Stamp)))
		// A crowd is not told, as it would answer with pings.
		batch.Unheard = batch.KeepAliveStretch == 0 && f.driver.primary.Load() != nil && c.isUnheard(batch.Stamp)
		if now := f.driver.availability.Load(); tell || now.edition != told.edition || f.driver.inlineLimits() != toldLimit {
			told, batch.Availability = now, f.driver.describe(now, f.database)
			toldLimit = admission.Limits{Small: batch.Availability.InlineLimit, Middling: batch.Availability.MiddlingLimit, Burst: batch.Availability.InlineBurst}
		}
		if batch.Lease != nil {
			batch.Lease.Crowded = f.readers.turnstile.streams.Load() > crowdSize
		}
		batch.OldestProtocol = f.retirement.oldestForClients()
		if since := f.retirement.readsSince.Load(); since != toldSince {
			toldSince, batch.ReadsNotedSince = since, since
		}
		if now := f.successors(); now != toldSuccessors {
			toldSuccessors, batch.Successors = now, now.Certificates
		}
		err := sendSplit(stream, batch, provisional, replies)
		if err == nil {
			err = c.unread.sent(stream, batch, surplus)
		}
		c.memory.Release(c.Who, cost.Account)
		if err != nil {
			return err
		}
		c.budget.Release(cost.Stream)
		c.answered(len(replies))

		select {
		case <-c.Wake:
		case <-c.quiet.C:
			if c.waiting.Load() > 0 {
				now := f.now()
				f.keepAlives.book(now)
				c.ping()
				c.quiet.Reset(keepAlive + f.keepAlives.stretch(now))
			}
		case <-c.Ctx.Done():
			return context.Cause(c.Ctx)
		}
	}
}

func sendSplit(stream wire.Meta_CallsServer, batch *wire.Replies, provisional, replies []*wire.Reply) error {
	for batch.Availability != nil || batch.Successors != nil || batch.Lease != nil || batch.LockQuestion != 0 || batch.Committed != nil ||
		batch.EchoWanted || batch.ReadsNotedSince != 0 || len(provisional)+len(replies) > 0 {
		batch.Provisional, provisional = split(provisional)
		batch.Replies, replies = split(replies)
		if err := stream.Send(batch); err != nil {
			return err
		}
		batch = sequel(batch)
	}
	return nil
}

// sequel returns an empty batch that can follow another.
func sequel(batch *wire.Replies) *wire.Replies {
	return &wire.Replies{Stamp: batch.Stamp, LastSync: batch.LastSync, KeepAliveStretch: batch.KeepAliveStretch, Unheard: batch.Unheard}
}

func split(replies []*wire.Reply) (first, rest []*wire.Reply) {
	n := 0
	for size := 0; n < len(replies) && size < replyBatchBytes; n++ {
		size += replies[n].SizeVT()
	}
	return replies[:n], replies[n:]
}
