package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/access/mount"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

func init() { register(groupNodes, mountCommand) }

type mountFlags struct {
	forBackups bool
	options    mount.Options
	stale      string
	spool      string
	metrics    string
	detach     bool
	protect    bool
	behind     bool
	trusting   bool
	place      string

	cacheDir               string
	cacheSize, cacheMemory config.SizeFlag
	fitsMemory             bool
	choseChecks            bool // --default-permissions was given
}

func mountCommand(a *app) *cobra.Command {
	f := mountFlags{cacheSize: 10 << 30}
	cmd := &cobra.Command{
		Use:   "mount DIR",
		Short: "Mount the grid on a directory",
		Long: `Mount the grid on a directory, and serve it until it is unmounted or this
command is stopped. A mount that was killed is cleared away first.

With --kernel-cache, a path through directories that are in use costs no request.
It needs a kernel that cannot be suspended: one built without CONFIG_PM_SLEEP.
Most distributions' can be, and there the option is ignored, with a warning.
It implies --default-permissions. This then differs from a local disk:

  - If the mount or a program stalls for half a second while a directory
    changes, a stat that reaches the directory by no name (by a descriptor,
    ".", ".." or a mount point) can show it as it was, for 0.3 s afterwards.
    An open directory can show its old ACL while the mount is frozen.
  - After a directory in use is moved or given other rights, paths through its
    parent can wait 0.3 s, or rarely 5 s. If another machine renames it, getcwd
    fails inside it.
  - With a centre's credential, a revoked user who is inside can still stat
    directories that others are using, if their parents are open to all.`,
		Example: "  twinfs mount ~/grid --site southmere\n  twinfs mount /grid --credential harwell --stale refuse",
		Args:    argCount(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			f.fitsMemory = !cmd.Flags().Changed("cache-memory")
			f.choseChecks = cmd.Flags().Changed("default-permissions")
			return runMount(cmd.Context(), a, args[0], f)
		},
	}
	flags := cmd.Flags()
	// Refusing keeps old data from programs that never look at the flag; no gain in speed was measured or is expected. It is
	// off because a cut-off site must go on serving reads. Turn it on where no answer is better than an old one. See
	// journal/009-stale-reads.md.
	flags.StringVar(&f.stale, "stale", "flag", "what to do with reads that may be out of date: flag or refuse")
	// At 9 ms, writing behind took cp -a from 26.9 to 12.9 ms a file, and rsync -a from 68.1 to 26.1. It is off because a
	// mount that dies or is cut off can then lose a user's answered changes since their last close or fsync. Turn it on for
	// jobs that unpack or copy many small files, and can be run again. See journal/105-write-behind.md.
	flags.BoolVar(&f.behind, "write-behind", false, "answer mkdir, rename, unlink and the like at once, and make them safe by the next close or fsync")
	flags.StringVar(&f.spool, "spool", "", "the `directory` for unsaved data that does not fit in memory (otherwise TMPDIR)")
	// A cache on disk saves fetching again what does not fit in memory, or was read before a restart; that gain was not
	// measured. It is off because each mount needs a local directory of its own. Turn it on where jobs read the same large
	// inputs many times, above all at a centre. See journal/091-content-cache.md.
	flags.StringVar(&f.cacheDir, "cache-dir", "", "a local `directory` in which to keep contents that have been read, across restarts")
	flags.Var(&f.cacheSize, "cache-size", "how much to keep in --cache-dir")
	flags.Var(&f.cacheMemory, "cache-memory", "how much of what has been read to keep in memory (otherwise an eighth of it, up to 8 GiB, while programs can spare that)")
	// Metrics let a monitor watch the mount; their cost was not measured. They are off because they need a port. Turn them
	// on where Prometheus will fetch them. See journal/031-monitoring.md.
	flags.StringVar(&f.metrics, "metrics", "", "serve metrics and health checks on `HOST:PORT`")
	flags.StringVar(&f.options.Name, "name", "", "the `source` that df and mount show (otherwise twinfs:SITE)")
	// This lets a machine's users share a mount; there is no gain to measure. It is off because with one user's credential
	// they all become that user. Turn it on only if they may. Root's mount with a centre's or an administrator's credential
	// has it anyway. See journal/078-commands-through-the-mount.md.
	flags.BoolVar(&f.options.AllowOther, "allow-other", false, "let other users in; with a user's credential or token, they all act as that user")
	flags.StringVar(&f.options.Root, "subdir", "/", "the `directory` of the grid to mount; one that is immutable is read fastest so")
	// These two are mount(8)'s, and off as they are there, since they refuse ordinary work. Turn them on where nothing
	// should be changed, or run. Nothing was measured, and no journal entry is about them.
	flags.BoolVar(&f.options.ReadOnly, "ro", false, "refuse every change")
	flags.BoolVar(&f.options.NoExec, "noexec", false, "refuse to run programs from the mount")
	// This serves 32-bit programs built without large-file support, whose stat and readdir fail with EOVERFLOW. It is off
	// because two files can then have one number. Turn it on in a mount for such programs. See journal/159-inode-numbers.md.
	flags.BoolVar(&f.forBackups, "for-backups", false, "leave its reads out of atimes, so that backups do not make cold data look used")
	flags.BoolVar(&f.options.Ino32, "ino32", false, "show only the low 32 bits of inode numbers, for programs that cannot take more")
	// Only the kernel's checks keep a machine's users from one another's FIFOs and sockets. They slow every path, and
	// refuse a centre's users their grid groups. Turn them on at a centre whose groups are the grid's, and off where users
	// trust one another. See journal/353-the-kernel-checks-permissions.md.
	flags.BoolVar(&f.options.DefaultPermissions, "default-permissions", false,
		"have the kernel check permissions too, by this machine's groups (the default if an administrator's credential admits other users)")
	// This spares the requests for the directories on a path; the gains are in journal/640-chained-terms.md. It is off because
	// of what the help above lists. Turn it on where programs follow many long paths, on a machine that is never suspended.
	flags.BoolVar(&f.options.KernelCache, "kernel-cache", false, "let the kernel keep directories' names and attributes briefly, as described above")
	// This stops links and files that are planted in shared directories; it was not measured by itself. It is off so that
	// the mount follows the machine's fs.protected_* settings, as a local disk does. Turn it on where those are off and
	// users distrust one another. See journal/022-permissions-in-the-mount.md.
	flags.BoolVar(&f.protect, "protect-sticky", false, "refuse others' files and links in sticky directories, whatever fs.protected_* say")
	// This serves a mount that runs in a container for programs outside it; there is no gain to measure. It is off because
	// the kernel gives all those programs the number zero, so the mount cannot tell their calls apart, and two of their
	// renames can both succeed. Turn it on only where the mount cannot run in its users' PID namespace. See
	// journal/155-callers-that-cannot-be-seen.md.
	flags.BoolVar(&f.options.AllowUnseen, "allow-unseen", false, "admit programs outside this mount's PID namespace, though it cannot tell them apart")
	// This lets the commands work in a container that has its own network, and only part of the grid or a read-only bind; there
	// is no gain to measure. It is off because they reach all that their user may, so the bind would confine nothing. Turn it on
	// where users start their own containers, as with Apptainer. See journal/671-breaking-relays-containers-and-atimes.md.
	flags.BoolVar(&f.trusting, "trust-containers", false, "let commands in any container reach all that their user may, beyond what is bound there")
	// This lets tests reach the path of older kernels. It gains nothing, and is off because it slows writes. Turn it on
	// only in tests. See journal/154-the-page-cache-returns.md.
	flags.BoolVar(&f.options.OldKernel, "old-kernel", false, "for tests: write through the page cache, as before Linux 6.6")
	flags.MarkHidden("old-kernel")
	// This shows what the kernel asks. It is off because it logs every request, at a cost that was not measured. Turn it on
	// to chase a bug. No journal entry is about it.
	flags.BoolVar(&f.options.Debug, "debug", false, "log every request from the kernel")
	flags.BoolVar(&f.detach, "detach", false, "for mount(8): start a new session once mounted")
	flags.MarkHidden("detach")
	flags.StringVar(&f.place, lab.PlaceFlag, "", "where on a lab's link the mount is, if not at its site")
	flags.MarkHidden(lab.PlaceFlag)
	return cmd
}

