package mounts

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX522ARestoredDirectoryIsListedWhereItWasInUse(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.North)
	succeed(t, north.Mkdir(ctx, "p", 0o755))
	g.Run("trash", "on", "/p")
	succeed(t, errors.Join(north.Mkdir(ctx, "p/run", 0o755), north.WriteFile(ctx, "p/run/data", []byte("precious"), 0o644)))
	inUse, err := os.Open(mount + "/p/run")
	succeed(t, err)
	defer inUse.Close()
	succeed(t, os.RemoveAll(mount+"/p/run"))
	_, err = north.Restore(ctx, "p/run", client.RestoreOptions{})
	succeed(t, err)
	if entries, err := os.ReadDir(mount + "/p/run"); len(entries) != 1 {
		t.Errorf("the restored directory has %v, %v", entries, err)
	}
}

// One mount renames over a directory while the other moves it away, perhaps after the first's kernel has found it.
func TestX522ADirectoryThatEscapesARenameKeepsItsEntries(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t)
	renameOverWhatMoves(t, g.Client(gridtest.North), g.Mount(gridtest.South))
}

func TestX527ADirectoryThatEscapesAnUnseenRenameKeepsItsEntries(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	renameOverWhatMoves(t, north, mount)
}

func TestX527ADirectoryThatEscapesARemovalOnAMountThatWritesBehindKeepsItsEntries(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.NeedFUSE(t)
	g := gridtest.Start(t, "--mounts=0")
	north, mount, ctx := g.Client(gridtest.North), g.AddMount(gridtest.South, "--write-behind"), t.Context()
	for i := range 40 {
		parent := fmt.Sprint(i)
		succeed(t, errors.Join(north.Mkdir(ctx, parent, 0o755), north.Mkdir(ctx, parent+"/current", 0o755), north.Mkdir(ctx, parent+"/next", 0o755),
			north.WriteFile(ctx, parent+"/current/f", nil, 0o644)))
		inUse, err := os.Open(mount + "/" + parent + "/current")
		succeed(t, err)
		var moved sync.WaitGroup
		moved.Go(func() {
			time.Sleep(time.Duration(i) * 400 * time.Microsecond)
			if err := errors.Join(north.Rename(ctx, parent+"/current", parent+"/old"), north.Rename(ctx, parent+"/next", parent+"/current")); err != nil {
				t.Error(err)
			}
		})
		_ = unix.Rmdir(mount + "/" + parent + "/current") // any outcome is right, at some moment
		moved.Wait()
		entries, _ := inUse.Readdirnames(0)
		inUse.Close()
		if len(entries) != 1 {
			t.Errorf("%s/old has %v by a descriptor", parent, entries)
		}
	}
}

func renameOverWhatMoves(t *testing.T, north *client.Client, mount string) {
	ctx := t.Context()
	for i := range 80 {
		current, next, old := fmt.Sprint("current", i), fmt.Sprint("next", i), fmt.Sprint("old", i)
		succeed(t, errors.Join(north.Mkdir(ctx, current, 0o755), north.Mkdir(ctx, next, 0o755), north.WriteFile(ctx, current+"/f", nil, 0o644)))
		inUse, err := os.Open(mount + "/" + current)
		succeed(t, err)
		var moved sync.WaitGroup
		moved.Go(func() {
			time.Sleep(time.Duration(i) * 200 * time.Microsecond)
			if err := north.Rename(ctx, current, old); err != nil {
				t.Error(err)
			}
		})
		if err := unix.Rename(mount+"/"+next, mount+"/"+current); err != nil && err != unix.ENOTEMPTY {
			t.Errorf("renaming over %s gave %v", current, err)
		}
		moved.Wait()
		byName, _ := os.ReadDir(mount + "/" + old)
		byDescriptor, _ := inUse.Readdirnames(0)
		inUse.Close()
		if len(byName) != 1 || len(byDescriptor) != 1 {
			t.Errorf("%s has %v by its name, and %v by a descriptor", old, byName, byDescriptor)
		}
	}
}

// raceOverADirectory has four mounts make a directory and take it away again.
func raceOverADirectory(t *testing.T, takeAway func(dir string, turn int) error) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--mounts=2")
	var jobs sync.WaitGroup
	for job, mount := range []string{gridtest.North, gridtest.South, gridtest.North + "-2", gridtest.South + "-2"} {
		dir := g.Mount(mount) + "/scratch"
		jobs.Go(func() {
			for turn := range 100 {
				for _, err := range []error{unix.Mkdir(dir, 0o755), takeAway(dir, job*100+turn)} {
					if err != nil && err != unix.EEXIST && err != unix.ENOENT {
						t.Errorf("%s, turn %d: %v", mount, turn, err)
						return
					}
				}
			}
		})
	}
	jobs.Wait()
}

func TestX1091MountsThatMakeAndRemoveOneDirectoryGetALocalDisksErrors(t *testing.T) {
	raceOverADirectory(t, func(dir string, _ int) error { return unix.Rmdir(dir) })
}

func TestX1092RemovalsThatRaceWithMovesGetALocalDisksErrors(t *testing.T) {
	knownbug.Open(t, "X1092")
	raceOverADirectory(t, func(dir string, turn int) error {
		if turn < 100 {
			return unix.Rmdir(dir)
		}
		return unix.Rename(dir, fmt.Sprint(dir, turn))
	})
}
