package device

import "time"

// A program that makes one call after another spends most of its time on two wakings: the mount's, for each request, and its own,
// for each reply. So after a reply the mount looks for the next request for a moment before it sleeps, for as long as that pays.
// See journal/269-the-cost-of-a-request.md.
const (
	pollFor = 150 * time.Microsecond
	// A request that came within pollFor earns one credit, and a later one costs missCost. Polling needs half of mostCredit.
	mostCredit, missCost = 32, 4
	// If another thread has had the processor in the midst of a poll, there are none for so many times as long.
	restFactor, longestRest = 50, 5 * time.Second
	// With more requests than this in progress, no single program's wait decides the pace.
	mostInProgress = 4
	// On a single processor, nothing reads the network during a poll. So the mount sleeps at least this often.
	sleepEvery = time.Millisecond
)

// A pollPolicy decides when to poll. It reads no clock.
type pollPolicy struct {
	credit    int
	restUntil time.Time
	slept     time.Time
}

// pays reports whether to poll after a reply.
func (p *pollPolicy) pays(now time.Time, inProgress int32, processors func() int) bool {
	return p.credit >= mostCredit/2 && inProgress < mostInProgress && !now.Before(p.restUntil) &&
		(now.Sub(p.slept) < sleepEvery || processors() > 1)
}

// came notes how long after a reply the next request was read, with or without a poll.
func (p *pollPolicy) came(after time.Duration) {
	if after <= pollFor {
		p.credit = min(p.credit+1, mostCredit)
	} else {
		p.credit = max(p.credit-missCost, 0)
	}
}

// yielded notes for how long a poll gave up its processor.
func (p *pollPolicy) yielded(now time.Time, took time.Duration) {
	if took > 4*pollFor {
		p.restUntil = now.Add(min(restFactor*took, longestRest))
	}
}