func runMount(ctx context.Context, a *app, dir string, f mountFlags) error {
	if f.stale != "flag" && f.stale != "refuse" {
		return fmt.Errorf("--stale is %q; give flag or refuse", f.stale)
	}
	if f.options.KernelCache && (f.behind || f.choseChecks && !f.options.DefaultPermissions) {
		return errors.New("--kernel-cache works neither with --write-behind nor with --default-permissions=false; leave one out")
	}
	if err := mount.CheckSleepless(); f.options.KernelCache && err != nil {
		a.log.Warn("--kernel-cache is ignored, since a name could outlast its lease", "error", err)
		f.options.KernelCache = false
	}
	dialer, err := a.dialer()
	if err != nil {
		return err
	}
	dialer.Place = f.place
	var disk *blockcache.Disk
	if f.cacheDir != "" {
		if disk, err = blockcache.OpenDisk(f.cacheDir, int64(f.cacheSize), a.log); err != nil {
			return fmt.Errorf("cannot keep a cache: %w; give each mount a --cache-dir of its own", err)
		}
		defer disk.Close()
	}
	defer observe(cmp.Or(a.credentialPath(dialer.Grid), dialer.Grid.Credential(config.Admin)), f.metrics, a.log)()
	procs.WidenDescriptors()
	cache, stopFitting := newCache(f, disk)
	defer stopFitting()
	procs.RelaxTimers()
	defer procs.Fit(1)()
	o := f.options
	if f.detach {
		o.Mounted = func() { syscall.Setsid() } // it fails only for a group's leader, which is apart already
	}
	o.Name, o.Sites, o.Log = cmp.Or(o.Name, "twinfs:"+dialer.Site), dialer.Grid.Sites, a.log
	o.Router = metaclient.New(metaclient.Options{
		Dialer: dialer, RefuseStale: f.stale == "refuse", CacheBytes: mount.MetadataCache, WriteBehind: f.behind, Mount: mountName(dir), Log: a.log,
	})
	defer o.Router.Close()
	o.Router.Leases().KeepWatches()
	if err := o.Router.CheckBuild(ctx); err != nil {
		return err
	}
	if o.IDs, err = idmap.Load(ctx, o.Router, dialer.Cred.Identity().Role); err != nil {
		return fmt.Errorf("cannot learn the grid's users: %w; see `twinfs status`", err)
	}
	o.AllowOther = o.AllowOther || os.Geteuid() == 0 && o.IDs.TellsUsersApart()
	if !f.choseChecks { // other credentials' users have the grid's groups, which the kernel does not know
		o.DefaultPermissions = o.KernelCache || o.AllowOther && o.IDs.NeedsGroups()
	}
	if f.protect {
		o.Protected = mount.ProtectAll
	} else if !o.DefaultPermissions { // or the kernel follows its own settings
		o.Protected = mount.ProtectedHere()
	}
	o.Root = path.Clean(gridPath(o.Root))
	o.AskUnrefused = func(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
		router := metaclient.New(metaclient.Options{Dialer: dialer, Log: a.log})
		defer router.Close()
		return router.Do(ctx, req)
	}
	o.Engine = files.New(files.Options{
		Router: o.Router, Dialer: dialer, Spool: spool.In(f.spool), UserSpool: userSpool(f.spool),
		Cache: cache, RootIsOpen: true, Unnoted: f.forBackups, Log: a.log,
	})
	defer o.Engine.Close()
	commands, err := agent.Start(agent.Options{
		Dialer: dialer, Router: o.Router, Engine: o.Engine, IDs: o.IDs, Root: o.Root, AllowOther: o.AllowOther, ReadOnly: o.ReadOnly, Dir: dir,
		TrustContainers: f.trusting,
	})
	if err != nil {
		return err
	}
	defer commands.Close()
	o.Agent, o.GuardAgent = commands.Address(), commands.GuardWith

	var refresher sync.WaitGroup
	defer refresher.Wait()
	ctx, stop := untilHangUp(ctx)
	defer stop()
	refresher.Go(func() { o.IDs.Run(ctx, a.log) })
	// Otherwise the first create would wait for this commit, holding its directory's lock.
	refresher.Go(func() { _, _ = o.Router.Session(ctx) })
	return mount.Run(ctx, dir, o)
}

