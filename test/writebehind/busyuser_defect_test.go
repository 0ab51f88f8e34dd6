package writebehind

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The primary makes a user wait who has just had costly saves, if others are at work. These tests
// have root's job close files that were written in many small pieces, on another machine.

const colleagueL = 1234

// A scatteredJobL has written its files, and has yet to close them.
type scatteredJobL struct {
	files   []int
	closing sync.WaitGroup
	alone   atomic.Bool // the colleague has stopped working, so the job no longer waits
}

func beginScatteredJobL(t *testing.T, g *gridtest.Grid, pieces int) *scatteredJobL {
	north, job := g.Mount(gridtest.North), &scatteredJobL{files: make([]int, 24)}
	succeed(t, os.Mkdir(north+"/job", 0o755), os.Mkdir(north+"/colleague", 0o755), os.Chown(north+"/colleague", colleagueL, colleagueL))
	errs := make([]error, len(job.files))
	var writing sync.WaitGroup
	for i := range job.files {
		writing.Go(func() {
			job.files[i], errs[i] = unix.Open(fmt.Sprint(north, "/job/", i), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644)
			for piece := 0; piece < pieces && errs[i] == nil; piece++ {
				_, errs[i] = unix.Pwrite(job.files[i], []byte("8 bytes."), int64(64*piece))
			}
		})
	}
	writing.Wait()
	succeed(t, errs...)
	job.closing.Go(func() {
		asUserL(colleagueL, func() {
			for ; !job.alone.Load(); time.Sleep(50 * time.Millisecond) {
				_ = unix.Mkdir(north+"/colleague/d", 0o755)
				_ = unix.Rmdir(north + "/colleague/d")
			}
		})
	})
	t.Cleanup(job.finish)
	return job
}

// close returns when the first of the files has been saved, and the others are on their way.
func (job *scatteredJobL) close(t *testing.T) {
	closed := make(chan struct{}, len(job.files))
	for _, fd := range job.files {
		job.closing.Go(func() {
			if err := unix.Close(fd); err != nil {
				t.Errorf("the job's close: %v", err)
			}
			closed <- struct{}{}
		})
	}
	<-closed
	time.Sleep(300 * time.Millisecond)
}

func (job *scatteredJobL) finish() {
	job.alone.Store(true)
	job.closing.Wait()
}

func withAndWithoutCostlySavesL(t *testing.T, test func(*testing.T, *gridtest.Grid, *scatteredJobL)) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as another user")
	}
	for name, pieces := range map[string]int{"control, files of 10 pieces": 10, "files of 30,000 pieces": 30_000} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--both-kinds", "--stores=2")
			openToAllL(t, g)
			test(t, g, beginScatteredJobL(t, g, pieces))
		})
	}
}

// The mount is neither dead, cut off nor frozen, and its changes have reached the primary in time.
func TestL2AUserWhoIsMadeToWaitLosesNothingThatWasWrittenBehind(t *testing.T) {
	knownbug.Open(t, "L2")
	withAndWithoutCostlySavesL(t, func(t *testing.T, g *gridtest.Grid, job *scatteredJobL) {
		dir, strict := delegated(t, g)
		succeed(t, os.Chmod(dir, 0o777), os.WriteFile(dir+"/result.tmp", []byte("42"), 0o644))
		job.close(t)
		before := answered(g)
		succeed(t, os.Rename(dir+"/result.tmp", dir+"/result"), os.Mkdir(dir+"/lock", 0o755))
		if answered(g) != before+2 {
			t.Log("the changes were not written behind")
		}

		var found, locked error
		asUserL(colleagueL, func() {
			_, found = os.Stat(strict + "/result")
			locked = os.Mkdir(strict+"/lock", 0o755)
		})
		job.finish()
		if found != nil {
			t.Errorf("after the rename had returned, a colleague's stat gave %v", found)
		}
		if !errors.Is(locked, unix.EEXIST) {
			t.Errorf("after the mkdir had returned, a colleague's mkdir of the same name gave %v", locked)
		}
		if err := syncDir(dir); err != nil {
			t.Errorf("the next fsync gave %v, and the directory has %q", err, names(t, strict))
		}
	})
}

// This is a strict mount. It holds the directory, and so answers a plain create before it is committed.
func TestL3AFileThatABusyUserHasOpenedIsSeenByWhoeverLooks(t *testing.T) {
	knownbug.Open(t, "L3")
	withAndWithoutCostlySavesL(t, func(t *testing.T, g *gridtest.Grid, job *scatteredJobL) {
		deferred := func() float64 { return g.Metric(gridtest.South+"-mount", "twinfs_mount_deferred_creates_total") }
		dir := g.Mount(gridtest.South) + "/shared"
		succeed(t, os.Mkdir(dir, 0o777), os.Chmod(dir, 0o777))
		gridtest.Eventually(t, "a hold", func() error {
			before := deferred()
			if succeed(t, os.WriteFile(fmt.Sprint(dir, "/", time.Now().UnixNano()), nil, 0o644)); deferred() == before {
				return errors.New("the create waited for its commit")
			}
			return nil
		})
		// The lease must be in use, as it would be in a job that goes on making files.
		var filled atomic.Bool
		defer filled.Store(true)
		go func() {
			for ; !filled.Load(); time.Sleep(50 * time.Millisecond) {
				_, _ = os.Stat(dir + "/absent")
			}
		}()
		job.close(t)
		before := deferred()
		f, err := os.OpenFile(dir+"/log", os.O_WRONLY|os.O_CREATE, 0o644)
		succeed(t, err)
		defer f.Close()
		if deferred() == before {
			t.Log("the create waited for its commit")
		}
		_, err = f.WriteString("a line\n")
		succeed(t, err)

		var found, exclusive error
		asUserL(colleagueL, func() {
			name := filepath.Join(g.Mount(gridtest.North), "shared", "log")
			_, found = os.Stat(name)
			var fd int
			if fd, exclusive = unix.Open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644); exclusive == nil {
				unix.Close(fd)
			}
		})
		job.finish()
		if found != nil || !errors.Is(exclusive, unix.EEXIST) {
			t.Errorf("after the open had returned, a colleague's stat gave %v, and their open with O_EXCL %v", found, exclusive)
		}
		if err := f.Close(); err != nil {
			t.Errorf("with no fault, %v", err)
		}
	})
}
