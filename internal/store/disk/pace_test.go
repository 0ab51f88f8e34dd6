package disk

import (
	"testing"
	"time"
)

func TestFramesAreKeptApartOnlyWhileJobsComeThickAndFast(t *testing.T) {
	var pace framePace
	now := time.Unix(1, 0)
	lastGap := func(frames int, every time.Duration, jobs int, full bool) (gap time.Duration) {
		for range frames {
			now = now.Add(every)
			gap = pace.next(now, jobs, full).Sub(now)
		}
		return gap
	}
	for _, c := range []struct {
		load      string
		gap, want time.Duration
	}{
		{"one quick writer", lastGap(200, time.Millisecond, 1, false), 0},
		{"many", lastGap(200, time.Millisecond, 3, false), frameGap},
		{"a full frame", lastGap(1, time.Millisecond, 3, true), 0},
		{"the first after a pause", lastGap(1, time.Second, 1, false), 0},
	} {
		if c.gap != c.want {
			t.Errorf("%s: the gap is %v, want %v", c.load, c.gap, c.want)
		}
	}
}
