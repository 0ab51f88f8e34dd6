package admission

import (
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
)

const (
	// MostMiddling is the most that a client keeps until its close. More sets out for the stores at once.
	MostMiddling = 2 * catalog.MaxInline
	// middlingShare is the share of the afforded rate that middling saves may take.
	middlingShare = 3
	// restTicks must pass with room to spare, before middling saves are invited.
	restTicks = 40
)

// middling decides whether the journal has room for saves that are larger than inline_bytes. Their bytes are counted apart,
// so that they give way long before any small save must. See journal/522-middling-saves-inline.md.
type middling struct {
	invited atomic.Bool
	inlined atomic.Int64 // bytes, since the last tick

	rate   float64
	rested int // ticks
}

// adjust is told whether the journal is nearly idle otherwise.
func (m *middling) adjust(elapsed time.Duration, idle bool, afforded float64) {
	m.rate += (float64(m.inlined.Swap(0))/elapsed.Seconds() - m.rate) / 8
	m.rested++
	if !idle || m.rate > afforded/middlingShare {
		m.rested = 0
	}
	m.invited.Store(m.rested >= restTicks)
}

// MiddlingLimit returns the most bytes that a save may have inline if that spares it a round trip, or zero.
func (v *Controller) MiddlingLimit() uint32 {
	if v.shut.Load() || !v.middling.invited.Load() {
		return 0
	}
	return MostMiddling
}
