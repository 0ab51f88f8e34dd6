package mount

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/client/agent"
)

const (
	unmountHelper = "/sbin/umount.fuse." + subtype
	// utab is where util-linux keeps the options that the kernel does not.
	utab = "/run/mount/utab"
	// utabPatience is for its lock.
	utabPatience = 5 * time.Second
)

// prepareForUnmount sees to it that an unmount will ask the mount to drain, before anything is written behind.
// A strict mount puts that off until one of its users has turned write-behind on.
func prepareForUnmount(ctx context.Context, dir string, o Options) (ended func()) {
	keeper := o.Router.Leases()
	keeper.WhileUnsafe(func() func() { return keepBusy(dir) })
	if keeper.WritesBehind() && !o.ReadOnly {
		enterInUtab(ctx, o.Name, dir, o.Log)
		return func() {}
	}
	retract, err := agent.NoteStrict(dir)
	if err != nil {
		o.Log.Info("an unmount will take this mount for one that writes behind", "error", err)
	}
	keeper.HeedChoices(func() error {
		if err := retract(); err != nil {
			o.Log.Warn("nothing is written behind, since an unmount would not wait for it", "error", err)
			return err
		}
		enterInUtab(ctx, o.Name, dir, o.Log)
		return nil
	})
	return func() { _ = retract() } // the next mount with this device replaces the note anyway
}

// keepBusy makes umount(2) fail with EBUSY, since it cannot be made to wait. Neither this nor its end sends the mount a request.
func keepBusy(dir string) (end func()) {
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil { // the mount has been detached, and its directory removed
		return func() {}
	}
	return func() { _ = unix.Close(fd) } // it was opened for nothing but its path
}

// enterInUtab makes sure that umount(8) will find unmountHelper. Given an absolute path that has no entry there, it
// asks statfs for the type, and so learns only "fuse". See journal/121-unmounting.md.
//
// An entry may outlive its mount, and then serves the next one on that directory.
func enterInUtab(ctx context.Context, source, dir string, log *slog.Logger) {
	if _, err := os.Stat(unmountHelper); err != nil {
		log.Info("umount will not wait for what is written behind; use `twinfs unmount`", "missing", unmountHelper)
		return
	}
	entries, _ := os.ReadFile(utab) // there may be none yet
	if os.Geteuid() != 0 || strings.Contains(string(entries), " TARGET="+caller.EscapeForTable(dir)+" ") {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, utabPatience)
	defer cancel()
	// The option also has systemd unmount it while there is still a network.
	record := exec.CommandContext(ctx, "mount", "--fake", "--internal-only", "--no-canonicalize", "-t", "fuse."+subtype, "-o", "_netdev", "--", source, dir)
	if said, err := record.CombinedOutput(); err != nil {
		log.Warn("umount may not wait for what is written behind; use `twinfs unmount`", "error", err, "mount_said", string(said))
	}
}
