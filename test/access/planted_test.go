package access

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1645APlantedLinkIsNotFollowed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t, time.Hour), t.Context()
	for _, user := range []string{"vera", "paul"} {
		w.Run("user", "add", user, "--home", "/"+user)
		w.Run("credential", "issue", "user/"+user)
	}
	root, vera, paul := w.Client(gridtest.North), w.ClientOf("vera", gridtest.North), w.ClientOf("paul", gridtest.North)
	succeed(t, vera.WriteFile(ctx, "/vera/thesis", []byte("hers"), 0o600))
	for dir, mode := range map[string]fs.FileMode{"/tmp": fs.ModeSticky | 0o777, "/open": 0o777} {
		succeed(t, root.Mkdir(ctx, dir, 0o777))
		succeed(t, root.Chmod(ctx, dir, mode))
		succeed(t, paul.Symlink(ctx, "/vera/thesis", dir+"/out"))
		succeed(t, paul.Symlink(ctx, "/vera", dir+"/dir"))
	}
	succeed(t, vera.Symlink(ctx, "/vera/thesis", "/tmp/own"))
	succeed(t, root.Symlink(ctx, "/vera/thesis", "/tmp/owners"))

	web := w.visit(t, gridtest.North, "vera")
	for _, name := range []string{"/tmp/out", "/tmp/dir/thesis", "/tmp/dir/new"} {
		web.want(403, "PUT "+name, "overwritten")
		web.want(403, "GET "+name, "")
		for who, err := range map[string]error{"vera": vera.WriteFile(ctx, name, nil, 0o644), "root": root.WriteFile(ctx, name, nil, 0o644)} {
			if !errors.Is(err, syscall.EACCES) {
				t.Errorf("%s's save to %s gave %v", who, name, err)
			}
		}
		if output, err := w.Try("cat", "--credential", "vera", name); err == nil {
			t.Errorf("cat %s gave %q", name, output)
		}
	}
	for _, name := range []string{"/tmp/own", "/tmp/owners", "/open/out", "/open/dir/thesis"} {
		web.holds(name, "hers")
	}
}
