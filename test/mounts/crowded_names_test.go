package mounts

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

const crowd = 8

// inCrowds runs rounds of a race, each in a new directory of a mount whose kernel checks no permissions. It goes on
// until a hundred names have been looked up early. The race's outcome must be right whenever they are looked up.
func inCrowds(t *testing.T, round func(t *testing.T, dir, elsewhere string)) {
	gridtest.Long(t)
	t.Parallel()
	g, metrics := gridtest.Start(t, "--stores=1", "--rtt=2ms"), gridtest.FreeAddress(t)
	mount := g.AddMount(gridtest.South, "--default-permissions=false", "--metrics", metrics)
	enough := regexp.MustCompile(`\ntwinfs_mount_early_lookups_total \d{3}`)
	for i := range 1000 {
		name := fmt.Sprint("/", i)
		succeed(t, os.Mkdir(mount+name, 0o755))
		round(t, mount+name, g.Mount(gridtest.North)+name)
		page, err := gridtest.HTTPGet("http://" + metrics + "/metrics")
		if succeed(t, err); t.Failed() || enough.MatchString(page) {
			return
		}
	}
	t.Error("names are not looked up outside the kernel's locks")
}

func together(count int, do func(i int)) {
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

// meanwhile repeats something until stop is called.
func meanwhile(do func()) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !stopped.Load() {
			do()
		}
	})
	return func() {
		stopped.Store(true)
		running.Wait()
	}
}

func makeFiles(t *testing.T, dir string) {
	succeed(t, os.MkdirAll(dir, 0o755))
	together(crowd, func(i int) {
		if err := os.WriteFile(fmt.Sprint(dir, "/", i), fmt.Append(nil, i), 0o644); err != nil {
			t.Error(err)
		}
	})
}

func TestEachNameIsTakenOnceByACrowd(t *testing.T) {
	inCrowds(t, func(t *testing.T, dir, elsewhere string) {
		makeFiles(t, dir+"/jobs")
		var winners [crowd]atomic.Int32
		together(crowd, func(worker int) {
			top := []string{dir, dir, dir, elsewhere}[worker%4]
			for step := range crowd {
				job := (worker/2 + step) % crowd
				from := fmt.Sprint(top, "/jobs/", job)
				var err error
				if job%4 == 0 {
					err = unix.Unlink(from)
				} else {
					err = unix.Rename(from, fmt.Sprint(top, "/", job))
				}
				if err == nil {
					winners[job].Add(1)
				} else if err != unix.ENOENT {
					t.Errorf("taking %s gave %v", from, err)
				}
			}
		})
		for job := range crowd {
			got, err := os.ReadFile(fmt.Sprint(dir, "/", job))
			if winners[job].Load() != 1 || job%4 != 0 && string(got) != fmt.Sprint(job) {
				t.Errorf("%d workers won job %d, which has %q: %v", winners[job].Load(), job, got, err)
			}
		}
	})
}

func TestAChangeThatEmptiesADirectorySucceedsThoughThatIsRemoved(t *testing.T) {
	inCrowds(t, func(t *testing.T, dir, _ string) {
		makeFiles(t, dir+"/tmp")
		var removals atomic.Int32
		remove := func() {
			if err := unix.Rmdir(dir + "/tmp"); err == nil {
				removals.Add(1)
			} else if err != unix.ENOTEMPTY && err != unix.ENOENT {
				t.Errorf("rmdir gave %v", err)
			}
		}
		stop := meanwhile(remove)
		together(crowd, func(i int) {
			from := fmt.Sprint(dir, "/tmp/", i)
			change := func() error { return unix.Unlink(from) }
			if i%2 == 0 {
				change = func() error { return unix.Rename(from, fmt.Sprint(dir, "/", i)) }
			}
			if err := change(); err != nil {
				t.Errorf("taking %s away gave %v", from, err)
			}
			remove()
		})
		if stop(); removals.Load() != 1 {
			t.Errorf("the directory was removed %d times", removals.Load())
		}
	})
}

func TestARenameSaysWhetherItHappenedThoughItsDirectoriesMove(t *testing.T) {
	inCrowds(t, func(t *testing.T, dir, elsewhere string) {
		makeFiles(t, dir+"/a/tmp")
		succeed(t, os.Mkdir(dir+"/a/done", 0o755))
		turn := 0
		stop := meanwhile(func() {
			turn++
			top := []string{dir, elsewhere}[turn%2]
			if err := errors.Join(unix.Rename(top+"/a", top+"/b"), unix.Rename(top+"/b", top+"/a"), unix.Chmod(elsewhere, 0o755), unix.Chmod(elsewhere, 0o755)); err != nil {
				t.Error(err)
			}
		})
		together(crowd, func(i int) {
			for {
				err := unix.Rename(fmt.Sprint(dir, "/a/tmp/", i), fmt.Sprint(dir, "/a/done/", i))
				if err == nil {
					return
				}
				_, inA := os.Lstat(fmt.Sprint(elsewhere, "/a/done/", i))
				_, inB := os.Lstat(fmt.Sprint(elsewhere, "/b/done/", i))
				if err != unix.ENOENT || inA == nil || inB == nil {
					t.Errorf("rename %d gave %v, and a look for its new name %v or %v", i, err, inA, inB)
					return
				}
			}
		})
		stop()
		if done, err := os.ReadDir(elsewhere + "/a/done"); len(done) != crowd {
			t.Errorf("%d of %d files were moved: %v", len(done), crowd, err)
		}
	})
}
