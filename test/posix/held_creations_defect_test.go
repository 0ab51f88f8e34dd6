package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// In a directory that the mount holds, a new file's creation waits for its first save.
func TestF12ANewNameIsSafeOnceItsDirectoryIsSynced(t *testing.T) {
	knownbug.Open(t, "F12")
	g := gridtest.Start(t, "--rtt=2ms")
	for _, test := range []struct {
		name     string
		makeSafe func(dir, file *os.File) error
	}{
		{"fsync of the file", func(_, file *os.File) error { return file.Sync() }},
		{"fsync of the directory", func(dir, _ *os.File) error { return dir.Sync() }},
	} {
		t.Run(test.name, func(t *testing.T) {
			extra := mountAgain(t, g)
			dir := twins{extra.dir, g.Mount(gridtest.North)}.fresh(t)
			listed := open(t, dir.here, os.O_RDONLY)
			for i := range 10 { // after which the mount holds it
				save(t, dir.join(fmt.Sprint(i)).here, "result")
				time.Sleep(20 * time.Millisecond)
			}
			marker := open(t, dir.join("started").here, os.O_WRONLY|os.O_CREATE)
			must(t, errors.Join(test.makeSafe(listed, marker), extra.process.Process.Kill()))
			_ = extra.process.Wait()
			must(t, unix.Unmount(extra.dir, unix.MNT_DETACH))
			if _, err := os.Stat(dir.join("started").there); err != nil {
				t.Errorf("it succeeded, the mount died, and now: %v", err)
			}
		})
	}
}
