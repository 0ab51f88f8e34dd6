package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A file that is held open with the stale flag is shown to the kernel as a second inode once a cut
// has healed. The two must still behave as one file.
func TestF10AFileThatWasOpenDuringACutIsStillOneFile(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	const size = 8 << 20
	g := gridtest.Start(t, "--rtt=2ms")
	extra := mountAgain(t, g)
	dir := twins{extra.dir, g.Mount(gridtest.North)}.fresh(t)
	held := map[string]*os.File{}
	for name, flags := range map[string]int{"read": os.O_RDONLY, "mapped": os.O_RDWR} {
		for _, name := range []string{name + ", idle", name + ", looked at"} {
			must(t, os.WriteFile(dir.join(name).here, bytes.Repeat([]byte("old "), size/4), 0o644))
			held[name] = open(t, dir.join(name).here, flags)
		}
	}

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "flagged answers", func() error { return wantFlagF(t, dir.here, "1") })
	for _, name := range []string{"read, looked at", "mapped, looked at"} {
		must(t, open(t, dir.join(name).here, os.O_RDONLY).Close())
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to save again", func() error { return os.WriteFile(dir.join("other").here, []byte("x"), 0o644) })
	gridtest.Eventually(t, "current answers", func() error { return wantFlagF(t, dir.here, "0") })

	for _, name := range []string{"read, idle", "read, looked at"} {
		t.Run(name, func(t *testing.T) {
			reader, got := held[name], make([]byte, 3)
			readUnderLock := func() string {
				must(t, flock(reader, unix.LOCK_SH))
				_, statErr := reader.Stat()
				_, err := reader.ReadAt(got, 0)
				must(t, errors.Join(statErr, err, flock(reader, unix.LOCK_UN)))
				return string(got)
			}
			readUnderLock()
			writer := open(t, dir.join(name).here, os.O_WRONLY)
			must(t, flock(writer, unix.LOCK_EX))
			write(t, writer, "new")
			must(t, writer.Close())
			if got := readUnderLock(); got != "new" {
				t.Errorf("after the writer's close on the same mount, a lock and an fstat, it read %q", got)
			}
		})
	}

	for _, name := range []string{"mapped, idle", "mapped, looked at"} {
		t.Run(name, func(t *testing.T) {
			first := mapFile(t, held[name], size, unix.PROT_READ|unix.PROT_WRITE)
			second := mapFile(t, open(t, dir.join(name).here, os.O_RDWR), size, unix.PROT_READ|unix.PROT_WRITE)
			touched := make(chan error, 1)
			go func() {
				touch := func(page []byte) error { return unix.Madvise(page[:1], unix.MADV_POPULATE_READ) }
				touched <- errors.Join(touch(first), touch(second), touch(first[size/2:]))
			}()
			select {
			case err := <-touched:
				must(t, err)
			case <-time.After(gridtest.Patience / 3):
				t.Errorf("a page has not come in %v, on a healthy grid", gridtest.Patience/3)
				must(t, extra.process.Process.Kill())
				_ = extra.process.Wait()
				<-touched
				must(t, unix.Unmount(extra.dir, unix.MNT_DETACH))
			}
		})
	}
}

func wantFlagF(t *testing.T, path, want string) error {
	if got := xattr(t, path, "user.twinfs.stale"); got != want {
		return fmt.Errorf("the flag is %s", got)
	}
	return nil
}
