package posix

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Go ends a process that has 10,000 threads, so no number of callers may give the mount that
// many. This test uses a tenth as many, to spare the machine.
func TestF15AMountsThreadsDoNotGrowWithItsCallers(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	const callers = 1000
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	extra := mountAgain(t, g)
	file := twins{extra.dir, g.Mount(gridtest.North)}.fresh(t).join("file")
	must(t, os.WriteFile(file.there, make([]byte, 1<<20), 0o644))
	first := open(t, file.here, os.O_RDONLY)

	stores := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	g.Pause(stores...) // any slow read will do
	must(t, unix.Fadvise(int(first.Fd()), 0, 4096, unix.FADV_WILLNEED))
	time.Sleep(200 * time.Millisecond)
	must(t, os.Chmod(file.there, 0o600)) // so that each open drops the pages
	var openers errgroup.Group
	for range callers {
		openers.Go(func() error {
			f, err := os.Open(file.here)
			if err != nil {
				return err
			}
			return f.Close()
		})
	}
	most := 0
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", extra.process.Process.Pid))
		most = max(most, len(threads))
	}
	g.Resume(stores...)
	must(t, openers.Wait())
	if most > callers/2 {
		t.Errorf("%d callers gave the mount %d threads", callers, most)
	}
}
