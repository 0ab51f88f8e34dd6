package partitions

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A cut-off lease holder shows saves that are later cut. Their generations are then given out again.
func TestALockLeavesASaveThatWasCutBehind(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, south, mount := g.Client(gridtest.North), g.Client(gridtest.South), g.Mount(gridtest.North)
	succeed(t, north.WriteFile(ctx, "f", []byte("the first"), 0o644))
	held, err := os.OpenFile(mount+"/f", os.O_RDWR, 0)
	succeed(t, err)
	defer held.Close()
	var doomed [2]*client.File
	for i := range doomed {
		doomed[i], err = north.OpenFile(ctx, "f", os.O_WRONLY, 0)
		succeed(t, err)
		_, err = doomed[i].Write([]byte("given up!"))
		succeed(t, err)
	}
	g.Cut(gridtest.North, gridtest.South)
	g.Cut(gridtest.North, gridtest.Witness)
	var group sync.WaitGroup
	for _, f := range doomed {
		group.Go(func() { t.Log("a save in the cut:", f.Close()) })
	}
	group.Wait()
	seen, err := os.ReadFile(mount + "/f")
	t.Logf("the cut-off site shows %q (%v)", seen, err)
	succeed(t, writeInPlace(ctx, south, "f", []byte("confirmed"), 0o644))
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the lock", func() error { return unix.Flock(int(held.Fd()), unix.LOCK_EX) })
	got := make([]byte, 9)
	if _, err := held.ReadAt(got, 0); string(got) != "confirmed" {
		t.Errorf("under the lock the file holds %q (%v)", got, err)
	}
}

func TestAListingThatWasStaleStaysFlagged(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.South)
	succeed(t, errors.Join(north.Mkdir(ctx, "d", 0o755), north.WriteFile(ctx, "d/old", nil, 0o644)))
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, north.Rename(ctx, "d/old", "d/new"))
	dir, err := os.Open(mount + "/d")
	succeed(t, err)
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	succeed(t, err)
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the south to write", func() error { return os.WriteFile(mount+"/probe", nil, 0o644) })
	flag := make([]byte, 1)
	_, err = unix.Fgetxattr(int(dir.Fd()), "user.twinfs.stale", flag)
	if succeed(t, err); fmt.Sprint(names) != "[new]" && string(flag) != "1" {
		t.Errorf("the listing %v is not flagged", names)
	}
}

// An fstat brings a reader up to date. If a stale server has answered it, the descriptor must say so.
func TestX2190AStaleFstatFlagsItsDescriptor(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.South)
	flagOf := func(f *os.File) string {
		flag := make([]byte, 1)
		_, err := unix.Fgetxattr(int(f.Fd()), "user.twinfs.stale", flag)
		succeed(t, err)
		return string(flag)
	}
	succeed(t, north.WriteFile(ctx, "f", []byte("old"), 0o644))
	held, err := os.Open(mount + "/f")
	succeed(t, err)
	defer held.Close()
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "a save in the north", func() error { return writeInPlace(ctx, north, "f", []byte("newer"), 0o644) })
	var seen os.FileInfo
	gridtest.Eventually(t, "an fstat in the south", func() (err error) { seen, err = held.Stat(); return err })
	g.Heal()
	for _, path := range []string{mount, mount + "/f"} { // in this order, as a stale open of the file would itself flag held
		gridtest.Eventually(t, "a later open to have no flag", func() error {
			later, err := os.Open(path)
			if err != nil {
				return err
			}
			defer later.Close()
			if flagOf(later) != "0" {
				return fmt.Errorf("%s is flagged", path)
			}
			return nil
		})
	}
	if flag := flagOf(held); seen.Size() != 3 || flag != "1" {
		t.Errorf("in the cut fstat gave %d bytes, and the descriptor's flag is %s; want 3 and 1", seen.Size(), flag)
	}
}

func TestAStaleVersionMatchesNoLaterSave(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)
	succeed(t, north.WriteFile(ctx, "f", []byte("the first"), 0o644))
	doomed, err := north.Create(ctx, "f")
	succeed(t, err)
	_, err = doomed.Write([]byte("given up!"))
	succeed(t, err)
	g.Cut(gridtest.North, gridtest.South)
	g.Cut(gridtest.North, gridtest.Witness)
	if err := doomed.Close(); err == nil {
		t.Fatal("a save in the cut was confirmed")
	}
	seen, err := north.Stat(ctx, "f")
	succeed(t, errors.Join(err, writeInPlace(ctx, south, "f", []byte("confirmed"), 0o644)))
	err = south.Put(ctx, "f", strings.NewReader("unawares"), client.PutOptions{IfVersion: seen.Version()})
	if !errors.Is(err, client.ErrChanged) {
		t.Errorf("replacing a save that was never seen gave %v", err)
	}
}

func TestACopyRemovesNothingOnTheStrengthOfAStaleListing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, south, source := g.Client(gridtest.North), g.Client(gridtest.South), t.TempDir()
	succeed(t, errors.Join(os.Symlink("new", source+"/data"), north.Mkdir(ctx, "d", 0o755), north.Symlink(ctx, "old", "d/data")))
	job := treecopy.New(south, treecopy.Options{Recursive: true})
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, errors.Join(north.Remove(ctx, "d/data"), north.Mkdir(ctx, "d/data", 0o755), north.WriteFile(ctx, "d/data/f", []byte("precious"), 0o644)))
	synced := make(chan error)
	go func() { synced <- job.Sync(ctx, source, "twinfs:/d") }()
	gridtest.Eventually(t, "a flagged answer", func() error {
		if south.StaleAnswers() == 0 {
			return errors.New("there is none")
		}
		return nil
	})
	time.Sleep(500 * time.Millisecond)
	g.Heal()
	result := <-synced
	if _, err := north.ReadFile(ctx, "d/data/f"); err != nil {
		t.Errorf("a sync without --delete gave %v, and then: %v", result, err)
	}
}

// ESTALE makes the kernel and the Go client look the name up again, which finds what the site has.
func TestAnOpenThatACutOvertakesAsksForAnotherLookUp(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, south := gridtest.EngineAt(t, g, gridtest.North), gridtest.EngineAt(t, g, gridtest.South)
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	made, err := gridtest.OpenInRoot(ctx, north, "new")
	succeed(t, err)
	defer made.Discard()
	for lookUpWasStale, want := range map[bool]wire.Kind{false: wire.Gone, true: wire.Unreachable} {
		_, err := south.Open(ctx, &wire.Caller{}, made.Attr().Ref(), files.Flags{Read: true, Stale: lookUpWasStale})
		if !errors.Is(err, want) {
			t.Errorf("an open gave %v, not %v", err, want)
		}
	}
}
