package metaclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	maxRequest = 15 << 20 // with room to spare under the transport's 16 MiB
	// batchBytes is small enough that on a slow path an echo is still fresh when its batch
	// arrives. A larger request travels alone.
	batchBytes = 128 << 10

	// surrenderTime is how long a stream is left open for the surrender of its lease to be read.
	surrenderTime = 50 * time.Millisecond

	minBackoff = 20 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// redialledAfter covers this back-off, the transport's, and a handshake. Until a read is that
	// old, a server that was back before it began may just not have been tried.
	redialledAfter = 3 * maxBackoff
)

// A line is what a Router knows of one metadata server. All but the first four
// fields are guarded by Router.mu.
type line struct {
	name   string
	near   bool
	server server
	// answered tells the transport that no ping or new stream is waiting for the server.
	answered atomic.Bool

	out      *outbox        // of the present stream; nil between streams
	standing *wire.Standing // nil until the present stream has brought one
	err      error          // why the server cannot be reached, until it speaks again
	heard    time.Time
	asked    time.Time // when the unanswered ping, or connecting, began
	declared time.Time // when this stream last said that the client is at work
	echoed   time.Time // when a ping last renewed the echo for the changes in flight
	provenAt time.Time // when a word from it ends its probation; zero if it is on none
	suspect  bool      // it has left a ping unanswered for too long

	calls     map[uint64]*Call // in flight
	changes   int              // how many of them are changes
	busySince time.Time        // when calls was last empty
	shunned   time.Time        // it refused a query: spare it until then
	refused   time.Time        // it refused a change, so this stream takes no more
}

// outbox holds what waits to be sent on one stream.
type outbox struct {
	requests    []*wire.Request
	awaited     []*wire.Position // records whose commits the server is to tell of
	receipts    []*wire.Receipt  // a store's, for the primary
	ping        bool
	atWork      bool
	surrender   *wire.LeaseRequest // of a lease that was granted on this stream
	surrendered bool               // ever
	echo        atomic.Int64       // read as late as can be, so not under Router.mu
	ready       wait.Notifier
	cancel      context.CancelFunc
}

func newLine(name string, near bool, s server) *line {
	return &line{name: name, near: near, server: s, calls: map[uint64]*Call{}}
}

// role is what the server can be relied on for.
func (l *line) role() wire.Standing_Role {
	if l.suspect {
		return wire.Standing_NONE
	}
	return l.standing.GetRole()
}

// takesChanges reports whether the server says that it does, and is in reach to stay.
func (l *line) takesChanges() bool {
	return !l.suspect && l.standing.GetWritable() && l.provenAt.IsZero()
}

func (l *line) live() bool { return l.standing != nil && !l.suspect }

// silent is not the opposite of live: a server that is being dialled is neither.
func (l *line) silent() bool { return l.suspect || l.err != nil }

func (l *line) send(c *Call, req *wire.Request, now time.Time) {
	if len(l.calls) == 0 {
		l.busySince = now
	}
	c.at, l.calls[c.id] = l, c
	if c.class == wire.Change {
		l.changes++
	}
	l.out.requests = append(l.out.requests, req)
	l.out.ready.Notify()
}

func (l *line) release(c *Call) {
	delete(l.calls, c.id)
	c.at = nil
	if c.class == wire.Change {
		l.changes--
	}
}

// probe pings the server, unless a ping is already out.
func (l *line) probe(now time.Time) {
	if l.standing != nil && l.asked.IsZero() {
		l.asked, l.out.ping = now, true
		l.answered.Store(false)
		l.out.ready.Notify()
	}
}

