package pace

import (
	"math"
	"testing"
	"time"
)

// flood sends all that a window and a rate allow over a link with one queue, and a probe at each step.
// It returns the part of the link that was used, and the longest queue.
func flood(w *window, from, until time.Duration, rate, capacity float64, roundTrip time.Duration) (share float64, longest time.Duration) {
	var probes []probeInFlight
	var total int64
	busyUntil := from
	for now := from; now < until; now += busyProbeGap {
		for ; len(probes) > 0 && probes[0].sent+probes[0].queued+roundTrip <= now; probes = probes[1:] {
			w.echo(now, probes[0].sent, roundTrip)
		}
		busyUntil = max(busyUntil, now)
		probes, longest = append(probes, probeInFlight{now, busyUntil - now}), max(longest, busyUntil-now)
		if room := min(w.room(now), int64(rate*busyProbeGap.Seconds())); room > 0 {
			w.add(now, room)
			total, busyUntil = total+room, busyUntil+time.Duration(float64(room)/capacity*float64(time.Second))
		}
	}
	return float64(total) / (capacity * (until - from).Seconds()), longest
}

func TestTheWindowLetsTheRightRateThroughAndBoundsTheQueueOfAWrongOne(t *testing.T) {
	for _, mbit := range []float64{2, 500, 100_000} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 9 * time.Millisecond, 60 * time.Millisecond} {
			w, capacity := new(window), mbit*1e6/8
			w.echo(0, 0, roundTrip)
			blind := *w
			if share, _ := flood(w, 0, 20*time.Second, capacity, capacity, roundTrip); share < 0.95 {
				t.Errorf("at %v Mbit/s and %v it used %.0f%% of the link", mbit, roundTrip, 100*share)
			}
			if _, queue := flood(&blind, 0, 20*time.Second, blindRate, capacity, roundTrip); queue > time.Second {
				t.Errorf("at %v Mbit/s and %v the queue reached %v", mbit, roundTrip, queue)
			}
		}
	}
}

func TestTheWindowForgetsAFastLinkThatHasBeenIdle(t *testing.T) {
	const roundTrip = 9 * time.Millisecond
	w := new(window)
	w.echo(0, 0, roundTrip)
	flood(w, 0, 5*time.Second, 1e9, 1e9, roundTrip)
	w.echo(6*time.Second, 5*time.Second, roundTrip)
	if _, queue := flood(w, 15*time.Second, 30*time.Second, 1e9, 250e3, roundTrip); queue > time.Second {
		t.Errorf("the queue reached %v", queue)
	}
}

func TestTheWindowHoldsNothingBackWithoutProbes(t *testing.T) {
	w := new(window)
	if w.room(0) != math.MaxInt64 {
		t.Error("it applies before any probe has returned")
	}
	w.echo(0, 0, time.Millisecond)
	if w.add(0, leastWindow); w.room(time.Second) > 0 || w.room(windowPatience) != math.MaxInt64 {
		t.Error("a full window must stay so for its patience, and no longer")
	}
}

func TestAFullWindowHoldsBackOnlyTheGridsOwnWorkAndOwesItNothing(t *testing.T) {
	q := newQueue()
	for class := range classes {
		q.add(&claim{Flow: Flow{Class: class}, wanted: 1 << 40})
	}
	for range 1000 {
		if c, _ := q.take(minQuantum, 0); c.Class == Awaited || c.Class == Repair {
			t.Fatalf("%v was served", c.Class)
		}
	}
	var turns [classes]int
	for range 100 {
		c, _ := q.take(minQuantum, math.MaxInt64)
		turns[c.Class]++
	}
	if turns[Repair] > 11 || turns[Awaited] > 24 || turns[Repair] == 0 || turns[Awaited] == 0 {
		t.Errorf("once it opened, the classes had %v turns", turns)
	}
}
