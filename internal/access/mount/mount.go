// Package mount translates between the kernel's FUSE protocol and the client
// engine (packages metaclient and files). It holds no file data and decides no
// permissions; docs/posix.md says what programs can rely on.
//
// Package device carries requests. The handlers turn each into a call on a vfs: the live tree, or the past.
// The live tree's rules for names are in package nodes. Package kernelcache alone decides what the kernel
// may keep, and keeps that right. Package caller says who is asking.
//
// Invariants:
//   - The kernel may cache no name and no attribute of the live tree: those time-outs are zero, so
//     each step of each path there is looked up as the calling user, by a server or in the
//     router's cache, which is kept current by leases. Options.KernelCache exempts directories: see lending.go.
//   - Reads and writes bypass the page cache where they can. Before a call that brings
//     a reader up to date returns, the kernel has no older page and no smaller size: see package pagecache.
//   - A node id is the inode's number, which is never used twice. The exception is
//     an inode that the kernel must be shown as a new one: see package nodes.
//   - No change is made, and no file is opened unflagged, on the strength of a
//     possibly stale look-up: see stalePath.
//   - Only written bytes wait for a close. So may, in a directory that the mount holds,
//     the creation of the file that they are for. Everything else is committed before it returns,
//     unless the router writes behind; then every close and fsync is a barrier.
//   - A change is given up only when its caller is dying, so no program sees
//     EINTR for something that may have happened.
//
// No lock is held while waiting for a server, apart from that of one directory
// stream, which only its own caller can want.
//
// Why it is built this way:
//   - journal/021-direct-io.md
//   - journal/065-forgetting-inodes.md
//   - journal/071-lock-release-on-close.md
//   - journal/092-kernel-caches.md
//   - journal/120-the-last-try-and-the-flag.md
package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/device"
	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	subtype = "twinfs"

	// maxTransfer is the most that one request reads or writes, and so the
	// longest record that an append is sure to keep whole.
	maxTransfer = 1 << 20
	// maxBackground bounds the requests that nobody waits for. Releases are among
	// them, and would queue behind one another at the kernel's default of 12.
	maxBackground = 1024

	// MetadataCache is the room that a mount's router should have: some 150,000 files.
	MetadataCache = 192 << 20

	// drainTime is how long an unmount waits for the calls in progress.
	drainTime = 3 * time.Second
	// LastChangesTime is how long it then waits for what was written behind, which may take a failover.
	LastChangesTime = 10 * time.Second
)

// Options configures a mount.
type Options struct {
	Router *metaclient.Router
	Engine *files.Engine
	IDs    *idmap.Map
	// Sites are the names of the grid's two sites.
	Sites [2]string
	// Name is what df shows as the source.
	Name string
	// Root is the directory of the grid to mount, as a clean path.
	Root string
	// AskUnrefused, if set, asks as Router does, but takes a flagged answer. It is only for finding Root.
	AskUnrefused func(context.Context, *wire.Request) (*wire.Reply, error)
	// Agent is the socket through which the mount's users run commands.
	Agent agent.Address
	// GuardAgent, if set, is given the checks that those commands must pass.
	GuardAgent func(agent.Guards)
	// AllowOther admits users other than the one who mounts.
	AllowOther       bool
	ReadOnly, NoExec bool
	// Protected says how users are protected from one another in sticky directories.
	Protected Protected
	// DefaultPermissions has the kernel check permissions too, by this machine's groups.
	DefaultPermissions bool
	// KernelCache lends the kernel the names and attributes of directories that can change. It needs DefaultPermissions and CheckSleepless.
	KernelCache bool
	// AllowUnseen admits callers that are outside the mount's PID namespace.
	AllowUnseen bool
	// Ino32 shows only the low 32 bits of inode numbers.
	Ino32 bool
	// OldKernel is for tests. It sends all writes but appends through the kernel's page cache, as they
	// must go on kernels before 6.6, and spares what is mounted below as they need.
	OldKernel bool
	// Debug logs every request and reply.
	Debug bool
	Log   *slog.Logger

	// Mounted, if set, is called once the directory can be used.
	Mounted func()

	root   *wire.Attr  // of Root, unless that is the grid's own
	frozen *frozenRoot // nil unless that is immutable
	toRoot *stalePath  // nil unless a stale server found that
}

