// Package files keeps a client's open files: what they read, what has been
// written to them, and how that is saved. The mount and the Go client both
// stand on it.
//
// A handle looks through a view, which is a committed generation (its base)
// under at most two drafts: the one being saved and the one being written. A
// draft is a stack of layers of edits. Their bytes are in append-only logs, each
// of which streams to the stores as one blob while the program writes.
//
// To follow a save, read write.go (a write becomes an edit and a log), upload.go (the
// log becomes a blob) and save.go (the edits are committed). A read starts in read.go.
// lease.go keeps writes in order with other clients', and pages.go and maplease.go are for what programs store
// through mappings.
//
// Invariants:
//   - A view's base only moves forward, and never includes a draft that is
//     still stacked on it.
//   - One write call lands in one draft, and a draft commits whole or not at all.
//   - A view's drafts commit in order. When one fails, the next is dropped too,
//     and every handle that wrote to either stays failed.
//   - Only written bytes wait for a save. Every other change is committed before
//     it returns, and saves the file's written bytes first, so nothing is reordered.
//   - A shared view's unsaved edits are all under its one range lease.
//   - Memory, spool space and the size of a save are bounded; writers wait.
//
// Lock order: view.writing or view.ordering, view.mu (a private view's before a
// shared one's), log.mu. Engine.mu and the cache's mutex are taken last. None is held
// while waiting for a server. Pages.mu is, and comes before them all.
package files

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/meta/catalog/storelist"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Options configures an Engine.
type Options struct {
	Router      *metaclient.Router
	Dialer      *transport.Dialer
	Spool       func() (spool.File, error) // for unsaved data that outgrows memory; the default is files in os.TempDir
	MemoryBytes int64                      // of unsaved data, over all files; the default is 128 MiB
	UserSpool   int64                      // bytes of the spool that one user may fill; the default is DefaultUserSpool
	Cache       *blockcache.Cache          // of contents; the default is one of its own, of DefaultCacheBytes
	Log         *slog.Logger
}

// DefaultCacheBytes is the memory for contents that have been read.
const DefaultCacheBytes = 128 << 20

// limits bound the unsaved work of one view. Tests shrink them.
type limits struct {
	blob   int64 // bytes in one log
	lead   int64 // bytes by which a writer may be ahead of the stores
	edits  int   // a draft with this many is saved without being asked
	layers int   // likewise
	logs   int   // likewise
}

var defaultLimits = limits{blob: wire.MaxBlob, lead: 32 << 20, edits: 1 << 15, layers: 64, logs: 4000}

// Engine holds one client's open files. It is safe for concurrent use.
type Engine struct {
	router *metaclient.Router
	blobs  *storeclient.Client
	stores storelist.Copy
	log    *slog.Logger
	limits limits
	space  *space
	cache  *blockcache.Cache
	grid   string // its ID
	scans  scans

	scratch    func() (spool.File, error) // for the twins of mapped pages
	dirtyPages atomic.Int64               // bytes that all Pages have yet to merge

	ctx     context.Context // of work that outlives the call which began it
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu     sync.RWMutex
	closed bool
	shared map[uint64]*view // by inode
	views  map[*view]int    // every view, with its number of users
}

// New returns an Engine, which must be closed before its Router is.
func New(o Options) *Engine {
	if o.Spool == nil {
		o.Spool = spool.In("")
	}
	e := &Engine{
		router: o.Router,
		log:    cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		limits: defaultLimits,
		space:  &space{disk: spool.New(o.Spool), memoryLimit: cmp.Or(o.MemoryBytes, 128<<20)},
		cache:  cmp.Or(o.Cache, blockcache.New(DefaultCacheBytes, nil)),
		grid:   o.Dialer.Grid.ID,
		shared: map[uint64]*view{},
		views:  map[*view]int{},
	}
	e.scratch, e.space.shares.limit = o.Spool, cmp.Or(o.UserSpool, DefaultUserSpool)
	e.ctx, e.stop = context.WithCancel(context.Background())
	e.blobs = storeclient.New(storeclient.Options{Dialer: o.Dialer, Stores: e.Stores, Sites: o.Router.Sites, Report: e.report, Log: e.log})
	o.Router.SetOpenFiles(e.holds)
	return e
}

