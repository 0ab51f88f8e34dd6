package files

import (
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Clock is an Engine's time. It dates unsaved work, and says when saves are due and answers are old.
type Clock interface {
	Now() time.Time
	AfterFunc(time.Duration, func()) Timer
}

// A Timer is a *time.Timer, or a Clock's like of one.
type Timer interface {
	Reset(time.Duration) bool
	Stop() bool
}

type systemClock struct{}

func (systemClock) Now() time.Time                            { return time.Now() }
func (systemClock) AfterFunc(d time.Duration, f func()) Timer { return time.AfterFunc(d, f) }

// maxClockDoubt is how roughly the primary's clock may be known, for a time to be taken from it.
const maxClockDoubt = time.Second

// primaryClock tells the time on the primary's clock, from the replies that have shown it. Its lock is taken last.
type primaryClock struct {
	mu               wait.Latch
	read             time.Time // when the primary's clock was between the next two; zero if nothing is known
	earliest, latest int64
}

// note takes the reply to a request that was sent at one time, and answered at another.
func (c *primaryClock) note(reply *wire.Reply, asked, answered time.Time) {
	leased := reply.GetLeased()
	if leased == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	earliest, latest := leased.Now, leased.Now+int64(answered.Sub(asked))
	if !c.read.IsZero() {
		passed := int64(answered.Sub(c.read))
		if from, to := max(earliest, c.earliest+passed), min(latest, c.latest+passed); from <= to { // or a clock has stepped
			earliest, latest = from, to
		}
	}
	c.read, c.earliest, c.latest = answered, earliest, latest
}

// at converts a time of this machine's. It changes nothing unless the two clocks are known to differ.
func (c *primaryClock) at(local time.Time) (nanos int64, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.read.IsZero() || c.latest-c.earliest > int64(maxClockDoubt) {
		return local.UnixNano(), false
	}
	passed := int64(local.Sub(c.read))
	return min(max(local.UnixNano(), c.earliest+passed), c.latest+passed), true
}
