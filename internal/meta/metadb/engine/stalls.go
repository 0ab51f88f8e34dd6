package engine

import (
	"log/slog"
	"sync"
	"time"
)

// tellOfStallsEvery spaces the warnings, as a disk that is too slow stalls again and again.
const tellOfStallsEvery = time.Minute

// stalls times the spells in which Pebble takes no writes.
type stalls struct {
	mu    sync.Mutex
	began time.Time // zero unless one is under way
	told  time.Time
	total time.Duration
}

func (s *stalls) begin(log *slog.Logger, reason string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began = time.Now(); s.began.Sub(s.told) >= tellOfStallsEvery {
		s.told = s.began
		log.Warn("the namespace's disk is not keeping up, and changes may wait for it", "reason", reason)
	}
}

func (s *stalls) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total, s.began = s.soFar(), time.Time{}
}

func (s *stalls) soFar() time.Duration {
	if s.began.IsZero() {
		return s.total
	}
	return s.total + time.Since(s.began)
}

// Stalled returns for how long Pebble has taken no writes, a stall that is under way included.
func (e *Engine) Stalled() time.Duration {
	e.stalls.mu.Lock()
	defer e.stalls.mu.Unlock()
	return e.stalls.soFar()
}
