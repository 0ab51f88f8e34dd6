package history

import (
	"testing"
	"time"
)

func TestU5ARemovalBeginsAfterWhatProgramsDeleted(t *testing.T) {
	const ms, day = int64(time.Millisecond), 86_400_000
	for name, c := range map[string]struct {
		tree [][2]int64 // when each file was written and deleted, in milliseconds
		want int64
	}{
		"a new tree, removed at once":   {[][2]int64{{10, 40}, {20, 50}, {0, 900}}, 0},
		"a temporary file":              {[][2]int64{{10, 30}, {20, 3000}, {0, 3010}}, 3000},
		"a removal that a failover met": {[][2]int64{{10, 9000}, {20, 39_000}, {0, 39_010}}, 0},
		"an old file, deleted earlier":  {[][2]int64{{10, 5 * day}, {20, 6 * day}, {0, 6*day + 10}}, 6 * day},
		"work after a deletion":         {[][2]int64{{10, day}, {day + 2000, day + 5000}, {0, day + 5010}}, day + 5000},
		"a file dated in the future":    {[][2]int64{{9 * day, day}, {10, day + 5000}, {0, day + 5010}}, 0},
	} {
		var tree []Deletion
		for _, d := range c.tree {
			tree = append(tree, Deletion{d[0] * ms, d[1] * ms})
		}
		if got := RemovalBegan(tree) / ms; got != c.want {
			t.Errorf("%s: the removal began at %d, want %d", name, got, c.want)
		}
	}
}
