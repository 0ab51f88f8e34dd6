package procs

import "testing"

func TestTheNumberFollowsTheLoad(t *testing.T) {
	g := &governor{least: 1, most: 6, now: 1}
	second := int(calmTime/busyTick) + 1
	for _, step := range []struct {
		why         string
		load        float64
		ticks, want int
	}{
		{"one processor is enough", 0.8, second, 1},
		{"a collection is too short to count", 1, crowdedTicks - 1, 1},
		{"and is forgotten", 0.5, 1, 1},
		{"a lasting load counts", 1, crowdedTicks, 2},
		{"it rises quickly, but not over the most", 32, 3 * crowdedTicks, 6},
		{"it stays while it is used", 3, 3 * second, 6},
		{"it falls to what is needed", 1.3, 5 * second, 2},
		{"and to the least", 0, 2 * second, 1},
	} {
		for range step.ticks {
			g.next(min(step.load, float64(g.now)), busyTick)
		}
		if g.now != step.want {
			t.Fatalf("%s: %d processors, want %d", step.why, g.now, step.want)
		}
	}
}
