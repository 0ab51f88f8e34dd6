package lag

import (
	"sync"
	"time"
)

const (
	// A store that was twice too slow is tried again after timesHalfLife.
	timesHalfLife = 2 * time.Second
	timesLast     = time.Minute
	// typicalLasts spares each upload the sorting.
	typicalLasts = 20 * time.Millisecond
	// firstGuess is what a sender takes for typical before any store has answered it.
	firstGuess = 20 * time.Millisecond
)

// Times is how long each of one site's stores has lately taken for one sender. The zero value is ready, and safe for concurrent use.
type Times struct {
	mu        sync.Mutex
	stores    map[uint32]*storeTimes
	typical   time.Duration
	typicalAt time.Time
}

type storeTimes struct {
	recent recent
	mean   mean
}

// Note records that a store has taken so long.
func (t *Times) Note(store uint32, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stores == nil {
		t.stores = map[uint32]*storeTimes{}
	}
	s := t.stores[store]
	if s == nil {
		s = new(storeTimes)
		t.stores[store] = s
	}
	s.recent.add(time.Now(), took, timesHalfLife)
	s.mean.add(took)
}

// Limit returns the time beyond which it is quicker to start again at another store: one typical
// time for the wasted try, one for the next, and some slack for noise.
func (t *Times) Limit(slack time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.limitLocked(time.Now(), slack)
}

func (t *Times) limitLocked(now time.Time, slack time.Duration) time.Duration {
	if now.Sub(t.typicalAt) >= typicalLasts {
		times := make([]time.Duration, 0, len(t.stores))
		for id, s := range t.stores {
			if now.Sub(s.recent.at) < timesLast {
				times = append(times, s.recent.took)
			} else {
				delete(t.stores, id)
			}
		}
		if t.typical, t.typicalAt = firstGuess, now; len(times) > 0 {
			t.typical = typical(times)
		}
	}
	return 2*t.typical + slack
}

// Late reports whether a store has lately taken longer than Limit.
func (t *Times) Late(store uint32, slack time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s, now := t.stores[store], time.Now()
	return s != nil && s.recent.faded(now, timesHalfLife) > t.limitLocked(now, slack)
}

// Take adds each store's mean time since the last call to a map, in nanoseconds.
func (t *Times) Take(into map[uint32]int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, s := range t.stores {
		if took := s.mean.take(); took > 0 {
			into[id] = int64(took)
		}
	}
}
