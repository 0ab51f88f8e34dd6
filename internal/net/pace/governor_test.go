package pace

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// A pipe is a link with one queue, fed by senders who take all that the governor allows.
type pipe struct {
	governor
	capacity, foreign float64 // bytes a second
	delay, depth      time.Duration
	drift             float64       // of the far clock
	stalls            bool          // some probes are held up by a busy processor
	farWait           time.Duration // in the far server's run queue, which is empty for a moment each second

	now     time.Duration
	backlog float64
	probes  []probeInFlight
	granted float64
	dice    *rand.Rand
}

type probeInFlight struct{ sent, queued time.Duration }

func newPipe(mbit float64, roundTrip time.Duration) *pipe {
	return &pipe{governor: newGovernor(), capacity: mbit * 1e6 / 8, delay: roundTrip, depth: 50 * time.Millisecond, dice: rand.New(rand.NewPCG(1, 2))}
}

// run returns the part of the link that paced traffic got, and the longest queue.
func (p *pipe) run(d time.Duration) (share float64, longest time.Duration) {
	var total float64
	for step, end := 0, p.now+d; p.now < end; step, p.now = step+1, p.now+busyProbeGap {
		if p.now >= p.drainUntil {
			bytes := p.rate * busyProbeGap.Seconds()
			total, p.granted, p.backlog = total+bytes, p.granted+bytes, p.backlog+bytes
		}
		p.backlog = max(p.backlog+(p.foreign-p.capacity)*busyProbeGap.Seconds(), 0)
		p.backlog = min(p.backlog, p.capacity*p.depth.Seconds()) // the rest is dropped
		queued := time.Duration(p.backlog / p.capacity * float64(time.Second))
		if longest = max(longest, queued); p.stalls && p.dice.IntN(4) == 0 {
			queued += time.Duration(p.dice.IntN(4)) * time.Millisecond
		}
		if p.now%time.Second > 50*time.Millisecond {
			queued += p.farWait
		}
		p.probes = append(p.probes, probeInFlight{p.now, queued})
		for ; len(p.probes) > 0 && p.probes[0].sent+p.probes[0].queued+p.delay <= p.now; p.probes = p.probes[1:] {
			offset := time.Hour + time.Duration(p.drift*float64(p.now))
			p.observe(offset+p.delay/2+p.probes[0].queued, p.delay+p.probes[0].queued)
		}
		if step%probesPerStep == 0 && p.adjust(p.now, demand{bytes: int64(p.granted), limited: true}) {
			p.granted = 0
		}
	}
	return total / (p.capacity * d.Seconds()), longest
}

func (p *pipe) expect(t *testing.T, d time.Duration, leastShare float64) {
	t.Helper()
	if share, queue := p.run(d); share < leastShare || queue > 3*max(3*time.Millisecond, p.delay/4) {
		t.Errorf("it used %.0f%% of the link, with a queue of up to %v", 100*share, queue)
	}
}

func TestAnyLinkIsFilledWithAShortQueue(t *testing.T) {
	for _, mbit := range []float64{50, 500, 2000, 100_000} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 9 * time.Millisecond, 60 * time.Millisecond} {
			t.Run(fmt.Sprint(mbit, "Mbit-", roundTrip), func(t *testing.T) {
				p := newPipe(mbit, roundTrip)
				p.run(15 * time.Second)
				p.expect(t, time.Minute, 0.97)
			})
		}
	}
}

func TestTheQueueDoesNotCreepUpOverHours(t *testing.T) {
	for _, drift := range []float64{0, 50e-6, -50e-6} {
		p := newPipe(500, 9*time.Millisecond)
		p.drift, p.stalls = drift, true
		p.run(2 * time.Second)
		p.expect(t, time.Hour, 0.95)
	}
}

func TestItMakesRoomForTheJournalAndTakesItBack(t *testing.T) {
	p := newPipe(2000, 9*time.Millisecond)
	p.run(2 * time.Second)
	p.foreign = p.capacity * 0.6
	p.run(time.Second)
	p.expect(t, 10*time.Second, 0.38)
	p.foreign = 0
	p.run(time.Second)
	p.expect(t, 10*time.Second, 0.97)
}

func TestOtherTrafficCannotStarveIt(t *testing.T) {
	p := newPipe(2000, 9*time.Millisecond)
	p.run(2 * time.Second)
	p.foreign = p.capacity * 2
	p.run(2 * time.Second)
	if share, _ := p.run(time.Minute); share < 0.05 {
		t.Errorf("it sent only %.1f%% of the link's rate", 100*share)
	}
}

func TestFindingTheRateDoesNotOverflowAShallowQueue(t *testing.T) {
	for _, mbit := range []float64{500, 2000, 100_000} {
		newPipe(mbit, 9*time.Millisecond).expect(t, 5*time.Second, 0.9)
	}
}

func TestBusyProcessorsDoNotPassForAFullLink(t *testing.T) {
	g, dice := newGovernor(), rand.New(rand.NewPCG(1, 2))
	late := func() time.Duration { return time.Duration(dice.Int64N(int64(16 * time.Millisecond))) }
	for step := range 2500 {
		there := 4*time.Millisecond + late()
		if g.observe(there, there+4*time.Millisecond+late()); step%probesPerStep == 0 {
			g.adjust(time.Duration(step)*busyProbeGap, demand{bytes: int64(g.rate * 0.006), limited: true})
		}
	}
	if g.rate < 4*firstRate {
		t.Errorf("with no queue at all, the rate is %.0f MB/s after 5 s", g.rate/1e6)
	}
}

