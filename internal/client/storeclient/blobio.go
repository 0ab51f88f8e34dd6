// Package storeclient is the client side of the stores: it places, uploads and reads
// blobs for the file engine, for repair, and for the stores themselves.
//
// Invariants:
//   - An upload succeeds only with the copies that the required sites call for.
//   - No byte is returned before its checksum has been verified.
//   - No operation has a time limit. It is given up only when its store stops
//     answering pings, so a slow link or a long queue never looks like a fault.
//     A read that waits for a stalled disk also asks for another copy.
//   - A store that was given up, but shows that it is only slow, is waited for (slow.go).
//   - An upload goes round a slow store if there is another, and a declined one has made no copy (soonest.go).
//   - A limit makes an upload wait. It never makes one fail.
//   - Small requests have a connection to themselves, apart from bulk data.
//
// Lock order: Client.mu, peer.mu, stream.mu. None is held across the network.
//
// Why it is built this way:
//   - journal/018-hung-stores-and-slow-links.md
//   - journal/052-choosing-stores.md
package storeclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/pace"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// SmallBlob is the most that is put or read in one batched request.
	SmallBlob = 256 << 10
	// PartSize is the most that travels in one message of a stream.
	PartSize = sizes.MaxPart

	// One user's large uploads at once, while they grow and once they are whole. The rest wait
	// here, where they cost a store nothing and hold up nobody else.
	maxGrowing = 256
	maxWhole   = 256

	defaultPatience = 15 * time.Second
)

// A Pacer decides when contents may cross the link. Package pace has the real one.
type Pacer interface {
	Wait(ctx context.Context, flow pace.Flow, bytes int) error
	Piece() int
	End(flow pace.Flow)
}

// Options configures a Client.
type Options struct {
	// Dialer's site is the near one.
	Dialer *transport.Dialer
	// Stores lists the grid's stores. The answer is cached.
	Stores func(context.Context) ([]*wire.StoreInfo, error)
	// Sites returns what a save must reach just now, without blocking. Only
	// uploads need it.
	Sites func() wire.Sites
	// CurrentAt, if set, reports without blocking whether a metadata server at the near site,
	// or else at the far one, gives current answers.
	CurrentAt func(near bool) bool
	// Report, if set, passes on word of a bad copy. One call runs at a time.
	Report func(context.Context, *wire.ReportCopy)
	// Pacer, if set, paces what a store forwards across the link.
	Pacer Pacer
	// Warm is for a store: it connects to those that it forwards to before they are needed.
	Warm bool
	// Patience is how long an upload goes on trying while it gets nowhere.
	Patience time.Duration
	Log      *slog.Logger
}

// A Client is safe for concurrent use.
type Client struct {
	opts       Options
	site       int
	relays     *relay.Pool
	detours    *relay.Detours
	storeList  *storeList
	reports    *reports
	siteLeft   atomic.Pointer[time.Time] // nil while saves need both sites
	lastTurn   atomic.Int64
	window     atomic.Int64 // where this client's share of a large site's stores starts
	runs       [2]run       // at each site
	lastUpload atomic.Int64 // its bytes
	experience experience
	firstHops  firstHops

	growing, whole *limits.Pool

	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
	wake  wait.Notifier // ends a maySleep

	mu         sync.Mutex
	peers      map[peerKey]*peer
	asleep     bool         // the clock has stopped, as no peer needs it
	required   [2]lifetime  // each ends when saves stop needing that site
	cutOffSite wire.Sites   // see cutOff
	cutOffAt   [2]time.Time // when each site last was that

	spareRefused atomic.Pointer[time.Time]  // when a store last declined a spare read
	expired      atomic.Pointer[wire.Grant] // that has just failed a read
}

type lifetime struct {
	context.Context
	end context.CancelCauseFunc
}

func newLifetime(parent context.Context) lifetime {
	ctx, end := context.WithCancelCause(parent)
	return lifetime{ctx, end}
}

