package gridtest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// go test runs packages side by side, each in a process that knows only its own grids. Too many
// grids starve one another, and a starved node counts as dead. So all the tests that share a
// temporary folder share a number of slots, which are locks on files there. The kernel frees the
// slots of a test that crashes.
//
// A test waits for its slots in one queue with the others. A test that has slots takes no more for
// a second grid or for a subtest's, since tests that each held some and waited for more could deadlock.
// One deadlock is left:
//
//  1. Each slot is held by a test that has returned, and waits for its parallel subtests.
//  2. Those subtests wait for a turn under go test's -parallel.
//  3. Each turn is taken by a test that waits for a slot.
//
// So the head of the queue goes on without its slots if none has come free for longestWait.
const longestWait = 3 * time.Minute

// slots limits the grids that run at once.
type slots struct {
	folder string
	count  int
	// patience is how long the head of the queue waits.
	patience time.Duration

	holders sync.Map // the names of this process's tests that have slots
}

var machineSlots = sync.OnceValue(func() *slots {
	if cores, err := strconv.Atoi(os.Getenv("TWINFS_TEST_LANE")); err == nil {
		// twinfs-lanes has given this process those cores to itself. Each grid gets two.
		return &slots{folder: filepath.Join(scratch, "slots"), count: max(1, cores/2), patience: longestWait}
	}
	// A grid mostly waits, but has 16 processes.
	count, err := strconv.Atoi(os.Getenv("TWINFS_TEST_GRIDS"))
	if err != nil || count < 1 {
		count = max(8, runtime.NumCPU()*7/8)
	}
	return &slots{folder: filepath.Join(os.TempDir(), fmt.Sprint("twinfs-test-slots-", os.Getuid())), count: count, patience: longestWait}
})

// reserve waits until there is room for a test's grids, and keeps the room until the test ends.
func (s *slots) reserve(t testing.TB, wanted int) {
	t.Helper()
	for name := t.Name(); name != ""; name = name[:max(strings.LastIndex(name, "/"), 0)] {
		if _, held := s.holders.Load(name); held {
			return
		}
	}
	began := time.Now()
	taken, err := s.take(min(wanted, s.count))
	s.holders.Store(t.Name(), true)
	t.Cleanup(func() {
		s.holders.Delete(t.Name())
		for _, slot := range taken {
			unlock(slot)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if waited := time.Since(began); waited > time.Second {
		t.Logf("waited %v for room for a grid", waited.Round(time.Second))
	}
}

// take returns the files of the slots that it has locked.
func (s *slots) take(wanted int) (taken []*os.File, err error) {
	if err := os.MkdirAll(s.folder, 0o700); err != nil {
		return nil, err
	}
	head, err := s.lock("queue", unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer unlock(head)
	for deadline := time.Now().Add(s.patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		for n := range s.count {
			slot, err := s.lock(strconv.Itoa(n), unix.LOCK_EX|unix.LOCK_NB)
			if err == unix.EWOULDBLOCK {
				continue
			} else if err != nil {
				return taken, err
			}
			if taken = append(taken, slot); len(taken) == wanted {
				return taken, nil
			}
		}
	}
	return taken, nil
}

func (s *slots) lock(name string, how int) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(s.folder, name), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; err == unix.EINTR; {
		err = unix.Flock(int(file.Fd()), how)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// unlock does not leave it to Close, since a child that is being started has a copy of the descriptor.
func unlock(file *os.File) {
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // Close is the second way
	file.Close()
}
