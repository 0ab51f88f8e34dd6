package writebehind

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// linkUntilL makes symbolic links in several directories at once, until enough says so or a call fails.
func linkUntilL(top string, made *atomic.Int64, enough func() bool) error {
	errs := make([]error, 8)
	var job sync.WaitGroup
	for n := range errs {
		job.Go(func() {
			dir := fmt.Sprint(top, "/", time.Now().UnixNano(), "-", n)
			for errs[n] = os.Mkdir(dir, 0o755); errs[n] == nil && !enough(); {
				errs[n] = os.Symlink("x", fmt.Sprint(dir, "/", made.Add(1)))
			}
			if errors.Is(errs[n], syscall.EDQUOT) {
				errs[n] = nil
			}
		})
	}
	job.Wait()
	return errors.Join(errs...)
}

// An administrator stops a job that is making files by lowering its project's limit. The calls that were
// answered before that must be made, and the later ones get EDQUOT.
func TestL6LoweringAQuotaLosesNothingThatWasAnswered(t *testing.T) {
	knownbug.Open(t, "L6")
	gridtest.Long(t)
	g := gridtest.Start(t, "--both-kinds", "--stores=2")
	top := g.Mount(behind) + "/project"
	succeed(t, os.Mkdir(top, 0o755), syncDir(top))
	setLimit := func(files int64) { g.Run("quota", "set", "project", "/project", "--files", fmt.Sprint(files)) }
	setLimit(10_000_000)
	var made atomic.Int64
	// The first stage is a control, as it stays within the overdraft of 65,536 files.
	for _, stage := range []struct{ files, trials int64 }{{1000, 4}, {70_000, 20}} {
		succeed(t, linkUntilL(top, &made, func() bool { return made.Load() > stage.files }), syncDir(top))
		for trial := range stage.trials {
			before, ended := made.Load(), make(chan error, 1)
			go func() { ended <- linkUntilL(top, &made, func() bool { return false }) }()
			gridtest.Eventually(t, "the job to be at work", func() error {
				if made.Load() < before+200 {
					return errors.New("it has made few files")
				}
				return nil
			})
			setLimit(100)
			if err := errors.Join(<-ended, syncDir(top)); err != nil {
				t.Fatalf("with %d files, in trial %d, %v changes that had been answered are lost: %v", made.Load(), trial, g.Metric(behind, "twinfs_mount_lost_changes_total"), err)
			}
			setLimit(10_000_000)
			time.Sleep(2500 * time.Millisecond) // until the limits have settled, and can be leased again
		}
		t.Logf("nothing was lost up to %d files, and %v changes were written behind", made.Load(), answered(g))
	}
}
