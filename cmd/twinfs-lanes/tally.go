package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/testing/lanes"
)

// How many of the last lines of a failed job's log are printed.
const logLines = 1000

// A tally lists results as they come, and sums them up.
type tally struct {
	list    *os.File
	listErr error
	began   time.Time
	results []lanes.Result
}

func newTally(folder string) (*tally, error) {
	list, err := os.Create(filepath.Join(folder, "results"))
	return &tally{list: list, began: time.Now()}, err
}

func (t *tally) add(r lanes.Result) {
	t.results = append(t.results, r)
	line := fmt.Sprintf("%-6s %6.1f s, from %4.0f, %6.1f s of %2d cores  %s\n",
		r.Outcome, r.Took.Seconds(), (time.Since(t.began) - r.Took).Seconds(), r.Processor.Seconds(), r.Cores, r.Job)
	if _, err := t.list.WriteString(line); err != nil {
		t.listErr = err
	}
	if r.Outcome == lanes.Failed {
		fmt.Print(line)
	}
}

// close prints the failures and the sums, and returns an error if a job failed.
func (t *tally) close() error {
	counts := map[lanes.Outcome]int{}
	var held, used time.Duration
	for _, r := range t.results {
		counts[r.Outcome]++
		held, used = held+r.Took*time.Duration(r.Cores), used+r.Processor
		switch r.Outcome {
		case lanes.Failed:
			fmt.Printf("\n==> %s: %s\n%s", r.Job, r.Why, tail(r.Log))
		case lanes.NowPasses:
			fmt.Printf("passed this time; if its bug is fixed, remove the mark: %s %s\n", r.Package, r.Name)
		default:
		}
	}
	took := time.Since(t.began)
	machine := max(took, 1).Seconds() * float64(runtime.NumCPU())
	fmt.Printf("\nin %v, jobs held %.0f%% of the cores' time and used %.0f%%; %d tests of known bugs still fail\n",
		took.Round(time.Second), min(100, 100*held.Seconds()/machine), 100*used.Seconds()/machine, counts[lanes.StillFails])
	fmt.Printf("%d passed, %d failed, %d skipped\n", counts[lanes.Passed], counts[lanes.Failed], counts[lanes.Skipped])
	err := errors.Join(t.listErr, t.list.Close())
	if counts[lanes.Failed] > 0 {
		err = errors.Join(err, errors.New("some tests failed"))
	}
	return err
}

func tail(file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		return err.Error() + "\n"
	}
	lines := strings.SplitAfter(string(text), "\n")
	return strings.Join(lines[max(0, len(lines)-logLines):], "")
}

// times returns how long the jobs took. Unless the run was whole, the others keep their earlier times.
func (t *tally) times(earlier lanes.Times, whole bool) lanes.Times {
	times := lanes.Times{}
	if !whole {
		maps.Copy(times, earlier)
	}
	for _, r := range t.results {
		if r.Mode != lanes.Open {
			times[r.Job] = r.Took
		}
	}
	return times
}
