package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/salvage"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/transport"
)

func init() { register(groupGrid, salvageCommand) }

func salvageCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage [NEWDIR]",
		Short: "List or recover the files that a forced promotion gave up",
		Long: `List or recover the files that a forced promotion gave up, once their site is back.

Each is new (the grid lacks it), changed (the grid has other contents), moved
(only its name or attributes differ) or removed (only the grid has it). With
NEWDIR, local or twinfs:/path, the new and the changed are copied there under their
old paths. NEWDIR is made private; nothing else is changed. If several promotions each
gave up a history, each goes to NEWDIR/SERVER/FOLDER.

Contents that only that history's trash, versions or snapshots had are new too.
They go in a directory /.twinfs-earlier/PATH, named by their times.

Do this before ` + "`twinfs node release`" + `, which lets their contents be deleted.`,
		Example: "  twinfs salvage\n  twinfs salvage twinfs:/salvaged\n  twinfs salvage --json ./salvaged",
		Args:    argCount(0, 1),
	}
	from := cmd.Flags().String("from", "", "the history to read, as `SERVER/FOLDER` (otherwise all that differ)")
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each file")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dialer, err := a.operatorDialer()
		if err != nil {
			return err
		}
		histories, err := chooseHistories(cmd, dialer, *from)
		if err != nil {
			return err
		}
		var to salvage.Destination
		if len(args) > 0 {
			dir, done, err := a.salvageDir(cmd.Context(), args[0])
			if err != nil {
				return fmt.Errorf("%w; name a directory that does not exist yet, in one that does", err)
			}
			defer done()
			to = dir
		}
		return salvageAll(cmd, dialer, histories, to, *asJSON)
	}
	return cmd
}

func chooseHistories(cmd *cobra.Command, dialer *transport.Dialer, name string) ([]salvage.History, error) {
	histories, trouble := salvage.Find(cmd.Context(), dialer)
	histories = slices.DeleteFunc(histories, func(h salvage.History) bool { return name != "" && h.Name() != name })
	if len(histories) == 0 {
		err := fmt.Errorf("found no %s; a server sets its history aside when it rejoins after a forced promotion", cmp.Or(name, "diverged history"))
		return nil, errors.Join(err, trouble)
	}
	if trouble != nil {
		cmd.PrintErrf("There may be other histories: %s\n", oneLine(trouble))
	}
	return salvage.Distinct(histories, func(h salvage.History, report func(salvage.Item)) error {
		return salvage.Read(cmd.Context(), dialer, h, nil, "", report)
	}), nil
}

func salvageAll(cmd *cobra.Command, dialer *transport.Dialer, histories []salvage.History, to salvage.Destination, asJSON bool) (err error) {
	for _, h := range histories {
		var under string
		if len(histories) > 1 {
			under = h.Name()
		}
		cmd.PrintErrf("Reading %s, which left the grid's history after record %d and ends at %d.\n", h.Name(), h.Fork, h.Last.GetSeq())
		err = errors.Join(err, runSalvage(cmd, dialer, h, to, under, asJSON))
	}
	if local, ok := to.(*localSalvage); ok { // the next step destroys the only other copies
		err = errors.Join(err, local.syncNames(".", (*os.File).Sync), durable.SyncDir(local.Name()+"/.."))
	}
	switch {
	case err != nil:
	case to == nil:
		cmd.PrintErrln("`twinfs salvage NEWDIR` recovers what is new or changed.")
	default:
		cmd.PrintErrln("When you have all that you need, run `twinfs node release` for each site that `twinfs status` names.")
	}
	return err
}

func runSalvage(cmd *cobra.Command, dialer *transport.Dialer, h salvage.History, to salvage.Destination, under string, asJSON bool) error {
	var found, recovered, bare, failed int
	var printErr error
	out := cmd.OutOrStdout()
	err := salvage.Read(cmd.Context(), dialer, h, to, under, func(item salvage.Item) {
		line := fmt.Sprintf("%-8s %10s  %s", item.Change, human.Bytes(item.Size), human.Printable(item.Path))
		if item.GridPath != "" {
			line += "  (the grid has it as " + human.Printable(item.GridPath) + ")"
		}
		if item.Differs != "" {
			line += "  (differs in: " + human.Printable(item.Differs) + ")"
		}
		if item.FormerOwner != "" {
			line += "  (root's, as the grid lacks its user " + item.FormerOwner + ")"
		}
		if item.FormerGroup != "" {
			line += "  (private, as the grid lacks its group " + item.FormerGroup + ")"
		}
		if found++; item.Recovered {
			recovered++
		}
		if item.Error != "" && item.Recovered {
			bare++
			line += "  (recovered without some attributes: " + human.Printable(item.Error) + ")"
		} else if item.Error != "" {
			failed++
			line += "  NOT RECOVERED: " + human.Printable(item.Error)
		}
		if asJSON {
			printErr = cmp.Or(printErr, writeJSON(out, item))
		} else if _, err := fmt.Fprintln(out, line); err != nil {
			printErr = err
		}
	})
	switch {
	case err != nil || printErr != nil:
		return cmp.Or(err, printErr)
	case failed > 0:
		return fmt.Errorf("%s could not be recovered, and %s could; see that %s's stores are all running, and try again",
			human.Count(failed, "file"), human.Number(recovered), h.Server.Site)
	case bare > 0:
		return fmt.Errorf("recovered %s, but %s without an owner or other attributes; put right what is named above, such as a quota, and try again",
			human.Count(recovered, "file"), human.Number(bare))
	case to == nil:
		cmd.PrintErrf("Found %s.\n", human.Count(found, "difference"))
	default:
		cmd.PrintErrf("Recovered %s.\n", human.Count(recovered, "file"))
	}
	return nil
}

