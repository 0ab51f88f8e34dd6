// Package simnet is a network in memory whose connections behave as TCP's do.
//
// Bytes arrive in order, after a delay that follows from the path's round trip, rate and loss.
// A cut only holds them up: what was written before a close still arrives when it heals.
// A killed process's connections are closed for it. Those of a machine without power fall silent.
//
// It is for use under package sched, and takes no locks.
package simnet

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

const (
	localRoundTrip = 200 * time.Microsecond
	packetBytes    = 1448
	// retransmitAfter is TCP's shortest time-out.
	retransmitAfter = 200 * time.Millisecond
)

// A Network joins machines at some sites.
type Network struct {
	// Link describes every path between two sites.
	Link link.Conditions
	// Window is how many bytes a connection holds, each way, before a writer must wait.
	Window int

	cuts      map[path]bool
	busyUntil map[path]time.Time
	listeners map[string]*listener
	machines  map[string]*Machine // by the addresses that they have listened on
	stalled   []*pipe             // those with bytes that a cut is holding up
}

// A path leads from a site or machine to another.
type path struct{ from, to string }

// New returns a network with no cuts.
func New(c link.Conditions, window int) *Network {
	return &Network{
		Link: c, Window: window, cuts: map[path]bool{}, busyUntil: map[path]time.Time{},
		listeners: map[string]*listener{}, machines: map[string]*Machine{},
	}
}

// Cut stops all that one site or machine sends to another.
func (n *Network) Cut(from, to string) { n.cuts[path{from, to}] = true }

// Heal ends every cut.
func (n *Network) Heal() {
	clear(n.cuts)
	stalled := n.stalled
	n.stalled = nil
	for _, p := range stalled {
		p.resend()
	}
}

// Whole reports whether there is no cut.
func (n *Network) Whole() bool { return len(n.cuts) == 0 }

// Parted reports whether a cut, either way, keeps two machines from talking.
func (n *Network) Parted(a, b *Machine) bool { return n.isCut(a, b) || n.isCut(b, a) }

func (n *Network) isCut(from, to *Machine) bool {
	return len(n.cuts) > 0 && (n.cuts[path{from.Site, to.Site}] || n.cuts[path{from.Name, to.Name}] ||
		n.cuts[path{from.Site, to.Name}] || n.cuts[path{from.Name, to.Site}])
}

// arrival returns when bytes that are sent now will have arrived.
func (n *Network) arrival(from, to *Machine, bytes int) time.Time {
	now := n.queue(path{from: from.Name}, from.LastHop, time.Now(), bytes)
	now = n.queue(path{to: to.Name}, to.LastHop, now, bytes)
	return n.crossing(from, to, now, bytes).Add((from.LastHop.RTT + to.LastHop.RTT) / 2)
}

// crossing is arrival for the stretch between the machines' last hops.
func (n *Network) crossing(from, to *Machine, now time.Time, bytes int) time.Time {
	if from.Site == to.Site || from.Site == "" || to.Site == "" {
		return now.Add(localRoundTrip/4 + rand.N(localRoundTrip/2))
	}
	now = n.queue(path{from.Site, to.Site}, n.Link, now, bytes)
	delay := n.Link.RTT/2 + rand.N(localRoundTrip/2)
	if n.Link.LossPercent > 0 && rand.Float64() > math.Pow(1-n.Link.LossPercent/100, float64(1+bytes/packetBytes)) {
		// A probe for a lost tail takes two round trips. If that is lost too, the time-out follows.
		if delay += 2 * n.Link.RTT; rand.Float64() < n.Link.LossPercent/100 {
			delay += retransmitAfter
		}
	}
	return now.Add(delay)
}

// queue returns when bytes that reach a path at some time will have been sent along it.
func (n *Network) queue(p path, c link.Conditions, at time.Time, bytes int) time.Time {
	if c.Mbit == 0 {
		return at
	}
	if n.busyUntil[p].After(at) {
		at = n.busyUntil[p]
	}
	n.busyUntil[p] = at.Add(time.Duration(float64(bytes) * 8e3 / c.Mbit))
	return n.busyUntil[p]
}

// A Machine runs one process at a time. It is that process's transport.Network.
type Machine struct {
	Name string
	// Site is empty for an observer, which is near to all and never cut off.
	Site string
	// NoRouteOut drops its dials to other sites, as a firewall would.
	NoRouteOut bool
	// LastHop adds its delay and its cap to all that the machine sends and receives.
	LastHop link.Conditions

	network   *Network
	off       bool
	conns     []*conn
	listeners []*listener
}

// NewMachine returns a machine that is switched on.
func (n *Network) NewMachine(name, site string) *Machine {
	return &Machine{Name: name, Site: site, network: n}
}

// CloseAll does what a kernel does when its process ends.
func (m *Machine) CloseAll() {
	for _, l := range m.listeners {
		l.Close()
	}
	for _, c := range slices.Clone(m.conns) {
		c.Close()
	}
	m.listeners = nil
}

// PowerOff forgets the machine's connections, and tells nobody.
func (m *Machine) PowerOff() {
	m.off = true
	for _, c := range m.conns {
		c.out.dropUnsent()
	}
	m.CloseAll()
}

// PowerOn lets the machine answer again.
func (m *Machine) PowerOn() { m.off = false }

// BreakConnections resets each of the machine's connections by some chance, as a firewall might.
func (m *Machine) BreakConnections(chance float64) {
	for _, c := range m.conns {
		if rand.Float64() < chance {
			c.in.reset()
			c.out.reset()
		}
	}
}

// Listen implements transport.Network.
func (m *Machine) Listen(address string) (net.Listener, error) {
	if m.network.listeners[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: addr(address), Err: syscall.EADDRINUSE}
	}
	l := &listener{machine: m, address: address, backlog: make(chan *conn, 512), closed: make(chan struct{})}
	m.network.listeners[address], m.network.machines[address] = l, m
	m.listeners = append(m.listeners, l)
	return l, nil
}

// Dial implements transport.Network.
func (m *Machine) Dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, transport.DialTimeout)
	defer cancel()
	n := m.network
	fail := func(err error) (net.Conn, error) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: addr(address), Err: err}
	}
	for {
		to, wait, answered := n.machines[address], localRoundTrip, true
		if to != nil {
			wait = 2 * time.Until(n.arrival(m, to, 0))
			if answered = !to.off && !n.Parted(m, to) && (!m.NoRouteOut || m.Site == to.Site); !answered {
				wait = time.Second
			}
		}
		select {
		case <-ctx.Done():
			return fail(ctx.Err())
		case <-time.After(wait):
		}
		if !answered {
			continue
		}
		l := n.listeners[address]
		if l == nil || len(l.backlog) == cap(l.backlog) {
			return fail(syscall.ECONNREFUSED)
		}
		ours, theirs := connect(m, l.machine, address)
		l.backlog <- theirs
		return ours, nil
	}
}

type listener struct {
	machine *Machine
	address string
	backlog chan *conn
	closed  chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		return c, nil
	case <-l.closed:
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
	}
}

func (l *listener) Close() error {
	if listeners := l.machine.network.listeners; listeners[l.address] == l {
		delete(listeners, l.address)
		for close(l.closed); len(l.backlog) > 0; {
			(<-l.backlog).Close()
		}
	}
	return nil
}

func (l *listener) Addr() net.Addr { return addr(l.address) }

type addr string

func (addr) Network() string  { return "tcp" }
func (a addr) String() string { return string(a) }
