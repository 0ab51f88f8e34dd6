package leaseclock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASuspensionCountsAndASteppedClockDoesNot(t *testing.T) {
	var lead time.Duration
	slept, asked := 5*time.Hour, 0
	s := newSleeper(func() time.Duration { asked++; return slept })
	for _, step := range []struct {
		what               string
		sleeps, steps, sum time.Duration
		asks               int
	}{
		{what: "nothing"},
		{what: "a suspension", sleeps: time.Minute, sum: time.Minute, asks: 1},
		{what: "nothing more", steps: time.Microsecond, sum: time.Minute},
		{what: "a step forward", steps: 24 * time.Hour, sum: time.Minute, asks: 1},
		{what: "a step back", steps: -48 * time.Hour, sum: time.Minute, asks: 1},
		{what: "a suspension and a step back", sleeps: time.Minute, steps: -time.Hour, sum: 2 * time.Minute, asks: 1},
		{what: "a reading that is too low", sleeps: -time.Second, sum: 2 * time.Minute, asks: 1},
	} {
		slept, lead, asked = slept+step.sleeps, lead+step.sleeps+step.steps, 0
		if sum := s.sleptBy(lead); sum != step.sum || asked != step.asks {
			t.Errorf("after %s: slept %v and asked %d times, want %v and %d", step.what, sum, asked, step.sum, step.asks)
		}
	}
}

func TestItKeepsPaceWithGosClockWhileAwake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := Now()
		time.Sleep(time.Hour)
		if took := Now().Sub(began); took != time.Hour {
			t.Errorf("an hour took %v", took)
		}
	})
}
