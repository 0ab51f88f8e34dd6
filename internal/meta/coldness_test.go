package meta

import "testing"

func TestColdnessFollowsTheShareOfSlowWorkAndIgnoresOnePause(t *testing.T) {
	var c coldness
	work := func(slowOneIn int) {
		for i := range 1000 {
			if c.observe(missTime / 10); i%slowOneIn == 0 {
				c.observe(1000 * missTime)
			}
		}
	}
	if c.observe(1000 * missTime); c.holds() {
		t.Error("one pause made it cold")
	}
	if work(2); !c.holds() {
		t.Error("it is warm, though one in three is slow")
	}
	if work(20); c.holds() {
		t.Error("it stayed cold")
	}
}