// within returns a context that also ends with l, and for the same cause.
func (l lifetime) within(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(l.Context, func() { cancel(context.Cause(l.Context)) })
	return ctx, func() { stop(); cancel(nil) }
}

var errClosed = wire.Errorf(wire.Interrupted, "the client is closed")

// New returns a client. It connects to a store when it first needs it.
func New(o Options) *Client {
	o.Patience = cmp.Or(o.Patience, defaultPatience)
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if o.Pacer == nil {
		o.Pacer = (*pace.Pacer)(nil)
	}
	relays := relay.NewPool(o.Dialer, o.Log)
	o.Dialer = relays.Carry(o.Dialer)
	c := &Client{
		relays:    relays,
		opts:      o,
		storeList: newStoreList(o.Stores),
		reports:   newReports(),
		growing:   limits.NewPool(0, limits.ForAll(limits.Limit{Person: maxGrowing})),
		whole:     limits.NewPool(0, limits.ForAll(limits.Limit{Person: maxWhole})),
		wake:      wait.NewNotifier(),
		peers:     map[peerKey]*peer{},
	}
	c.detours = relay.NewDetours(o.Dialer, c.waysRound, o.Log)
	c.window.Store(rand.Int64N(anyWindow))
	c.site, _ = o.Dialer.Grid.SiteIndex(o.Dialer.Site)
	c.site = max(c.site, 0)
	open := newLifetime(context.Background())
	c.ctx, c.stop = open, func() { open.end(errClosed) }
	c.tasks.Go(c.watch)
	c.tasks.Go(func() { c.storeList.run(c.ctx) })
	if o.Warm {
		c.tasks.Go(c.keepWarm)
	}
	if o.Report != nil {
		c.tasks.Go(func() { c.reports.run(c.ctx, o.Report) })
	}
	return c
}

// spawn starts a goroutine that Close waits for, and reports false if it is too late for that.
func (c *Client) spawn(task func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() == nil {
		c.tasks.Go(task)
		return true
	}
	return false
}

// Relays returns the pool that carries the Client's connections, or nil.
func (c *Client) Relays() *relay.Pool { return c.relays }

// Close fails all operations in progress, and closes all connections.
func (c *Client) Close() error {
	c.mu.Lock()
	c.stop()
	peers := c.peers
	c.peers = nil
	c.mu.Unlock()
	for _, p := range peers {
		p.close()
	}
	c.tasks.Wait()
	c.detours.Close()
	c.relays.Close()
	return nil
}

// Command sends the primary's command to a store, and waits for as long as the
// store is alive and at work.
func (c *Client) Command(ctx context.Context, store *wire.StoreInfo, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	op, err := c.begin(ctx, store)
	if err != nil {
		return nil, err
	}
	defer op.end()
	reply, err := op.peer.bulk.Command(op, cmd)
	return reply, op.outcome(err)
}

// DespiteNewGrants returns the error for a transfer that went on failing with grants that had just been given.
// If a store called those expired, the user lacks no right:
//  1. A metadata server restarts with no primary in reach, and dates its grants by a new clock.
//  2. A store cannot reach that server, and asks another, which has never heard of the clock.
func DespiteNewGrants(err error) error {
	if refusal, ok := errors.AsType[*wire.Error](err); ok && refusal.Error() == wire.ErrGrantExpired.Error() {
		return wire.Errorf(wire.Unreachable, "a store cannot reach the metadata server that let the file be opened; `twinfs status` says what to do")
	}
	return err
}

// pause sleeps, unless the caller gives up or the client closes.
func (c *Client) pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ended(ctx)
	case <-c.ctx.Done():
		return errClosed
	}
}

// ended returns why a context ended, as a wire error.
func ended(ctx context.Context) error {
	if cause, ok := context.Cause(ctx).(*wire.Error); ok {
		return cause
	}
	return wire.Errorf(wire.KindOf(ctx.Err()), "%v", ctx.Err())
}