// untilHangUp has a mount end in order when its terminal closes. The pipe to its log may close first.
func untilHangUp(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) { // as under nohup
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// newCache returns a cache of the size that was asked for, or else one that follows the machine's memory until stop is called.
func newCache(f mountFlags, disk *blockcache.Disk) (cache *blockcache.Cache, stop func()) {
	defer func() { procs.Discount(cache.Contents) }()
	if !f.fitsMemory {
		procs.PreferHugePages(int64(f.cacheMemory))
		return blockcache.New(int64(f.cacheMemory), disk), func() {}
	}
	share, fitter := blockcache.ShareOf(config.MachineMemory(), files.DefaultCacheBytes), wait.NewWorkers()
	procs.PreferHugePages(min(share.Most, 512<<20))
	cache = blockcache.New(share.Least, disk)
	fitter.SpawnAlways(func() { cache.KeepWithin(fitter.Context(), share, config.AvailableMemory) })
	return cache, fitter.Stop
}

// userSpool returns how much of the spool one user may fill: on a small disk, a quarter of what is free.
func userSpool(dir string) int64 {
	const least = 64 << 20
	var disk syscall.Statfs_t
	if syscall.Statfs(cmp.Or(dir, os.TempDir()), &disk) != nil {
		return unsaved.DefaultUserSpool // a write will say what is wrong
	}
	return min(max(int64(disk.Bavail)*int64(disk.Bsize)/4, least), unsaved.DefaultUserSpool)
}
