package mounts

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel names a flock's owner by the address of its open file. The next open
// gets that address, while the release of the last is still waiting for a save.
func TestTheReleaseOfAClosedFileDoesNotFreeTheNextOnesLock(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(site string, flags int) *os.File {
		f, err := os.OpenFile(filepath.Join(g.Mount(site), "lock"), os.O_WRONLY|flags, 0o644)
		must(err)
		return f
	}
	flock := func(f *os.File, how int) error { return syscall.Flock(int(f.Fd()), how) }
	must(open(gridtest.South, os.O_CREATE).Close())
	for round := range 5 {
		first := open(gridtest.South, 0)
		must(flock(first, syscall.LOCK_EX))
		waiter := open(gridtest.South, os.O_TRUNC) // as a script's `exec 9>lock`
		must(first.Close())
		second := open(gridtest.South, 0)
		must(flock(second, syscall.LOCK_EX))
		must(errors.Join(second.Sync(), second.Chmod(0o644))) // ordered after what the release sends
		rival := open(gridtest.North, 0)
		if err := flock(rival, syscall.LOCK_EX|syscall.LOCK_NB); err != syscall.EWOULDBLOCK {
			t.Errorf("round %d: a lock that another mount holds gave %v", round, err)
		}
		must(errors.Join(rival.Close(), second.Close(), waiter.Close()))
	}
}
