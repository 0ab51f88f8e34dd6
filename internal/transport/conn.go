package transport

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/wait"
)

const (
	screenEvery = time.Second

	watchTick   = 500 * time.Millisecond
	probeTicks  = 2
	giveUpTicks = 10
	// restTicks is about how long a connection that nobody waits on may be silent.
	restTicks = 40
)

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

// Write sends all of a write's TLS records with one system call, since each wakes the
// receiver. It returns from a long write as soon as it is encrypted: the kernel takes as
// long again to send it, and meanwhile the next can be encrypted.
func (c *conn) Write(p []byte) (int, error) {
	if len(p) > recordBytes {
		c.socket.gather(len(p))
		defer c.socket.sendGathered()
	}
	return c.Conn.Write(p)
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
		for cred.Screen(peer) == nil {
			if !wait.Sleep(c.open, wait.Coarse(screenEvery)) {
				return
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
				ticker.Reset(wait.Coarse(watchTick))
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