// offerBursts is light traffic on an empty link: each step's bytes come at once, and wait.
func offerBursts(g *governor, from, until time.Duration, rate float64) {
	const step = probesPerStep * busyProbeGap
	for now := from; now < until; now += step {
		g.observe(4*time.Millisecond, 9*time.Millisecond)
		g.adjust(now, demand{bytes: int64(rate * step.Seconds()), limited: true})
	}
}

// Every process on the path waits for tens of milliseconds, so probes are late in runs.
func TestAStarvedMachineDoesNotPaceItselfToAStandstill(t *testing.T) {
	g, dice := newGovernor(), rand.New(rand.NewPCG(1, 2))
	late := func(most time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(most))) }
	g.observe(4*time.Millisecond, 8*time.Millisecond)
	for now := time.Duration(0); now < time.Minute; {
		began, there := now, 4*time.Millisecond+late(100*time.Millisecond)
		for range probesPerStep {
			overslept := late(25 * time.Millisecond)
			now += busyProbeGap + overslept
			g.woke(overslept)
			g.observe(there, there+4*time.Millisecond+late(25*time.Millisecond))
		}
		g.adjust(now, demand{bytes: int64(min(g.rate, 5e6) * (now - began).Seconds()), limited: g.rate < 5e6})
	}
	if g.rate < 5e6 {
		t.Errorf("with no queue at all, the rate has fallen to %.2f MB/s", g.rate/1e6)
	}
}

func TestBurstsOnAnIdleLinkDoNotRaiseTheRateWithoutEnd(t *testing.T) {
	g := newGovernor()
	if offerBursts(&g, 0, time.Minute, 100e6); g.rate < 150e6 || g.rate > 250e6 {
		t.Errorf("traffic of 100 MB/s has left a rate of %.0f", g.rate/1e6)
	}
}

func TestRepairBeginsAtARateThatTheLinkHasCarried(t *testing.T) {
	g := newGovernor()
	offerBursts(&g, 0, time.Minute, 100e6)
	g.observe(4*time.Millisecond, 9*time.Millisecond)
	if g.adjust(time.Minute, demand{bytes: 600e3, repair: 600e3, limited: true}); g.rate > 120e6 {
		t.Errorf("after traffic of 100 MB/s, repair begins at %.0f", g.rate/1e6)
	}
}

func TestX1941ABusyServerAtTheFarEndIsNotAFullLink(t *testing.T) {
	for _, wait := range []time.Duration{15 * time.Millisecond, 41 * time.Millisecond} {
		p := newPipe(2000, 9*time.Millisecond)
		p.farWait, p.farLateness = wait, wait/2
		p.run(10 * time.Second)
		if share, _ := p.run(time.Minute); share < 0.9 {
			t.Errorf("beside a server whose run queue is %v, it used %.2f%% of the link", wait, 100*share)
		}
	}
}

// Something between the servers is starved of processors, as a virtual router may be. The link has room, and neither server's timers are late.
func TestX1745ADelayThatIsNoQueueDoesNotStopTransfers(t *testing.T) {
	wantTransfersDespite(t, 15*time.Millisecond, 400*time.Millisecond)
}

func TestX3828NorDoesOneOfOverHalfASecond(t *testing.T) {
	knownbug.Open(t, "X3828")
	wantTransfersDespite(t, 700*time.Millisecond)
}

// The journal and small requests are not paced, and take half of this link. Behind a queue of over 1.5 s a store seems dead, and uploads begin again.
func TestX4204ALinkOfTwoMegabitsIsNotFlooded(t *testing.T) {
	knownbug.Open(t, "X4204")
	p := newPipe(2, 99*time.Millisecond)
	p.depth, p.foreign = 5*time.Second, 120e3
	p.run(time.Minute)
	if _, queue := p.run(2 * time.Minute); queue > 1500*time.Millisecond {
		t.Errorf("the queue reached %v", queue)
	}
}

func wantTransfersDespite(t *testing.T, waits ...time.Duration) {
	for _, wait := range waits {
		p := newPipe(1000, 9*time.Millisecond)
		p.run(5 * time.Second)
		p.farWait = wait
		p.run(150 * time.Second)
		if share, _ := p.run(10 * time.Second); share < 0.25 {
			t.Errorf("with a delay of %v, it used %.2f%% of an empty link", wait, 100*share)
		}
	}
}

func TestX1745OurOwnQueueDoesNotTakeAnExcusedDelaysPlace(t *testing.T) {
	p := newPipe(50, 9*time.Millisecond) // which is under the ceiling
	p.depth = time.Second
	p.run(5 * time.Second)
	p.farWait = 40 * time.Millisecond
	p.run(30 * time.Second)
	p.farWait = 0
	p.run(2 * basePeriod)
	p.expect(t, time.Minute, 0.95)
}

func TestKJ47ALongerRouteIsSoonUsedInFull(t *testing.T) {
	p := newPipe(1000, 9*time.Millisecond)
	p.run(20 * time.Millisecond)
	p.delay = 120 * time.Millisecond
	p.run(time.Second)
	p.peak, p.used = 0, 0 // as after light traffic, which earns no floor
	if share, _ := p.run(4 * time.Second); share*p.capacity*4 < 4<<20 {
		t.Errorf("%.1f MB crossed in 4 s", share*p.capacity*4/1e6)
	}
	p.run(time.Minute)
	p.expect(t, time.Minute, 0.95)
}
