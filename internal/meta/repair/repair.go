// Package repair is the primary's upkeep of stores and copies. It keeps track of
// which stores are running, makes the copies that the catalog lists as missing,
// destages inline blobs, compacts fragmented files, fills new stores, and deletes what is dead.
//
// A Repairer lasts for one epoch. All that matters is in the catalog;
// what it keeps in memory is timers and cursors, which start again with the next
// primary. It decides nothing that is unsafe when stale: every result is checked
// again by the transaction that records it.
//
// Whether a copy may be deleted is for catalog.Condemn to say, in a transaction just
// before the order. This package supplies what the catalog cannot know: that the copy
// has been dead for a grace period, whether a client may still use it, and whether
// the blob's other copies can be read. Inline bytes, and the sources of a merge, are
// likewise given up only once the stores with their replacements have just answered.
//
// A bug fails the piece of work that met it, and nothing else: every goroutine here
// runs under contain.
//
// No lock here is held while another is taken, or across a call to the Primary
// or a store.
//
// Why it is built this way:
//   - journal/024-inventories-and-deletion.md
//   - journal/118-inline-bytes-wait-for-answers.md
package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/lag"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Primary is the metadata server that a Repairer works for.
type Primary interface {
	Epoch() uint64
	// Sites returns the sites in sync.
	Sites() wire.Sites
	// Membership returns the newest that is committed.
	Membership() *wire.Membership
	// Milestone returns what the stores should remember, or nil once the epoch is over.
	Milestone() *wire.Milestone
	// Uncompared reports whether a voter that is away may hold another history.
	Uncompared() bool
	// View reads committed state.
	View(ctx context.Context, do func(kv.Reader) error) error
	// Update runs a transaction, and returns once it is committed. If do fails,
	// nothing is written.
	Update(ctx context.Context, do func(kv.Txn, catalog.Env) error) error
	// UpdateAhead is Update for a transaction that may be run more than once. Saves seldom wait behind it.
	UpdateAhead(ctx context.Context, do func(kv.Txn, catalog.Env) error) error
	// Retains reports whether a dead copy is to stay for a client that has its file open.
	Retains(ctx context.Context, store uint32, d catalog.Dead) bool
	// Pins reports whether such a client may be one that stays at its generation.
	Pins(d catalog.Dead) bool
	// ReliesOn reports whether a session may yet save an upload that it made to a store, at least the given time ago.
	ReliesOn(session uint64, store uint32, age time.Duration) bool
	// Unreported returns how far back the opens go that clients may have yet to report.
	Unreported() time.Duration
	// UnreportedPins is the same for handles that stay at their generation.
	UnreportedPins() time.Duration
	// Changes returns how many clients' changes have been answered, and how long
	// they took in all.
	Changes() (count uint64, took time.Duration)
}

// storeClient is the way to the stores.
type storeClient interface {
	Command(ctx context.Context, store *wire.StoreInfo, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error)
	Pick(ctx context.Context, site int, not ...uint32) (*wire.StoreInfo, error)
	PickSound(ctx context.Context, site int, not ...uint32) (*wire.StoreInfo, error)
	Close() error
}

// A Repairer does the upkeep for one epoch.
type Repairer struct {
	primary Primary
	client  storeClient
	sites   [2]string
	near    int // the primary's site
	tuning  config.Tuning
	log     *slog.Logger

	tasks        sync.WaitGroup
	clock        clock
	heartbeats   heartbeats
	speeds       lag.Judge
	clusterState atomic.Pointer[clusterState]
	look         wait.Notifier // asks the watcher for a new cluster state now

	busy               claims[catalog.BlobName] // being copied or composed in the background
	expedited          claims[catalog.BlobName] // being copied for a save that waits
	expeditedFiles     expeditedFiles
	callOffs           sync.Map // a context.CancelFunc by blob, for the large ones that are being copied in the background
	bookings           bookings
	census             atomic.Pointer[census]
	recordingStoreless atomic.Bool
	hurries            timeBudget // for audits that find nothing
	retries            timeBudget
	verified           recent[suspect]
	suspects           chan suspect
	progress           progress
	patience           atomic.Int64  // with an order to destage, in nanoseconds
	fetched            atomic.Uint64 // see Fetched
	composed           atomic.Uint64 // the number of the last blob that compaction named
	lastCopies         sync.Map      // a lastCopy by store, for those that an operator has tried to remove

	complaints complaints
}

