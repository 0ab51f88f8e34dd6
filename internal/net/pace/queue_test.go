package pace

import (
	"math"
	"testing"
	"time"
)

const plenty = 1 << 40

func queueOf(flows ...Flow) *queue {
	q := newQueue()
	for _, f := range flows {
		q.add(&claim{Flow: f, wanted: plenty})
	}
	return q
}

func expectShare(t *testing.T, q *queue, want float64, whose func(Flow) bool) {
	t.Helper()
	var theirs, all int64
	for range 10_000 {
		c, bytes := q.take(minQuantum, math.MaxInt64)
		if all += bytes; whose(c.Flow) {
			theirs += bytes
		}
	}
	if got := float64(theirs) / float64(all); math.Abs(got-want) > 0.01 {
		t.Errorf("their share is %.3f, not %.3f", got, want)
	}
}

func TestMoreStreamsGainAUserNothing(t *testing.T) {
	q := queueOf(Flow{Large, 2, 100})
	for turn := range int64(64) {
		q.add(&claim{Flow: Flow{Large, 1, turn}, wanted: plenty, unit: 256 << 10})
	}
	expectShare(t, q, 0.5, func(f Flow) bool { return f.User == 2 })
}

func TestAUsersFilesGoInTurn(t *testing.T) {
	q := newQueue()
	for _, turn := range []int64{3, 1, 2} {
		q.add(&claim{Flow: Flow{Large, 1, turn}, wanted: 10 * minQuantum})
	}
	for i := int64(0); !q.empty(); i++ {
		if c, _ := q.take(minQuantum, math.MaxInt64); c.Turn != 1+i/10 {
			t.Fatalf("permit %d went to file %d", i, c.Turn)
		}
	}
}

func TestRepairHasItsShareAndAllThatIsLeft(t *testing.T) {
	isRepair := func(f Flow) bool { return f.Class == Repair }
	expectShare(t, queueOf(Flow{Class: Repair}), 1, isRepair)
	q := queueOf(Flow{Class: Repair}, Flow{Class: Small}, Flow{Class: Awaited}, Flow{Large, 1, 1})
	expectShare(t, q, 0.1, isRepair)
	q.setRepairPercent(60)
	expectShare(t, q, 0.6, isRepair)
}

func TestSmallSavesGoFirstButDoNotStopLargeOnes(t *testing.T) {
	expectShare(t, queueOf(Flow{Class: Small}, Flow{Large, 1, 1}), 1.0/9, func(f Flow) bool { return f.Class == Large })
}

func TestANewcomerIsServedAtOnceAndHasSavedNothingUp(t *testing.T) {
	q := queueOf(Flow{Large, 1, 1})
	expectShare(t, q, 1, func(Flow) bool { return true })
	q.add(&claim{Flow: Flow{Large, 2, 2}, wanted: plenty})
	if c, _ := q.take(minQuantum, math.MaxInt64); c.User != 2 {
		t.Error("the newcomer had to wait")
	}
	expectShare(t, q, 0.5, func(f Flow) bool { return f.User == 2 })
}

func TestX4111NoClassOfSavesIsStarvedOnANarrowLink(t *testing.T) {
	for rate, want := range map[float64][Repair]float64{
		floodRate:  {1. / 3, 1. / 3, 1. / 3},
		leastRate:  {1. / 3, 1. / 3, 1. / 3},
		narrowRate: {8. / 12, 3. / 12, 1. / 12},
	} {
		for class := range Repair {
			c := &Coordinator{born: time.Now(), queue: queueOf(Flow{Class: Small}, Flow{Class: Awaited}, Flow{Class: Large}), governor: newGovernor()}
			c.tokens = -plenty // so that it only looks at the rate
			for _, c.governor.rate = range []float64{firstRate, leastRate, rate} {
				c.handOut()
			}
			expectShare(t, c.queue, want[class], func(f Flow) bool { return f.Class == class })
		}
	}
}
