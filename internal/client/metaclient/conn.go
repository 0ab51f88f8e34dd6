package metaclient

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// connState is whether a server can be reached:
//
//	             ┌──── the stream is replaced ────┐
//	             ▼                                │
//	start ─▶ connecting ── its availability comes ─▶ live ◀── it speaks ──┐
//	             │                                │                   │
//	             └────────── a ping or a dial goes unanswered ──▶ suspect
//
// From any of these, a stream that fails leads to down, which lasts until the server speaks again.
type connState int

const (
	connecting connState = iota
	live
	suspect
	down
)

// A conn is what a client knows of one metadata server, and the stream that it has to it.
// All but the first six fields are guarded by dispatcher.mu.
type conn struct {
	name   string
	near   bool // it is at the site that the client prefers
	server server
	paths  paths // nil if the client takes no detours
	pulse  pulse
	// answered tells the transport that no ping or new stream is waiting for the server.
	answered atomic.Bool

	state        connState
	err          error              // why it is down
	out          *outbox            // of the present stream; nil between streams
	availability *wire.Availability // nil until the present stream has brought one

	detour    path // that new streams take in place of server, or nil
	hasFinder bool // a pathFinder is running

	heard         time.Time // when it last spoke
	trusted       time.Time // when it was last taken to be live, which an idle client does on an old word
	asked         time.Time // when the unanswered ping, or connecting, began
	announced     time.Time // what asked was when a detour was last announced
	declared      time.Time // when this stream last said that the client is at work
	echoed        time.Time // when a ping last put off the deadline of the changes in flight
	probationEnds time.Time // from when a word from it ends its probation; zero if it is on none

	roundTrip time.Duration // the least that an answer has taken on the present stream
	stretch   time.Duration // of its keep-alives, when it last spoke

	calls        map[uint64]*Call // in flight
	late         map[uint64]*Call // queries that were taken back for its silence, and that it has yet to answer
	changes      int              // how many of them are changes
	busySince    time.Time        // when calls was last empty
	backOffUntil time.Time        // it refused a query, and is sent no other until then
	refused      time.Time        // when it refused a change, after which this stream takes no more
}

// outbox holds what waits to be sent on one stream.
type outbox struct {
	requests    []*wire.Request
	awaited     []*wire.Position // records whose commits the server is to tell of
	receipts    []*wire.Receipt  // a store's, for the primary
	opened      time.Time        // when the server was asked for the stream
	watched     uint64           // the session whose commits the server has been asked to tell of
	watching    bool             // it has agreed, so they need not be awaited one by one
	ping        bool
	atWork      bool
	surrender   *wire.LeaseRequest // of a lease that was granted on this stream
	told        toldLinks          // nil until the server has answered
	surrendered bool               // ever
	// echo is the primary's latest timestamp, which each batch sends back as in TCP. It sets the
	// deadline of the stream's changes. It is read as late as can be, so not under dispatcher.mu.
	echo      atomic.Int64
	withdrawn withdrawals // the changes that the echo does not speak for
	ready     wait.Notifier
	cancel    context.CancelFunc
}

func newConn(name string, near bool, s server) *conn {
	return &conn{name: name, near: near, server: s, pulse: new(transport.Pulse), calls: map[uint64]*Call{}, late: map[uint64]*Call{}}
}

// role is what the server can be relied on for.
func (l *conn) role() wire.Availability_Role {
	if !l.live() {
		return wire.Availability_NONE
	}
	return l.availability.GetRole()
}

// takesChanges reports whether the server says that it does, and is in reach to stay.
func (l *conn) takesChanges() bool {
	return l.live() && l.availability.GetWritable() && l.probationEnds.IsZero()
}

// remoteFrom is a round trip that no server at the client's own site needs.
const remoteFrom = 2 * time.Millisecond

// isRemote reports whether the server is at another place, whichever site the client prefers.
func (l *conn) isRemote() bool { return l.roundTrip >= remoteFrom }

// watch asks the server, once, to tell of a session's commits. No call waits for the answer, whose id has the session's number.
func (l *conn) watch(session, secret uint64) {
	if session > l.out.watched {
		l.out.watched, l.out.watching = session, false
		op := &wire.Request_WatchCommits{WatchCommits: new(wire.WatchCommits)}
		l.out.requests = append(l.out.requests, &wire.Request{Id: watchBit | session, Session: session, Secret: secret, Op: op})
		l.out.ready.Notify()
	}
}

