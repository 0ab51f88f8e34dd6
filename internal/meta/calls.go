package meta

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/base/wait"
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
	// keepAlive is how often a client that is kept waiting hears from the server.
	keepAlive = 200 * time.Millisecond
	// echoMargin is how much of its echo a change needs left, to reach the sequencer.
	echoMargin = time.Second
)

// A call is a request that has yet to be answered.
type call struct {
	*wire.Request
	from    *caller
	cost    int64
	arrived time.Time

	awaitedReceipts time.Duration
}

// person returns whom the call counts against.
func (c call) person() limits.Person { return c.from.who.For(c.Caller.GetUid()) }

func (c call) answer(reply *wire.Reply) {
	reply.Id = c.Id
	c.countAndAudit(reply.Failure)
	if reply.Failure == nil && (c.GetSetLock() != nil || c.GetKeepAlive() != nil) {
		c.from.holders.heard(c.Session, c.from)
	}
	c.from.queue(reply, c.cost)
}

func (c call) refuse(err error) { c.answer(&wire.Reply{Failure: wire.FailureOf(err)}) }

// A caller is one client's stream.
type caller struct {
	ctx     context.Context
	peer    auth.Identity
	budget  *semaphore.Weighted
	who     limits.Person
	memory  *limits.Pool  // the server's, which the budget's costs also come from
	session atomic.Uint64 // the last that it has shown to be its own
	waiting atomic.Int64  // requests without a reply
	quiet   *time.Timer   // runs only while some are waiting
	// office is the only one in which this stream's changes are numbered. After
	// one has been turned away, none that was sent later may overtake it.
	office     *office
	turnedAway atomic.Bool
	worksUntil atomic.Int64 // by holder.Now
	echo       atomic.Int64 // likewise
	toldStatus atomic.Int64 // likewise

	// parked are the changes that came with an old echo, and wait for a fresh one. On a slow
	// link they would be as late if they were sent again. Only receive uses it.
	parked []call
	// prefetchFrom is when its changes may next be prefetched, by holder.Now. Only receive uses it.
	prefetchFrom time.Duration

	number      uint64                      // tells it from the server's other streams
	leaseholder atomic.Pointer[leaseholder] // nil unless it caches; only receive changes it

	holders      *lockHolders
	lockSession  uint64        // guarded by their lock
	lockQuestion atomic.Uint64 // to be sent

	committed atomic.Pointer[wire.Position] // to be sent

	wake        wait.Notifier
	mu          sync.Mutex
	replies     []*wire.Reply
	provisional []*wire.Reply // bounded by the requests that are unanswered
	cost        int64         // of their requests
	pinged      bool
	gone        bool // replies are no longer sent
}

func (c *caller) queue(reply *wire.Reply, cost int64) {
	c.mu.Lock()
	switch {
	case reply == nil:
		c.pinged = true
	case c.gone:
		c.memory.Release(c.who, cost)
	default:
		c.replies, c.cost = append(c.replies, reply), c.cost+cost
	}
	c.mu.Unlock()
	c.wake.Notify()
}

func (c *caller) queueProvisional(reply *wire.Reply) {
	c.mu.Lock()
	if !c.gone {
		c.provisional = append(c.provisional, reply)
	}
	c.mu.Unlock()
	c.wake.Notify()
}

// depart gives back what the unsent replies cost. Requests that are still being
// worked on stay charged to the account until they end.
func (c *caller) depart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.memory.Release(c.who, c.cost)
	c.replies, c.cost, c.gone = nil, 0, true
}

// mayHaveGivenUp reports whether the client could by now have told its callers that their
// changes failed. Run later, they would undo what others have saved in that belief.
func (c *caller) mayHaveGivenUp(now time.Duration) bool {
	echo := time.Duration(c.echo.Load())
	return c.ctx.Err() != nil || echo != 0 && now-echo >= wire.EchoLasts
}

// answered stops the timer of a caller that has gone idle, as nearly all are.
func (c *caller) answered(replies int) {
	if c.waiting.Add(-int64(replies)) > 0 {
		return
	}
	if c.quiet.Stop(); c.waiting.Load() > 0 {
		c.quiet.Reset(keepAlive) // a request came in between
	}
}

