package wait

import (
	"runtime"
	"sync"
	"testing"
)

func TestALatchExcludesThoughItsHolderYields(t *testing.T) {
	const goroutines, rounds = 4, 50
	var latch Latch
	var all sync.WaitGroup
	count := 0
	for range goroutines {
		all.Go(func() {
			for range rounds {
				latch.Lock()
				was := count
				runtime.Gosched()
				count = was + 1
				latch.Unlock()
			}
		})
	}
	if all.Wait(); count != goroutines*rounds {
		t.Errorf("the count is %d, want %d", count, goroutines*rounds)
	}
}
