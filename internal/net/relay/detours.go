package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
)

const (
	lookEvery = 2 * time.Second
	// pingLimit covers two connections, one inside the other.
	pingLimit = 2 * time.Second
	// healedAfter is how many pings in a row the usual path must answer, as paths flap while they heal.
	healedAfter = 3
	// forgetAfter is how long a node is looked after once nothing connects to it. It outlasts a handshake that gets no answer.
	forgetAfter = 20 * time.Second
)

// A Way is how else a node might be reached.
type Way struct {
	Name    string
	Connect func(context.Context, config.Node) (net.Conn, error)
}

// Detours takes connections round a cut in the path to one node. It looks for a way in the background, so
// no attempt to connect takes longer for it. It moves only to a way that answers while the usual one does not.
// See journal/386-ways-round-to-the-stores.md.
type Detours struct {
	usual   *transport.Dialer
	ways    func(config.Node) []Way
	log     *slog.Logger
	workers *wait.Workers

	mu   sync.Mutex
	lost map[target]*lostNode
}

type target struct{ name, address string }

// A lostNode is one to which a connection has ended without a byte from it. One goroutine looks after it.
type lostNode struct {
	found  atomic.Bool // the usual path has carried a byte since
	wanted atomic.Bool // a connection was asked for since the last look
	open   atomic.Int32
	detour atomic.Pointer[detour]
}

type detour struct {
	Way
	inUse context.Context
}

// NewDetours takes the ways to try for a node that seems cut off. That may return none, for one that is more likely dead or busy.
// The caller closes the result.
func NewDetours(usual *transport.Dialer, ways func(config.Node) []Way, log *slog.Logger) *Detours {
	return &Detours{usual: usual, ways: ways, log: log, workers: wait.NewWorkers(), lost: map[target]*lostNode{}}
}

// Close ends every connection that is on a detour.
func (d *Detours) Close() { d.workers.Stop() }

// Dialer returns the usual one, with the detours.
func (d *Detours) Dialer() *transport.Dialer { return d.usual.Over(d.connect).Telling(d.noteHandshake) }

func (d *Detours) connect(ctx context.Context, to config.Node) (net.Conn, error) {
	if n := d.lostNode(to); n != nil {
		n.wanted.Store(true)
		if round := n.detour.Load(); round != nil {
			if c, err := round.Connect(ctx, to); err == nil {
				n.open.Add(1)
				forget := closeWith(round.inUse, c)
				return onClose(c, func() { forget(); n.open.Add(-1) }), nil
			}
		}
	}
	c, err := d.usual.Connect(ctx, to)
	if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
		d.lose(to)
	}
	return c, err
}

func (d *Detours) lostNode(to config.Node) *lostNode {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lost[target{to.Name, to.Address}]
}

func (d *Detours) noteHandshake(to config.Node, heard bool) {
	if !heard {
		d.lose(to)
	} else if n := d.lostNode(to); n != nil {
		n.found.Store(true)
	}
}

func (d *Detours) lose(to config.Node) {
	key, n := target{to.Name, to.Address}, new(lostNode)
	d.mu.Lock()
	defer d.mu.Unlock()
	if known := d.lost[key]; known != nil {
		known.wanted.Store(true)
		return
	}
	d.lost[key] = n
	d.workers.Spawn(func(ctx context.Context) {
		d.lookAfter(ctx, to, n)
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.lost, key)
	})
}

// lookAfter returns once the usual path works, or nothing has need of the node.
func (d *Detours) lookAfter(ctx context.Context, to config.Node, n *lostNode) {
	needed := time.Now()
	nextLook := func() bool {
		if n.wanted.Swap(false) || n.open.Load() > 0 {
			needed = time.Now()
		}
		return time.Since(needed) < forgetAfter && wait.Sleep(ctx, lookEvery)
	}
	for nextLook() && !n.found.Load() {
		for _, way := range d.ways(to) {
			if n.found.Load() || !d.answers(ctx, way.Connect, to) {
				continue
			}
			if d.answers(ctx, d.usual.Connect, to) || n.found.Load() || d.take(ctx, way, to, n, nextLook) {
				return
			}
			break
		}
	}
}

// take uses a way until that fails, or reports that it is no longer needed.
func (d *Detours) take(ctx context.Context, way Way, to config.Node, n *lostNode, nextLook func() bool) (done bool) {
	inUse, leave := context.WithCancel(ctx)
	defer leave()
	n.detour.Store(&detour{way, inUse})
	defer n.detour.Store(nil)
	d.log.Warn("the path to a node is cut; going another way", "node", to.Name, "through", way.Name)
	for run, doubted := 0, false; run < healedAfter; {
		switch {
		case !nextLook():
			return true
		case d.answers(ctx, d.usual.Connect, to):
			run++
		case d.answers(ctx, way.Connect, to):
			run, doubted = 0, false
		case doubted:
			return false
		default:
			run, doubted = 0, true
		}
	}
	d.log.Info("the path to a node has healed", "node", to.Name)
	return true
}

func (d *Detours) answers(ctx context.Context, connect func(context.Context, config.Node) (net.Conn, error), to config.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, pingLimit)
	defer cancel()
	return pingOnce(ctx, d.usual.Over(connect), to) == nil
}

func pingOnce(ctx context.Context, d *transport.Dialer, to config.Node) error {
	channel, err := d.Dial(to)
	if err != nil {
		return err
	}
	defer channel.Close()
	return transport.Ping(ctx, channel)
}

// ThroughServers returns the ways through the metadata servers at some sites, in their order.
func ThroughServers(d *transport.Dialer, sites ...string) (ways []Way) {
	for _, site := range slices.Compact(sites) {
		for _, server := range d.Grid.Metas() {
			if server.Site == site && server.Name != d.Cred.Identity().Name {
				ways = append(ways, Way{server.Name, func(ctx context.Context, to config.Node) (net.Conn, error) { return connectAlone(ctx, d, server, to) }})
			}
		}
	}
	return ways
}

// connectAlone is connect on a channel of the connection's own.
func connectAlone(ctx context.Context, d *transport.Dialer, via, to config.Node) (net.Conn, error) {
	channel, err := d.Resting(func() bool { return true }).Dial(via) // the forwarded connection's own probes test it
	if err != nil {
		return nil, err
	}
	c, err := connect(ctx, channel, to)
	if err != nil {
		return nil, errors.Join(transport.FromError(err), channel.Close())
	}
	return onClose(c, func() { channel.Close() }), nil
}

// onClose returns a connection whose first Close also calls closed.
func onClose(c net.Conn, closed func()) net.Conn { return &closingConn{c, sync.OnceFunc(closed)} }

type closingConn struct {
	net.Conn
	closed func()
}

func (c *closingConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}
