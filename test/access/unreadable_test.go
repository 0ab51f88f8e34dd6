package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1700WebDAVAndSyncLeaveOutNothingForWantOfRights(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t, time.Hour), t.Context()
	w.Run("user", "add", "vera", "--home", "/vera")
	w.Run("credential", "issue", "user/vera")
	root := w.Client(gridtest.North)
	succeed(t, root.MkdirAll(ctx, "/tree/shut", 0o755))
	succeed(t, root.WriteFile(ctx, "/tree/shut/f", []byte("data"), 0o644))
	succeed(t, root.Symlink(ctx, "shut/f", "/tree/link"))
	mirror := t.TempDir()
	w.Run("cp", "-r", "--credential=vera", "twinfs:/tree", mirror)

	web := w.visit(t, gridtest.North, "vera")
	for _, mode := range []os.FileMode{0o700, 0o744, 0o711} {
		succeed(t, root.Chmod(ctx, "/tree/shut", mode))
		listing := web.want(207, "PROPFIND /tree/", "", "Depth: 1").body
		if !strings.Contains(listing, "/tree/shut/<") || !strings.Contains(listing, "/tree/link<") {
			t.Errorf("with mode %v, the listing lacks a name: %s", mode, listing)
		}
		web.want(403, "PROPFIND /tree/shut/", "", "Depth: 1")
		if mode != 0o711 {
			web.want(403, "GET /tree/link", "")
		}
		output, err := w.Try("sync", "--delete", "--credential=vera", "twinfs:/tree", filepath.Join(mirror, "tree"))
		if _, gone := os.Stat(filepath.Join(mirror, "tree/shut/f")); err == nil || gone != nil {
			t.Errorf("with mode %v, the sync ended with %v, and the mirror's file gives %v\n%s", mode, err, gone, output)
		}
	}
}
