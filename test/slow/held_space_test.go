package slow

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// One machine's mount dies, having had no file open. Elsewhere a user replaces one checkpoint of 4 MiB
// twice a second, within a quota of 16 MiB. The stores have room for 128 MiB at each site. If nothing
// were freed while a client is dead, that user would fill the grid, and everybody else get ENOSPC.
func TestO9ADeadMountDoesNotFillTheGrid(t *testing.T) {
	gridtest.Long(t)
	for name, dies := range map[string]bool{"control, it lives": false, "it dies": true} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=2", "--stores=2", "--set=store_capacity=64MiB", "--set=grace=1s", "--set=session_timeout=5s")
			admin := g.Client(gridtest.North)
			g.Run("user", "add", "alice")
			g.Run("credential", "issue", "user/alice")
			g.Run("quota", "set", "user", "alice", "--bytes", "16MiB")
			alice := g.ClientOf("alice", gridtest.North)
			if dies {
				g.Kill("southmere-mount2")
			}
			data := noise(4 << 20)
			var own oTally
			for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
				own.do(func() error { return alice.WriteFile(t.Context(), "checkpoint", data, 0o644) })
			}
			own.check(t, "of her saves")
			succeed(t, alice.Remove(t.Context(), "checkpoint"))
			time.Sleep(20 * time.Second) // four times session_timeout, and twenty times grace
			used, err := admin.Usage(t.Context(), "/")
			succeed(t, err)
			err = os.WriteFile(filepath.Join(g.Mount(gridtest.North), "bystander"), data, 0o644)
			if errors.Is(err, syscall.ENOSPC) {
				err = fmt.Errorf("another user's save, on a grid whose files hold %d bytes in all: %w", used.Bytes, err)
			}
			succeed(t, err)
		})
	}
}
