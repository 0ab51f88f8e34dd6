// Package leases tests mounts whose caches are warm, or that hold a directory, on whole grids.
package leases

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

const southMount = "southmere-mount"

type grid struct {
	*gridtest.Grid
	testing.TB
	north, south string // one directory, on each mount
}

func start(t *testing.T, flags ...string) grid {
	t.Parallel()
	g := gridtest.Start(t, flags...)
	w := grid{g, t, g.Mount(gridtest.North) + "/dir", g.Mount(gridtest.South) + "/dir"}
	w.must(os.Mkdir(w.south, 0o755))
	return w
}

func (g grid) must(err error) {
	if g.Helper(); err != nil {
		g.Fatal(err)
	}
}

func (g grid) save(path, text string) { g.Helper(); g.must(os.WriteFile(path, []byte(text), 0o644)) }

func (g grid) reads(path, want string) {
	g.Helper()
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		g.Fatalf("%s has %q, %v; want %q", path, got, err, want)
	}
}

func (g grid) lacks(path string) {
	g.Helper()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		g.Fatalf("%s: %v; want no such file", path, err)
	}
}

func (g grid) lists(dir string, want ...string) {
	g.Helper()
	entries, err := os.ReadDir(dir)
	g.must(err)
	var got []string
	for _, e := range entries {
		got = append(got, e.Name())
	}
	if !slices.Equal(got, want) {
		g.Fatalf("%s lists %q; want %q", dir, got, want)
	}
}

// warm looks until the southern mount no longer asks any server, so that what follows tests its cache.
func (g grid) warm(look func()) {
	g.Helper()
	gridtest.Eventually(g.TB, "the cache is warm", func() error {
		before := g.Metric(southMount, "twinfs_mount_metadata_misses_total")
		look()
		if misses := g.Metric(southMount, "twinfs_mount_metadata_misses_total") - before; misses > 0 {
			return fmt.Errorf("%v misses", misses)
		}
		return nil
	})
}

// warmSouth has the southern mount cache a file, an absent name and the listing.
func (g grid) warmSouth() {
	g.Helper()
	g.save(g.north+"/f", "old")
	g.warm(func() {
		g.reads(g.south+"/f", "old")
		g.lacks(g.south + "/new")
		g.lists(g.south, "f")
	})
}

func (g grid) changeNorth() {
	g.Helper()
	g.save(g.north+"/f", "newer")
	g.save(g.north+"/new", "made")
}

func (g grid) southSeesTheChange() {
	g.Helper()
	g.reads(g.south+"/f", "newer")
	g.reads(g.south+"/new", "made")
	g.lists(g.south, "f", "new")
}

func TestAWarmCacheSeesEveryChange(t *testing.T) {
	stories := map[string]func(grid){
		"with no fault": grid.changeNorth,
		"after a rest": func(g grid) {
			time.Sleep(1500 * time.Millisecond)
			g.changeNorth()
		},
		"while it is frozen": func(g grid) {
			g.Pause(southMount)
			g.changeNorth()
			g.Resume(southMount)
		},
		"after a switchover": func(g grid) {
			g.Run("switchover", gridtest.South)
			g.changeNorth()
		},
		"after a failover": func(g grid) {
			g.Kill("northgate-meta1")
			g.changeNorth()
		},
		"after a cut": func(g grid) {
			g.Cut(gridtest.South, "witness")
			g.Cut(gridtest.South, gridtest.North)
			g.changeNorth()
			if text, err := os.ReadFile(g.south + "/f"); err == nil && string(text) != "newer" {
				flag := make([]byte, 1)
				if _, err := syscall.Getxattr(g.south+"/f", "user.twinfs.stale", flag); err != nil || flag[0] != '1' {
					g.Errorf("the cut-off mount read %q, with the flag %q, %v", text, flag, err)
				}
			}
			g.Heal()
			g.WaitHealthy()
		},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			g := start(t)
			g.warmSouth()
			story(g)
			g.southSeesTheChange()
		})
	}
}

// openDeferred returns a file that the southern mount has answered for under a hold. A real
// one is committed within a moment anyway, so whatever is to race that must follow at once.
func (g grid) openDeferred() (f *os.File, name string) {
	g.Helper()
	n := 0
	gridtest.Eventually(g.TB, "the directory is held", func() error {
		var err error
		n++
		name = fmt.Sprint("/file", n)
		before := g.Metric(southMount, "twinfs_mount_deferred_creates_total")
		g.save(g.south+name+".first", "")
		if g.Metric(southMount, "twinfs_mount_deferred_creates_total") == before {
			return errors.New("the create was committed first")
		}
		f, err = os.Create(g.south + name)
		return err
	})
	return f, name
}

func TestOthersSeeAFileThatWasMadeUnderAHold(t *testing.T) {
	looks := map[string]func(g grid, name string){
		"by its name": func(g grid, name string) { g.reads(g.north+name, "") },
		"in a listing": func(g grid, name string) {
			entries, err := os.ReadDir(g.north)
			if !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return "/"+e.Name() == name }) {
				g.Errorf("the listing is %v, %v", entries, err)
			}
		},
		"by making it": func(g grid, name string) {
			if _, err := os.OpenFile(g.north+name, os.O_CREATE|os.O_EXCL, 0o644); !errors.Is(err, fs.ErrExist) {
				g.Errorf("an exclusive create gave %v", err)
			}
		},
		"on its own mount": func(g grid, name string) { g.reads(g.south+name, "") },
	}
	for how, look := range looks {
		t.Run(how, func(t *testing.T) {
			g := start(t)
			f, name := g.openDeferred()
			look(g, name)
			_, err := f.WriteString("result")
			g.must(errors.Join(err, f.Close()))
			g.reads(g.north+name, "result")
		})
	}
}

