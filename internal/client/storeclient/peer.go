package storeclient

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Time is counted in ticks and not by the clock, so that a pause of this process
// is not held against a store.
const (
	tick         = 100 * time.Millisecond
	quietTicks   = 2   // of silence from a store that is in use, before it is pinged
	spareTicks   = 5   // of silence, before it is also pinged on a connection with no data
	checkTicks   = 5   // between pings in any case, since a store's disk can hang alone
	silentTicks  = 15  // of silence, before it is given up
	backOffTicks = 20  // for which a store that refused a copy is the last choice
	sleepTicks   = 100 // between looks at peers that are all at rest
	idleTicks    = 600 // without use, before its connections are closed
)

type peerKey struct {
	id      uint32
	address string
}

// A peer is the connections to one store, and what is known of its health.
type peer struct {
	client      *Client
	name        string
	site        int
	far         bool
	conns       []*grpc.ClientConn
	quick, bulk wire.StoreClient
	// spare connects only when a ping is overdue. On a slow link that ping may just
	// be waiting behind our own data.
	spare wire.StoreClient
	lanes lanes

	load         atomic.Int32              // operations in progress
	firstAllowed atomic.Uint64             // by the store, at the start of the last large upload
	readByCrowd  atomic.Pointer[time.Time] // when it last had a queue of others' reads
	heard        atomic.Bool               // since the last tick
	pulse        transport.Pulse           // of all its connections

	mu      sync.Mutex
	alive   lifetime        // ends, and is replaced, when the store is given up
	streams [2]*batchStream // on quick, and on bulk
	failing bool            // until it answers a ping
	mute    bool            // it is failing by giving no answer, so each try costs silentTicks
	stalled bool            // as its last answer to a ping said of its disk
	pinging [2]bool         // on quick, and on spare
	closed  bool

	flowed      time.Time // the pulse's, at the last tick
	answered    time.Time // when it last answered a ping
	revived     time.Time // when it last answered after leaving the client unanswered
	lapsesFrom  time.Time // when, giving no answer, it was first waited for or last listed as up
	jammedFrom  time.Time // when, with no new connection getting through, it was first waited for
	ignoredFrom time.Time // when it was first found to be leaving the client unanswered
	overloaded  time.Time // when it was last known to be running all the same
	revivals    int       // in a row
	disowned    time.Time // when it was last given up on its own word

	silent, unheard, sincePing, idle, busyFor, backedOff int // in ticks

	prompt int // ticks for which it has kept answering since its last long silence, up to recoveryTicks
}

// acquire returns a store's peer with its load raised, which keeps it open.
func (c *Client) acquire(store *wire.StoreInfo) (*peer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.peers == nil {
		return nil, errClosed
	}
	key := peerKey{store.Id, store.Address}
	p := c.peers[key]
	if p == nil {
		var err error
		if p, err = c.newPeer(store); err != nil {
			return nil, err
		}
		c.peers[key] = p
	}
	p.load.Add(1)
	if c.asleep {
		c.asleep = false
		c.wake.Notify()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = 0
	return p, nil
}

func (p *peer) release() { p.load.Add(-1) }

func (c *Client) newPeer(store *wire.StoreInfo) (*peer, error) {
	sites := c.opts.Dialer.Grid.Sites
	if int(store.Site) >= len(sites) {
		return nil, wire.Errorf(wire.Invalid, "%s is at no known site", store.Name)
	}
	node := config.Node{Name: store.Name, Role: config.RoleStore, Site: sites[store.Site], Address: store.Address}
	p := &peer{client: c, name: store.Name, site: int(store.Site), far: int(store.Site) != c.site, unheard: silentTicks}
	p.alive = newLifetime(c.ctx)
	p.firstAllowed.Store(sizes.FirstWindow)
	dialer := func(class transport.Class) *transport.Dialer {
		return c.detours.Dialer().For(class).Resting(p.atRest).Feeling(&p.pulse)
	}
	for i := range p.lanes.all {
		conn := dialer(transport.BulkContents).Lane(node)
		p.lanes.all[i] = lane{conn: conn, StoreClient: wire.NewStoreClient(conn), blocks: wire.NewBlocksClient(conn)}
	}
	for _, class := range []transport.Class{transport.SmallContents, transport.BulkContents, transport.SmallContents} {
		conn, err := dialer(class).Dial(node)
		if err != nil {
			p.close()
			return nil, err
		}
		p.conns = append(p.conns, conn)
	}
	p.quick, p.bulk, p.spare = wire.NewStoreClient(p.conns[0]), wire.NewStoreClient(p.conns[1]), wire.NewStoreClient(p.conns[2])
	p.lanes.bulk, p.lanes.pulse = lane{StoreClient: p.bulk, blocks: wire.NewBlocksClient(p.conns[1])}, &p.pulse
	return p, nil
}

func (p *peer) atRest() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.load.Load() == 0 && !p.failing && !p.stalled
}

