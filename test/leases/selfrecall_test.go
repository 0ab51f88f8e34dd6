package leases

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A mount's session ends while it is frozen with a hold. When it wakes it gives the hold back, and is busy
// elsewhere. That work is no backlog, so nobody should wait for it.
func TestX165ABusyMountKeepsNobodyFromAHoldThatItHasGivenBack(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	lab := gridtest.Start(t, "--set", "session_timeout=5s", "--set", "session_autoclose=5s", "--stores=2")
	g := grid{lab, t, lab.Mount(gridtest.North) + "/dir", lab.Mount(gridtest.South) + "/dir"}
	g.must(os.Mkdir(g.south, 0o755))
	fd, mount := freezeWithADeferredFileL(g)
	defer syscall.Kill(mount, syscall.SIGCONT)
	time.Sleep(12 * time.Second)
	g.must(syscall.Kill(mount, syscall.SIGCONT))

	stop := make(chan struct{})
	var busy sync.WaitGroup
	defer busy.Wait()
	defer close(stop)
	busy.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-stop:
				return
			case <-time.After(100 * time.Millisecond):
				_ = os.Mkdir(fmt.Sprint(g.south, "-", i), 0o755) // only to be heard from
			}
		}
	})
	began := time.Now()
	t.Log("its close gave", syscall.Close(fd))
	_, err := os.ReadDir(g.north)
	g.must(err)
	if took := time.Since(began); took > 30*time.Second {
		t.Errorf("the close and another's listing took %v", took)
	}
}
