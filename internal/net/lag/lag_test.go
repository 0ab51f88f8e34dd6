package lag

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const ms = time.Millisecond

func TestAGaugeSeesAQueueBeforeAnyOfItEndsAndForgetsAHiccup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gauge
		first := g.Begin()
		time.Sleep(80 * ms)
		g.End(g.Begin())
		if got := g.Expected(); got != 80*ms {
			t.Errorf("with work in hand for 80 ms, it expects %v", got)
		}
		g.End(first)
		if got := g.Expected(); got != 40*ms {
			t.Errorf("after that and one that took no time, it expects %v", got)
		}
		if mean, next := g.Take(), g.Take(); mean != 40*ms || next != 0 {
			t.Errorf("it reports %v, and then %v", mean, next)
		}
		time.Sleep(2 * time.Second)
		if got := g.Expected(); got > ms {
			t.Errorf("after a rest it expects %v", got)
		}
	})
}

func TestOnlyAStoreThatIsSlowBesideTheOthersIsLate(t *testing.T) {
	for _, c := range []struct {
		took []time.Duration
		late bool // the last
	}{
		{[]time.Duration{10 * ms, 12 * ms, 100 * ms}, true},
		{[]time.Duration{10 * ms, 100 * ms}, true},
		{[]time.Duration{10 * ms, 12 * ms, 30 * ms}, false},
		{[]time.Duration{900 * ms, 800 * ms, 1000 * ms}, false},
		{[]time.Duration{time.Second}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var times Times
			for id, took := range c.took {
				times.Note(uint32(id), took)
			}
			last := uint32(len(c.took) - 1)
			if times.Late(last, 10*ms) != c.late || times.Late(0, 10*ms) {
				t.Errorf("among %v, the last is not found to be late=%v alone", c.took, c.late)
			}
			time.Sleep(5 * timesHalfLife)
			if times.Late(last, 10*ms) {
				t.Errorf("among %v, the last is never tried again", c.took)
			}
		})
	}
}

// A trial has stores 0 to 2 at one site, and store 3 at the other.
type trial struct {
	Judge
	now time.Duration
}

func (r *trial) beats(seconds int, times ...*wire.StoreTimes) {
	for range seconds {
		r.now += time.Second
		for id, said := range times {
			r.Hear(r.now, uint32(id), id/3, Marks{}, said)
		}
	}
}

func (r *trial) want(t *testing.T, when string, marks ...Marks) {
	t.Helper()
	for id, want := range marks {
		if got, _ := r.Marks(uint32(id)); got != want {
			t.Errorf("%s, store %d has %+v", when, id, got)
		}
	}
}

func putsIn(took time.Duration) *wire.StoreTimes { return &wire.StoreTimes{Puts: int64(took)} }

func TestTheJudgeMarksAStoreThatStaysSlowUntilItKeepsUp(t *testing.T) {
	var r trial
	quick, slow := putsIn(2*ms), putsIn(70*ms)
	r.beats(2, quick, quick, quick)
	r.beats(convincedBy-1, quick, quick, slow)
	r.beats(1, quick, quick, quick)
	r.beats(convincedBy-1, quick, quick, slow)
	r.want(t, "after two hiccups", Marks{}, Marks{}, Marks{})
	r.beats(1, quick, quick, slow)
	r.want(t, "once it lasts", Marks{}, Marks{}, Marks{Writes: true})
	r.beats(30, quick, quick, nil)
	r.beats(30, quick, quick, putsIn(17*ms))
	r.want(t, "while it has no work, or does little slowly", Marks{}, Marks{}, Marks{Writes: true})
	r.beats(convincedBy, quick, quick, quick)
	r.want(t, "once it keeps up", Marks{}, Marks{}, Marks{})
	r.beats(convincedBy, quick, quick, slow)
	r.beats(int(evidenceLasts/time.Second), nil, nil, nil)
	r.want(t, "on a grid that has long been idle", Marks{}, Marks{}, Marks{})
}

func TestTheJudgeMarksNoStoreOfABusySiteNorOneWithNoNeighbourAtWork(t *testing.T) {
	var r trial
	r.beats(20, putsIn(900*ms), putsIn(700*ms), putsIn(1500*ms), putsIn(ms))
	r.beats(20, nil, nil, putsIn(1500*ms), putsIn(ms))
	r.want(t, "in the end", Marks{}, Marks{}, Marks{}, Marks{})
}

func TestTheJudgeTellsASlowPathFromASlowDisk(t *testing.T) {
	var r trial
	sender := &wire.StoreTimes{Forwards: map[uint32]int64{0: int64(11 * ms), 1: int64(90 * ms), 2: int64(80 * ms)}}
	r.beats(10, putsIn(2*ms), putsIn(80*ms), putsIn(2*ms), sender)
	r.want(t, "in the end", Marks{}, Marks{Writes: true}, Marks{Writes: true, Reads: true})
}

func TestX4801AStoreThatGetsAPutNowAndThenIsMarkedAndCleared(t *testing.T) {
	var r trial
	quick := putsIn(2 * ms)
	usual := &wire.StoreTimes{Forwards: map[uint32]int64{0: int64(11 * ms), 1: int64(11 * ms)}}
	put := func(took time.Duration) {
		seen := usual.CloneVT()
		seen.Forwards[2] = int64(took)
		r.beats(1, quick, quick, quick, seen) // so the sender is heard just after the store
		r.beats(7, quick, quick, nil, usual)
	}
	put(11 * ms)
	for range convincedBy {
		put(600 * ms)
	}
	r.want(t, "while its path is slow", Marks{}, Marks{}, Marks{Writes: true, Reads: true})
	put(11 * ms)
	r.want(t, "once that is mended", Marks{}, Marks{}, Marks{})
}

func TestANewJudgeKeepsAMarkUntilItKnowsBetter(t *testing.T) {
	var r trial
	r.Hear(0, 0, 0, Marks{Writes: true, Reads: true}, nil)
	r.want(t, "at first", Marks{Writes: true, Reads: true})
	r.beats(convincedBy+1, putsIn(ms), putsIn(ms))
	r.want(t, "after quick puts", Marks{Reads: true})
}