// Calls implements wire.MetaServer.
func (s *server) Calls(stream wire.Meta_CallsServer) error {
	ctx, hangUp := context.WithCancelCause(stream.Context())
	defer hangUp(nil)
	c := &caller{ctx: ctx, peer: transport.Peer(ctx), budget: semaphore.NewWeighted(streamBudget), wake: wait.NewNotifier(), pinged: true}
	c.quiet = time.NewTimer(keepAlive)
	defer c.quiet.Stop()
	c.who, c.memory = limits.Of(c.peer.Holder()), s.limits.memory
	if err := s.admitStream(c); err != nil {
		audit.Refusal(c.peer.Holder(), func() string { return "connect" }, err)
		return transport.Error(err)
	}
	defer s.limits.streams.Release(c.who, 1)
	defer c.depart()
	s.subscribers.join(c)
	defer s.subscribers.leave(c)
	c.number = s.streams.Add(1)
	c.holders = &s.lockHolders
	context.AfterFunc(ctx, func() { s.lockHolders.leave(c) })

	// Returning from this handler is what ends a Recv, so the server waits for it.
	s.tasks.Go(func() { hangUp(s.receive(c, stream)) })
	if err := s.send(c, stream); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (s *server) admitStream(c *caller) error {
	if c.peer.Role.OnlyRedeems() {
		return wire.Errorf(wire.Unauthorized, "%s may only ask for short-lived certificates", c.peer.Holder())
	}
	if !s.limits.streams.TryAcquire(c.who, 1) {
		return wire.Errorf(wire.OverLimit, "%v has too many clients connected already", c.who)
	}
	return nil
}

func (s *server) receive(c *caller, stream wire.Meta_CallsServer) error {
	defer func() { c.leaveLeases(s.holder.Now()) }()
	defer s.commits.leave(c)
	defer s.unpark(c)
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if c.echo.Store(batch.Echo); len(c.parked) > 0 && !s.echoIsOld(c) {
			s.unpark(c)
		}
		if batch.AtWork {
			c.worksUntil.Store(int64(s.holder.Now() + wire.AtWorkFor))
		}
		for _, record := range batch.Awaited {
			s.commits.await(c, record)
		}
		if len(batch.Receipts) > 0 {
			s.takeReceipts(c, batch.Receipts)
		}
		if batch.Lease != nil {
			if err := s.paceLease(c, batch.Lease); err != nil {
				return err
			}
			s.handleLease(c, batch.Lease)
		} else if len(batch.Requests) == 0 && len(batch.Awaited)+len(batch.Receipts) == 0 {
			c.queue(nil, 0)
		}
		if err := s.take(c, batch.Requests); err != nil {
			return err
		}
	}
}

// take charges for each request, and starts it.
func (s *server) take(c *caller, requests []*wire.Request) error {
	arrived, reads := time.Now(), bundler{server: s, batch: len(requests)}
	defer reads.handOver()
	for _, req := range requests {
		next, class := call{Request: req, from: c, cost: readCost, arrived: arrived}, req.Class()
		if class != wire.Read {
			next.cost = wire.ChangeCost
		}
		next.cost = min(next.cost+int64(req.SizeVT()), streamBudget)
		if !c.tryCharge(next.cost) {
			reads.handOver() // the room may have to come from them
			s.unpark(c)
			if err := s.charge(c, next.cost); err != nil {
				return err
			}
		}
		if c.waiting.Add(1) == 1 {
			c.quiet.Reset(keepAlive)
		}
		s.dispatch(next, class, &reads)
	}
	return nil
}

func (c *caller) tryCharge(cost int64) bool {
	if !c.budget.TryAcquire(cost) {
		return false
	}
	if !c.memory.TryAcquire(c.who, cost) {
		c.budget.Release(cost)
		return false
	}
	return true
}

// charge waits for room. Meanwhile the stream's KeepAlives go unread, which is the
// server's doing and must not end the session.
func (s *server) charge(c *caller, cost int64) error {
	if o := s.office.Load(); o != nil {
		defer o.Excuse(c.session.Load())()
	}
	if err := c.budget.Acquire(c.ctx, cost); err != nil {
		return err
	}
	return c.memory.Acquire(c.ctx, c.who, cost)
}

func (s *server) dispatch(c call, class wire.Class, reads *bundler) {
	switch class {
	case wire.Read:
		reads.add(c)
	case wire.Change:
		if len(c.from.parked) > 0 || s.echoIsOld(c.from) {
			c.from.parked = append(c.from.parked, c)
		} else {
			s.change(c)
		}
	case wire.ForPrimary, wire.ForServer:
		s.startHandling(c)
	default:
		c.refuse(wire.Errorf(wire.Invalid, "the request has no operation that this server knows"))
	}
}

