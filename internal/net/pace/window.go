package pace

import (
	"math"
	"time"
)

const (
	// leastWindow is what may be in flight at first. Each round trip nearly doubles it.
	leastWindow = 64 << 10
	// windowSpan is about the longest queue that it allows. It is long enough
	// for a lost probe to be sent again, so on a sound link the rate is what limits.
	windowSpan = 400 * time.Millisecond
	// After windowPatience with no probe back, the silence is taken not to be a queue's.
	windowPatience = 30 * time.Second
)

// A window bounds the bytes that the grid's own work has in flight, by those that have lately crossed.
// The rate alone cannot: it is a guess, and on a link that has slowed, one round trip
// at the old rate can take a minute to drain. It does no I/O.
// See journal/119-a-window-for-background-traffic.md.
//
// The link has one queue, so a probe that returns stands for all that was sent before it.
type window struct {
	inFlight []permitted // oldest first
	bytes    int64       // their sum
	crossed  float64     // lately, as of the last echo
	echoed   time.Duration
	span     time.Duration // zero until the first echo
}

type permitted struct {
	at    time.Duration
	bytes int64
}

// applies is false when nothing can be learnt of what has crossed.
func (w *window) applies(now time.Duration) bool {
	return w.span > 0 && now-w.echoed < windowPatience
}

// fade is how much bytes still count at some age.
func (w *window) fade(age time.Duration) float64 { return math.Exp(-ratio(age, w.span)) }

// room returns how many more bytes may be permitted.
func (w *window) room(now time.Duration) int64 {
	if !w.applies(now) {
		return math.MaxInt64
	}
	return leastWindow + int64(w.crossed*w.fade(now-w.echoed)) - w.bytes
}

func (w *window) add(now time.Duration, bytes int64) {
	if w.applies(now) {
		w.inFlight, w.bytes = append(w.inFlight, permitted{now, bytes}), w.bytes+bytes
	}
}

// echo takes the return of a probe, and the round trip of the empty link.
func (w *window) echo(now, sent, roundTrip time.Duration) {
	w.span = windowSpan + 2*roundTrip
	w.crossed, w.echoed = w.crossed*w.fade(now-w.echoed), now
	for ; len(w.inFlight) > 0 && w.inFlight[0].at < sent; w.inFlight = w.inFlight[1:] {
		w.bytes -= w.inFlight[0].bytes
		// They age from when they were sent, or a burst that took seconds would earn a larger one.
		w.crossed += float64(w.inFlight[0].bytes) * w.fade(now-w.inFlight[0].at)
	}
}
