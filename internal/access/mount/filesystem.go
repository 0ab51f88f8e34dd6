package mount

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// fileSystem answers the kernel's requests.
type fileSystem struct {
	fuse.RawFileSystem // refuses what is not implemented here
	numbering

	router  *metaclient.Router
	engine  *files.Engine
	ids     *idmap.Map
	threads Threads
	sites   [2]string
	agent   string
	log     *slog.Logger

	protected     Protected
	allowUnseen   bool
	refusedUnseen sync.Once // logs it

	// Set before the first request.
	kernel     Kernel
	dir        string // where it is mounted
	direct     bool   // the kernel keeps a write past the page cache in order with stores to its pages
	seeSyscall bool   // it is safe to ask which system call a caller is in
	// unlocksWritten says that whole pages are not locked while they are written through the cache.
	unlocksWritten bool

	nodes          nodeTable
	places         placeTable
	files          handleTable[openFile]
	streams        handleTable[dirStream]
	writable       fileSet
	locked         fileSet       // through which a lock has been asked for
	lockFilesTaken atomic.Uint64 // ever
	mapped         mappedNodes
	retries        retries
	sightings      sightings
	following      stalePaths // to the name after a symbolic link
	flagged        stalePaths // the threads that have had a stale look-up since their last rename or link
	untold         untoldFlags
	doubts         doubtTable
	saves          stages.Log

	calls    atomic.Int64   // in progress
	stopping atomic.Bool    // they are to give up
	dropping sync.WaitGroup // see dropWritten and startStat
	statters children       // see startStat
	finders  children       // see findByChild
	fences   fences
	leaving  atomic.Pointer[leavingName]
	drops    chan struct{} // has one for each of maxDrops that is under way
}

func newFileSystem(o Options, threads Threads) *fileSystem {
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		router:        o.Router,
		engine:        o.Engine,
		ids:           o.IDs,
		threads:       threads,
		sites:         o.Sites,
		agent:         o.Agent,
		log:           o.Log,
		protected:     o.Protected,
		allowUnseen:   o.AllowUnseen,
		direct:        !o.OldKernel,
		drops:         make(chan struct{}, maxDrops),
		doubts:        doubtTable{byReader: map[reader]*doubts{}},
		nodes:         nodeTable{grown: wait.NewNotifier()},
	}
	fs.only32Bits, fs.mapped.only32Bits = o.Ino32, o.Ino32
	fs.nodes.remember(wire.RootIno, cmp.Or(o.root, &wire.Attr{Ino: wire.RootIno, Mode: fuse.S_IFDIR}), nil)
	return fs
}

func (fs *fileSystem) String() string { return subtype }

// adapt learns what the kernel can do.
func (fs *fileSystem) adapt(kernel Kernel) {
	settings := kernel.Settings()
	fs.kernel = kernel
	fs.direct = fs.direct && settings.Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
	// Before Linux 5.11 the question needs a lock that exec holds during look-ups.
	fs.seeSyscall = settings.SupportsVersion(7, 33)
	fs.unlocksWritten = settings.SupportsVersion(7, 34) // Linux 5.14
}

// Admits implements device.Gate. The kernel gives every caller outside the mount's PID namespace the number zero,
// so that the look-ups of their renames cannot be told apart.
func (fs *fileSystem) Admits(from fuse.Caller) bool {
	if from.Pid != 0 || fs.allowUnseen {
		return true
	}
	fs.refusedUnseen.Do(func() {
		fs.log.Warn("refusing programs that are outside this mount's PID namespace; mount in theirs, or with --allow-unseen", "uid", from.Uid)
	})
	return false
}

// status turns an error into what the kernel is told. An errno cannot say why a
// call failed, so the reason for a serious one is logged.
func (fs *fileSystem) status(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	status := fuse.Status(wire.KindOf(err).Errno())
	callErrors.WithLabelValues(unix.ErrnoName(unix.Errno(status))).Inc()
	if status == fuse.EIO {
		fs.log.Warn("a call failed", "error", err)
	}
	return status
}

// dirStatus is status for a call on a directory, in which nothing can be found
// or made once it is gone.
func (fs *fileSystem) dirStatus(err error) fuse.Status {
	if errors.Is(err, wire.Gone) {
		return fuse.ENOENT
	}
	return fs.status(err)
}
