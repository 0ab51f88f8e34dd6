package fetch

import (
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/blockcache"
)

const (
	minStreak = 128 << 10 // bytes read in order before reading ahead begins
	// The window grows quickly to UsualAhead, and then no faster than the streak, to maxAhead.
	UsualAhead = 32 << 20
	maxAhead   = 64 << 20
	aheadStep  = 2 << 20 // planned at once, beyond what the reader has just used up
	// freeJumps is how many jumps bring the bytes around them, as suits a file's headers and indexes.
	freeJumps = 32
	// nearReads is how many times its length a read may be from the last, and yet be in order.
	nearReads = 16
)

// A Streak follows a handle's reads, to notice when they are sequential, strided or scattered. It does no I/O.
type Streak struct {
	mu      sync.Mutex
	next    int64 // where the furthest read of the streak ended
	bytes   int64
	fetched int64 // how far reading ahead has got
	stride  stride
	jumps   int64

	habit *atomic.Int64 // see Begin; nil once the reader has jumped
	head  int64         // the least window
}

// A Plan is what to fetch for a read, beside its own bytes.
type Plan struct {
	From, Length int64 // in order; Reached must follow, unless the length is zero
	Strided      []ranges.Range
	Exact        bool  // the reader keeps exactly to a stride, so that nothing but Strided will be wanted
	Block        int64 // the least that a miss is to fetch
}

// Begin is for a first read, at the start of a file. habit is how far its user read the last such file in order, and is
// kept up to date. So one who reads whole files gets a wide window at once, and one who looks at their headers does not.
func (s *Streak) Begin(habit *atomic.Int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == 0 && s.habit == nil {
		s.habit, s.head = habit, min(habit.Swap(0), UsualAhead)
	}
}

func (s *Streak) restart(at int64) { s.next, s.bytes, s.fetched, s.habit, s.head = at, 0, 0, nil, 0 }

// Advance notes a read of a file of the given size.
//
// A reader that keeps jumping is given little more than it asks for. But once it has made as many jumps as the
// file has blocks it is likely to come back to each, and whole blocks then spare more trips than they waste bytes.
func (s *Streak) Advance(off, end, size int64) Plan {
	s.mu.Lock()
	defer s.mu.Unlock()
	plan := Plan{Strided: s.stride.advance(off, end), Block: blockcache.Medium}
	if s.stride.skips() {
		s.restart(end)
		plan.Exact, plan.Block = true, blockFor(end-off)
		return plan
	}
	if s.isJump(off, end) {
		s.restart(end)
		if s.jumps++; s.jumps > freeJumps && s.jumps < size/blockcache.Medium {
			plan.Block = blockFor(end - off)
		}
		return plan
	}
	if plan.From, plan.Length = s.inOrder(off, end); s.bytes >= minStreak {
		plan.Strided, s.stride.ahead = nil, 0 // they are close enough to be fetched in order
	}
	return plan
}

// blockFor returns a size of block that wastes little on a lone read.
func blockFor(length int64) int64 {
	switch {
	case length <= blockcache.Small:
		return blockcache.Small
	case length < blockcache.Medium:
		return blockcache.Short
	}
	return blockcache.Medium
}

// isJump allows for the kernel, which sends a sequential reader's requests several at a time.
func (s *Streak) isJump(off, end int64) bool { return abs(off-s.next) > nearReads*min(end-off, 1<<20) }

func (s *Streak) inOrder(off, end int64) (from, length int64) {
	s.bytes += max(end-max(s.next, off), 0)
	s.next = max(s.next, end)
	s.fetched = max(s.fetched, s.next)
	if s.habit != nil && s.bytes > s.habit.Load() {
		s.habit.Store(s.bytes)
	}
	window, have := max(min(4*s.bytes, UsualAhead), min(s.bytes, maxAhead), s.head), s.fetched-s.next
	if s.bytes < minStreak || window-have < min(window, UsualAhead)/32 {
		return 0, 0
	}
	return s.fetched, min(window-have, max(aheadStep+end-off, s.head-have))
}

// Postpone takes back so many of the last strided runs, which could not be fetched yet.
func (s *Streak) Postpone(runs int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stride.ahead = max(s.stride.ahead-int64(runs), 0)
}

// Reached notes how much of that range is being fetched.
func (s *Streak) Reached(from, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetched == from {
		s.fetched = to
	}
}
