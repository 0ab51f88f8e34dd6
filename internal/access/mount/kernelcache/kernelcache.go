// Package kernelcache is the one owner of what the kernel keeps of a mount's files: names, attributes, ACLs, sizes and pages.
// The mount tells it of each event through an Inode: looked up, described, opened, read, written, resized, saved, released.
// It sends the kernel every correction, and decides every time-out and flag, as Terms. Package pagecache has the rules
// for sizes and pages, with no I/O.
//
// Invariants:
//   - The kernel is lent no name and no attribute of the live tree, unless Options.Chains is set, and then only directories': see chain.go.
//     The mount counts on seeing every other step of a path: to check the caller's rights, to flag
//     stale paths, and to tell which file a removal or a rename is of.
//   - What it is lent of a snapshot lets nobody in: see Loan.
//   - Before a call that brings a reader up to date returns, the kernel has no older page and no smaller size.
//   - Before a look-up or a program's stat returns, the kernel has the owner and mode by which it judges.
//
// No code outside can reach this state, or send the kernel a correction. See journal/485-one-owner-for-the-kernels-cache.md.
package kernelcache

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
)

// A Kernel takes the mount's messages. It is a *device.Device, whose methods say what these do, or the simulation's.
type Kernel interface {
	Settings() *fuse.InitIn
	Ended() <-chan struct{}
	StepAside(unique uint64)
	Replied(unique uint64) <-chan struct{} // nil if a reply takes effect as it is made
	DropPages(node uint64, r ranges.Range)
	ExpireName(dir uint64, name string)
	Grow(node, size uint64)
	Ticks() (now, step time.Duration)
	Prune(nodes []uint64)
	AwaitPages(ctx context.Context, node uint64, reads bool)
	Cached(ctx context.Context, node uint64, r ranges.Range) uint64
}

// A Machine is where a mount's callers run.
type Machine interface {
	caller.Threads
	caller.Inodes
}

// Options configures a Mount.
type Options struct {
	Engine  *files.Engine
	Epoch   func() uint64 // the primary's
	IDs     *idmap.Map
	Machine Machine
	Nodes   *nodes.Table // whose nodes each have a NodeOwner
	StIno   func(ino uint64) uint64
	// KernelJudges says that the kernel checks permissions too.
	KernelJudges bool
	// SeveralUsers says that the mount's callers may be different users of the grid.
	SeveralUsers bool
	// Chains has live directories lent. It needs KernelJudges.
	Chains bool
}

// A Mount is what all of one mount's nodes share.
type Mount struct {
	engine       *files.Engine
	epoch        func() uint64
	ids          *idmap.Map
	threads      caller.Threads
	inodes       caller.Inodes
	nodes        *nodes.Table
	stIno        func(ino uint64) uint64
	kernelJudges bool
	severalUsers bool
	workers      *wait.Workers

	// Set before the first request.
	kernel          Kernel
	direct          bool // the kernel keeps a write past the page cache in order with stores to its pages
	awaitsWriteBack bool // a page counts as being written back until the mount has answered
	unlocksWritten  bool // whole pages are not locked while they are written through the cache
	expiresNames    bool // it can give a name back without detaching what is mounted there, or breaking getcwd

	chain    chain
	mapped   mappedNodes
	dropping sync.WaitGroup // see dropWritten and shrink
	leaving  sync.Map       // of *leavingName
	drops    chan struct{}  // has one for each of maxDrops that is under way
}

// New returns a Mount, which must be attached before the first request.
func New(o Options) *Mount {
	return &Mount{
		engine: o.Engine, epoch: o.Epoch, ids: o.IDs, threads: o.Machine, inodes: o.Machine, nodes: o.Nodes, stIno: o.StIno,
		kernelJudges: o.KernelJudges, severalUsers: o.SeveralUsers, workers: wait.NewWorkers(), direct: true, drops: make(chan struct{}, maxDrops),
		chain: chain{lends: o.Chains && o.KernelJudges, borrowers: map[thread]*term{}},
	}
}

// UseDirectIO, if false, sends all writes but appends through the page cache, as on an old kernel. No request may be in progress.
func (m *Mount) UseDirectIO(use bool) { m.direct = use }

// Locking says how a kernel locks pages. The zero value suits every kernel.
type Locking struct {
	UnlocksWritten  bool // whole pages are not locked while they are written through the cache
	AwaitsWriteBack bool // a page counts as being written back until the mount has answered
}

// Attach learns what the kernel can do.
func (m *Mount) Attach(kernel Kernel, locking Locking) {
	settings := kernel.Settings()
	m.kernel = kernel
	m.direct = m.direct && settings.Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
	m.expiresNames = settings.Flags64()&fuse.CAP_HAS_EXPIRE_ONLY != 0
	m.unlocksWritten = locking.UnlocksWritten
	m.awaitsWriteBack = m.direct && locking.AwaitsWriteBack
}

// During does the package's own work while a function serves the kernel, and returns when all of that has ended.
func (m *Mount) During(serve func()) {
	var pruner sync.WaitGroup
	pruner.Go(m.prune)
	serve()
	pruner.Wait()
	m.workers.Stop()
	m.dropping.Wait()
}

// prune asks the kernel to forget idle nodes, until the connection ends. The kernel does just what
// it would for want of memory: it keeps whatever is in use, and sends a Forget for the rest.
func (m *Mount) prune() {
	for m.kernel.Settings().SupportsNotify(fuse.NOTIFY_PRUNE) {
		select {
		case <-m.nodes.Grown():
		case <-m.kernel.Ended():
			return
		}
		for ids := range m.nodes.Idle {
			m.kernel.Prune(ids)
		}
	}
}

// A Request is one of the kernel's, as a context that ends when its caller no longer wants the answer.
type Request interface {
	context.Context
	metaclient.LockChecker
	SystemCall() caller.Call // that the caller is in
}

// A thread is zero if it is outside the mount's PID namespace.
type thread = uint32

// A Call is a Request, with what has been done to its reply.
type Call struct {
	Request
	mount          *Mount
	unique, nodeID uint64
	from           thread
	corrected      bool            // it has sent the kernel a correction, which voids any size in its reply
	replied        <-chan struct{} // see Kernel.Replied, which may be asked only once
}

// Call returns the one Call of a request.
func (m *Mount) Call(r Request, unique, node uint64, from thread) Call {
	return Call{Request: r, mount: m, unique: unique, nodeID: node, from: from}
}

func (c *Call) thread() caller.Thread { return caller.Thread{ID: c.from, Of: c.mount.threads} }

// stepAside comes before any wait that does not involve Done.
func (c *Call) stepAside() { c.mount.kernel.StepAside(c.unique) }
