package meta

import (
	"testing"

	"github.com/twinfs/twinfs/internal/config"
)

// offer runs the valve for some ticks, each with that many saves of every power of
// two from 1 to 64 KiB, and returns the bytes that rode in the journal.
func offer(v *valve, ticks, saves int, unsettled uint64) (rode int64) {
	for range ticks {
		for size := int64(1 << 10); size <= v.limit.Load(); size *= 2 {
			if v.take(size * int64(saves)) {
				rode += size * int64(saves)
			}
		}
		v.adjust(valveTick, unsettled, true)
	}
	return rode
}

func TestTheValveSpendsItsAllowanceOnTheSmallestSaves(t *testing.T) {
	tuning := config.DefaultTuning()
	v := newValve(tuning)
	if offer(v, 100, 1, 0); v.limit.Load() != tuning.InlineBytes {
		t.Fatalf("a quiet grid's limit is %d", v.limit.Load())
	}
	const ticks = 400
	allowed := v.allowance(ticks * valveTick)
	if rode := offer(v, ticks, 50, 0); rode > allowed*11/10 || rode < allowed/2 {
		t.Errorf("%d bytes rode under load, with %d allowed", rode, allowed)
	}
	if offer(v, 40, 1, 0); v.limit.Load() != tuning.InlineBytes {
		t.Errorf("after the load the limit stays at %d", v.limit.Load())
	}
}

func TestTheValveNarrowsWhenSettlingLagsAndShutsWhenItCannotBeDone(t *testing.T) {
	v := newValve(config.DefaultTuning())
	if offer(v, 20, 1, settleBacklog+1); v.limit.Load() != tinyInline {
		t.Errorf("with a backlog the limit is %d", v.limit.Load())
	}
	if v.adjust(valveTick, 0, false); v.take(1) {
		t.Error("bytes were taken that no store has room for")
	}
}
