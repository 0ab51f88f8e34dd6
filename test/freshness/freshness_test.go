// Package freshness checks that an open sees the last close, whatever the kernel has cached.
//
// Writers change small trees, through the readers' own mount and through another. A reader notes the last change that was
// complete before its call, and the last that had begun when the call ended. What it got must come from those two states,
// or from one between. Meanwhile the readers' mount is frozen and cut off, mostly for longer than its lease.
//
//	TWINFS_TEST_LONG=1 go test ./test/freshness -v -timeout 0 -checks 2000000
package freshness

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

var (
	least  = flag.Int64("checks", 5000, "go on until so many calls have been checked")
	faults = flag.Bool("faults", true, "freeze the readers' mount, and cut it off")
	hot    = flag.Bool("hot", false, "have everyone use one file, and change only its contents")
)

const (
	readers = 8
	// A mount that was slow to answer a recall may cache nothing for 20 s. So after each fault the readers move on to the next of so many.
	mounts = 6
	// lease is about how long a change waits for a mount that does not answer.
	lease = 1200 * time.Millisecond
)

// pauses are the longest of each tree's writer. What keeps changing is not cached, so some trees have time to settle.
var pauses = []time.Duration{4 * time.Millisecond, 50 * time.Millisecond, 400 * time.Millisecond, 400 * time.Millisecond, time.Second, time.Second, 2 * time.Second, 2 * time.Second}

func TestMain(m *testing.M) { gridtest.Main(m) }

// A run is what the test's goroutines share.
type run struct {
	t       *testing.T
	readers atomic.Pointer[string] // their mount
	there   string                 // the other mount
	trees   []*tree
	busy    sync.WaitGroup
	over    atomic.Bool
	checks  atomic.Int64
	calm    sync.RWMutex // held through each fault

	mu       sync.Mutex
	verdicts map[string]int
}

func TestEveryCallSeesTheLastChange(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	checkEveryCall(t)
}

func TestEveryCallSeesTheLastChangeThroughLentDirectories(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	checkEveryCall(t, "--kernel-cache")
}

func checkEveryCall(t *testing.T, flags ...string) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	g := gridtest.Start(t, append(flags, "--stores=2", "--rtt=1ms", fmt.Sprint("--centres=", mounts))...)
	r := &run{t: t, there: g.Mount(gridtest.North), verdicts: map[string]int{}}
	// Other users must be able to reach the mount.
	if err := errors.Join(os.Chmod(filepath.Dir(g.Dir), 0o711), os.Chmod(g.Dir, 0o711)); err != nil {
		t.Fatal(err)
	}
	defer r.report()
	defer r.busy.Wait()
	defer r.over.Store(true)
	r.readers.Store(new(g.Mount(gridtest.Centre)))
	r.start()
	for round := 0; !t.Failed() && (round < 3 || r.checks.Load() < *least); round++ {
		time.Sleep(lease + rand.N(2*lease))
		if *faults {
			r.disturb(g, gridtest.Centre+"-mount"+suffix(round, ""), round%3 == 2)
			time.Sleep(lease / 2)
			r.readers.Store(new(g.Mount(gridtest.Centre + suffix(round+1, "-"))))
		}
	}
}

// suffix ends the names of a round's mount.
func suffix(round int, separator string) string {
	if round%mounts == 0 {
		return ""
	}
	return fmt.Sprint(separator, round%mounts+1)
}

func (r *run) here() string { return *r.readers.Load() }

func (r *run) start() {
	for i := range pauses {
		w := plant(r, fmt.Sprint("tree", i), []rights{public, ofGroup}[i%2])
		r.trees = append(r.trees, w.tree)
		r.busy.Go(func() {
			for !r.over.Load() && !r.t.Failed() {
				w.change(pauses[i] >= time.Second)
				time.Sleep(rand.N(pauses[i]))
			}
		})
		if *hot {
			break
		}
	}
	for i := range readers {
		r.busy.Go(func() { r.read(users[i%len(users)], func() bool { return !r.over.Load() }) })
	}
}

// disturb keeps the readers' mount from hearing of changes for a while.
func (r *run) disturb(g *gridtest.Grid, mount string, cut bool) {
	r.calm.Lock()
	defer r.calm.Unlock()
	if cut {
		g.Cut(gridtest.Centre, gridtest.North)
		g.Cut(gridtest.Centre, gridtest.South)
		defer g.Heal()
		r.count("cuts")
	} else {
		g.Pause(mount)
		defer g.Resume(mount)
		r.count("freezes")
	}
	time.Sleep(lease*3/4 + rand.N(lease))
	for i := range 4 * readers { // these calls begin after changes that the mount has not heard of
		r.busy.Go(func() { r.read(users[i%len(users)], func() bool { return false }) })
	}
	time.Sleep(20 * time.Millisecond)
}

func (r *run) count(verdict string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.verdicts[verdict]++
	return r.verdicts[verdict]
}

func (r *run) report() {
	var all strings.Builder
	for _, verdict := range slices.Sorted(maps.Keys(r.verdicts)) {
		fmt.Fprintf(&all, "\n%9d %s", r.verdicts[verdict], verdict)
	}
	r.t.Logf("%d checks%s", r.checks.Load(), &all)
}