func (p *peer) close() {
	p.mu.Lock()
	p.closed = true
	p.alive.end(errClosed)
	p.mu.Unlock()
	for _, conn := range p.conns {
		_ = conn.Close() // it fails only if closed twice
	}
	for i := range p.lanes.all {
		p.lanes.all[i].conn.Close()
	}
}

type health struct {
	failing, mute, stalled, backedOff bool
	load                              int
}

func (c *Client) health(store *wire.StoreInfo) health {
	c.mu.Lock()
	p := c.peers[peerKey{store.Id, store.Address}]
	c.mu.Unlock()
	if p == nil {
		return health{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return health{p.failing, p.mute, p.stalled, p.backedOff > 0, int(p.load.Load())}
}

// backOff makes a store the last choice for new copies for a while.
func (c *Client) backOff(store *wire.StoreInfo) {
	c.storeList.want()
	if p, err := c.acquire(store); err == nil {
		defer p.release()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.backedOff = backOffTicks
	}
}

// watch is the client's clock.
func (c *Client) watch() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for slept := 0; ; {
		select {
		case <-ticker.C:
		case <-c.ctx.Done():
			return
		}
		var sites wire.Sites
		if c.opts.Sites != nil {
			sites = c.opts.Sites()
		}
		if sites == wire.BothSites {
			c.siteLeft.Store(nil)
		} else if sites != 0 && c.siteLeft.Load() == nil {
			c.siteLeft.Store(new(time.Now()))
		}
		var unused []*peer
		c.mu.Lock()
		for site, l := range c.required {
			if l.end != nil && sites != 0 && !sites.Has(site) {
				l.end(errSiteDropped)
				c.required[site] = lifetime{}
			}
		}
		maySleep := c.opts.Sites == nil || c.opts.Warm // the sites can only be polled, but a store has no upload that waits for them
		for key, p := range c.peers {
			idle, settled := p.tick(slept)
			maySleep = maySleep && settled
			if idle >= idleTicks {
				unused = append(unused, p)
				delete(c.peers, key)
			}
		}
		c.surveyPathsLocked()
		c.asleep = maySleep
		c.mu.Unlock()
		for _, p := range unused {
			p.close()
		}
		slept = 0
		if maySleep {
			ticker.Stop()
			slept = c.sleep()
			ticker.Reset(tick)
		}
	}
}

// sleep waits for a peer to be used, and returns how many ticks that skipped.
func (c *Client) sleep() int {
	began := time.Now()
	select {
	case <-c.wake:
	case <-time.After(sleepTicks * tick):
	case <-c.ctx.Done():
	}
	return int(time.Since(began) / tick)
}

// tick returns for how many ticks the peer has been unused, and whether further ones
// would only add to that.
func (p *peer) tick(slept int) (idle int, settled bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	busy := p.load.Load() > 0
	p.backedOff = max(p.backedOff-1, 0)
	p.sincePing += 1 + slept
	p.idle += 1 + slept
	if busy {
		p.idle, p.busyFor = 0, p.busyFor+1
	} else {
		p.busyFor = 0
	}
	p.silent++
	heard := p.heard.Swap(false)
	flowed := p.pulse.Flowed()
	p.unheard += 1 + slept
	if heard || flowed.After(p.flowed) {
		p.unheard = 0
	}
	if p.unheard == 0 || !busy {
		p.silent = 0
	}
	p.flowed = flowed
	pace := 1
	if p.crowded() {
		pace = crowdedPace
	}
	if p.silent >= max(pace*silentTicks, p.silenceAllowedLocked()) {
		p.mute = true
		p.giveUpLocked(wire.Errorf(wire.Unreachable, "%s does not answer", p.name))
	}
	suspect := p.recoveringLocked() || p.failing || p.stalled
	if p.silent >= pace*quietTicks || busy && p.sincePing >= pace*checkTicks || suspect && p.sincePing >= pace*quietTicks {
		p.startPingLocked(p.quick, &p.pinging[0])
	}
	if p.silent >= spareTicks && pace == 1 {
		p.startPingLocked(p.spare, &p.pinging[1])
	}
	return p.idle, !busy && !suspect && p.backedOff == 0
}

func (p *peer) startPingLocked(via wire.StoreClient, pinging *bool) {
	if !*pinging {
		*pinging, p.sincePing = true, 0
		alive := p.alive
		p.client.tasks.Go(func() { p.ping(alive, via, pinging) })
	}
}

// ping has no deadline of its own. It ends when the store is given up, or when the
// transport closes a silent connection.
func (p *peer) ping(alive context.Context, via wire.StoreClient, pinging *bool) {
	reply, err := p.timePing(alive, via)
	refused := transport.FromHandler(err)
	err = transport.FromError(err)
	p.mu.Lock()
	defer p.mu.Unlock()
	*pinging = false
	switch {
	case alive.Err() != nil:
	case err == nil:
		if p.unansweredLocked() {
			p.reviveLocked()
		}
		p.failing, p.mute, p.stalled, p.answered = false, false, reply.Stalled, time.Now()
		p.noteReads(reply.Reads)
		p.heard.Store(true)
	case refused && errors.Is(err, wire.Unreachable) && time.Since(p.disowned) >= silentTicks*tick:
		// The store's own word that its disk hangs. Between whiles, it can still be read if no other has a copy.
		p.disowned, p.revived, p.mute = time.Now(), time.Time{}, false
		p.giveUpLocked(wire.Errorf(wire.Unreachable, "%s: %v", p.name, err))
	}
}

// isLocal reports whether the store is on this client's own network. A lab's centre only seems to be.
func (p *peer) isLocal() bool { return p.pulse.IsNearby() && p.client.opts.Dialer.Place == "" }

// timePing also learns how far the store's site is.
func (p *peer) timePing(ctx context.Context, via wire.StoreClient) (*wire.StorePing, error) {
	began := time.Now()
	reply, err := via.Ping(ctx, &wire.StorePing{})
	if err == nil && !p.isLocal() {
		p.client.firstHops.noteTrip(p.site, time.Since(began))
	}
	return reply, err
}

// giveUpLocked fails every operation in progress.
func (p *peer) giveUpLocked(cause error) {
	p.alive.end(cause)
	p.alive, p.silent = newLifetime(p.client.ctx), 0
	p.streams = [2]*batchStream{}
	p.failLocked(cause)
}

func (p *peer) failLocked(cause error) {
	if !p.failing {
		p.client.opts.Log.Debug("a store is out of reach", "store", p.name, "error", cause)
		p.client.storeList.want()
		p.client.wake.Notify()
	}
	p.failing = true
}

// outcome turns the result of a call made under ctx into a wire error, and notes
// what it shows of the store's health.
func (p *peer) outcome(ctx context.Context, err error) error {
	switch err = transport.FromError(err); {
	case err == nil:
		p.heard.Store(true)
	case ctx.Err() != nil:
		return ended(ctx)
	case errors.Is(err, wire.Unreachable):
		p.mu.Lock()
		defer p.mu.Unlock()
		p.failLocked(err)
	}
	return err
}

// An operation is one call or stream. As a context, it ends when its caller gives
// up or its store is given up.
type operation struct {
	context.Context
	peer   *peer
	cancel context.CancelFunc
}

func (c *Client) begin(ctx context.Context, store *wire.StoreInfo) (*operation, error) {
	p, err := c.acquire(store)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	ctx, cancel := p.alive.within(ctx)
	return &operation{ctx, p, cancel}, nil
}

func (op *operation) outcome(err error) error { return op.peer.outcome(op, err) }

func (op *operation) end() {
	op.cancel()
	op.peer.release()
}