// Close drops all unsaved work and stops the Engine.
func (e *Engine) Close() error {
	e.router.SetOpenFiles(nil)
	e.mu.Lock()
	e.closed = true
	e.mu.Unlock()
	e.stop()
	e.workers.Wait()
	for _, v := range e.allViews() {
		v.abandon(wire.Errorf(wire.Interrupted, "the client was closed"))
	}
	e.space.closing.Wait()
	return e.blobs.Close()
}

// spawn runs work that Close waits for. Work that comes too late for that finds
// the Engine's context ended, and only cleans up.
func (e *Engine) spawn(work func()) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	if e.closed {
		go work()
	} else {
		e.workers.Go(work)
	}
}

// Stores lists the grid's stores afresh. The caller must not change the list.
func (e *Engine) Stores(ctx context.Context) ([]*wire.StoreInfo, error) {
	return e.stores.Refresh(ctx, e.router)
}

func (e *Engine) report(ctx context.Context, bad *wire.ReportCopy) {
	upkeep := &wire.Upkeep{Op: &wire.Upkeep_Report{Report: bad}}
	if _, err := e.router.Do(ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: upkeep}}); err != nil {
		e.log.Warn("could not report a bad copy", "ino", bad.Ino, "error", err)
	}
}

// acquire returns the inode's shared view, or a new private one.
func (e *Engine) acquire(ino uint64, private bool) *view {
	e.mu.Lock()
	defer e.mu.Unlock()
	v := e.shared[ino]
	if private || v == nil {
		v = &view{engine: e, ino: ino, private: private}
		if !private {
			e.shared[ino] = v
		}
	}
	e.views[v]++
	return v
}

// find returns the inode's shared view, or nil if it is not open.
func (e *Engine) find(ino uint64) *view {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.shared[ino]
}

// retain adds a user to a view, unless the last one has already left.
func (e *Engine) retain(v *view) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.views[v] == 0 {
		return false
	}
	e.views[v]++
	return true
}

func (e *Engine) release(v *view) {
	e.mu.Lock()
	e.views[v]--
	last := e.views[v] == 0
	if last {
		delete(e.views, v)
		if !v.private {
			delete(e.shared, v.ino)
		}
	}
	e.mu.Unlock()
	if last {
		v.abandon(errDiscarded)
	}
}

var errDiscarded = wire.Errorf(wire.Interrupted, "the file was closed without saving")

func (e *Engine) allViews() []*view {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return slices.Collect(maps.Keys(e.views))
}

// holds lists the open files. A hold also keeps their uploads from being swept.
func (e *Engine) holds() []*wire.Hold {
	holds := map[uint64]*wire.Hold{}
	for _, v := range e.allViews() {
		v.mu.Lock()
		hold := cmp.Or(holds[v.ino], &wire.Hold{Ino: v.ino, Version: v.base.held})
		hold.Version, hold.Signature = min(hold.Version, v.base.held), cmp.Or(hold.Signature, v.base.attr.GetSignature())
		hold.Until = max(hold.Until, v.base.seen+1)
		holds[v.ino] = hold
		v.mu.Unlock()
	}
	return slices.Collect(maps.Values(holds))
}

func interrupted(ctx context.Context) error {
	return wire.Errorf(wire.KindOf(ctx.Err()), "%v", ctx.Err())
}

// await waits for done to be closed.
func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return interrupted(ctx)
	}
}

// isClosed is worth asking before await: a mount's context hands the kernel's other
// requests to another goroutine as soon as it is asked for its Done channel.
func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
