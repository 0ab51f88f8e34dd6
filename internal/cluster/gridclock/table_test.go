package gridclock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABeatThatWasHeldUpHardlySetsTheClockBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.Follow(Reading{7, 0})
		time.Sleep(time.Hour)
		table.Follow(Reading{7, 1})
		if got, want := table.Own(time.Now), (Reading{7, int64(time.Hour - maxSetBack)}); got != want {
			t.Errorf("the clock reads %v, want %v", got, want)
		}
	})
}

func TestOnlyTheLatestClocksAndItsOwnAreKept(t *testing.T) {
	var table Table
	own := table.Own(time.Now)
	for clock := range uint64(maxClocks + 1) {
		table.Learn(Reading{Clock: 2 * clock})
	}
	for clock, want := range map[uint64]bool{own.Clock: true, 0: false, 2: true, 2 * maxClocks: true} {
		if _, known := table.Read(clock); known != want {
			t.Errorf("clock %d is known: %v", clock, known)
		}
	}
}
