// Package files keeps a client's open files: what they read, what has been
// written to them, and how that is saved. The mount and the Go client both
// stand on it.
//
// A Handle is one opening of a file. It refers to a vnode, the open inode, which is either a mount's
// sharedFile or a Go client's pinnedFile. A vnode is a committed generation (its base) under at most
// two dirty sets: the one being saved and the one being written.
// A dirty set is a stack of layers of edits. Their bytes are in append-only write buffers,
// each of which streams to the stores as one blob while the program writes.
//
//	Handle ──▶ vnode ──▶ dirtySet ──▶ unsaved.Buffer ───────────▶ stores
//	             ├─────▶ base ◀────── fetch.Reader ◀───────────── stores
//	             └─────▶ lease, locks.Table
//
// To follow a save, read write.go (a write becomes an edit and a buffer), package unsaved (the buffer becomes a blob),
// saver.go (when it is saved) and save.go (how, by a plan from package saveplan). vouch.go is close and fsync.
// A read starts in read.go. lease.go keeps writes in order with other clients'. Packages locks and mmap
// see a handle through locking.go and mapping.go.
//
// Invariants:
//   - A vnode's base only moves forward, and never includes a dirty set that is
//     still stacked on it.
//   - One write call lands in one dirty set, and a dirty set commits whole or not at all.
//   - A vnode's dirty sets commit in order. When one fails, the next is dropped too,
//     and every handle that wrote to either stays failed. One fails only for good, or for its own writer (saver.go).
//     The inode remembers the loss (leases.Losses).
//   - Only written bytes wait for a save, and under a hold a new file's creation (create.go)
//     and attributes (deferattrs.go). Every other change is committed before
//     it returns, and saves the file's written bytes first, so nothing is reordered.
//   - A shared vnode's unsaved edits are all under its one range lease.
//   - Memory, spool space and the size of a save are bounded; writers wait.
//
// Lock order: vnode.writing, vnode.mu (a private vnode's before a shared one's), then an unsaved.Buffer's
// or the locks.Table's. The vnodeTable's and the cache's are taken last. None is held
// while waiting for a server. The lock of mmap.Pages is, and comes before them all.
//
// Why it is built this way:
//   - journal/020-read-ahead.md
//   - journal/073-only-written-bytes-wait.md
//   - journal/079-a-close-after-an-earlier-save.md
package files

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/client/files/fetch"
	"github.com/twinfs/twinfs/internal/client/files/locks"
	"github.com/twinfs/twinfs/internal/client/files/mmap"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/client/leases"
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
	UserSpool   int64                      // bytes of the spool that one user may fill; the default is unsaved.DefaultUserSpool
	Cache       *blockcache.Cache          // of contents; the default is one of its own, of DefaultCacheBytes
	Log         *slog.Logger
	Clock       Clock // the default is the system's
	// RootIsOpen counts the root among the open files, as it is for a mount. There is then always
	// a session, and it outlasts a long silence even if the primary has heard of no other open file.
	RootIsOpen bool
	// Unnoted keeps all its reads from moving atimes.
	Unnoted bool
}

// DefaultCacheBytes is the memory for contents that have been read.
const DefaultCacheBytes = 128 << 20

// limits bound the unsaved work of one vnode. Tests shrink them.
type limits struct {
	edits   int // a dirty set with this many is saved without being asked
	layers  int // likewise
	buffers int // likewise
}

var defaultLimits = limits{edits: 1 << 15, layers: 64, buffers: 4000}

// Engine holds one client's open files. It is safe for concurrent use.
type Engine struct {
	router *metaclient.Router
	log    *slog.Logger
	clock  Clock
	limits limits
	stores storelist.Copy
	losses *leases.Losses
	dialer *transport.Dialer

	standIns locks.StandIns

	// unawaited has the dirty sets whose saves go on without their callers, each with its caller's uid.
	unawaited sync.Map

	rootIsOpen        bool
	unnoted           bool
	savesInBackground func() bool // tests that count saves turn it off
	primaryClock      primaryClock
	crowd             saveplan.Crowd
	pace              saveplan.Pace

	workers  *wait.Workers
	vnodes   *vnodeTable
	blobs    *storeclient.Client
	buffers  *unsaved.Pool
	contents *fetch.Reader
	mappings *mmap.Mappings
}

// New returns an Engine, which must be closed before its Router is.
func New(o Options) *Engine {
	if o.Spool == nil {
		o.Spool = spool.In("")
	}
	e := &Engine{router: o.Router, dialer: o.Dialer, log: cmp.Or(o.Log, slog.New(slog.DiscardHandler)), limits: defaultLimits, rootIsOpen: o.RootIsOpen, workers: wait.NewWorkers()}
	e.clock, e.savesInBackground = cmp.Or[Clock](o.Clock, systemClock{}), func() bool { return true }
	blobs := storeclient.New(storeclient.Options{
		Dialer: o.Dialer, Stores: e.Stores, CurrentAt: o.Router.CurrentAt, Sites: o.Router.Sites, Report: e.report, Log: e.log,
	})
	blobs.Relays().Pair(o.Router.Relays())
	e.unnoted = o.Unnoted
	e.losses = o.Router.Leases().Losses()
	e.vnodes = newVnodeTable(e.newVnode)
	e.blobs, e.buffers = blobs, unsaved.New(unsaved.Options{
		Router: o.Router, Blobs: blobs, Workers: e.workers, Spool: o.Spool, Limits: unsaved.Limits{Memory: o.MemoryBytes, UserSpool: o.UserSpool},
	})
	e.contents = fetch.NewReader(o.Router, blobs, cmp.Or(o.Cache, blockcache.New(DefaultCacheBytes, nil)), o.Dialer.Grid.ID, e.workers)
	e.mappings = mmap.New(o.Router, e.workers, o.Spool)
	o.Router.Reads().Recheck(e.noteOpenFiles)
	o.Router.SetOpenFiles(func() []*wire.Hold {
		if o.RootIsOpen {
			return append(e.vnodes.openFiles(), &wire.Hold{Ino: wire.RootIno})
		}
		return e.vnodes.openFiles()
	})
	return e
}

// Close drops all unsaved work and stops the Engine.
func (e *Engine) Close() error {
	e.router.SetOpenFiles(nil)
	e.workers.Stop()
	for _, v := range e.vnodes.all() {
		v.abandon(wire.Errorf(wire.Interrupted, "the client was closed"))
	}
	e.buffers.Close()
	return e.blobs.Close()
}

// Overtaken is that of storeclient.Client.
func (e *Engine) Overtaken() uint64 { return e.blobs.Overtaken() }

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
