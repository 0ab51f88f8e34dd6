package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
)

// streamWindow is the transport's. It is reopened a quarter at a time.
func streamWindow() int32 { return int32(sizes.MaxWindow * 4 / 3) }

// What a sender has sent and the store has not yet taken sits in the store's memory.
// The transport allows each stream enough to fill the link alone, which is far too
// much for hundreds at once. So the uploads that are moving share one budget.

// An uploadCount counts the uploads that moved in this second, or in the one before, or
// those that are held up by their second hop if they are more.
type uploadCount struct {
	open   atomic.Int64 // moving or not, and with or without a turn
	heldUp atomic.Int64

	mu              sync.Mutex
	since           time.Time
	round           int
	current, recent int
}

// size counts the upload whose last round is given, and returns the count.
func (c *uploadCount) size(round *int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) >= time.Second {
		c.since, c.round, c.current, c.recent = time.Now(), c.round+1, 0, c.current
	}
	if *round != c.round {
		*round = c.round
		c.current++
	}
	return max(c.current, c.recent, int(c.heldUp.Load()))
}

// A window is how far one upload's sender may run ahead.
type window struct {
	uploadCount    *uploadCount
	round          int
	taken, allowed uint64
}

// open returns the offset that the sender may reach, if it is worth telling. The
// window starts at a part of its share, so that uploads which pause early hold no large claim.
func (w *window) open() (allow uint64, raised bool) {
	share := sizes.AllWindows / uint64(w.uploadCount.size(&w.round))
	width := max(min(share, max(share/8, sizes.FirstWindow)+w.taken, sizes.MaxWindow), uint64(sizes.Part))
	if w.taken+width < w.allowed+width/8 {
		return 0, false
	}
	w.allowed = w.taken + width
	return w.allowed, true
}
