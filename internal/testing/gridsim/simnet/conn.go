package simnet

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

// A segment is one write, or the end of a stream.
type segment struct {
	data    []byte
	end     error
	arrives time.Time // zero while a cut holds it up
}

// A pipe is one direction of a connection.
type pipe struct {
	from, to *Machine
	segments []segment
	held     int  // bytes in them
	stalled  bool // some have yet to be sent
	broken   bool

	reader, writer waiter
}

// A waiter is where one goroutine sleeps. A timer serves both for wake-ups and arrivals,
// so that bytes in flight cost no goroutine.
type waiter struct {
	timer    *time.Timer
	deadline time.Time
	asleep   bool
}

// wakeBy makes a sleeper look again at some time, or at its deadline if that is sooner.
func (w *waiter) wakeBy(at time.Time) {
	if at.IsZero() || !w.deadline.IsZero() && w.deadline.Before(at) {
		at = w.deadline
	}
	if w.asleep && !at.IsZero() {
		w.timer.Reset(time.Until(at))
	}
}

func (w *waiter) wake() { w.wakeBy(time.Now()) }

// sleep waits until some time, or with the zero time, until it is woken.
func (w *waiter) sleep(until time.Time) {
	if w.timer == nil {
		w.timer = time.NewTimer(time.Hour)
	}
	w.timer.Stop()
	w.asleep = true
	w.wakeBy(until)
	<-w.timer.C
	w.asleep = false
}

func (w *waiter) expired() bool { return !w.deadline.IsZero() && !time.Now().Before(w.deadline) }

func (p *pipe) send(s segment) {
	n := p.from.network
	switch {
	case p.stalled:
	case n.isCut(p.from, p.to):
		p.stalled, n.stalled = true, append(n.stalled, p)
	default:
		s.arrives = n.arrival(p.from, p.to, len(s.data))
	}
	p.held += len(s.data)
	if p.segments = append(p.segments, s); len(p.segments) == 1 && !p.stalled {
		p.reader.wakeBy(s.arrives)
	}
}

// resend sends what a cut held up, when the retransmission timer next fires.
func (p *pipe) resend() {
	p.stalled = false
	backoff := rand.N(retransmitAfter)
	for i, s := range p.segments {
		if s.arrives.IsZero() {
			p.segments[i].arrives = p.from.network.arrival(p.from, p.to, len(s.data)).Add(backoff)
		}
	}
	p.reader.wake()
}

func (p *pipe) dropUnsent() {
	p.segments = slices.DeleteFunc(p.segments, func(s segment) bool { return s.arrives.IsZero() })
}

func (p *pipe) reset() {
	p.broken, p.segments = true, nil
	p.reader.wake()
	p.writer.wake()
}

type conn struct {
	in, out       *pipe
	peer          *conn
	local, remote addr
	closed        bool
	refusal       time.Time // when the peer's reset arrives, if one has been provoked
}

func connect(from, to *Machine, address string) (ours, theirs *conn) {
	there, back := &pipe{from: from, to: to}, &pipe{from: to, to: from}
	ours = &conn{in: back, out: there, local: addr(from.Name + ":1"), remote: addr(address)}
	theirs = &conn{in: there, out: back, local: ours.remote, remote: ours.local, peer: ours}
	ours.peer = theirs
	from.conns, to.conns = append(from.conns, ours), append(to.conns, theirs)
	return ours, theirs
}

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

// check returns the error, if any, that ends a read or write.
func (c *conn) check(op string, p *pipe, w *waiter) error {
	switch {
	case c.closed:
		return c.failure(op, net.ErrClosed)
	case p.broken:
		return c.failure(op, syscall.ECONNRESET)
	case w.expired():
		return c.failure(op, os.ErrDeadlineExceeded)
	}
	return nil
}

func (c *conn) Read(into []byte) (read int, err error) {
	for p := c.in; ; {
		if err := c.check("read", p, &p.reader); err != nil {
			return 0, err
		}
		var next time.Time
		for now := time.Now(); len(p.segments) > 0 && read < len(into); {
			s := &p.segments[0]
			if next = s.arrives; next.IsZero() || next.After(now) || s.end != nil && read > 0 {
				break
			} else if s.end != nil {
				return 0, s.end
			}
			n := copy(into[read:], s.data)
			if read, p.held, s.data = read+n, p.held-n, s.data[n:]; len(s.data) == 0 {
				*s, p.segments = segment{}, p.segments[1:]
			}
		}
		if read > 0 || len(into) == 0 {
			p.writer.wake()
			return read, nil
		}
		p.reader.sleep(next)
	}
}

func (c *conn) Write(data []byte) (int, error) {
	p, n := c.out, c.out.from.network
	for {
		if err := c.check("write", p, &p.writer); err != nil {
			return 0, err
		}
		var recheck time.Time
		if c.peer.closed {
			recheck = time.Now().Add(retransmitAfter)
			if err := c.provokeReset(); err != nil {
				return 0, err
			}
		}
		if p.held < n.Window {
			break
		}
		p.writer.sleep(recheck)
	}
	if len(data) > 0 {
		p.send(segment{data: bytes.Clone(data)})
	}
	return len(data), nil
}

// provokeReset is for a write to a peer that no longer knows the connection.
func (c *conn) provokeReset() error {
	us, them, n := c.out.from, c.out.to, c.out.from.network
	switch {
	case !c.refusal.IsZero() && time.Now().After(c.refusal):
		return c.failure("write", syscall.EPIPE)
	case c.refusal.IsZero() && !them.off && !n.isCut(us, them) && !n.isCut(them, us):
		c.refusal = n.arrival(them, us, 0)
		c.in.send(segment{end: c.failure("read", syscall.ECONNRESET)})
	}
	return nil
}

func (c *conn) Close() error {
	if c.closed {
		return c.failure("close", net.ErrClosed)
	}
	m := c.out.from
	c.closed, m.conns = true, slices.DeleteFunc(m.conns, func(other *conn) bool { return other == c })
	if !m.off {
		c.out.send(segment{end: io.EOF})
	}
	c.in.reader.wake()
	c.in.writer.wake()
	c.out.writer.wake()
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.reader.deadline = t
	c.in.reader.wake()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.writer.deadline = t
	c.out.writer.wake()
	return nil
}
