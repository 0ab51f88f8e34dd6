package mount

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
)

const (
	unmountHelper = "/sbin/umount.fuse." + subtype
	// utab is where util-linux keeps the options that the kernel does not.
	utab = "/run/mount/utab"
	// utabPatience is for its lock.
	utabPatience = 5 * time.Second
)

// enterOnceWritingBehind calls enterInUtab. A strict mount puts that off until one of its users has turned write-behind on.
func enterOnceWritingBehind(ctx context.Context, dir string, o Options) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var waiter sync.WaitGroup
	switch keeper := o.Router.Leases(); {
	case o.ReadOnly:
	case keeper.WritesBehind():
		enterInUtab(ctx, o.Name, dir, o.Log)
	default:
		waiter.Go(func() {
			select {
			case <-keeper.BeganWritingBehind():
				enterInUtab(ctx, o.Name, dir, o.Log)
			case <-ctx.Done():
			}
		})
	}
	return func() {
		cancel()
		waiter.Wait()
	}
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
