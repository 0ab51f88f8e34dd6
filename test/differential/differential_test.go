// Package differential compares mounts with a local disk. Real processes on several
// mounts make random calls, one at a time, with descriptors, mappings and locks held
// across one another's calls. Each has a twin that makes the same calls on the local
// disk. Every answer and the final tree must agree, except that contents and sizes may
// lag as far as package visibility allows.
//
// A failing case is shrunk, and printed in the form of the files in testdata:
//
//	go test ./test/differential -run Random -seed 17 -cases 1   # that case again
//	go test ./test/differential -run Recorded/NAME              # testdata/NAME.txt
package differential

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/test/gridtest"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the seed of the first case")
	caseCount   = flag.Uint64("cases", 0, "how many cases to run (default 24, or 600 if TWINFS_TEST_LONG=1)")
	maxFailures = flag.Int64("failures", 1, "start no more cases after this many have failed")
	givenMounts = flag.String("mounts", "", "mounts of a running grid to use, such as another build's, with commas between them")
)

const (
	// stepsPerCase is less than the number of marks, so that no two writes look alike.
	stepsPerCase = 100
	casesAtOnce  = 12
	shrinkTime   = 45 * time.Second
)

func TestMain(m *testing.M) {
	if address := os.Getenv(socketVariable); address != "" {
		obey(address)
	}
	gridtest.Main(m)
}

// bench is where cases run: a local directory, and one directory as seen through
// each of several mounts.
type bench struct {
	scratch string
	mounts  []string
	without []string // flags that cases must not use
}

// A grid's mounts are of one kind here, since each kind has bugs of its own.
func eachBench(t *testing.T, test func(*testing.T, bench)) {
	t.Parallel()
	if *givenMounts != "" {
		test(t, bench{scratch: t.TempDir(), mounts: strings.Split(*givenMounts, ",")})
		return
	}
	// On a quicker link, what a mount does behind a call's back is over before the next call.
	g := gridtest.Start(t, "--rtt=9ms", "--mounts=2", "--stores=2")
	t.Cleanup(func() {
		t.Logf("%v callbacks and leases were recalled, and one mount had %v answers from its cache",
			g.Metric("northgate-meta1", "twinfs_recalls_total"), g.Metric("southmere-mount", "twinfs_mount_metadata_hits_total"))
	})
	t.Run("direct", func(t *testing.T) {
		test(t, bench{scratch: t.TempDir(), mounts: []string{g.Mount(gridtest.South), g.Mount(gridtest.North), g.Mount(gridtest.South + "-2")}})
	})
	t.Run("write-behind", func(t *testing.T) {
		gridtest.Long(t)
		south, north := g.AddMount(gridtest.South, "--write-behind"), g.AddMount(gridtest.North, "--write-behind")
		test(t, bench{scratch: t.TempDir(), mounts: []string{south, north, g.AddMount(gridtest.South, "--write-behind")}})
	})
	t.Run("page-cache", func(t *testing.T) {
		gridtest.Long(t)
		b := bench{scratch: t.TempDir()}
		for _, site := range []string{gridtest.South, gridtest.North, gridtest.South} {
			b.mounts = append(b.mounts, g.AddMount(site, "--old-kernel"))
		}
		test(t, b)
	})
}

func TestRandomCalls(t *testing.T) { eachBench(t, runRandomCases) }

// TestRecordedCalls repeats the shrunk cases that once failed.
func TestRecordedCalls(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	eachBench(t, func(t *testing.T, b bench) {
		for _, path := range paths {
			t.Run(filepath.Base(path), func(t *testing.T) {
				text, err := os.ReadFile(path)
				steps, parseErr := parseSteps(string(text))
				if err = errors.Join(err, parseErr); err != nil {
					t.Fatal(err)
				}
				switch got := b.replay(steps); {
				case got.err != nil:
					t.Error(got)
				case len(got.steps) != len(steps):
					t.Errorf("some steps were skipped; these were made:\n%s", got.trace)
				}
			})
		}
	})
}

// TestLocalDiskAgreesWithItself shows that a failure is the mount's, and not the test's.
func TestLocalDiskAgreesWithItself(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	runRandomCases(t, bench{t.TempDir(), []string{dir, dir, dir}, []string{"O_DIRECT"}})
}

func runRandomCases(t *testing.T, b bench) {
	count := *caseCount
	if count == 0 {
		if count = 24; os.Getenv("TWINFS_TEST_LONG") == "1" {
			count = 600
		}
	}
	var cases errgroup.Group
	var failures, calls atomic.Int64
	cases.SetLimit(casesAtOnce)
	for seed := *firstSeed; seed < *firstSeed+count && failures.Load() < *maxFailures; seed++ {
		cases.Go(func() error {
			got := b.random(seed)
			calls.Add(int64(len(got.steps)))
			if got.err != nil && failures.Add(1) <= *maxFailures {
				t.Errorf("seed %d failed after %d calls, which shrink to:\n%v", seed, len(got.steps), b.shrink(got))
			}
			return nil
		})
	}
	cases.Wait()
	t.Logf("%d calls were compared, and %d cases failed", calls.Load(), failures.Load())
}

// result is how a case went.
type result struct {
	steps []step // those that were made
	trace string
	err   error
	where string // the call that failed, or nothing for the final tree
}

func (r result) String() string { return fmt.Sprintf("%s# %v", r.trace, r.err) }

func (b bench) random(seed uint64) result {
	g := newGenerator(seed)
	for _, flag := range b.without {
		g.absent[flag] = true
	}
	return b.play(func(r *run) (err error) {
		for draws := 0; err == nil && len(r.made) < stepsPerCase && draws < 20*stepsPerCase; draws++ {
			err = r.do(g.next(r))
		}
		return err
	})
}

func (b bench) replay(steps []step) result {
	return b.play(func(r *run) error {
		// Starting a process between two calls would give a mount time to hide a race.
		for _, s := range steps {
			if _, err := r.actor(s.Process); err != nil && err != errSkipped {
				return err
			}
		}
		for _, s := range steps {
			if err := r.do(s); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b bench) play(steps func(*run) error) result {
	r, err := newRun(b.scratch, b.mounts)
	if err != nil {
		return result{err: err}
	}
	defer r.close()
	where := ""
	if err = steps(r); err == nil {
		err = r.finish()
	} else if len(r.made) > 0 {
		where = r.made[len(r.made)-1].String()
	}
	return result{r.made, r.trace.String(), err, where}
}

// shrink takes away runs of steps, then single ones, for as long as the case still
// fails at the same call. A try that happens to pass only leaves the case longer.
func (b bench) shrink(failed result) result {
	deadline := time.Now().Add(shrinkTime)
	for size := max(len(failed.steps)/2, 1); ; size = max(size/2, 1) {
		before := len(failed.steps)
		for end := before; end > 0 && time.Now().Before(deadline); end -= size {
			end = min(end, len(failed.steps))
			if got := b.replay(slices.Delete(slices.Clone(failed.steps), max(end-size, 0), end)); got.err != nil && got.where == failed.where {
				failed = got
			}
		}
		if size == 1 && len(failed.steps) == before {
			return failed
		}
	}
}