// salvageDir makes a destination. It is private, since the directories that kept
// the files from other eyes do not come back with their owners and modes.
func (a *app) salvageDir(ctx context.Context, name string) (to salvage.Destination, done func() error, err error) {
	if !onGrid(name) {
		if err := os.Mkdir(name, 0o700); err != nil {
			return nil, nil, err
		}
		root, err := os.OpenRoot(name)
		return &localSalvage{Root: root}, root.Close, err
	}
	c, err := a.client(ctx, true)
	if err != nil {
		return nil, nil, err
	}
	var dir *client.Dir
	if err = c.Mkdir(ctx, gridPath(name), 0o700); err == nil {
		dir, err = c.OpenDir(ctx, gridPath(name))
	}
	if err != nil {
		return nil, nil, errors.Join(err, c.Close())
	}
	return gridSalvage{ctx, dir.WithoutSymlinks()}, c.Close, nil
}

const createNew = os.O_WRONLY | os.O_CREATE | os.O_EXCL

type localSalvage struct {
	*os.Root
	renaming sync.Mutex
}

// Rename looks first, as not every file system can refuse to replace. On some, two of the grid's names are one.
func (d *localSalvage) Rename(oldName, newName string) error {
	d.renaming.Lock()
	defer d.renaming.Unlock()
	if _, err := d.Lstat(newName); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return d.Root.Rename(oldName, newName)
}

// MkdirAll follows no link, not even one that stays within the directory.
func (d *localSalvage) MkdirAll(name string, perm fs.FileMode) error {
	at, err := d.OpenRoot(".")
	if err != nil {
		return err
	}
	defer func() { _ = at.Close() }()
	for next := range strings.SplitSeq(name, "/") {
		if err := at.Mkdir(next, perm); err != nil && next != "." && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if info, err := at.Lstat(next); err != nil || !info.IsDir() {
			return cmp.Or(err, error(&fs.PathError{Op: "mkdir", Path: name, Err: syscall.ENOTDIR}))
		}
		below, err := at.OpenRoot(next)
		if err != nil {
			return err
		}
		_ = at.Close()
		at = below
	}
	return nil
}

// syncNames makes the names of all that was recovered durable, as the contents are already.
func (d *localSalvage) syncNames(name string, sync func(*os.File) error) error {
	dir, err := d.Open(name)
	if err != nil {
		return err
	}
	entries, err := dir.ReadDir(0)
	err = errors.Join(err, sync(dir), dir.Close())
	for _, entry := range entries {
		if entry.IsDir() && err == nil {
			err = d.syncNames(name+"/"+entry.Name(), sync)
		}
	}
	return err
}

func (d *localSalvage) Create(name string) (salvage.File, error) {
	return d.OpenFile(name, createNew, 0o600)
}

func (d *localSalvage) Lchtimes(name string, atime, mtime time.Time) error {
	dir, err := d.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	times := []unix.Timespec{unix.NsecToTimespec(atime.UnixNano()), unix.NsecToTimespec(mtime.UnixNano())}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(int(dir.Fd()), path.Base(name), times, unix.AT_SYMLINK_NOFOLLOW))
}

type gridSalvage struct {
	ctx context.Context
	dir *client.Dir
}

func (d gridSalvage) Create(name string) (salvage.File, error) {
	return d.dir.OpenFile(d.ctx, name, createNew, 0o600)
}

func (d gridSalvage) MkdirAll(name string, perm fs.FileMode) error {
	return d.dir.MkdirAll(d.ctx, name, perm)
}

func (d gridSalvage) Symlink(target, name string) error { return d.dir.Symlink(d.ctx, target, name) }

func (d gridSalvage) Rename(oldName, newName string) error {
	return d.dir.RenameWith(d.ctx, oldName, newName, client.RenameOptions{NoReplace: true})
}

func (d gridSalvage) Remove(name string) error { return d.dir.Remove(d.ctx, name) }

func (d gridSalvage) Lchown(name string, uid, gid int) error {
	return d.set(name, client.Attrs{UID: new(uint32(uid)), GID: new(uint32(gid))})
}

func (d gridSalvage) Chmod(name string, mode fs.FileMode) error {
	return d.dir.Chmod(d.ctx, name, mode)
}

func (d gridSalvage) Lchtimes(name string, atime, mtime time.Time) error {
	return d.set(name, client.Attrs{AccessTime: atime, ModTime: mtime})
}

func (d gridSalvage) set(name string, attrs client.Attrs) error {
	e, err := d.dir.Lookup(d.ctx, name)
	if err != nil {
		return err
	}
	return e.SetAttrs(d.ctx, attrs)
}
