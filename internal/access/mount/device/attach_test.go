package device

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The whole-grid tests mount without the helper when they run as root.
func TestTheHelperMountsAndUnmounts(t *testing.T) {
	if _, err := exec.LookPath(helper); err != nil || unix.Access("/dev/fuse", unix.W_OK) != nil {
		t.Skip("this needs /dev/fuse and " + helper)
	}
	const source = `a,b\c`
	dir := t.TempDir()
	fd, err := attachByHelper(dir, source, "test", "max_read=131072")
	if err != nil {
		if strings.Contains(err.Error(), "not permitted") {
			t.Skip("mounting is not allowed here: ", err)
		}
		t.Fatal(err)
	}
	d, err := open(fd, fuse.NewDefaultRawFileSystem(), &fuse.MountOptions{MaxWrite: 128 << 10}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err, Detach(dir))
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		d.Serve()
	}()
	if mounts, _ := os.ReadFile("/proc/self/mounts"); !strings.Contains(string(mounts), `a,b\134c `+dir+" fuse.test ") {
		t.Errorf("%s is not among the mounts:\n%s", source, mounts)
	}
	if err := unix.Stat(dir, new(unix.Stat_t)); err != unix.ENOSYS {
		t.Errorf("a stat did not get the file system's answer: %v", err)
	}
	if err := run(exec.Command(helper, "-u", "-z", "--", dir)); err != nil {
		t.Fatal(err)
	}
	<-served
}
