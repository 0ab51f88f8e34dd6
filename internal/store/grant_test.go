package store

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

func TestWithoutAPrimaryReadsAllowForClocksThatDiffer(t *testing.T) {
	now := time.Now()
	heard := func(ago time.Duration) *primaryClock { return &primaryClock{now.Add(-ago).UnixNano(), now.Add(-ago)} }
	for name, test := range map[string]struct {
		primary          *primaryClock
		past             time.Duration
		reading, expired bool
	}{
		"none since the start":  {nil, time.Hour, true, false},
		"none of late":          {heard(time.Minute), time.Hour, true, false},
		"not for ever":          {nil, clocksApart + time.Minute, true, true},
		"not for uploads":       {nil, time.Hour, false, true},
		"not while there's one": {heard(0), time.Minute, true, true},
	} {
		var s server
		s.clock.Store(test.primary)
		if got := s.expired(&wire.Grant{Expires: now.Add(-test.past).UnixNano()}, test.reading); got != test.expired {
			t.Errorf("%s: expired is %v", name, got)
		}
	}
}
