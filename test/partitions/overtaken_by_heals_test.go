package partitions

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// These are calls that are under way at a cut-off site when the cut heals. They share the cut.
func TestCallsThatAHealOvertakes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.South)
	const dirs = 32
	inEachDir := func(act func(dir string) error) {
		var group sync.WaitGroup
		for i := range dirs {
			group.Go(func() {
				if err := act(fmt.Sprint("d", i)); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
	}
	inEachDir(func(dir string) error { return north.Mkdir(ctx, dir, 0o755) })
	for _, name := range []string{"replaced", "stays"} {
		succeed(t, north.WriteFile(ctx, name, []byte("old"), 0o644))
	}
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, errors.Join(north.Rename(ctx, "replaced", "aside"), north.WriteFile(ctx, "replaced", []byte("newer"), 0o644)))
	inEachDir(func(dir string) error {
		return errors.Join(north.Rename(ctx, dir, dir+".old"), north.Mkdir(ctx, dir, 0o755))
	})
	succeed(t, north.WriteFile(ctx, "d0/new", []byte("newer"), 0o644))

	var callers sync.WaitGroup
	var healed atomic.Bool
	defer callers.Wait()
	defer healed.Store(true)
	// Each open is sent back along its path by the heal, and its last try meets a rival for the name.
	callers.Go(func() {
		inEachDir(func(dir string) error {
			var opened atomic.Bool
			defer opened.Store(true)
			callers.Go(func() {
				for !opened.Load() {
					_, _ = north.WriteFile(ctx, dir+"/f", nil, 0o644), north.Remove(ctx, dir+"/f")
					time.Sleep(rand.N(10 * time.Millisecond))
				}
			})
			if err := os.WriteFile(mount+"/"+dir+"/f", nil, 0o644); errors.Is(err, unix.ESTALE) {
				return err
			}
			return nil
		})
	})
	// A descriptor holds a path after its last step, for as long as the test needs.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	held := map[string]int{}
	for _, name := range []string{"replaced", "stays"} {
		fd, err := unix.Open(mount+"/"+name, unix.O_PATH|unix.O_CLOEXEC, 0)
		succeed(t, err)
		defer unix.Close(fd)
		held[name] = fd
	}
	for i := range 9 {
		callers.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for time.Sleep(rand.N(300 * time.Millisecond)); !healed.Load(); {
				paths := [][2]string{{"/replaced", "/replaced"}, {"/d0/new", "/d0"}, {"/d0/new", "/d0/new"}}[i%3]
				statAndThenReadTheFlag(t, mount+paths[0], mount+paths[1])
			}
		})
	}
	time.Sleep(500 * time.Millisecond)
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the flag to clear", func() error {
		if flag := gridtest.StaleFlagOf(mount); flag != "0" {
			return errors.New(flag)
		}
		return nil
	})

	for name, want := range map[string]struct {
		stat error
		flag string
	}{"replaced": {unix.ESTALE, "1"}, "stays": {nil, "0"}} {
		path := fmt.Sprint("/proc/self/fd/", held[name])
		if flag := gridtest.StaleFlagOf(path); flag != want.flag {
			t.Errorf("the flag of the file that %s is %s", name, flag)
		}
		if err := unix.Stat(path, new(unix.Stat_t)); !errors.Is(err, want.stat) {
			t.Errorf("a stat that ends at the file that %s gave %v, not %v", name, err, want.stat)
		}
		if err := unix.Fstatat(held[name], "", new(unix.Stat_t), unix.AT_EMPTY_PATH); err != nil {
			t.Errorf("a stat by a descriptor of the file that %s gave %v", name, err)
		}
	}
}

func statAndThenReadTheFlag(t *testing.T, path, flagged string) {
	began := time.Now()
	info, err := os.Stat(path)
	time.Sleep(300 * time.Millisecond)
	old := err != nil || info.Size() != int64(len("newer"))
	if flag := gridtest.StaleFlagOf(flagged); old && flag == "0" && time.Since(began) < time.Second {
		t.Errorf("a stat of %s gave an old answer (%v), and then %s was not flagged", path, err, flagged)
	}
}
