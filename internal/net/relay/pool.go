package relay

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Pool is a client's use of its centre's relays. A nil Pool has none. It is safe for concurrent use.
//
// New connections go through one relay until that fails, so that a relay's fault hides all servers or none.
// With no relay left they take the direct route, if the machine has one. A node that only another way reaches is dialled that way.
type Pool struct {
	direct  *transport.Dialer
	log     *slog.Logger
	relays  []*way
	bypass  way          // the direct route
	current atomic.Int32 // the index of the relay to try first
	workers *wait.Workers
	wake    wait.Notifier
	asleep  atomic.Bool // the watcher waits for wake
	partner atomic.Pointer[Pool]
	detours *Detours
	caches  bool // the relays' cache serves this credential
}

// A way is a relay, or the direct route, which has only the first three fields.
type way struct {
	heard, passed, checking atomic.Bool

	name    string
	channel *grpc.ClientConn
	lane    *transport.Lane // see connFor
	asked   atomic.Uint64   // the bytes of the long blocks that it has been asked for
	pulse   transport.Pulse
	blocks  chan struct{} // an element for each block that is being asked for
	pins    chan struct{} // likewise, for each that is being pinned
	owes    atomic.Bool   // it has been sent something since it was last heard
	calls   atomic.Int32  // that are waiting for it

	mu    sync.Mutex
	inUse context.Context // ends when the way is left, and is replaced when it answers again
	leave context.CancelFunc
}

// NewPool returns the pool for a dialer's credential, or nil if its centre has no relays. The caller closes it.
func NewPool(d *transport.Dialer, log *slog.Logger) *Pool {
	var listed []config.Relay
	id := d.Cred.Identity()
	isUser := id.Role == auth.RoleUser || id.Role == auth.RoleGuest
	switch {
	case id.Role == auth.RoleCentre:
		listed = d.Grid.RelaysOf(id.Name)
	case id.Role == auth.RoleAdmin:
		listed = d.Grid.RelaysOf(cmp.Or(d.Grid.Via, d.Place))
	case isUser:
		listed = d.Grid.RelaysOf(d.Grid.Via)
	}
	p := &Pool{direct: d, log: cmp.Or(log, slog.New(slog.DiscardHandler)), wake: wait.NewNotifier(), caches: !isUser}
	for _, r := range listed {
		w := &way{name: r.Name, blocks: make(chan struct{}, blocksAtOnce), pins: make(chan struct{}, pinsAtOnce)}
		resting := d.Resting(func() bool { return !w.awaited() && !w.checking.Load() })
		// Dial fails only for another grid's credential, which the servers' dials report.
		if channel, err := resting.Feeling(&w.pulse).Dial(r.Node()); err == nil {
			w.channel, w.lane = channel, resting.Lane(r.Node())
			w.inUse, w.leave = context.WithCancel(context.Background())
			p.relays = append(p.relays, w)
		}
	}
	if len(p.relays) == 0 {
		return nil
	}
	p.current.Store(rand.Int32N(int32(len(p.relays))))
	p.workers, p.detours = wait.NewWorkers(), NewDetours(d.Over(p.connect), p.otherWays, p.log)
	p.workers.Spawn(p.watch)
	return p
}

// Close ends every connection that goes through a relay.
func (p *Pool) Close() {
	if p == nil {
		return
	}
	p.detours.Close()
	p.workers.Stop()
	for _, w := range p.relays {
		_ = w.channel.Close() // it fails only if closed twice
		w.lane.Close()
	}
}

// Carry takes the dialer that the pool was made with, and returns one whose connections go through the pool.
func (p *Pool) Carry(d *transport.Dialer) *transport.Dialer {
	if p == nil {
		return d
	}
	return p.detours.Dialer()
}

// otherWays is for a node that the present relay does not reach, though it reaches some, and so passes its checks.
func (p *Pool) otherWays(config.Node) (ways []Way) {
	for i, w := range p.relays {
		if i != int(p.current.Load()) {
			ways = append(ways, Way{w.name, func(ctx context.Context, to config.Node) (net.Conn, error) { return p.connectThrough(ctx, w, to) }})
		}
	}
	return append(ways, Way{"the direct route", p.direct.Connect})
}

// Pair makes two pools of one client check a relay as soon as either doubts it. A save
// uses one and then the other, and would otherwise wait out the same silence twice.
func (p *Pool) Pair(other *Pool) {
	if p != nil && other != nil {
		p.partner.Store(other)
		other.partner.Store(p)
	}
}

// doubt starts to wait for a sign of life from a relay.
func (p *Pool) doubt(name string) {
	for _, w := range p.relays {
		if w.name == name {
			p.await(w)
		}
	}
}

func (p *Pool) connect(ctx context.Context, to config.Node) (net.Conn, error) {
	first := int(p.current.Load())
	for n := range p.relays {
		i := (first + n) % len(p.relays)
		c, err := p.connectThrough(ctx, p.relays[i], to)
		switch {
		case err == nil:
			p.current.CompareAndSwap(int32(first), int32(i))
			return c, nil
		case ctx.Err() != nil, transport.FromHandler(err) && wire.KindOf(transport.FromError(err)) == wire.Unreachable:
			return nil, transport.FromError(err) // the server is at fault. If the relay reaches none, it fails its check.
		}
	}
	return p.direct.Connect(ctx, to)
}