// New returns a Repairer. It must be run, once.
func New(p Primary, d *transport.Dialer, t config.Tuning, log *slog.Logger) *Repairer {
	near, _ := d.Grid.SiteIndex(d.Site)
	r := newRepairer(p, d.Grid.Sites, near, t, log)
	r.client = storeclient.New(storeclient.Options{Dialer: d, Stores: r.listStores, Sites: p.Sites, Log: log})
	return r
}

func newRepairer(p Primary, sites [2]string, near int, t config.Tuning, log *slog.Logger) *Repairer {
	r := &Repairer{
		primary: p, sites: sites, near: near, tuning: t, log: log,
		look: wait.NewNotifier(), suspects: make(chan suspect, maxSuspects),
	}
	r.clusterState.Store(&clusterState{outdated: make(chan struct{}), unreadable: new(recent[suspect])})
	r.patience.Store(int64(firstPatience))
	return r
}

// Run works until ctx ends, and returns when all its work has stopped.
func (r *Repairer) Run(ctx context.Context) {
	for _, task := range []func(context.Context){r.watch, r.workOffBacklog, r.destage, r.compact, r.release, r.verify, r.fill, r.keepCensus} {
		r.tasks.Go(func() { r.keepRunning(ctx, task) })
	}
	r.tasks.Wait()
	r.note(context.WithoutCancel(ctx), "closing the connections to stores", r.client.Close())
}

// Handle answers a store, a reader with a complaint, or an operator. It may wait
// for a commit.
func (r *Repairer) Handle(ctx context.Context, peer auth.Identity, req *wire.Upkeep) (*wire.UpkeepReply, error) {
	reply := new(wire.UpkeepReply)
	var err error
	switch op := req.GetOp().(type) {
	case *wire.Upkeep_Register:
		err = r.register(ctx, peer, op.Register, reply)
	case *wire.Upkeep_Heartbeat:
		err = r.heartbeat(ctx, peer, op.Heartbeat, reply)
	case *wire.Upkeep_Report:
		err = r.report(ctx, peer, op.Report)
	default:
		err = r.administer(ctx, peer, req, reply)
	}
	if err != nil {
		return nil, err
	}
	reply.Epoch = r.primary.Epoch()
	return reply, nil
}

// Backlog sums up the missing copies, and how fast they are being made.
func (r *Repairer) Backlog(ctx context.Context) (*wire.Backlog, error) {
	sites := r.primary.Sites()
	backlog, err := view(ctx, r, func(rd kv.Reader) (*wire.Backlog, error) { return catalog.BacklogFor(rd, sites) })
	if err != nil {
		return nil, err
	}
	r.addCensus(backlog)
	backlog.BytesPerSecond, backlog.FilesPerSecond = r.progress.rates()
	return backlog, nil
}

func (r *Repairer) listStores(ctx context.Context) ([]*wire.StoreInfo, error) {
	return view(ctx, r, catalog.Stores)
}

// command gives a store an order that has the given number of items.
func (r *Repairer) command(ctx context.Context, store *wire.StoreInfo, items int, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	cmd.Epoch = r.primary.Epoch()
	reply, err := r.client.Command(ctx, store, cmd)
	if err == nil && len(reply.Results) != items {
		return nil, wire.Errorf(wire.Internal, "store %s answered %d items of %d", store.Name, len(reply.Results), items)
	}
	return reply, err
}

// note logs a failure of background work, which will be tried again.
func (r *Repairer) note(ctx context.Context, doing string, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	const message = "repair failed, and will try again"
	switch wire.KindOf(err) {
	case wire.Unreachable, wire.NoSpace, wire.ReadOnly, wire.WrongServer, wire.Deposed, wire.NeedsCopy, wire.Changed:
		// The status shows the cause, and this would repeat for as long as it lasts.
		r.log.Debug(message, "doing", doing, "error", err)
	default:
		r.complain(doing, message, "doing", doing, "error", err)
	}
}

func view[T any](ctx context.Context, r *Repairer, read func(kv.Reader) (T, error)) (result T, err error) {
	err = r.primary.View(ctx, func(rd kv.Reader) (err error) {
		result, err = read(rd)
		return err
	})
	return result, err
}

func update[T any](ctx context.Context, r *Repairer, change func(kv.Txn, catalog.Env) (T, error)) (result T, err error) {
	err = r.primary.Update(ctx, func(tx kv.Txn, env catalog.Env) (err error) {
		result, err = change(tx, env)
		return err
	})
	return result, err
}
