package pace

import (
	"math"
	"time"
)

const (
	firstRate = 32e6 // bytes a second
	leastRate = 250e3
	// floorDivisor keeps some of the link for paced traffic when the journal, or
	// someone else's traffic, keeps the queue long whatever we do.
	floorDivisor = 16
	// Beyond floodQueue, leases and signs of life would soon be late. The floor may be more than
	// a link that has slowed can carry, so it gives way to floodRate.
	floodQueue = 250 * time.Millisecond
	floodRate  = leastRate / 8
	// floodSteps in a row must show that. The late echoes of a server that was paused come all at once.
	floodSteps = 4
	// floodMemory is how long after that the guess is not trusted with large saves and reads.
	floodMemory = time.Minute

	// The queue to aim for on a short link. Repair is in no hurry, so it gives up a
	// little of the link to keep out of the way of saves.
	leastTarget  = 2 * time.Millisecond
	repairTarget = 5 * time.Millisecond / 4
	// mostAllowance is how far late probes may widen the target.
	mostAllowance = 12 * time.Millisecond
	// repairMemory is how long after its last large part of the link repair sets the target.
	repairMemory = time.Second
	// calmJitter is what probes show on machines with processors to spare.
	calmJitter = 300 * time.Microsecond
	// A machine whose timers are later than calmLateness is starved of processors, and
	// that may widen the target by up to mostStarved.
	calmLateness = 2 * time.Millisecond
	mostStarved  = 100 * time.Millisecond
	// The delay of an empty link is the least seen in this period and the last. It
	// has to be forgotten, since routes change and the two clocks drift.
	basePeriod = 5 * time.Second
	// sampleLag is about how long measuring adds to the time that a change of rate
	// takes to show.
	sampleLag = 7 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// A governor turns one-way delays into a rate. It does no I/O.
//
// A queue grows by the excess of the rate over the link's. So the rate is a guess at
// the link's, corrected by how far the queue is from its target, and the same error
// slowly moves the guess.
type governor struct {
	capacity float64 // the guess
	rate     float64
	used     float64 // lately
	peak     float64 // of used, fading
	proven   float64 // the part of the guess that has been used

	queue      time.Duration
	least      time.Duration // delay, since the last adjustment
	base       [2]time.Duration
	roundTrip  time.Duration // the least, over the same periods as the base
	latestTrip time.Duration // the least in this period
	excuse     excuse
	back       time.Duration // the last probe's delay on its return
	jitter     time.Duration // of that
	lateness   time.Duration // of this machine's timers
	adjusted   time.Duration
	nextPeriod time.Duration
	emptyFor   time.Duration // while senders were kept waiting
	surge      float64       // the bold growth that is too recent to have shown in the delay
	drainUntil time.Duration
	flooded    int           // steps in a row
	waryUntil  time.Duration // see floodMemory

	// farLateness is that of the server which stamps the probes. It stamps them late while it waits for a processor.
	farLateness time.Duration

	repairing  bool // much of the traffic is repair's
	lastRepair time.Duration
}

// A demand is what senders did between two adjustments.
type demand struct {
	bytes, repair int64 // handed out in all, and to repair
	limited       bool  // more were wanted
}

func newGovernor() governor {
	// Until it first sees a queue, it speeds up as fast as it ever does.
	g := governor{capacity: firstRate, rate: firstRate, proven: firstRate, emptyFor: time.Hour}
	g.forget()
	return g
}

// startAt raises the guess to a rate that was measured, unless traffic has already
// found the link's.
func (g *governor) startAt(rate float64) {
	if g.emptyFor >= time.Hour && rate > g.capacity {
		g.capacity, g.rate, g.proven = rate, rate, rate
	}
}

// forget is for when delays start to come from another clock.
func (g *governor) forget() {
	g.least, g.base, g.roundTrip, g.queue = never, [2]time.Duration{never, never}, never, 0
	g.latestTrip, g.excuse = never, excuse{}
}

// observe takes one probe. The delay includes the offset between the clocks.
func (g *governor) observe(delay, roundTrip time.Duration) {
	// A busy processor or a lost packet delays some probes, but a queue delays all.
	g.least = min(g.least, delay)
	g.base[0] = min(g.base[0], delay)
	if back := roundTrip - delay; g.roundTrip == never {
		g.back = back
	} else {
		g.back, g.jitter = back, g.jitter+(min((back-g.back).Abs(), mostAllowance/2)-g.jitter)/128
	}
	g.roundTrip, g.latestTrip = min(g.roundTrip, roundTrip), min(g.latestTrip, roundTrip)
}

// emptyTrip is the round trip with no queue of ours.
func (g *governor) emptyTrip() time.Duration { return g.roundTrip + g.excuse.delay }

// woke takes how late a timer was. One long pause counts for little.
func (g *governor) woke(late time.Duration) {
	g.lateness += (min(max(late, 0), mostStarved/2) - g.lateness) / 32
}

// starved is how long any step may now be kept waiting for a processor.
func (g *governor) starved() time.Duration {
	return min(8*max(max(g.lateness, g.farLateness)-calmLateness, 0), mostStarved)
}

// target is the queue to aim for. On overloaded machines even the least delayed probe
// is late, which would pass for a queue. That shows as jitter on the way back, which
// our own traffic does not cause. The other site's may, so jitter is trusted only so far.
// Late timers owe nothing to the link.
func (g *governor) target() time.Duration {
	target := max(leastTarget, g.roundTrip/5)
	if g.repairing {
		target = max(repairTarget, g.roundTrip/8)
	}
	return target + min(6*max(g.jitter-calmJitter, 0), mostAllowance) + g.starved()
}

// adjust sets the rate. It reports false, and does nothing, if no probe has come.
func (g *governor) adjust(now time.Duration, d demand) bool {
	if g.least == never {
		return false
	}
	delay := max(g.least-min(g.base[0], g.base[1]), 0)
	g.queue = g.excuseDelay(now, delay)
	elapsed, lag := max(now-g.adjusted, time.Millisecond), g.emptyTrip()+sampleLag+g.starved()/2
	g.least, g.adjusted = never, now
	g.used += (float64(d.bytes)/elapsed.Seconds() - g.used) * min(ratio(elapsed, 3*lag), 1)
	g.peak = max(g.used, g.peak*math.Exp(-ratio(elapsed, time.Minute)))
	if now >= g.nextPeriod {
		// Our own queue would pass for part of the base, so let it drain.
		g.base, g.nextPeriod = [2]time.Duration{never, g.base[0]}, now+basePeriod
		if now >= g.waryUntil && g.latestTrip <= mostExcused { // or it may be a queue that never drains
			g.roundTrip = g.latestTrip
		}
		g.latestTrip = never
		g.drainUntil = max(g.drainUntil, now+min(g.queue, g.target())*3)
	}
	g.noteRepair(now, d)
	if d.bytes == 0 && !d.limited {
		g.rate = g.capacity
		return true
	}
	// Every burst waits a moment, which says nothing of the link while most of it is idle.
	limited := d.limited && max(g.used, float64(d.bytes)/elapsed.Seconds()) > g.rate/2

	// Answering an error within 2.5 lags, and moving the guess four times more
	// slowly, is about as fast as can be without oscillation.
	correction := max(ratio(g.target()-g.queue, lag*5/2), -0.5)
	g.guess(min(elapsed, lag), lag, correction, limited)
	g.capacity = min(g.capacity, g.excuse.ceiling(g.used, elapsed))
	floor := max(g.peak/floorDivisor, leastRate)
	g.rate = max(g.capacity*(1+correction), floor)
	g.yieldToFlood(now)
	g.tryPausing(now, min(elapsed, lag), delay, d.limited && g.rate <= floor)
	return true
}

// yieldToFlood lets the whole queue drain, since what was left would come to pass for the base.
func (g *governor) yieldToFlood(now time.Duration) {
	bearable := floodQueue + g.starved()
	if g.flooded >= floodSteps {
		bearable = g.target()
	}
	if g.flooded++; g.queue <= bearable {
		g.flooded = 0
	} else if g.flooded >= floodSteps {
		g.rate, g.peak, g.waryUntil = floodRate, min(g.peak, g.capacity), now+floodMemory
	}
}

// noteRepair follows repair's part in the traffic. Light traffic leaves the guess too
// high, which does it no harm, but repair would take it all at once.
func (g *governor) noteRepair(now time.Duration, d demand) {
	g.proven = min(max(g.proven, g.used), g.capacity)
	switch {
	case d.limited && d.repair > d.bytes/3:
		if !g.repairing {
			g.capacity, g.emptyFor = g.proven, time.Hour
		}
		g.repairing, g.lastRepair = true, now
	case now-g.lastRepair > repairMemory:
		g.repairing = false
	}
}

func (g *governor) guess(step, lag time.Duration, correction float64, limited bool) {
	growth := correction * ratio(step, 10*lag)
	g.surge *= math.Exp(-ratio(step, 2*lag))
	switch {
	case g.queue > g.target()/2:
		// Left to the slow correction, an overshoot would overflow a shallow queue.
		growth, g.surge = growth+math.Expm1(-g.surge), 0
		g.emptyFor = min(g.emptyFor, 32*lag) / 2 // a real queue will be seen again at once
	case limited:
		// An empty queue does not say how much room there is. The longer it stays
		// so, the bolder the steps.
		g.emptyFor += step
		bold := ratio(step, 6*lag) * min(math.Pow(ratio(g.emptyFor, 24*lag), 2), 1)
		growth, g.surge = growth+bold, g.surge+bold
	}
	switch {
	case limited:
	case g.queue > 2*g.target() && g.capacity > g.used*5/4:
		// The link is full although the permits are not all taken: it has slowed.
		growth, g.peak = -ratio(step, 3*lag), min(g.peak, g.capacity)
	default:
		growth = min(growth, 0)
	}
	g.capacity = max(g.capacity*(1+growth), g.peak/floorDivisor, leastRate)
}

func ratio(a, b time.Duration) float64 { return float64(a) / float64(b) }
