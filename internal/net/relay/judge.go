package relay

import (
	"slices"
	"time"
)

// Silence is counted in ticks and not by the clock, so that a pause of this process is not held against a relay.
const (
	tick        = 100 * time.Millisecond
	checkTicks  = 2  // of silence, before a way is checked
	doubtTicks  = 5  // before the other relays are
	leaveTicks  = 10 // before it is left for another relay
	bypassTicks = 20 // before it is left for the direct route, which is checked from leaveTicks
)

// A wayState is what a client knows of one way out of its centre: a relay, or the direct route.
type wayState struct {
	// What has happened since the last tick.
	heard   bool // it has carried something to the client, or passed a check
	awaited bool // the client is waiting for it

	silent  int  // ticks for which it has been awaited and not heard
	unheard int  // ticks since it was heard, awaited or not
	left    bool // it is not used until it passes a check

	// What to do now.
	check, leave bool
}

// judge takes one tick for all the ways, of which the last is the direct route. It reports whether another tick is needed.
//
// A silent relay is left only for a way that has answered during that silence. Otherwise:
//  1. A crowd, or a cut of the centre's own link, makes every relay late at once.
//  2. Each client closes its connections, which empties its cache, and dials again through a relay that is no better.
//  3. Those handshakes and refills make the relays later still.
func judge(ways []wayState) (busy bool) {
	relays, direct := ways[:len(ways)-1], &ways[len(ways)-1]
	for i := range ways {
		w := &ways[i]
		w.check, w.leave = false, false
		w.silent, w.unheard = w.silent+1, w.unheard+1
		if w.heard {
			w.unheard, w.left = 0, false
		}
		if w.heard || !w.awaited || w.left {
			w.silent = 0
		}
	}
	longest := 0
	for i := range relays {
		w := &relays[i]
		answers := func(other wayState) bool { return other.unheard < doubtTicks }
		if w.silent >= leaveTicks && slices.ContainsFunc(relays, answers) || w.silent >= bypassTicks && answers(*direct) {
			w.leave, w.left, w.silent = true, true, 0
		}
		longest = max(longest, w.silent)
	}
	for i := range relays {
		w := &relays[i]
		w.check = w.unheard >= checkTicks && w.unheard%checkTicks == 0 && (w.left || w.silent >= checkTicks || longest >= doubtTicks)
		busy = busy || w.left || w.awaited
	}
	direct.check = longest >= leaveTicks && longest%doubtTicks == doubtTicks-1
	return busy
}
