package mount

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// fileSystem is what all of a mount's calls share.
type fileSystem struct {
	numbering

	router  *metaclient.Router
	engine  *files.Engine
	ids     *idmap.Map
	threads caller.Threads
	inodes  caller.Inodes
	sites   [2]string
	agent   agent.Address
	log     *slog.Logger

	journals  closedJournals
	submounts submounts
	frozen    *frozenRoot // nil unless the mount is of an immutable tree

	kernelJudges bool // it checks permissions too

	seesNobody    bool
	queuesReads   bool // the kernel may send direct reads in the background
	allowUnseen   bool
	refusedUnseen sync.Once // logs it

	// Set before the first request.
	kernel     Kernel
	linux      release
	seeSyscall bool // it is safe to ask which system call a caller is in

	nodes    *nodes.Table
	names    namer
	paths    pathChecker
	untold   untoldFlags
	doubts   doubtTable
	rights   rightsChecker
	locks    lockTable
	writable nodes.Set[*openFile]
	cache    *kernelcache.Mount
	fences   fences
	saves    stages.Log

	lastNames lastNames

	calls    atomic.Int64 // in progress
	stopping atomic.Bool  // they are to give up
}

func newFileSystem(o Options, machine Machine) *fileSystem {
	fs := &fileSystem{
		numbering:    numbering{o.Ino32},
		router:       o.Router,
		engine:       o.Engine,
		ids:          o.IDs,
		threads:      machine,
		inodes:       machine,
		sites:        o.Sites,
		agent:        o.Agent,
		frozen:       o.frozen,
		log:          o.Log,
		allowUnseen:  o.AllowUnseen,
		queuesReads:  o.ReadOnly,
		kernelJudges: o.DefaultPermissions,
		nodes:        nodes.NewTable(cmp.Or(o.root, &wire.Attr{Ino: wire.RootIno, Mode: unix.S_IFDIR}), newNode),
		names:        namer{nodes.Sightings{Ended: machine.Exited}, nodes.Retries[caller.Call]{Now: time.Now}, nodes.Retries[slowRename]{Now: time.Now}},
		doubts:       doubtTable{byReader: map[reader]*doubts{}},
		rights:       rightsChecker{o.Protected, o.AllowOther && o.IDs.TellsUsersApart()},
	}
	fs.cache = kernelcache.New(kernelcache.Options{
		Engine: o.Engine, Epoch: o.Router.Epoch, IDs: o.IDs, Machine: machine, Nodes: fs.nodes, StIno: fs.stIno,
		KernelJudges: o.DefaultPermissions, SeveralUsers: fs.rights.severalUsers, Chains: o.KernelCache,
	})
	fs.cache.UseDirectIO(!o.OldKernel)
	fs.node(wire.RootIno).stalePaths.ofAll = o.toRoot
	return fs
}

func (fs *fileSystem) node(id uint64) *node { return whole(fs.nodes.Get(id)) }

// statOf shows a node of the live tree with some attributes.
func (fs *fileSystem) statOf(n *node, a *wire.Attr) stat {
	s := stat{Attr: a, node: n.ID, stIno: fs.stIno(a.Ino), links: a.Nlink, atime: fs.router.Reads().Atime(a), terms: kernelcache.Live.Terms()}
	if n.kernel.MayHaveStores() { // tar takes a file with no blocks for one hole, and reads nothing
		s.mapped = a.Size
	}
	return s
}

// adapt learns what the kernel can do.
func (fs *fileSystem) adapt(kernel Kernel) {
	fs.kernel = kernel
	fs.router.Leases().FindInodesWith(fs.nodes.IsBelow)
	fs.router.Leases().WatchJobsWith(fs.jobHasEnded)
	var pages kernelcache.Locking
	fs.seeSyscall, pages = fs.linux.locking(kernel.Settings())
	fs.cache.Attach(kernel, pages)
}

// jobHasEnded is asked when another job's fsync would open the directories in which this one has lost a change.
func (fs *fileSystem) jobHasEnded(job leases.Job) bool {
	member := fs.threads.MemberOf(uint32(job))
	if member != 0 {
		fs.log.Warn("a directory stays closed until the job that lost a change there syncs it, or ends", "session_of_pid", member)
	}
	return member == 0
}

// admits refuses callers that cannot be seen. The kernel gives every caller outside the mount's PID namespace the number zero,
// so that the look-ups of their renames cannot be told apart.
func (fs *fileSystem) admits(pid, uid uint32) bool {
	if pid != 0 && !fs.seesNobody || fs.allowUnseen {
		return true
	}
	fs.refusedUnseen.Do(func() {
		fs.log.Warn("refusing programs that are outside this mount's PID namespace; mount in theirs, or with --allow-unseen", "uid", uid)
	})
	return false
}

// inDir is for the error of a call on a directory, in which nothing can be found or made once it is gone.
func inDir(err error) error {
	if errors.Is(err, wire.Gone) {
		return errno(unix.ENOENT)
	}
	return err
}