// Run mounts the grid on dir and serves it until ctx ends or someone unmounts it.
func Run(ctx context.Context, dir string, o Options) error {
	dir, err := mountPoint(dir)
	if err != nil {
		return err
	}
	machine := new(caller.Proc)
	if o.root, o.toRoot, err = findRoot(ctx, o); err != nil {
		return err
	}
	if o.frozen, err = findFrozenRoot(ctx, o); err != nil {
		return err
	}
	o.ReadOnly = o.ReadOnly || o.frozen != nil
	fs := newFileSystem(o, machine)
	if fs.linux, err = runningRelease(); err != nil {
		return err
	}
	if err := caller.CheckProc(); err != nil {
		fs.seesNobody = true
		o.Log.Warn("no caller can be seen", "error", err)
	}
	marks, err := openLockMarks(dir)
	if err != nil {
		o.Log.Info("the mount point takes no extended attributes, so only the notes of locks can outlast a restart", "error", err)
	}
	defer marks.close()
	if fs.locks.notes, err = readLockNotes(dir, machine.Device, marks); err != nil {
		o.Log.Warn("cannot keep notes of locks, so a restart will not stop the jobs that had them", "error", err)
	}
	kernel, err := device.Attach(dir, newHandlers(fs), kernelOptions(o), o.Log)
	if err != nil {
		return fmt.Errorf("cannot mount on %s: %w; that needs /dev/fuse, and root or fusermount3", dir, err)
	}
	if err := machine.MountedOn(dir); err != nil {
		o.Log.Warn("cannot learn the mount's device, and so which mappings are of its files", "error", err)
	}
	fs.adapt(kernel)
	fs.submounts.watch(dir, fs.linux, o.OldKernel)
	if o.GuardAgent != nil {
		o.GuardAgent(commandGuards{liveChanges{fs}})
	}
	if runtime.NumCPU() >= 4 { // so that one can be spared
		kernel.AllowPolling()
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		fs.serve()
		machine.Close()
	}()
	defer prepareForUnmount(ctx, dir, o)()
	o.Log.Info("mounted", "dir", dir)
	if o.Mounted != nil {
		o.Mounted()
	}
	defer monitor.Watch(watched{o.Router, fs.engine, fs.nodes, &fs.saves})()
	select {
	case <-served:
	case <-ctx.Done():
		o.Router.Leases().Suspend() // for good: programs that are in the mount can use it until the process ends
		err = fs.collectStores(false)
		if machine.IsInPlace() {
			err = errors.Join(err, Detach(dir))
		}
		if drained := fs.drain(served); !drained {
			o.Log.Warn("programs still use the mount; their calls will fail", "dir", dir)
			if !kernel.Shut(drainTime) {
				err = errors.Join(err, errors.New("some calls were still in progress, so what they wrote may be lost"))
			}
			// With no page left to store to, a program gets SIGBUS, and cannot take a store for done.
			err = errors.Join(err, fs.collectStores(true))
		}
	}
	last, cancel := context.WithTimeout(context.Background(), LastChangesTime)
	defer cancel()
	return errors.Join(err, fs.saveOpenFiles(last), o.Router.Leases().Drain(last))
}

// drain lets the calls in progress on a detached mount finish, and reports
// whether the kernel has let go of it. While a program has a file open there,
// only this process's exit will make it.
func (fs *fileSystem) drain(served <-chan struct{}) bool {
	for start := time.Now(); ; {
		select {
		case <-served:
			return true
		case <-time.After(signalCheckEvery):
		}
		if fs.calls.Load() == 0 || time.Since(start) > drainTime {
			fs.stopping.Store(true)
			return false
		}
	}
}

func kernelOptions(o Options) *fuse.MountOptions {
	options := &fuse.MountOptions{
		Name:          subtype,
		FsName:        o.Name,
		AllowOther:    o.AllowOther,
		Options:       restrictions(o),
		MaxWrite:      maxTransfer,
		MaxBackground: maxBackground,
		EnableLocks:   true,
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_DONT_MASK | fuse.CAP_HANDLE_KILLPRIV |
			fuse.CAP_HANDLE_KILLPRIV_V2,
		Debug:  o.Debug,
		Logger: slog.NewLogLogger(o.Log.Handler(), slog.LevelInfo),
		// A bug fails its own call, and the mount goes on.
		PanicHandler: func(cause any) fuse.Status {
			o.Log.Error("a handler panicked", "cause", cause, "stack", string(debug.Stack()))
			return fuse.EIO
		},
	}
	kernelcache.Negotiate(options, o.frozen.needsNoOpens())
	// Queued direct reads then run at once: 33 times as fast, at a depth of 32 from a centre. It is off on a mount that can be written,
	// since it also lets the parts of one direct write land in any order, outside the inode's lock. See journal/536-queued-direct-reads.md.
	if o.ReadOnly {
		options.ExtraCapabilities |= fuse.CAP_ASYNC_DIO
	}
	// This makes the kernel check permissions itself. Without it ACLs pass as attributes.
	if o.DefaultPermissions {
		options.ExtraCapabilities |= fuse.CAP_POSIX_ACL
	}
	return options
}

// mountPoint returns dir's real path, having cleared away any twinfs mount there
// whose process has died.
func mountPoint(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	// Only the parent is resolved at first: a dead mount cannot be examined.
	if parent, err := filepath.EvalSymlinks(filepath.Dir(dir)); err == nil {
		dir = filepath.Join(parent, filepath.Base(dir))
	}
	if caller.MountType(dir) == "fuse."+subtype {
		dead := wait.InTime(drainTime, func() bool {
			err := unix.Statfs(dir, new(unix.Statfs_t))
			return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
		})
		if !dead {
			return "", fmt.Errorf("%s is already mounted; stop that mount, or choose another directory", dir)
		}
		if err := Detach(dir); err != nil {
			return "", err
		}
	}
	info, err := os.Lstat(dir)
	switch {
	case err != nil:
		return "", fmt.Errorf("cannot mount: %w; name a directory that exists", err)
	case info.IsDir():
		return dir, nil
	}
	if target, err := filepath.EvalSymlinks(dir); err == nil && target != dir {
		return mountPoint(target)
	}
	return "", fmt.Errorf("cannot mount on %s, which is not a directory", dir)
}

// Detach unmounts dir, even if it is in use or its process has died.
func Detach(dir string) error { return device.Detach(dir) }

// Unmount is umount(2). With force it fails the calls in progress, and if lazy it leaves those who use the mount to finish.
func Unmount(dir string, force, lazy bool) error { return device.Unmount(dir, force, lazy) }
