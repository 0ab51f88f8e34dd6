package metaclient

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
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

	// headStart lets word of answered work leave ahead of that work. In one TLS record with the work, on a narrow
	// path, the word would be unreadable for longer than a new primary waits to hear of it.
	headStart = 10 * time.Millisecond

	// surrenderTime is how long a stream is left open for the surrender of its lease to be read.
	surrenderTime = 50 * time.Millisecond

	minBackoff = 20 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// redialledAfter covers this back-off, the transport's, and a handshake. Until a read is that
	// old, a server that was back before it began may just not have been tried.
	redialledAfter = 3 * maxBackoff
)

// A streamer keeps one server's stream. Only it acts on that server's replies.
type streamer struct {
	d *dispatcher
	l *conn
}

// maintain keeps a stream to the server open until ctx ends.
func (r streamer) maintain(ctx context.Context) {
	backoff, patience := minBackoff, idleDelay
	for {
		began := time.Now()
		served := r.runStream(ctx)
		if time.Since(began) > maxBackoff {
			backoff = minBackoff
		}
		if served {
			patience = idleDelay
		}
		if r.canWait() {
			r.l.server.close() // gRPC would go on dialling by itself
			if !r.delayRedial(ctx, rand.N(patience)) {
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

// delayRedial waits for as long as the client can wait, up to a limit, so that a crowd of
// clients does not dial a server all at once. It reports false if ctx ended.
func (r streamer) delayRedial(ctx context.Context, limit time.Duration) bool {
	for until := time.Now().Add(limit); time.Now().Before(until) && r.canWait(); {
		if !wait.Sleep(ctx, min(maxBackoff/2, time.Until(until))) {
			return false
		}
	}
	return true
}

// canWait reports whether the client is idle, and has a primary should that change,
// or may still expect to hear of one.
func (r streamer) canWait() bool {
	r.d.mu.Lock()
	defer r.d.mu.Unlock()
	now := time.Now()
	return r.d.idle(now) && r.l.detour == nil && (r.d.servers.writable.since.IsZero() || now.Sub(r.d.servers.writable.noticed) < idleFailover)
}

// runStream runs one stream until it breaks or the dispatcher closes it. It reports whether
// the server said anything on it.
func (r streamer) runStream(ctx context.Context) (served bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	out := &outbox{ready: wait.NewNotifier(), cancel: cancel}
	r.d.mu.Lock()
	r.l.out = out
	way := cmp.Or[server](r.l.detour, r.l.server)
	r.d.mu.Unlock()

	s, err := way.open(ctx)
	out.opened = time.Now()
	if err == nil {
		r.d.workers.Go(func() { r.transmit(ctx, s, out) })
	}
	for err == nil {
		var batch *wire.Replies
		if batch, err = s.Recv(); err == nil {
			served = true
			r.receive(out, batch)
		}
	}

	r.d.mu.Lock()
	defer r.d.mu.Unlock()
	if r.l.out == out {
		if r.l.availability != nil {
			r.d.log.Info("lost a metadata server", "server", r.l.name, "error", err)
			r.d.probeAll(time.Now())
		}
		if errors.Is(err, transport.ErrIncompatible) && !errors.Is(r.l.err, transport.ErrIncompatible) {
			r.d.log.Error("cannot work with a metadata server", "error", err)
		}
		r.l.detour = nil
		r.d.closeStream(r.l, err)
		r.d.reconsider(time.Now())
	}
	return served
}

// transmit sends whatever has gathered in the outbox. It never waits for more:
// batches form by themselves while the last one is being sent.
func (r streamer) transmit(ctx context.Context, s stream, out *outbox) {
	// A failed Send breaks the stream, and Recv reports why.
	send := func(batch *wire.Requests) bool {
		batch.Echo = out.echo.Load()
		batch.Withdrawn = out.withdrawn.ids() // after the echo, which must not be the newer
		return s.Send(batch) == nil
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-out.ready:
		}
		r.d.mu.Lock()
		requests, ping, atWork, leases := out.requests, out.ping, out.atWork, r.d.leases.requests(out)
		awaited, receipts := out.awaited, out.receipts
		out.requests, out.awaited, out.receipts, out.ping, out.atWork = nil, nil, nil, false, false
		r.d.mu.Unlock()
		if len(awaited)+len(receipts) > 0 && !send(&wire.Requests{Awaited: awaited, Receipts: receipts}) {
			return
		}
		for _, lease := range leases {
			if !send(&wire.Requests{Lease: lease}) {
				return
			}
			if len(lease.Unfinished) > 0 {
				wait.Sleep(ctx, headStart)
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
		size += req.SizeVT()
		if size > batchBytes && i > 0 {
			return i
		}
	}
	return len(requests)
}

// receive takes in a batch from the stream that out belongs to.
func (r streamer) receive(out *outbox, batch *wire.Replies) {
	now := time.Now()
	defer r.d.lockForMany()()
	if r.l.out != out {
		return
	}
	if batch.ReadsNotedSince != 0 {
		r.d.leases.reads.LearnSince(batch.ReadsNotedSince)
	}
	if batch.Lease != nil {
		r.d.leases.receive(out, batch.Lease)
	}
	if batch.LockQuestion != 0 {
		r.d.onLockQuestion(lockQuestion{r.l.name, batch.LockQuestion, batch.FilesOpened})
	}
	if r.l.availability == nil {
		r.l.roundTrip = now.Sub(out.opened)
	}
	was := r.l.role()
	news := r.l.state == suspect || batch.Availability != nil || len(r.d.changes.unsent) > 0
	switch {
	case r.l.silent() && r.d.servers.writable.prolonged(now):
		r.l.probationEnds = now.Add(probation)
		r.d.wakeWatcher()
	case !r.l.probationEnds.IsZero() && !now.Before(r.l.probationEnds):
		r.l.probationEnds, news = time.Time{}, true
	}
	// In a one-way cut, a primary's keep-alives, late answers and new availabilities would each put the detour off.
	deaf := batch.Unheard && (len(r.l.calls) > 0 || !r.l.asked.IsZero())
	if r.l.availability == nil || !deaf && !unprompted(batch) {
		r.l.hear(batch.Availability, now)
	} else if batch.Availability != nil {
		r.l.availability = batch.Availability
	}
	if out.told == nil {
		out.told = toldLinks{}
	}
	r.l.stretch = time.Duration(batch.KeepAliveStretch)
	r.d.changes.lastSync = time.Duration(batch.LastSync)
	if batch.Availability != nil {
		r.d.leases.follow(r.d.servers.grantor())
	}
	if r.l.takesChanges() { // otherwise the wait for another primary has begun
		out.echo.Store(batch.Stamp)
		if batch.EchoWanted {
			out.ping = true
			out.ready.Notify()
		}
	}
	for _, reply := range batch.Replies {
		c := r.answeredCall(reply)
		switch {
		case reply.Id == watchBit|out.watched:
			out.watching = reply.Failure == nil
		case c == nil: // given up
		case c.class == wire.Change:
			r.changeAnswered(c, reply, now)
			news = news || !r.l.refused.IsZero()
		default:
			r.l.roundTrip = min(r.l.roundTrip, now.Sub(c.started))
			requeued := r.queryAnswered(c, reply, now)
			news = news || requeued
		}
	}
	if batch.Committed.Compare(r.d.changes.committed) > 0 {
		r.d.changes.committed = batch.Committed
	}
	r.noteProvisional(batch.Provisional)
	if r.l.role() < was {
		r.d.probeAll(now)
	}
	if news {
		r.d.reconsider(now)
	}
}

// unprompted reports whether a batch has only news, such as a commit or a recall, and so is no sign that
// its server hears the client. If it counted as one:
//  1. The path to a follower is cut one way, so the client suspects the follower and takes its reads back.
//  2. The client saves through the primary, and the follower tells of that commit.
//  3. The follower counts as live, and is sent the next read, which waits another second.
func unprompted(batch *wire.Replies) bool {
	answers := len(batch.Replies) + len(batch.Provisional) + len(batch.Lease.GetVerdicts())
	return answers == 0 && batch.Availability == nil && batch.Lease.GetRenewal() == 0
}

// closeStream ends the connection's stream and takes back its calls. With a nil cause the
// server is not at fault, and is waited for while a new stream opens.
func (d *dispatcher) closeStream(l *conn, cause error) {
	switch {
	case l.out == nil:
	case cause == nil && !l.refused.IsZero() && (l.out.surrendered || d.leases.grantedOn(l.out)):
		// A primary that refuses changes is probably handing over, and would wait out a lease
		// whose surrender it never read. It takes no more changes from this stream.
		l.out.requests = nil
		time.AfterFunc(surrenderTime, l.out.cancel)
	default:
		l.out.cancel()
	}
	for _, c := range l.calls {
		d.takeBack(c)
	}
	d.changes.committed = nil // servers that return on old disks use the same record numbers again
	l.dropStream(cause)
	d.leases.follow(d.servers.grantor())
	if cause == nil && l.asked.IsZero() {
		l.asked = time.Now()
		d.wakeWatcher()
	}
}

// takeBack queues an unanswered call to be sent again.
func (d *dispatcher) takeBack(c *Call) {
	c.at.release(c)
	if c.class == wire.Change {
		c.inDoubt = true
		d.changes.unsent = append(d.changes.unsent, c)
	} else {
		d.queries.unsent = append(d.queries.unsent, c)
	}
}
