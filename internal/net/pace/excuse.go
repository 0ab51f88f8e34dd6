package pace

import (
	"math"
	"time"
)

const (
	// After stuckFor at the floor, senders pause to see how much of the delay is theirs.
	stuckFor = time.Second
	// listenFor is how long the delay is watched at a time, during that pause.
	listenFor = 100 * time.Millisecond
	// mostExcused, with floodQueue on top, still leaves leases time to cross.
	mostExcused = 500 * time.Millisecond
)

// An excuse is the part of the delay that stays while paced senders send nothing. Slowing them cannot shorten it: it is
// a longer route, or a router that waits for a processor. See journal/418-delay-that-is-no-queue.md.
type excuse struct {
	delay   time.Duration
	carried float64 // the link's highest rate of late, before that

	stuck               time.Duration // the time at the floor, less the time above it
	drainedAt, mayPause time.Duration // the first is zero unless senders are pausing
	since, longest      time.Duration // the longest delay since then
	inPause             time.Duration // and since the pause began
}

// ceiling leaves half of the link alone while a delay is excused, since that may yet be the journal's queue.
func (e *excuse) ceiling(used float64, elapsed time.Duration) float64 {
	if e.delay > 0 {
		return max(e.carried, firstRate) / 2
	}
	e.carried = max(used, e.carried*math.Exp(-ratio(elapsed, time.Minute)))
	return math.Inf(1)
}

// excuseDelay takes a step's delay beyond the base, and returns the part that counts as a queue.
func (g *governor) excuseDelay(now, delay time.Duration) time.Duration {
	e := &g.excuse
	e.longest, e.inPause = max(e.longest, delay), max(e.inPause, delay)
	pausing, span := e.drainedAt > 0, now-e.since
	if span >= stuckFor || pausing && span >= listenFor {
		if pausing && (e.since >= e.drainedAt || e.longest <= g.target()) {
			if stayed := e.longest >= e.inPause*3/4; stayed {
				if e.delay == 0 && now >= g.waryUntil {
					g.emptyFor = time.Minute // the guess was cut for nothing, and may grow at its fastest
				}
				e.delay = e.longest
			}
			e.drainedAt, e.stuck, g.drainUntil = 0, 0, now
		}
		if e.delay = min(e.delay, e.longest); e.delay <= g.target() || e.delay > mostExcused {
			e.delay = 0
		}
		e.since, e.longest = now, 0
	}
	return max(delay-e.delay, 0)
}

// tryPausing is for a step in which there was traffic. An excuse is tried again too, or our own queue could take its place.
func (g *governor) tryPausing(now, step, delay time.Duration, atFloor bool) {
	e := &g.excuse
	if !atFloor {
		step = -step
	}
	e.stuck = min(max(e.stuck+step, 0), stuckFor)
	if (e.stuck == stuckFor && delay <= mostExcused || e.delay > 0) && now >= e.mayPause {
		e.drainedAt, e.mayPause = now+2*min(delay, mostExcused)+g.roundTrip, now+basePeriod
		e.since, e.longest, e.inPause, g.drainUntil = now, 0, 0, e.drainedAt+3*listenFor
	}
}
