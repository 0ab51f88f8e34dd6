package stages

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// keptSaves of the slowest are kept for each span, and two spans are kept.
	keptSaves = 16
	span      = time.Minute

	// Bands begin at a millisecond, and the last takes all from about a minute.
	bandsPerDoubling = 8
	bandCount        = 16 * bandsPerDoubling
)

// A Save is one close or fsync, with the open and the writes that led to it.
type Save struct {
	Mount string    `json:"mount,omitempty"` // its metrics address, which Fetch adds
	Ino   uint64    `json:"inode"`
	Size  uint64    `json:"size"`
	Ended time.Time `json:"ended"`
	Times Times     `json:"ns"`
}

// A Band sums up the saves whose totals were alike.
type Band struct {
	Saves int64 `json:"saves"`
	Times Times `json:"ns"`
}

func (b *Band) add(other Band, sign int64) {
	b.Saves += sign * other.Saves
	for s, took := range other.Times {
		b.Times[s] += time.Duration(sign) * took
	}
}

// A Log keeps the slowest recent saves, and sums up all. Its size is fixed.
type Log struct {
	mu             sync.Mutex
	bands          [bandCount]Band
	began          time.Time // of the current span
	current, prior []Save    // slowest first
}

// Note records a save.
func (l *Log) Note(s Save) {
	total := s.Times.Total()
	band := int(bandsPerDoubling * math.Log2(max(total.Seconds()*1000, 1)))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bands[min(band, bandCount-1)].add(Band{1, s.Times}, 1)
	if s.Ended.Sub(l.began) > span {
		l.began, l.current, l.prior = s.Ended, nil, l.current
	}
	if len(l.current) < keptSaves || total > l.current[keptSaves-1].Times.Total() {
		l.current = slowest(append(l.current, s))
	}
}

func slowest(saves []Save) []Save {
	slices.SortFunc(saves, func(a, b Save) int { return cmp.Compare(b.Times.Total(), a.Times.Total()) })
	return saves[:min(len(saves), keptSaves)]
}

// Report returns what the log knows.
func (l *Log) Report() *Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &Report{Stages: names, Bands: l.bands, Slowest: slowest(slices.Concat(l.current, l.prior))}
}