// Refusal returns why the relays will not forward for a user, if they say so. Their refusal would otherwise look like a silent grid.
func (p *Pool) Refusal(ctx context.Context) error {
	if p == nil || p.caches {
		return nil
	}
	w := p.relays[p.current.Load()]
	ctx, cancel := context.WithTimeout(ctx, keeperTicks*tick)
	defer cancel()
	err := p.call(ctx, w, func(ctx context.Context) error {
		_, err := wire.NewCentreRelayClient(w.channel).Check(ctx, &wire.RelayCheck{})
		return err
	})
	if transport.FromHandler(err) && wire.KindOf(transport.FromError(err)) == wire.Unauthorized {
		return transport.FromError(err)
	}
	return nil
}

func (p *Pool) connectThrough(ctx context.Context, w *way, to config.Node) (c net.Conn, err error) {
	inUse := w.use()
	err = p.call(ctx, w, func(ctx context.Context) (err error) {
		c, err = connect(ctx, w.channel, to)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &forwardedConn{Conn: c, pool: p, way: w, forget: closeWith(inUse, c)}, nil
}

func closeWith(ctx context.Context, c net.Conn) (stop func() bool) {
	return context.AfterFunc(ctx, func() { c.Close() })
}

// call makes a call to a relay, which ends if the relay is left.
func (p *Pool) call(ctx context.Context, w *way, do func(context.Context) error) error {
	inUse := w.use()
	if err := inUse.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(inUse, cancel)()
	w.calls.Add(1)
	defer w.calls.Add(-1)
	p.await(w)
	return do(ctx)
}

func (w *way) use() context.Context {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.inUse
}

func (w *way) awaited() bool { return w.owes.Load() || w.calls.Load() > 0 }

func (w *way) hear() {
	w.owes.Store(false)
	w.heard.Store(true)
}

func (p *Pool) await(w *way) {
	if w.owes.Store(true); p.asleep.Load() {
		p.wake.Notify()
	}
}

// A forwardedConn tells the pool whether its relay is carrying anything back.
type forwardedConn struct {
	net.Conn
	pool   *Pool
	way    *way
	forget func() bool
}

func (c *forwardedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.way.hear()
	}
	return n, err
}

func (c *forwardedConn) Write(p []byte) (int, error) {
	c.pool.await(c.way)
	return c.Conn.Write(p)
}

func (c *forwardedConn) Close() error {
	c.forget()
	return c.Conn.Close()
}

// watch is the pool's clock. It rests while nothing is awaited.
func (p *Pool) watch(ctx context.Context) {
	ways := append(p.relays[:len(p.relays):len(p.relays)], &p.bypass)
	states := make([]wayState, len(ways))
	j := judge{ways: states}
	for wait.Sleep(ctx, tick) {
		p.asleep.Store(true) // before the look, so that what follows the look wakes it
		for i, w := range ways {
			states[i].passed, states[i].heard, states[i].awaited = w.passed.Swap(false), w.heard.Swap(false), w.awaited()
		}
		busy := j.tick()
		for i, w := range p.relays {
			p.follow(w, states[i])
			if partner := p.partner.Load(); partner != nil && states[i].silent == doubtTicks {
				partner.doubt(w.name)
			}
		}
		for i, w := range ways {
			if states[i].check && w.checking.CompareAndSwap(false, true) {
				p.workers.Spawn(func(ctx context.Context) { p.check(ctx, w) })
			}
		}
		if !busy {
			select {
			case <-p.wake:
			case <-ctx.Done():
			}
		}
		p.asleep.Store(false)
	}
}

// follow leaves a relay, or takes it back, as it has been judged.
func (p *Pool) follow(w *way, judged wayState) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case judged.leave:
		p.log.Warn("a relay does not answer, or reaches no server; going another way", "relay", w.name)
		relaysLeft.Inc()
		w.leave()
	case !judged.left && w.inUse.Err() != nil:
		p.log.Info("a relay answers again", "relay", w.name)
		w.inUse, w.leave = context.WithCancel(context.Background())
	}
}

// check gives up soon, so that the next can find out if the machine has restarted.
func (p *Pool) check(ctx context.Context, w *way) {
	defer w.checking.Store(false)
	ctx, cancel := context.WithTimeout(ctx, leaveTicks*tick)
	defer cancel()
	var err error
	if w == &p.bypass {
		err = p.pingDirectly(ctx)
	} else {
		_, err = wire.NewCentreRelayClient(w.channel).Check(ctx, &wire.RelayCheck{})
	}
	if err == nil {
		w.hear()
		w.passed.Store(true)
	}
}

func (p *Pool) pingDirectly(ctx context.Context) error {
	metas := p.direct.Grid.Metas()
	return pingOnce(ctx, p.direct, metas[rand.N(len(metas))])
}
