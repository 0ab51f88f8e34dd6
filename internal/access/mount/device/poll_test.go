package device

import (
	"testing"
	"time"
)

func TestPollingLastsOnlyWhileItPays(t *testing.T) {
	var p pollPolicy
	now, processors, inProgress := time.Unix(1000, 0), 2, int32(0)
	requests := func(count int, after time.Duration) func() {
		return func() {
			for range count {
				p.came(after)
			}
		}
	}
	for _, step := range []struct {
		what string
		do   func()
		want bool
	}{
		{"one path's look-ups", requests(8, pollFor), false},
		{"a long run", requests(1000, pollFor), true},
		{"one pause", requests(1, time.Second), true},
		{"a crowd", func() { inProgress = mostInProgress }, false},
		{"its end", func() { inProgress = 0 }, true},
		{"a single processor", func() { processors = 1 }, false},
		{"which has just read the network", func() { p.slept = now }, true},
		{"another thread's turn", func() { processors = 2; p.yielded(now, time.Hour) }, false},
		{"the longest rest", func() { now = now.Add(longestRest) }, true},
		{"a slow program", requests(5, 2*pollFor), false},
	} {
		step.do()
		if got := p.pays(now, inProgress, func() int { return processors }); got != step.want {
			t.Fatalf("after %s, polling is %v", step.what, got)
		}
	}
}
