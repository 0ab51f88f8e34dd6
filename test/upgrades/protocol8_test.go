package upgrades

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// addFormsOfProtocol8 stores what only some call makes: reads' days, a frozen tree, a share, and a copy by the stores.
// The filling's saves have already made heads that lodge with their inodes, and digests that are trees.
func (f *filling) addFormsOfProtocol8() {
	t, top := f.t, filepath.Join(f.g.Mount(gridtest.North), "eighth")
	long := time.Now().Add(-100 * 24 * time.Hour)
	for _, name := range []string{"ages/read", "ages/unread", "frozen/f", "shared/f"} {
		path := filepath.Join(top, name)
		succeed(t, os.MkdirAll(filepath.Dir(path), 0o755))
		succeed(t, os.WriteFile(path, gridtest.ContentsOf(name, 300<<10), 0o644))
		succeed(t, os.Chtimes(path, long, long))
	}
	f.g.Run("cat", "/eighth/ages/read")
	gridtest.Eventually(t, "the read to be noted", f.onlyOneFileIsUnread)
	f.g.Run("immutable", "on", "/eighth/frozen")
	f.g.Run("share", "/eighth/shared", "--with", "ada")

	f.g.Run("cp", "twinfs:/all/dir/size-41943040", "twinfs:/all/copy")
	f.files["copy"] = f.files["dir/size-41943040"]
	f.hasProtocol8, f.attrs = true, f.describe()
}

func (f *filling) checkFormsOfProtocol8() {
	t, frozen := f.t, filepath.Join(f.g.Mount(gridtest.South), "eighth/frozen/f")
	succeed(t, f.onlyOneFileIsUnread())
	if gridtest.FileText(t, frozen) != string(gridtest.ContentsOf("frozen/f", 300<<10)) {
		t.Error("the frozen file has other bytes")
	}
	if err := os.Remove(frozen); !errors.Is(err, syscall.EROFS) {
		t.Errorf("removing a frozen file: %v", err)
	}
	wantPhrases(t, f.g.Run("share", "/eighth/shared", "--list"), "ada")
}

func (f *filling) onlyOneFileIsUnread() error {
	if got := f.g.Run("find", "/eighth/ages", "-type", "f", "-atime", "+30"); got != "/eighth/ages/unread\n" {
		return fmt.Errorf("the files that seem unread are %q", got)
	}
	return nil
}