func TestAHoldOutlastsAFailover(t *testing.T) {
	g := start(t)
	f, name := g.openDeferred()
	g.Kill("northgate-meta1")
	g.reads(g.north+name, "")
	_, err := f.WriteString("result")
	g.must(errors.Join(err, f.Close()))
	g.reads(g.north+name, "result")
}

// Whichever of the two has the name, bytes never land in the other's file unless both have it open.
func TestAFrozenHoldersFileNeverLandsInAnothers(t *testing.T) {
	g := start(t)
	f, name := g.openDeferred()
	g.Pause(southMount)
	rival, lost := os.OpenFile(g.north+name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if lost == nil {
		_, err := rival.WriteString("rival")
		g.must(errors.Join(err, rival.Close()))
	}
	g.Resume(southMount)
	_, err := f.WriteString("holder")
	switch err = errors.Join(err, f.Close()); {
	case lost == nil && errors.Is(err, syscall.EIO):
		g.reads(g.south+name, "rival")
	case errors.Is(lost, fs.ErrExist) && err == nil:
		g.reads(g.north+name, "holder")
	default:
		t.Fatalf("the rival's open gave %v, and the holder's close %v", lost, err)
	}
}

func TestADeadHoldersDirectoryCanBeUsed(t *testing.T) {
	g := start(t)
	f, _ := g.openDeferred()
	defer f.Close()
	g.Kill(southMount)
	g.save(g.north+"/next", "text")
	g.must(os.RemoveAll(g.north))
}

// A plain open never fails for a race, and of exclusive ones exactly one wins.
func TestMountsThatRaceForNames(t *testing.T) {
	g := start(t)
	const names, rivals = 40, 6
	var racers sync.WaitGroup
	wins := make(chan int, names*rivals)
	for rival := range rivals {
		dir := []string{g.north, g.south}[rival%2]
		racers.Go(func() {
			for n := range names {
				if f, err := os.OpenFile(fmt.Sprint(dir, "/only", n), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o444); err == nil {
					wins <- n
					f.Close()
				} else if !errors.Is(err, fs.ErrExist) {
					t.Error(err)
				}
				for _, path := range []string{fmt.Sprint(dir, "/log", n), dir + "/churn"} {
					f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
					if err == nil {
						_, err = f.WriteString("x")
						err = errors.Join(err, f.Close())
					}
					if err != nil {
						t.Error(err)
					}
				}
				os.Remove(dir + "/churn")
			}
		})
	}
	racers.Wait()
	if len(wins) != names {
		t.Errorf("%d exclusive creates of %d names succeeded", len(wins), names)
	}
	for n := range names {
		g.reads(fmt.Sprint(g.north, "/log", n), "xxxxxx")
	}
}

// The kernel tries an open only twice, and each mount takes the name from the others all the time.
func TestAPlainOpenOutlastsAnyChurnOfItsName(t *testing.T) {
	g := start(t, "--mounts=2")
	var racers sync.WaitGroup
	for _, mount := range []string{"northgate", "northgate-2", "southmere", "southmere-2"} {
		for range 2 {
			racers.Go(func() {
				path := g.Mount(mount) + "/dir/churn"
				for range 30 {
					f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
					if err != nil {
						t.Error(err)
						return
					}
					f.Close()
					os.Remove(path)
				}
			})
		}
	}
	racers.Wait()
}

// The change waits for a frozen mount's lease, and the unlock has no such reason to.
func TestAKilledProgramsChangeComesBeforeItsUnlock(t *testing.T) {
	gridtest.Need(t, "flock", "timeout")
	g := start(t, "--mounts=2")
	lock, other := g.Mount(gridtest.North)+"/lock", g.Mount("northgate-2")
	g.save(lock, "")
	g.warmSouth()
	g.Pause(southMount)
	defer g.Resume(southMount)
	exec.Command("timeout", "-s", "KILL", "0.2", "flock", "--no-fork", lock, "rm", g.north+"/f").Run()

	next, err := os.Open(other + "/lock")
	g.must(err)
	defer next.Close()
	g.must(syscall.Flock(int(next.Fd()), syscall.LOCK_EX))
	_, underLock := os.Stat(other + "/dir/f")
	g.save(other+"/dir/later", "") // which waits behind the removal
	if _, after := os.Stat(other + "/dir/f"); underLock == nil && after != nil {
		t.Error("the file was removed when the lock was already another's")
	}
}

// Until the kernel has the new size it would show the old, beside the truncation's new time.
func TestStatDuringATruncationIsOfOneMoment(t *testing.T) {
	g := start(t, "--rtt=100ms")
	g.save(g.south+"/f", "old")
	before, err := os.Stat(g.south + "/f")
	g.must(err)
	done := make(chan error, 1)
	go func() { done <- os.Truncate(g.south+"/f", 10) }()
	for len(done) == 0 {
		now, err := os.Stat(g.south + "/f")
		g.must(err)
		if now.Size() == before.Size() && !now.ModTime().Equal(before.ModTime()) {
			t.Fatal("stat shows the old size with the new time")
		}
	}
	g.must(<-done)
}
