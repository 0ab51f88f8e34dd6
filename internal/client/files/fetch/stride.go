package fetch

import (
	"slices"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

const (
	// A run may start this far from where a stride predicts: libraries round their reads to pages,
	// and put indexes between their records.
	maxJitter = 16 << 10
	// maxStrides is how many runs are fetched ahead, within maxAhead.
	maxStrides = 256
	// leastGap is the least between two runs that is worth leaving out.
	leastGap = 4 << 10
	// replanEvery is how often an uneven stride is planned again, while it is young.
	replanEvery = 16
)

// A stride notices runs of reads that start a steady distance apart, as for one point through a time series.
// A few other reads may come between them.
type stride struct {
	recent []int64 // where the last runs began, newest first
	next   int64   // where the last read ended

	first, last int64 // where the stride's first and latest runs began
	steps       int64 // between those; zero if there is no stride
	length      int64 // of its longest run
	jitter      int64 // the most by which a run has missed its prediction
	ahead       int64 // how many further runs have been fetched
}

func isNear(got, step int64) bool {
	return step != 0 && abs(got-step) <= min(maxJitter, abs(step)/8)
}

func abs(n int64) int64 { return max(n, -n) }

func (s *stride) step() int64 { return (s.last - s.first) / max(s.steps, 1) }

// advance notes a read, and returns the runs to fetch. At most twice as many are ahead as have been read.
func (s *stride) advance(off, end int64) (runs []ranges.Range) {
	continues := off == s.next && len(s.recent) > 0
	if s.next = end; continues {
		if s.recent[0] == s.last {
			s.length = max(s.length, end-s.last)
		}
		return nil
	}
	follows := s.follows(off) || s.begins(off)
	if s.recent = slices.Insert(s.recent[:min(len(s.recent), 5)], 0, off); !follows {
		return nil
	}
	s.last, s.length = off, max(s.length, end-off)
	span := s.length + 2*s.jitter
	most := min(2*s.steps, maxStrides, maxAhead/span)
	if most-s.ahead < most/8 { // so that many share a request
		return nil
	}
	unit := int64(1)
	if s.jitter > 0 { // the next miss may be wider than any so far
		unit = blockFor(span)
	}
	for s.ahead < most {
		s.ahead++
		if at := off + s.ahead*s.step(); at >= 0 {
			from, to := max(at-s.jitter, 0), at-s.jitter+span
			runs = append(runs, ranges.Range{From: uint64(from / unit * unit), To: uint64((to + unit - 1) / unit * unit)})
		}
	}
	return runs
}

// skips reports whether the last read kept exactly to a stride that has proved itself, and leaves out a third of the file or more.
func (s *stride) skips() bool {
	return s.steps > 2 && s.jitter == 0 && s.recent[0] == s.last && abs(s.step())-s.length >= max(s.length/2, leastGap)
}

func (s *stride) follows(off int64) bool {
	if !isNear(off-s.last, s.step()) {
		return false
	}
	missed := abs(off - s.last - s.step())
	s.steps, s.ahead = s.steps+1, max(s.ahead-1, 0)
	if missed > s.jitter || s.jitter > 0 && s.steps%replanEvery == 0 && s.steps <= maxStrides {
		s.jitter, s.ahead = max(s.jitter, missed), 0 // the step is better known than when those were planned
	}
	return true
}

func (s *stride) begins(off int64) bool {
	for i, second := range s.recent {
		for _, first := range s.recent[i+1:] {
			if isNear(off-second, second-first) {
				s.first, s.steps, s.length, s.ahead = first, 2, 0, 0
				s.jitter = abs(off - second - (second - first))
				return true
			}
		}
	}
	return false
}
