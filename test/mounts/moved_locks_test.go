package mounts

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// lockDir opens a directory, and keeps it open until the test ends.
func lockDir(t *testing.T, at int, path string) error {
	fd, err := unix.Openat(at, path, unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	t.Cleanup(func() { unix.Close(fd) })
	return unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)
}

func TestX1084ADirectoryStaysLockedWhenAnotherMachineMovesIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	here, there := g.Mount(gridtest.North), g.Mount(gridtest.South)
	gridtest.Shell(t, here, "mkdir -p done run/itself run/above/out run/current")
	for moved, locked := range map[string]string{"itself": "itself", "above": "above/out"} {
		succeed(t, lockDir(t, unix.AT_FDCWD, here+"/run/"+locked))
		succeed(t, os.Rename(there+"/run/"+moved, there+"/done/"+moved))
		for range 3 {
			if err := lockDir(t, unix.AT_FDCWD, here+"/done/"+locked); !errors.Is(err, unix.EWOULDBLOCK) {
				t.Errorf("locking %s again: %v", locked, err)
			}
			gridtest.Shell(t, here+"/done/"+locked, "touch f; ls . $PWD; mv f g")
		}
	}

	current, err := unix.Open(here+"/run/current", unix.O_PATH|unix.O_CLOEXEC, 0) // like a working directory
	succeed(t, err)
	defer unix.Close(current)
	succeed(t, os.Rename(there+"/run/current", there+"/done/current"))
	succeed(t, lockDir(t, unix.AT_FDCWD, here+"/done/current"))
	if lockDir(t, current, ".") == nil {
		t.Error("it was locked again from within")
	}
}

func TestX1104AMovedAndLockedDirectoryCanBeEnteredAndListed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	here, there := g.Mount(gridtest.North), g.Mount(gridtest.South)
	gridtest.Shell(t, here, "mkdir -p done run/itself run/above/out")
	for moved, locked := range map[string]string{"itself": "itself", "above": "above/out"} {
		succeed(t, lockDir(t, unix.AT_FDCWD, here+"/run/"+locked))
		succeed(t, os.Rename(there+"/run/"+moved, there+"/done/"+moved))
		gridtest.Shell(t, here, "cd done/"+locked+" && ls && find . && /bin/pwd -P | grep /done/ && ! flock -n . true")
	}
}

func TestX1108AJobCanListItsMovedDirectoryWhileAnotherHasItLocked(t *testing.T) {
	knownbug.Open(t, "X1108")
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	here, there := g.Mount(gridtest.North), g.Mount(gridtest.South)
	gridtest.Shell(t, here, "mkdir -p done run/job && cd run/job && mv "+there+"/run/job "+there+"/done && flock -s "+here+"/done/job ls")
}

func TestX1086OpensByAMovedDirectorysNewNameExcludeEachOther(t *testing.T) {
	gridtest.Long(t)
	lockAMovedDirectory(t)
}

// The kernel keeps a directory's locks to itself, and knows this one by two nodes.
func TestX1086AnOpenFromBeforeADirectorysMoveIsExcludedToo(t *testing.T) {
	knownbug.Open(t, "X1086")
	gridtest.Long(t)
	if err := unix.Flock(int(lockAMovedDirectory(t).Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Errorf("a second exclusive lock gave %v", err)
	}
}

// lockAMovedDirectory takes the lock by the new name, and returns an open from before the move.
func lockAMovedDirectory(t *testing.T) *os.File {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	here, there := g.Mount(gridtest.North), g.Mount(gridtest.South)
	gridtest.Shell(t, here, "mkdir -p done run/job")
	first := gridtest.OpenUntilTheEnd(t, here+"/run/job", os.O_RDONLY)
	succeed(t, os.Rename(there+"/run/job", there+"/done/job"))
	succeed(t, lockDir(t, unix.AT_FDCWD, here+"/done/job"))
	if lockDir(t, unix.AT_FDCWD, here+"/done/job") == nil {
		t.Error("two opens by the new name both have the lock")
	}
	return first
}
