// Package ages says how long something has been kept, so that no step of a clock shortens the trash,
// a version, a safety net, a snapshot's lock or an unfinished upload.
//
// Things are dated no earlier than the steady clock (see package gridclock), and judged no later. That is
// enough for as long as one steady clock lives. The next begins at a time of day, which may be wrong, and nothing
// can tell a leap from a long power cut. So the time between the two is a gap, and does not count.
//
// Why it is built this way:
//   - journal/336-time-that-was-not-seen-to-pass.md
package ages

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// maxGaps bounds a calendar. Beyond it the two that lie closest are joined, which only keeps things longer.
const maxGaps = 32

var key = kv.GapsTable.Key()

// A calendar has the stretches of time that the grid did not see pass. Times are nanoseconds since 1970.
type calendar struct {
	clock uint64 // the steady clock of the last Turn, or zero before the first
	seen  int64  // and its reading
	gaps  []gap  // in order
}

type gap struct{ from, to int64 }

func load(r kv.Reader) (c calendar, err error) {
	value, ok := r.Get(key)
	if !ok {
		return c, nil
	}
	fields := codec.NewReader(value)
	c.clock, c.seen = fields.Uint(), fields.Int()
	for fields.More() {
		c.gaps = append(c.gaps, gap{fields.Int(), fields.Int()})
	}
	return c, fields.Close("calendar")
}

// Turn records a reading of the steady clock. Each primary does so before it judges anything, and then now and again.
func Turn(tx kv.Txn, clock uint64, now int64) {
	c, damaged := load(tx)
	if damaged != nil {
		c = calendar{gaps: []gap{{0, now}}} // which starts every age again
	} else if c.clock != 0 && c.clock != clock {
		c.leapTo(now)
	}
	w := codec.NewWriter(20 * (1 + len(c.gaps))).Uint(clock).Int(now)
	for _, g := range c.gaps {
		w = w.Int(g.from).Int(g.to)
	}
	tx.Put(key, w)
}

// leapTo begins another clock. If that is behind, the time ahead of it is going to be seen after all.
func (c *calendar) leapTo(now int64) {
	c.gaps = append(c.gaps, gap{c.seen, now})
	for i := range c.gaps {
		c.gaps[i].to = min(c.gaps[i].to, now)
	}
	c.gaps = slices.DeleteFunc(c.gaps, func(g gap) bool { return g.to <= g.from })
	if len(c.gaps) <= maxGaps {
		return
	}
	closest := 1
	for i := 2; i < len(c.gaps); i++ {
		if c.gaps[i].from-c.gaps[i-1].to < c.gaps[closest].from-c.gaps[closest-1].to {
			closest = i
		}
	}
	c.gaps[closest-1].to = c.gaps[closest].to
	c.gaps = slices.Delete(c.gaps, closest, closest+1)
}

// Cutoff is now less keep, not counting the gaps. Whatever is dated earlier has been kept for that long.
// It is zero while the calendar is damaged, which lasts until the next Turn.
func Cutoff(r kv.Reader, now, keep int64) int64 {
	c, err := load(r)
	if err != nil {
		return 0
	}
	cutoff := now - keep
	for _, g := range slices.Backward(c.gaps) {
		if end := min(g.to, now); cutoff < end && g.from < end {
			cutoff -= end - g.from
		}
	}
	return max(cutoff, 0)
}

// Judge chooses the time to judge by, from the earliest that any server says and the primary's own, which is no later than
// the steady clock. Time stands still within a gap, so the first is of no use until it has passed the last one.
func Judge(r kv.Reader, agreed, own int64) int64 {
	if c, err := load(r); err == nil && len(c.gaps) > 0 && agreed < c.gaps[len(c.gaps)-1].to {
		return own
	}
	return agreed
}
