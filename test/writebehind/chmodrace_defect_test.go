package writebehind

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// asUserL runs f on a thread of its own, which acts on files as a user.
func asUserL(uid int, f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // and the thread ends with the goroutine
		unix.Setfsgid(uid)
		unix.Setfsuid(uid)
		f()
	}()
	<-done
}

// openToAllL lets any user reach the grid's mounts.
func openToAllL(t *testing.T, g *gridtest.Grid) {
	succeed(t, os.Chmod(g.Dir, 0o755), os.Chmod(filepath.Dir(g.Dir), 0o755))
}

// sealWhileFillingL has many threads make files in a directory while one more gives it a mode.
// It returns the first error that is not an open's EACCES.
func sealWhileFillingL(uid int, dir string, mode uint32) error {
	const threads = 16
	var stop atomic.Bool
	var made atomic.Int32
	var wg sync.WaitGroup
	errs := make([]error, threads+1)
	for n := range threads {
		wg.Go(func() {
			asUserL(uid, func() {
				var open []int
				for i := 0; !stop.Load() && errs[n] == nil; i++ {
					name := fmt.Sprint(dir, "/", n, "-", i)
					fd, err := unix.Open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644)
					if made.Add(1); err == nil {
						open = append(open, fd)
					} else if !errors.Is(err, unix.EACCES) {
						errs[n] = fmt.Errorf("open %s: %w", name, err)
					}
				}
				for _, fd := range open {
					if err := unix.Close(fd); err != nil && errs[n] == nil {
						errs[n] = fmt.Errorf("close of a file in %s: %w", dir, err)
					}
				}
			})
		})
	}
	asUserL(uid, func() {
		for made.Load() < 2*threads {
			time.Sleep(200 * time.Microsecond)
		}
		stop.Store(true)
		errs[threads] = unix.Chmod(dir, mode)
	})
	wg.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// A job's directory is made read-only while some of its threads are still making files. Each of
// those opens comes either before the chmod, and its file exists, or after it, and gets EACCES.
// There is no fault and no other client, so nothing that has been answered may be lost.
func TestL1AChmodOfADirectoryLosesNoCreationThatWasAnswered(t *testing.T) {
	knownbug.Open(t, "L1")
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as another user")
	}
	const uid, trials = 1234, 300
	for _, c := range []struct {
		name string
		mode uint32
	}{{"control, the directory stays writable", 0o700}, {"the directory becomes read-only", 0o555}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			g := gridtest.Start(t, "--both-kinds", "--stores=2")
			openToAllL(t, g)
			top := g.Mount(behind) + "/jobs"
			succeed(t, os.Mkdir(top, 0o755))
			for i := range trials {
				succeed(t, os.Mkdir(fmt.Sprint(top, "/", i), 0o755), os.Chown(fmt.Sprint(top, "/", i), uid, uid))
			}
			succeed(t, syncDir(top))
			time.Sleep(3 * time.Second) // for root's delegation to end

			before := answered(g)
			for i := range trials {
				if err := sealWhileFillingL(uid, fmt.Sprint(top, "/", i), c.mode); err != nil {
					t.Fatalf("in trial %d, %v; %v changes that had been answered are lost", i, err, g.Metric(behind, "twinfs_mount_lost_changes_total"))
				}
			}
			if answered(g) == before {
				t.Error("nothing was written behind")
			}
		})
	}
}
