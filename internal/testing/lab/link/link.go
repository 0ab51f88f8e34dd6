// Package link emulates the network between sites, as a TCP relay that needs no
// privileges. A dialer names the two sites and its destination, and the relay
// then carries its bytes as a long-distance path would.
//
// Bytes are never changed, reordered or lost: the relay stands where TCP has
// already hidden those, and shows only what TCP cannot hide, which is time. No
// byte, and no end of a stream, passes a cut.
//
// Each direction between two sites is a path, with one queue for all its
// connections. Each direction of a connection is a flow. No lock is held while
// another is taken.
//
// Why it is built this way:
//   - journal/004-emulated-link.md
package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/transport"
)

// Conditions describe every path.
type Conditions struct {
	RTT         time.Duration `json:"rtt_ns"`
	LossPercent float64       `json:"loss_percent"` // of packets, each way
	Mbit        float64       `json:"mbit"`         // each way; zero is no cap
}

// Validate refuses conditions that no link could have.
func (c Conditions) Validate() error {
	switch {
	case c.RTT < 0 || c.RTT > 10*time.Second:
		return fmt.Errorf("a round trip of %v is not between 0 and 10s", c.RTT)
	case !(c.LossPercent >= 0 && c.LossPercent < 100):
		return fmt.Errorf("a loss of %v%% is not from 0 to under 100; to lose everything, use `twinfs lab cut`", c.LossPercent)
	case !(c.Mbit == 0 || c.Mbit >= 0.1 && c.Mbit <= 1e6):
		return fmt.Errorf("a rate of %v Mbit/s is not between 0.1 and 1000000; 0 means no cap", c.Mbit)
	}
	return nil
}

func (c Conditions) String() string {
	text := fmt.Sprintf("%v round trip", c.RTT)
	if c.LossPercent > 0 {
		text += fmt.Sprintf(", %v%% loss", c.LossPercent)
	}
	if c.Mbit > 0 {
		text += fmt.Sprintf(", %v Mbit/s", c.Mbit)
	}
	return text
}

// PathState is one direction between two sites.
type PathState struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Cut   bool   `json:"cut"`
	Bytes uint64 `json:"bytes"` // delivered so far
}

// Link is the network among some sites.
type Link struct {
	paths []*path

	mu   sync.Mutex
	hops map[string]*lastHop // by address
}

// New returns a link with a path from each site to each other one.
func New(sites []string, c Conditions) *Link {
	l := &Link{hops: map[string]*lastHop{}}
	for _, from := range sites {
		for _, to := range sites {
			if from != to {
				l.paths = append(l.paths, &path{from: from, to: to, conditions: c})
			}
		}
	}
	return l
}

func (l *Link) path(from, to string) (*path, error) {
	for _, p := range l.paths {
		if p.from == from && p.to == to {
			return p, nil
		}
	}
	return nil, fmt.Errorf("there is no path from %q to %q", from, to)
}

// Conditions returns the present conditions.
func (l *Link) Conditions() Conditions { return l.paths[0].current() }

// SetConditions changes the conditions for all that is sent from now on.
func (l *Link) SetConditions(c Conditions) {
	for _, p := range l.paths {
		p.set(c)
	}
}

// Cut silences what one site sends to another. Nothing is reset, and new
// connections between the two hang, whichever of them dials.
func (l *Link) Cut(from, to string) error {
	p, err := l.path(from, to)
	if err == nil {
		p.cut()
	}
	return err
}

// Heal ends every cut. What was held up is delivered.
func (l *Link) Heal() {
	for _, p := range l.paths {
		p.heal()
	}
}

// Paths returns the state of every path.
func (l *Link) Paths() []PathState {
	var states []PathState
	for _, p := range l.paths {
		states = append(states, PathState{From: p.from, To: p.to, Cut: p.outage() != nil, Bytes: p.delivered.Load()})
	}
	return states
}

// Serve relays connections until ctx ends, and then closes them and listener.
func (l *Link) Serve(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	alarms := newAlarms()
	defer alarms.close()
	var relays sync.WaitGroup
	defer relays.Wait()
	var warn sync.Once
	for {
		c, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			// It is out of descriptors, until some relay ends. To the grid that is a fault which nobody asked for.
			warn.Do(func() {
				slog.Warn("the emulated link has no room for more connections; raise `ulimit -n`", "error", err)
			})
			time.Sleep(10 * time.Millisecond)
			continue
		}
		relays.Go(func() { l.relay(ctx, alarms, c.(*net.TCPConn)) })
	}
}

const crossingTimeout = 10 * time.Second

// relay serves one connection. Whatever goes wrong, the dialer sees it closed.
func (l *Link) relay(ctx context.Context, alarms *alarms, near *net.TCPConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { near.Close() })

	near.SetReadDeadline(time.Now().Add(crossingTimeout))
	crossing, err := transport.ReadCrossing(near)
	if err != nil {
		return
	}
	near.SetReadDeadline(time.Time{})
	out, err := l.path(crossing.From, crossing.To)
	if err != nil {
		return
	}
	back, _ := l.path(crossing.To, crossing.From)
	if !handshake(ctx, near, out) || !handshake(ctx, near, back) {
		return
	}
	far, err := dialLoopback(ctx, crossing.Address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })

	var senders, deliverers sync.WaitGroup
	hop := l.lastHop(crossing.Address)
	for _, f := range []*flow{newFlow(out, &hop.in, alarms, near, far), newFlow(back, &hop.out, alarms, far, near)} {
		senders.Go(func() { f.send(ctx) })
		deliverers.Go(func() { f.deliver(ctx) })
	}
	deliverers.Wait()
	cancel()
	senders.Wait()
}

// handshake takes the time of one leg of TCP's, and reports whether the dialer
// is still waiting afterwards.
func handshake(ctx context.Context, dialer *net.TCPConn, p *path) bool {
	time.Sleep(p.current().RTT / 2)
	for healed := p.outage(); healed != nil; healed = p.outage() {
		select {
		case <-healed:
		case <-time.After(time.Second):
		case <-ctx.Done():
			return false
		}
		if hungUp(dialer) {
			return false
		}
	}
	return true
}

// hungUp reports whether the peer has closed, without reading what it sent.
func hungUp(c *net.TCPConn) bool {
	raw, err := c.SyscallConn()
	if err != nil {
		return true
	}
	ready := 0
	err = raw.Control(func(fd uintptr) {
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || ready > 0
}

// dialLoopback keeps the relay from being a way to other machines.
func dialLoopback(ctx context.Context, address string) (*net.TCPConn, error) {
	if host, _, _ := net.SplitHostPort(address); !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("%s is not a loopback address", address)
	}
	c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return c.(*net.TCPConn), nil
}
