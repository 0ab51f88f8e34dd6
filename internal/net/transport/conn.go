package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/gate"
)

const (
	screenEvery = time.Second

	watchTick    = 500 * time.Millisecond
	probeTicks   = 2
	giveUpTicks  = 10
	crowdedTicks = int(crowdedTimeout / watchTick)
	// restTicks is about how long a connection that nobody waits on may be silent.
	restTicks = 40
)

// conn is an authenticated connection.
type conn struct {
	*tls.Conn
	host    *Host
	socket  *socket
	gate    *gate.Latch // nil unless the connection speaks the protocol that is to be retired
	alerted func()      // if not nil, hears when the peer's TLS gives up on us
	expiry  *time.Timer
	open    context.Context
	shut    context.CancelFunc
	probing sync.Mutex // held for as long as a probe is out
}

func newConn(secure *tls.Conn, s *socket, lifetime time.Duration) *conn {
	c := &conn{Conn: secure, host: ThisHost(), socket: s, expiry: time.AfterFunc(lifetime, func() { s.Close() })}
	c.open, c.shut = context.WithCancel(context.Background())
	return c
}

var errRetired = errors.New("the connection's protocol has been retired")

// isRetired is asked at each read and write, so that nothing which is made after the retirement reaches a peer
// that would misread it. The peer learns why when it dials again.
func (c *conn) isRetired() bool { return c.gate != nil && c.gate.Retired() }

// Read is where a client learns of a refusal, since in TLS 1.3 the server judges last.
func (c *conn) Read(p []byte) (int, error) {
	c.socket.pieces = 0
	n, err := c.Conn.Read(p)
	if c.isRetired() {
		return 0, errRetired
	}
	if err != nil && c.alerted != nil {
		if e, ok := errors.AsType[*net.OpError](err); ok && e.Op == "remote error" {
			c.alerted()
		}
	}
	return n, err
}

// Write sends all of a write's TLS records with one system call, since each wakes the
// receiver. It returns from a long write as soon as it is encrypted: the kernel takes as
// long again to send it, and meanwhile the next can be encrypted.
func (c *conn) Write(p []byte) (int, error) {
	if c.isRetired() {
		return 0, errRetired
	}
	if len(p) > recordBytes {
		c.socket.gather(len(p))
		defer c.socket.sendGathered(len(p) >= longWrite)
	}
	return c.Conn.Write(p)
}

// writeAll is Write for several pieces. It returns only once they have been sent.
func (c *conn) writeAll(pieces [][]byte) (err error) {
	if c.isRetired() {
		return errRetired
	}
	size := 0
	for _, p := range pieces {
		size += len(p) + recordOverhead
	}
	c.socket.gather(size)
	for _, p := range pieces {
		if err == nil && len(p) > 0 {
			_, err = c.Conn.Write(p)
		}
	}
	c.socket.sendGathered(false)
	return err
}

// Close skips TLS's farewell, which can block on a silent peer. HTTP/2 has its
// own framing, so truncation cannot pass for a message's end.
func (c *conn) Close() error {
	c.expiry.Stop()
	c.shut()
	c.host.watching.remove(c)
	c.host.screening.remove(c)
	err := c.socket.Close()
	c.probing.Lock()
	defer c.probing.Unlock()
	return err
}

// screen closes the socket if the peer is a node, or was vouched for by one, and comes to be refused;
// or if the connection speaks a protocol that comes to be retired.
func (c *conn) screen(cred *auth.Credential, peer auth.Identity) {
	if !peer.Role.Server() && peer.Signer == nil && !peer.OldProtocol {
		return
	}
	if peer.OldProtocol {
		c.gate = cred.Gate()
	}
	c.host.screening.add(c, func() {
		if cred.Screen(peer) != nil || c.isRetired() {
			c.socket.Close()
		}
	})
}

// A watch probes the peer when it is quiet, and closes the socket if it stays so.
// gRPC's own keepalive cannot ping more often than every ten seconds.
//
// Silence is counted in ticks and not by the clock: time in which this process
// was paused or starved is not held against the peer.
type watch struct {
	*conn
	probe func(context.Context)
	idle  func() bool
	busy  *busyWait

	holding              bool   // a crowded server has been silent for longer than another may be
	reads, writes        uint64 // at the last tick
	silent, rested, rest int
}

func (c *conn) watch(probe func(context.Context), idle func() bool, busy *busyWait) {
	w := &watch{conn: c, probe: probe, idle: idle, busy: busy, rest: restTicks/2 + rand.N(restTicks)}
	backoff := &backoffWatch{socket: c.socket}
	c.host.watching.add(c, func() {
		backoff.tick()
		w.tick()
	})
}

// watchBackoff is a server's share of the watch. Probing is left to its clients.
func (c *conn) watchBackoff() { c.host.watching.add(c, (&backoffWatch{socket: c.socket}).tick) }

func (w *watch) tick() {
	reads, writes := w.socket.reads.Load(), w.socket.writes.Load()
	// On a full link a probe waits behind our own data. But a write that
	// was blocked and has moved on shows that the peer is taking it.
	drained := w.writes%2 == 1 && writes != w.writes
	switch {
	case reads != w.reads || drained:
		w.silent, w.rested = 0, 0
	case w.silent == 0 && w.rested < w.rest && w.idle != nil && w.idle():
		w.rested++
	default:
		w.silent++
	}
	w.reads, w.writes = reads, writes
	if hold := w.silent >= giveUpTicks && w.silent < crowdedTicks && w.busy.isCrowded(); hold != w.holding {
		w.holding = w.socket.holdOn(hold) && hold
	}
	switch {
	case w.holding: // a new connection, or another probe, would only add to the server's work
	case w.silent >= giveUpTicks:
		w.socket.Close()
	case w.silent >= probeTicks && w.probing.TryLock():
		// A second probe would only wait behind the first, and burden a busy peer.
		go func() {
			defer w.probing.Unlock()
			ctx, cancel := context.WithTimeout(w.open, giveUpTicks*watchTick/2)
			defer cancel()
			w.probe(ctx)
		}()
	}
}

const pingMethod = "/twinfs.v1.Transport/Ping"

// Ping checks that the server at the end of a channel answers.
func Ping(ctx context.Context, channel *grpc.ClientConn, opts ...grpc.CallOption) error {
	// No service has this method, so gRPC itself replies, and no handler can
	// delay that.
	err := channel.Invoke(ctx, pingMethod, &emptypb.Empty{}, &emptypb.Empty{}, opts...)
	if status.Code(err) == codes.Unimplemented {
		return nil
	}
	return FromError(err)
}

// Identify returns whom the certificate of a channel's server names. It makes the server take up a renewed credential,
// unless the channel has been connected since before the renewal.
func Identify(ctx context.Context, channel *grpc.ClientConn) (auth.Identity, error) {
	var server peer.Peer
	if err := Ping(ctx, channel, grpc.Peer(&server)); err != nil {
		return auth.Identity{}, err
	}
	return Peer(peer.NewContext(ctx, &server)), nil
}