func (s *server) echoIsOld(c *caller) bool { return c.mayHaveGivenUp(s.holder.Now() + echoMargin) }

// unpark passes the parked changes to the sequencer, which has the last word on their echo.
func (s *server) unpark(c *caller) {
	for _, next := range c.parked {
		s.change(next)
	}
	c.parked = nil
}

func (s *server) change(c call) {
	if c.from.office == nil {
		c.from.office = s.office.Load()
	}
	switch o := c.from.office; {
	case o == nil:
		c.turnAway()
	case takesRange(c.Request) && !s.limits.ranges.Allow(c.from.who, 1):
		// No later change depends on this one, so it waits apart from them.
		s.tasks.Go(func() {
			if s.limits.ranges.Wait(c.from.ctx, c.from.who, 1) != nil {
				c.turnAway()
				return
			}
			o.change(c, maxRepairs)
		})
	default:
		if wire.HearsRecalls(c.Request) && o.ctx.Err() == nil {
			c.from.joinLeases(s.holder.Now(), o.leases)
		}
		o.prefetch(c)
		if u := awaitedUpload(c.Request); u != nil {
			o.changeWithReceipts(c, u)
		} else {
			o.change(c, maxRepairs)
		}
	}
}

func (c call) turnAway() {
	c.from.turnedAway.Store(true)
	c.refuse(wire.WrongServer)
}

func takesRange(req *wire.Request) bool {
	return req.GetOpenSession() != nil || req.GetTakeInodes() != nil
}

// send writes replies as they become ready, and the standing when it changes.
func (s *server) send(c *caller, stream wire.Meta_CallsServer) error {
	told, toldLimit := s.standing.Load(), uint32(0)
	for {
		c.mu.Lock()
		replies, provisional, cost, tell := c.replies, c.provisional, c.cost, c.pinged
		c.replies, c.provisional, c.cost, c.pinged = nil, nil, 0, false
		c.mu.Unlock()

		batch := &wire.Replies{Committed: c.committed.Swap(nil), Lease: c.leaseReply(), LockQuestion: c.lockQuestion.Swap(0), Stamp: int64(s.holder.Now())}
		batch.LastSync = int64(s.database.LastSync())
		if now := s.standing.Load(); tell || now.edition != told.edition || s.inlineLimit() != toldLimit {
			told, batch.Standing = now, s.describe(now)
			toldLimit = batch.Standing.InlineLimit
		}
		err := sendSplit(stream, batch, provisional, replies)
		if c.memory.Release(c.who, cost); err != nil {
			return err
		}
		c.budget.Release(cost)
		c.answered(len(replies))

		select {
		case <-c.wake:
		case <-c.quiet.C:
			if c.waiting.Load() > 0 {
				c.queue(nil, 0)
				c.quiet.Reset(keepAlive)
			}
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
	}
}

func sendSplit(stream wire.Meta_CallsServer, batch *wire.Replies, provisional, replies []*wire.Reply) error {
	for batch.Standing != nil || batch.Lease != nil || batch.LockQuestion != 0 || batch.Committed != nil || len(provisional)+len(replies) > 0 {
		batch.Provisional, provisional = split(provisional)
		batch.Replies, replies = split(replies)
		if err := stream.Send(batch); err != nil {
			return err
		}
		batch = &wire.Replies{Stamp: batch.Stamp, LastSync: batch.LastSync}
	}
	return nil
}

func split(replies []*wire.Reply) (first, rest []*wire.Reply) {
	n := 0
	for size := 0; n < len(replies) && size < replyBatchBytes; n++ {
		size += replies[n].SizeVT()
	}
	return replies[:n], replies[n:]
}

func (s *server) describe(st *standing) *wire.Standing {
	epoch, seq := s.database.Last()
	described := &wire.Standing{
		Role: st.Role, Epoch: st.Epoch, Primary: s.holder.Names()[st.Primary], Sites: uint32(st.Sites),
		Writable: st.Writable, LeftOut: st.LeftOut, Position: &wire.Position{Epoch: epoch, Seq: seq},
		InlineLimit: s.inlineLimit(), Full: st.Full,
		Lagging: st.Lagging, Checkpoint: s.database.OldestCheckpoint(),
	}
	if st.Role > wire.Standing_STALE && !st.Current(s.holder.Now()) {
		described.Role, described.Writable = wire.Standing_STALE, false
	}
	return described
}