func (l *conn) live() bool { return l.state == live }

// silent is not the opposite of live: a server that is being dialled is neither.
func (l *conn) silent() bool { return l.state == suspect || l.state == down }

// suspectDue returns when a server that has been asked will have been silent for too long. Its answer
// may be behind a long message, so the time runs from the last part of that. A server that has said that it is
// crowded gets longer, since its reads would be repeated at another that is just as busy.
func (l *conn) suspectDue() time.Time {
	return later(l.asked, l.pulse.Flowed()).Add(suspectAfter + 2*l.stretch)
}

// saidCrowded returns when the server, having at least the given standing, last said that it was crowded.
func (l *conn) saidCrowded(least transport.Standing) time.Time {
	standing := transport.Running
	if l.availability.GetWritable() {
		standing = transport.Writable
	} else if l.availability.GetRole() >= wire.Availability_FOLLOWER {
		standing = transport.Current
	}
	if l.stretch > 0 && l.availability != nil && standing >= least {
		return later(l.heard, l.pulse.Crowded(least))
	}
	return l.pulse.Crowded(least)
}

func (l *conn) lastSignOfLife() time.Time {
	return later(l.heard, later(l.pulse.Flowed(), l.pulse.Crowded(transport.Running)))
}

// reach returns the connection if a call can be sent on it, and neither it nor an error if the call should wait.
func (l *conn) reach() (*conn, error) {
	switch l.state {
	case live:
		return l, nil
	case down:
		return nil, l.err
	case suspect:
		return nil, wire.Errorf(wire.Unreachable, "%s does not answer", l.name)
	}
	return nil, nil
}

// hear notes that the server has spoken, and what it said of its availability, if anything.
func (l *conn) hear(availability *wire.Availability, now time.Time) {
	l.state, l.err, l.heard, l.asked = connecting, nil, now, time.Time{}
	l.availability = cmp.Or(availability, l.availability)
	if l.availability != nil {
		l.state = live
	}
	l.answered.Store(true)
}

// dropStream forgets the present stream. With a nil cause the server is not at fault.
func (l *conn) dropStream(cause error) {
	l.out, l.availability, l.refused, l.declared, l.err = nil, nil, time.Time{}, time.Time{}, cause
	l.answered.Store(false)
	clear(l.late)
	switch {
	case cause != nil:
		l.state, l.asked = down, time.Time{}
	case l.state != suspect:
		l.state = connecting
	}
}

func (l *conn) send(c *Call, req *wire.Request, now time.Time) {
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

func (l *conn) release(c *Call) {
	delete(l.calls, c.id)
	c.at = nil
	if c.class == wire.Change {
		l.changes--
	}
	if c.withdrawn {
		l.out.withdrawn.remove(c.id)
	}
}

// probe pings the server, unless a ping is already out.
func (l *conn) probe(now time.Time) {
	if l.availability != nil && l.asked.IsZero() {
		l.asked, l.out.ping = now, true
		l.answered.Store(false)
		l.out.ready.Notify()
	}
}

// declareAtWork tells the server that the client is at work, before it would forget.
func (l *conn) declareAtWork(now time.Time) {
	if l.availability != nil && now.Sub(l.declared) >= wire.AtWorkFor-workLasts {
		l.declared, l.out.ping, l.out.atWork = now, true, true
		l.out.ready.Notify()
	}
}

// renewEcho tells a primary that is slow over some changes that they are still awaited.
func (l *conn) renewEcho(now time.Time) {
	if l.changes > 0 && now.Sub(later(l.echoed, l.busySince)) >= echoEvery {
		l.echoed, l.out.ping = now, true
		l.out.ready.Notify()
	}
}

// pingDue returns when a server that has calls to answer will have been silent for too long.
// A crowded one that has spoken during the wait has said that it will be slow to speak again.
func (l *conn) pingDue() time.Time {
	if l.heard.After(l.busySince) {
		return l.heard.Add(pingAfter + 2*l.stretch)
	}
	return l.busySince.Add(pingAfter)
}

func (l *conn) idlePingDue() time.Time { return wait.Floor(l.heard.Add(idlePing)) }
