package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/twinfs/twinfs/internal/auth"
)

const (
	readBuffer = 64 << 10
	// unsentLimit keeps waiting data in gRPC, where streams take turns, and out
	// of the kernel's queue, where a small message would sit behind megabytes.
	unsentLimit = 256 << 10

	screenEvery = time.Second

	watchTick   = 500 * time.Millisecond
	probeTicks  = 2
	giveUpTicks = 10
	// restTicks is about how long a connection that nobody waits on may be silent.
	restTicks = 40
)

// socket lies under TLS, and counts signs of life.
type socket struct {
	net.Conn
	reader *bufio.Reader
	reads  atomic.Uint64 // that returned data
	writes atomic.Uint64 // begun plus finished, so odd during one
	meter  *meter        // nil unless its bytes are counted
	leave  func()        // ends a handshake's turn; nil unless it has one
}

func newSocket(c net.Conn) *socket {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			// Without the option, latency under load is worse and nothing else.
			raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit) })
		}
	}
	return &socket{Conn: c, reader: bufio.NewReaderSize(c, readBuffer)}
}

// endTurn comes before anything that might wait for the peer.
func (s *socket) endTurn() {
	if s.leave != nil {
		s.leave()
		s.leave = nil
	}
}

func (s *socket) Read(p []byte) (int, error) {
	s.endTurn()
	n, err := s.reader.Read(p)
	if n > 0 {
		s.reads.Add(1)
		if s.meter != nil {
			s.meter.received.Add(uint64(n))
		}
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.endTurn()
	s.writes.Add(1)
	defer s.writes.Add(1)
	n, err := s.Conn.Write(p)
	if s.meter != nil {
		s.meter.sent.Add(uint64(n))
	}
	return n, err
}

// conn is an authenticated connection.
type conn struct {
	*tls.Conn
	socket   *socket
	expiry   *time.Timer
	open     context.Context
	shut     context.CancelFunc
	watchers sync.WaitGroup
}

func newConn(secure *tls.Conn, s *socket, lifetime time.Duration) *conn {
	c := &conn{Conn: secure, socket: s, expiry: time.AfterFunc(lifetime, func() { s.Close() })}
	c.open, c.shut = context.WithCancel(context.Background())
	return c
}

// Close skips TLS's farewell, which can block on a silent peer. HTTP/2 has its
// own framing, so truncation cannot pass for a message's end.
func (c *conn) Close() error {
	c.expiry.Stop()
	c.shut()
	err := c.socket.Close()
	c.watchers.Wait()
	return err
}

// screen closes the socket if the peer is a node, and comes to be refused.
func (c *conn) screen(cred *auth.Credential, peer auth.Identity) {
	if !peer.Role.Server() {
		return
	}
	c.watchers.Go(func() {
		for tick := time.Tick(screenEvery); cred.Screen(peer) == nil; {
			select {
			case <-c.open.Done():
				return
			case <-tick:
			}
		}
		c.socket.Close()
	})
}

// watch probes the peer when it is quiet, and closes the socket if it stays so.
// gRPC's own keepalive cannot ping more often than every ten seconds.
//
// Silence is counted in ticks and not by the clock: time in which this process
// was paused or starved is not held against the peer.
func (c *conn) watch(probe func(context.Context), idle func() bool) {
	c.watchers.Go(func() {
		ticker := time.NewTicker(watchTick)
		defer ticker.Stop()
		var lastReads, lastWrites uint64
		rested, rest := 0, restTicks/2+rand.N(restTicks)
		for silent := 0; silent < giveUpTicks; {
			select {
			case <-c.open.Done():
				return
			case <-ticker.C:
			}
			reads, writes := c.socket.reads.Load(), c.socket.writes.Load()
			// On a full link a probe waits behind our own data. But a write that
			// was blocked and has moved on shows that the peer is taking it.
			drained := lastWrites%2 == 1 && writes != lastWrites
			switch {
			case reads != lastReads || drained:
				silent, rested = 0, 0
			case silent == 0 && rested < rest && idle != nil && idle():
				rested++
			default:
				silent++
			}
			lastReads, lastWrites = reads, writes
			if silent >= probeTicks {
				ctx, cancel := context.WithTimeout(c.open, watchTick)
				probe(ctx)
				cancel()
			}
		}
		c.socket.Close()
	})
}

// Ping checks that the server at the end of a channel answers.
func Ping(ctx context.Context, channel *grpc.ClientConn) error {
	// No service has this method, so gRPC itself replies, and no handler can
	// delay that.
	err := channel.Invoke(ctx, "/twinfs.v1.Transport/Ping", &emptypb.Empty{}, &emptypb.Empty{})
	if status.Code(err) == codes.Unimplemented {
		return nil
	}
	return FromError(err)
}
