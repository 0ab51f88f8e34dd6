package storeclient

import (
	"testing"
	"testing/synctest"
	"time"
)

// hopsOf returns a client's state after pings and streams that took so many milliseconds. A trip of zero was never timed.
func hopsOf(usual, other, wait time.Duration) *firstHops {
	f := new(firstHops)
	for site, trip := range []time.Duration{usual, other} {
		if trip > 0 {
			f.noteTrip(site, 5*trip*time.Millisecond)
			f.noteTrip(site, trip*time.Millisecond)
		}
	}
	for range 50 {
		f.noteWait(wait * time.Millisecond)
	}
	return f
}

func TestStreamsBeginAtBothSitesOnlyIfTheyQueueAndBothAreAsNear(t *testing.T) {
	for name, c := range map[string]struct {
		usual, other, wait time.Duration
		turned, soundings  int
	}{
		"a centre with queues":         {9, 10, 200, burstOfStreams / 2, 0},
		"a centre without":             {9, 10, 30, 0, 0},
		"a distant centre without":     {60, 60, 200, 0, 0},
		"a site":                       {1, 9, 200, 0, 0},
		"the other is further":         {9, 18, 200, 0, 1},
		"the other is nearer":          {18, 9, 200, burstOfStreams / 2, 0},
		"the other has not been timed": {9, 0, 30, 0, 1},
		"neither has":                  {0, 0, 200, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, turned, soundings := hopsOf(c.usual, c.other, c.wait), 0, 0
			for range burstOfStreams {
				if f.shouldSound(0) {
					soundings++
				}
				turned += f.begin(0)
			}
			if turned != c.turned || soundings != c.soundings {
				t.Errorf("%s: %d began at the other site, which was pinged %d times", name, turned, soundings)
			}
		})
	}
}

func TestABurstIsSharedBeforeAnyOfItHasEnded(t *testing.T) {
	for other, want := range map[time.Duration][2]int{9: {50, 50}, 18: {100, 0}} {
		f := hopsOf(9, other, 30)
		for range 100 {
			f.begin(0)
		}
		if f.streams != want {
			t.Errorf("with the other site %d ms away, the sites have %v streams", other, f.streams)
		}
	}
}

func TestAWayThatEndsNoStreamGetsNoMore(t *testing.T) {
	f, stuck := hopsOf(9, 9, 200), 0
	for range 200 {
		if site := f.begin(0); site == 0 {
			f.end(site)
		} else {
			stuck++
		}
	}
	if stuck != 1 {
		t.Errorf("%d streams wait at the slow site", stuck)
	}
}

func TestASitesDistanceFollowsItsPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trip leastTrip
		trip.note(9 * time.Millisecond)
		for _, want := range []time.Duration{9 * time.Millisecond, 18 * time.Millisecond} {
			time.Sleep(tripSpell + time.Second)
			if trip.note(18 * time.Millisecond); trip.get() != want {
				t.Errorf("the trip is %v, want %v", trip.get(), want)
			}
		}
	})
}
