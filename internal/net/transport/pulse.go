package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/peer"
)

// flowBytes is more than probes and their answers come to. A read of as many is part of a message.
const flowBytes = 1 << 10

// A Pulse holds the signs of life that a peer gives beneath its messages. By those, a caller that has
// had no answer can tell a peer that is busy, or at the end of a narrow path, from one that is gone.
//
// The zero Pulse is ready for use, and a nil one records nothing.
type Pulse struct {
	flowed, keptWaiting atomic.Pointer[time.Time]
	crowded             [Writable + 1]atomic.Pointer[time.Time]
	accepted, jammed    atomic.Bool
	greeted, nearby     atomic.Bool
}

// Feeling returns a dialer whose connections, which must all be to one peer, report to p.
func (d *Dialer) Feeling(p *Pulse) *Dialer {
	feeling := *d
	feeling.pulse = p
	p.noteAccepted(true) // until a dial has failed, however long this process takes to make one
	return &feeling
}

// Flowed returns when part of a long message last arrived.
func (p *Pulse) Flowed() time.Time { return timeOf(&p.flowed) }

// Crowded returns when the peer, having at least the given standing, last said that too many are connecting to it.
func (p *Pulse) Crowded(least Standing) time.Time { return timeOf(&p.crowded[least]) }

// KeptWaiting returns when a handshake last ran out of time.
func (p *Pulse) KeptWaiting() time.Time { return timeOf(&p.keptWaiting) }

// Accepted reports whether the peer's kernel took the latest connection, if any was tried, and its handshake met nothing
// worse than a long wait. That is no proof of life: a process that hangs looks the same.
func (p *Pulse) Accepted() bool { return p.accepted.Load() }

// Greeted reports whether the latest attempt to connect got through its handshake.
func (p *Pulse) Greeted() bool { return p.greeted.Load() }

// Jammed reports whether the latest connection was dropped or closed before its handshake had ended. So it is when
// a queue or a table on the way is full, but also when the peer's machine is off.
func (p *Pulse) Jammed() bool { return p.jammed.Load() }

// IsNearby reports whether the latest connection was straight to the peer, over a local network.
func (p *Pulse) IsNearby() bool { return p.nearby.Load() }

func (p *Pulse) noteDistance(nearby bool) {
	if p != nil {
		p.nearby.Store(nearby)
	}
}

// OnFlow is Flowed for a server. It has flowed called as bytes arrive on the connection of the call that ctx
// is from, until stop, or until a later call on that connection asks. The connection is not read meanwhile.
func OnFlow(ctx context.Context, flowed func()) (stop func()) {
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(peerInfo); ok && info.socket != nil {
			info.socket.onFlow.Store(&flowed)
			return func() { info.socket.onFlow.CompareAndSwap(&flowed, nil) }
		}
	}
	return func() {}
}

func timeOf(t *atomic.Pointer[time.Time]) time.Time {
	if at := t.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

func (p *Pulse) noteRead(n int) {
	if p != nil && n >= flowBytes {
		p.flowed.Store(new(time.Now()))
	}
}

func (p *Pulse) noteAccepted(accepted bool) {
	if p != nil {
		p.accepted.Store(accepted)
	}
}

func (p *Pulse) noteDial(err error) {
	p.noteAccepted(err == nil)
	if p != nil && err != nil {
		p.jammed.Store(timedOut(err))
		p.greeted.Store(false)
	}
}

func (p *Pulse) noteCrowded(standing Standing) {
	if p != nil {
		for s := range standing + 1 {
			p.crowded[s].Store(new(time.Now()))
		}
	}
}

func (p *Pulse) noteHandshake(err error) {
	if p == nil {
		return
	}
	p.jammed.Store(hungUp(err))
	p.greeted.Store(err == nil)
	switch {
	case err == nil:
	case errors.Is(err, io.ErrClosedPipe): // a relay has failed or been left, which says nothing of the peer
	case timedOut(err):
		p.keptWaiting.Store(new(time.Now()))
	case turnedAway(err):
		p.noteCrowded(Running)
	default:
		p.accepted.Store(false)
	}
}

// hungUp reports whether a handshake was cut short without a word.
func hungUp(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) }

func timedOut(err error) bool {
	e, ok := errors.AsType[net.Error](err)
	return ok && e.Timeout()
}
