package sim

import (
	"flag"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds = flag.Uint64("seeds", 0, "how many seeds TestChaos runs")
	first = flag.Uint64("first", 1, "the seed that it starts from")
	seed  = flag.Uint64("seed", 0, "replay this one seed, with a trace")
)

func TestChaos(t *testing.T) {
	if *seed != 0 {
		if _, err := Chaos(*seed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	count := *seeds
	if count == 0 {
		switch {
		case raceDetector:
			count = 100
		case os.Getenv("TWINFS_TEST_LONG") != "":
			count = 5000
		default:
			count = 30
		}
	}
	var next, failures atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= count && failures.Load() < 5; i = next.Add(1) {
				if _, err := Chaos(*first+i-1, nil); err != nil {
					failures.Add(1)
					t.Errorf("go test ./internal/testing/sim -run Chaos -seed %d\n%v", *first+i-1, err)
				}
			}
		})
	}
	workers.Wait()
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		once, _ := Chaos(seed, nil)
		if again, _ := Chaos(seed, nil); again != once {
			t.Errorf("seed %d gave the digests %x and %x", seed, once, again)
		}
	}
}
