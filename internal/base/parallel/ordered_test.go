package parallel

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// Each call waits for the last that may run beside it, so results come backwards within a width.
func TestOrderedYieldsInOrderWhateverEndsFirst(t *testing.T) {
	const n, width = 24, 4
	var ended [n]chan struct{}
	for i := range ended {
		ended[i] = make(chan struct{})
	}
	var taken atomic.Int64
	for i, got := range Ordered(n, width, func(i int) int {
		defer close(ended[i])
		if ahead := i - int(taken.Load()); ahead >= width {
			t.Errorf("call %d began %d before its turn", i, ahead)
		}
		if (i+1)%width != 0 {
			<-ended[i+1]
		}
		return i * i
	}) {
		if want := int(taken.Add(1) - 1); i != want || got != want*want {
			t.Errorf("got %d for %d in turn %d", got, i, want)
		}
	}
	if taken.Load() != n {
		t.Errorf("%d were yielded", taken.Load())
	}
}

func TestFirstErrorIsThatOfALoopAndLeavesNothingRunning(t *testing.T) {
	var ended atomic.Int64
	later := make(chan struct{})
	err := FirstError(100, 3, func(i int) error {
		defer ended.Add(1)
		if i == 2 {
			close(later)
		}
		<-later
		return fmt.Errorf("call %d", i)
	})
	if err == nil || err.Error() != "call 0" || ended.Load() != 3 {
		t.Errorf("got %v, after %d calls", err, ended.Load())
	}
}
