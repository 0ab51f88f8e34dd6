package fetch

import "sync"

const (
	minStreak = 128 << 10 // bytes read in order before reading ahead begins
	maxAhead  = 16 << 20
	aheadStep = 2 << 20 // planned at once, beyond what the reader has just used up
)

// A Streak follows a handle's reads, to notice when they are sequential.
type Streak struct {
	mu      sync.Mutex
	next    int64 // where the furthest read of the streak ended
	bytes   int64
	fetched int64 // how far reading ahead has got
}

// Advance notes a read, and returns the range to read ahead. The kernel sends a
// sequential reader's requests several at a time, so near enough is in order.
func (s *Streak) Advance(off, end int64) (from, length int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slack := 16 * min(end-off, 1<<20); off-s.next > slack || s.next-off > slack {
		s.next, s.bytes, s.fetched = end, 0, 0
		return 0, 0
	}
	s.bytes += max(end-max(s.next, off), 0)
	s.next = max(s.next, end)
	s.fetched = max(s.fetched, s.next)
	window, have := min(4*s.bytes, maxAhead), s.fetched-s.next
	if s.bytes < minStreak || window-have < window/16 {
		return 0, 0
	}
	return s.fetched, min(window-have, aheadStep+end-off)
}

// Reached notes how much of that range is being fetched.
func (s *Streak) Reached(from, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetched == from {
		s.fetched = to
	}
}