// maintain keeps a stream to the server open until ctx ends.
func (r *Router) maintain(ctx context.Context, l *line) {
	defer l.server.close()
	backoff, patience := minBackoff, idleDoubt
	for {
		began := time.Now()
		served := r.converse(ctx, l)
		if time.Since(began) > maxBackoff {
			backoff = minBackoff
		}
		if served {
			patience = idleDoubt
		}
		if r.content() {
			l.server.close() // gRPC would go on dialling by itself
			if !r.linger(ctx, rand.N(patience)) {
				return
			}
			patience = idleBackoff
		}
		// The jitter spreads out the thousands of clients that lost the server together.
		if !wait.Sleep(ctx, backoff/2+rand.N(backoff)) {
			return
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

// linger waits for as long as the client is content, up to a limit, so that a crowd is
// not all at a server's door at once. It reports false if ctx ended.
func (r *Router) linger(ctx context.Context, limit time.Duration) bool {
	for until := time.Now().Add(limit); time.Now().Before(until) && r.content(); {
		if !wait.Sleep(ctx, min(maxBackoff/2, time.Until(until))) {
			return false
		}
	}
	return true
}

// content reports whether the client is idle, and has a primary should that change,
// or may still expect to hear of one.
func (r *Router) content() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	return r.idle(now) && (r.writable.since.IsZero() || now.Sub(r.writable.noticed) < idleFailover)
}

func (r *Router) idle(now time.Time) bool {
	return now.Sub(r.worked) > workLasts && len(r.changes.pending) == 0
}

// work notes that a call has begun.
func (r *Router) work(c *Call) {
	if c.req.GetKeepAlive() == nil {
		r.worked = c.started
	}
}

// declare tells the server that the client is at work, before it would forget.
func (l *line) declare(now time.Time) {
	if l.standing != nil && now.Sub(l.declared) >= wire.AtWorkFor-workLasts {
		l.declared, l.out.ping, l.out.atWork = now, true, true
		l.out.ready.Notify()
	}
}

// renewEcho tells a primary that is slow over some changes that they are still awaited.
func (l *line) renewEcho(now time.Time) {
	if l.changes > 0 && now.Sub(later(l.echoed, l.busySince)) >= echoEvery {
		l.echoed, l.out.ping = now, true
		l.out.ready.Notify()
	}
}

// converse runs one stream until it breaks or the Router hangs up. It reports whether
// the server said anything on it.
func (r *Router) converse(ctx context.Context, l *line) (served bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	out := &outbox{ready: wait.NewNotifier(), cancel: cancel}
	r.mu.Lock()
	l.out = out
	r.mu.Unlock()

	s, err := l.server.open(ctx)
	if err == nil {
		r.workers.Go(func() { r.transmit(ctx, s, out) })
	}
	for err == nil {
		var batch *wire.Replies
		if batch, err = s.Recv(); err == nil {
			served = true
			r.receive(l, out, batch)
		}
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if l.out == out {
		if l.standing != nil {
			r.log.Info("lost a metadata server", "server", l.name, "error", err)
			r.probeAll(time.Now())
		}
		if errors.Is(err, transport.ErrIncompatible) && !errors.Is(l.err, transport.ErrIncompatible) {
			r.log.Error("cannot work with a metadata server", "error", err)
		}
		r.hangUp(l, err)
		r.reconsider(time.Now())
	}
	return served
}

// transmit sends whatever has gathered in the outbox. It never waits for more:
// batches form by themselves while the last one is being sent.
func (r *Router) transmit(ctx context.Context, s stream, out *outbox) {
	// A failed Send breaks the stream, and Recv reports why.
	send := func(batch *wire.Requests) bool {
		batch.Echo = out.echo.Load()
		return s.Send(batch) == nil
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-out.ready:
		}
		r.mu.Lock()
		requests, ping, atWork, leases := out.requests, out.ping, out.atWork, r.leaseRequests(out)
		awaited, receipts := out.awaited, out.receipts
		out.requests, out.awaited, out.receipts, out.ping, out.atWork = nil, nil, nil, false, false
		r.mu.Unlock()
		if len(awaited)+len(receipts) > 0 && !send(&wire.Requests{Awaited: awaited, Receipts: receipts}) {
			return
		}
		for _, lease := range leases {
			if !send(&wire.Requests{Lease: lease}) {
				return
			}
		}
		if ping && !send(&wire.Requests{AtWork: atWork}) {
			return
		}
		for len(requests) > 0 {
			n := batchLen(requests)
			if !send(&wire.Requests{Requests: requests[:n]}) {
				return
			}
			requests = requests[n:]
		}
	}
}

func batchLen(requests []*wire.Request) int {
	size := 0
	for i, req := range requests {
		if size += req.SizeVT(); size > batchBytes && i > 0 {
			return i
		}
	}
	return len(requests)
}

// receive takes in a batch from the stream that out belongs to.
func (r *Router) receive(l *line, out *outbox, batch *wire.Replies) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.out != out {
		return
	}
	if batch.Lease != nil {
		r.receiveLease(out, batch.Lease)
	}
	if batch.LockQuestion != 0 {
		r.question = lockQuestion{l.name, batch.LockQuestion}
		r.questioned.Notify()
	}
	was := l.role()
	news := l.suspect || batch.Standing != nil || len(r.changes.unsent) > 0
	switch {
	case l.silent() && r.writable.stranded(now):
		l.provenAt = now.Add(probation)
		r.rouse()
	case !l.provenAt.IsZero() && !now.Before(l.provenAt):
		l.provenAt, news = time.Time{}, true
	}
	l.heard, l.asked, l.suspect, l.err = now, time.Time{}, false, nil
	l.answered.Store(true)
	r.changes.lastSync = time.Duration(batch.LastSync)
	if batch.Standing != nil {
		l.standing = batch.Standing
		r.followPrimary()
	}
	if l.takesChanges() { // otherwise the wait for another primary has begun
		out.echo.Store(batch.Stamp)
	}
	for _, reply := range batch.Replies {
		c := l.calls[reply.Id]
		switch {
		case c == nil: // given up
		case c.class == wire.Change:
			news = r.changeAnswered(c, reply, now) || news
		default:
			news = r.queryAnswered(c, reply, now) || news
		}
	}
	if batch.Committed.Compare(r.committed) > 0 {
		r.committed = batch.Committed
	}
	r.noteProvisional(l, batch.Provisional)
	if l.role() < was {
		r.probeAll(now)
	}
	if news {
		r.reconsider(now)
	}
}

// hangUp ends the line's stream and takes back its calls. With a nil cause the
// server is not at fault, and is waited for while a new stream opens.
func (r *Router) hangUp(l *line, cause error) {
	switch g := r.grantor.Load(); {
	case l.out == nil:
	case cause == nil && !l.refused.IsZero() && (l.out.surrendered || g != nil && g.out == l.out):
		// A primary that refuses changes is probably handing over, and would wait out a lease
		// whose surrender it never read. It takes no more changes from this stream.
		l.out.requests = nil
		time.AfterFunc(surrenderTime, l.out.cancel)
	default:
		l.out.cancel()
	}
	for _, c := range l.calls {
		r.takeBack(c)
	}
	l.out, l.standing, l.refused, l.declared, l.err = nil, nil, time.Time{}, time.Time{}, cause
	l.answered.Store(false)
	r.committed = nil // servers that return on old disks use the same record numbers again
	r.followPrimary()
	if cause != nil {
		l.asked = time.Time{}
	} else if l.asked.IsZero() {
		l.asked = time.Now()
		r.rouse()
	}
}

// takeBack queues an unanswered call to be sent again.
func (r *Router) takeBack(c *Call) {
	c.at.release(c)
	if c.class == wire.Change {
		c.doubt = true
		r.changes.unsent = append(r.changes.unsent, c)
	} else {
		r.queries.unsent = append(r.queries.unsent, c)
	}
}

// probeAll finds out which servers remain, since faults seldom come alone. An idle
// client takes its time: all have seen the same fault, and the servers are dealing with it.
func (r *Router) probeAll(now time.Time) {
	defer r.rouse()
	if !r.idle(now) {
		for _, l := range r.lines {
			l.probe(now)
		}
	} else if r.doubted = now; r.doubtDue.IsZero() {
		r.doubtDue = now.Add(idleDoubt + rand.N(idleDoubt))
	}
}

// resolveDoubt pings the servers that have not spoken since probeAll put that off.
func (r *Router) resolveDoubt(now time.Time) {
	if r.doubtDue.IsZero() || now.Before(r.doubtDue) && r.idle(now) {
		return
	}
	r.doubtDue = time.Time{}
	for _, l := range r.lines {
		if l.heard.Before(r.doubted) {
			l.probe(now)
		}
	}
}

// rejection returns the servers' refusal of the credential or of this build, if no
// server is left that might accept it.
func (r *Router) rejection() (err error) {
	for _, l := range r.lines {
		if !l.silent() {
			return nil
		}
		if errors.Is(l.err, wire.Unauthorized) || errors.Is(l.err, transport.ErrIncompatible) {
			err = l.err
		}
	}
	return err
}
