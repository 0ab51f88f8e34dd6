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
	leaveTicks  = 10 // before it may be left for another relay, if none has lately been slow
	slowTicks   = 30 // the same, at most, if one has
	bypassTicks = 10 // more, before it may be left for the direct route, which is checked meanwhile

	witnessChecks = 4   // that another relay must pass during the silence
	slownessLasts = 300 // ticks
)

// A wayState is what a client knows of one way out of its centre: a relay, or the direct route.
type wayState struct {
	// What has happened since the last tick.
	heard   bool // it has carried something to the client, or passed a check
	passed  bool // it has passed a check
	awaited bool // the client is waiting for it

	silent  int  // ticks for which it has been awaited and not heard
	unheard int  // ticks since it was heard, awaited or not
	passes  int  // checks that it has passed since any relay's silence became doubtful
	left    bool // it is not used until it passes a check

	// What to do now.
	check, leave bool
}

// A judge decides when a relay is left. It does no I/O.
//
// Load alone must move nobody. Otherwise:
//  1. A crowd makes every relay late, or makes the client itself too slow to hear them.
//  2. Each client closes its connections, which empties its cache, and asks another relay, which lacks its blocks.
//  3. Those handshakes and fetches make everything later still.
//
// So a silent relay is left only for one that has passed several checks, one after another, during that silence.
// That takes as much longer as the client is slower. And a relay gets longer if any has lately been late.
type judge struct {
	ways                  []wayState // the last is the direct route
	slowness, slownessAge int        // the longest silence that has lately ended in an answer
}

// tick reports whether another is needed.
func (j *judge) tick() (busy bool) {
	if j.slownessAge++; j.slownessAge > slownessLasts {
		j.slowness = 0
	}
	for i := range j.ways {
		j.note(&j.ways[i])
	}
	relays, direct := j.ways[:len(j.ways)-1], &j.ways[len(j.ways)-1]
	if slices.ContainsFunc(relays, func(w wayState) bool { return w.silent == doubtTicks }) {
		for i := range j.ways {
			j.ways[i].passes = 0
		}
	}
	patience, longest := min(max(leaveTicks, 3*j.slowness), slowTicks), 0
	witnessed := slices.ContainsFunc(relays, func(w wayState) bool { return w.passes >= witnessChecks })
	bypassed := direct.passes > 0 && slices.ContainsFunc(relays, func(w wayState) bool { return w.silent >= patience+bypassTicks })
	for i := range relays {
		w := &relays[i]
		// One that has been checked in vain throughout another's silence goes with it, or the wait would begin again.
		if w.silent >= patience && witnessed || bypassed && !w.left && w.unheard >= leaveTicks+bypassTicks {
			w.leave, w.left, w.silent = true, true, 0
		}
		longest = max(longest, w.silent)
	}
	for i := range relays {
		w := &relays[i]
		isWitness := longest >= patience-leaveTicks+doubtTicks && !witnessed
		w.check = isWitness || (w.left || w.silent >= checkTicks) && w.unheard%checkTicks == 0
		busy = busy || w.left || w.awaited
	}
	direct.check = longest >= patience && longest%checkTicks == 0 && direct.passes == 0
	return busy
}

// note takes in what has happened to one way.
func (j *judge) note(w *wayState) {
	if w.heard && w.silent >= j.slowness {
		j.slowness, j.slownessAge = w.silent, 0
	}
	w.check, w.leave = false, false
	w.silent, w.unheard = w.silent+1, w.unheard+1
	if w.passed {
		w.passes++
	}
	if w.heard {
		w.unheard, w.left = 0, false
	}
	if w.heard || !w.awaited || w.left {
		w.silent = 0
	}
}
