package relay

import (
	"slices"
	"testing"
)

func TestWhenARelayIsLeft(t *testing.T) {
	const never = -1
	for name, c := range map[string]struct {
		answer []bool // whether each way passes its checks. The client waits for the first, and the last is the direct route
		leftAt int
	}{
		"it is only waiting for a server": {[]bool{true, true, true}, never},
		"another relay answers":           {[]bool{false, false, true, false}, leaveTicks},
		"only the direct route answers":   {[]bool{false, false, true}, leaveTicks + bypassTicks},
		"it is alone, with a route out":   {[]bool{false, true}, leaveTicks + bypassTicks},
		"nothing answers":                 {[]bool{false, false, false}, never},
	} {
		ways, leftAt := make([]wayState, len(c.answer)), never
		j := judge{ways: ways}
		step := func() bool {
			for i := range ways {
				ways[i].heard = ways[i].check && c.answer[i]
				ways[i].passed = ways[i].heard
			}
			return j.tick()
		}
		ways[0].awaited = true
		for now := 1; now < 100; now++ {
			if step(); ways[0].leave {
				leftAt = now
			}
			bypassed := ways[0].leave && !slices.Contains(c.answer[:len(ways)-1], true)
			for i := 1; i < len(ways); i++ {
				if ways[i].leave != (bypassed && i < len(ways)-1) {
					t.Errorf("when %s, way %d is left: %v", name, i, ways[i].leave)
				}
			}
		}
		if leftAt != c.leftAt {
			t.Errorf("when %s, the relay is left at tick %d, not %d", name, leftAt, c.leftAt)
		}
		c.answer[0], ways[0].awaited = true, false
		for i := range ways {
			c.answer[i] = c.answer[i] || ways[i].left
		}
		for range checkTicks {
			step()
		}
		if busy := step(); busy || ways[0].left {
			t.Errorf("when %s, a relay that answers again is not taken back, or the clock never rests", name)
		}
	}
}

func TestX2041RelaysThatAreAllLateAreNotLeft(t *testing.T) {
	for _, lateness := range [][]int{{8, 20}, {20, 70}, {1, 6, 15}} { // the ticks that each relay takes over a check
		j, asked := judge{ways: make([]wayState, len(lateness)+1)}, make([]int, len(lateness))
		for now := 1; now < 1000; now++ {
			for i, late := range lateness {
				w := &j.ways[i]
				if w.check && asked[i] == 0 {
					asked[i] = now
				}
				w.passed = asked[i] > 0 && now >= asked[i]+late
				if w.heard, w.awaited = w.passed, now > 50 || i < 2; w.passed {
					asked[i] = 0
				}
			}
			if j.tick(); slices.ContainsFunc(j.ways, func(w wayState) bool { return w.leave }) {
				t.Fatalf("with relays as late as %v, one is left at tick %d", lateness, now)
			}
		}
	}
}

func TestE4RelaysThatHangTogetherAreLeftTogether(t *testing.T) {
	j := judge{ways: make([]wayState, 3), slowness: 12}
	for !j.ways[0].left {
		j.ways[0].awaited, j.ways[2].passed = true, j.ways[2].check
		j.tick()
	}
	if !j.ways[1].leave {
		t.Error("the client goes on to a relay that has failed every check")
	}
}
