package link

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	firstWindow = 10 * packetSize
	leastWindow = 2 * packetSize
	backOff     = 0.7 // CUBIC's
	// retransmitTimeout is Linux's least, paid when a retransmission is lost too.
	retransmitTimeout = 200 * time.Millisecond
)

// congestion plays the part of one TCP sender on a lossy path. Until its first
// loss it sets no limit: slow start is not modelled.
type congestion struct {
	window    float64   // bytes a round trip; zero for no limit
	lossless  int       // bytes sent while there was no limit
	paced     time.Time // when all sent so far would have left, at window a round trip
	recovered time.Time // losses before this belong to the last one
	random    func() float64
}

func newCongestion() *congestion { return &congestion{random: rand.Float64} }

// burst returns the most to send at once.
func (c *congestion) burst() int {
	if c.window == 0 {
		return maxBurst
	}
	return int(min(c.window/2, maxBurst))
}

// send accounts for size bytes; last says that no more are waiting behind them.
// It returns how long a loss delays them, and when the flow may send again.
func (c *congestion) send(now time.Time, size int, last bool, path Conditions) (holdUp time.Duration, resume time.Time) {
	if path.LossPercent == 0 {
		c.window = 0
		return 0, now
	}
	rtt := max(path.RTT, 100*time.Microsecond)
	loss := path.LossPercent / 100
	packets := math.Ceil(float64(size) / packetSize)
	if c.random() >= math.Pow(1-loss, packets) {
		holdUp = c.lose(now, rtt, last, loss)
	}
	if c.window == 0 {
		c.lossless += size
		return holdUp, now
	}
	// A flow that has been idle may send a whole window at once.
	c.paced = later(c.paced, now.Add(-rtt)).Add(time.Duration(float64(rtt) * float64(size) / c.window))
	c.window = min(c.window+packetSize*float64(size)/c.window, window)
	return holdUp, c.paced
}

// lose shrinks the window, and returns how long the repair takes.
func (c *congestion) lose(now time.Time, rtt time.Duration, last bool, loss float64) time.Duration {
	if c.window == 0 {
		// Slow start would have opened the window by what it had sent.
		c.window = float64(min(firstWindow+c.lossless, window))
	}
	if now.After(c.recovered) {
		c.window = max(c.window*backOff, leastWindow)
		c.recovered = now.Add(rtt)
	}
	// Later packets reveal a loss in a little over a round trip. The last one
	// has to wait for a probe.
	repair := rtt * 5 / 4
	if last {
		repair = 2 * rtt
	}
	if c.random() < loss {
		repair += retransmitTimeout
	}
	return repair
}
