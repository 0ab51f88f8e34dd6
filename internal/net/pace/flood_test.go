package pace

import (
	"testing"
	"time"
)

// slowedLink has fallen to 2 Mbit/s, of which the journal takes half. Its queue is deep.
func slowedLink() *pipe {
	p := newPipe(50, 40*time.Millisecond)
	p.run(5 * time.Second)
	p.capacity, p.foreign, p.depth = 250e3, 125e3, 3*time.Second
	p.run(30 * time.Second)
	return p
}

func TestX3301ALinkThatHasSlowedKeepsAQueueThatLeasesCanCross(t *testing.T) {
	if share, queue := slowedLink().run(2 * time.Minute); queue > time.Second || share < 0.3 {
		t.Errorf("it sent %.0f%% of the link's rate, with a queue of up to %v", 100*share, queue)
	}
}

func TestX3301OnlyAfterAFloodDoesTheWindowBoundLargeSaves(t *testing.T) {
	for _, flooded := range []bool{false, true} {
		c := &Coordinator{born: time.Now(), queue: newQueue(), governor: newGovernor()}
		if flooded {
			c.governor.waryUntil = slowedLink().waryUntil
		}
		c.governor.rate, c.tokens = blindRate, 1<<30
		c.window.echo(0, 0, time.Millisecond)
		const size = 10 * leastWindow
		large := &claim{Flow: Flow{Class: Large}, wanted: size, from: &sender{}}
		c.queue.add(large)
		if c.handOut(); (size-large.wanted <= leastWindow) != flooded {
			t.Errorf("flooded: %v; %d bytes were permitted at once", flooded, size-large.wanted)
		}
	}
}
