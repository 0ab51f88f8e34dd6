package check

import (
	"testing"
	"time"
)

func TestX3304OnlyASaveMayWaitForAStoreAndOnlyWhileThatIsDown(t *testing.T) {
	const s = int64(time.Second)
	j := &judge{History: &History{Sourceless: []Span{{"f", 10 * s, 40 * s}, {"f", 90 * s, 9000 * s}}}}
	for c, want := range map[*Call]time.Duration{
		{Op: Append, Path: "f", Start: 20 * s, End: 100 * s}: 30 * time.Second,
		{Op: Save, Path: "f", Start: 41 * s, End: 89 * s}:    0,
		{Op: Save, Path: "f", Start: 0, End: 9000 * s}:       10 * time.Minute,
		{Op: Read, Path: "f", Start: 20 * s, End: 100 * s}:   0,
		{Op: Chmod, Path: "f", Start: 20 * s, End: 100 * s}:  0,
		{Op: Save, Path: "f#3", Start: 20 * s, End: 100 * s}: 30 * time.Second,
		{Op: Append, Path: "g", Start: 20 * s, End: 100 * s}: 0,
	} {
		if got := j.waitForSource(c); got != want {
			t.Errorf("%v is excused %v, and not %v", c, got, want)
		}
	}
}
