package admission

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A load is so many saves each tick of every power of two from 1 to 64 KiB, which
// is 5 MB a second for each.
type load struct {
	saves      int
	commit     time.Duration
	stall      time.Duration // what one more commit in each tick takes
	undestaged uint64
}

// run returns the bytes a second that went inline in the journal.
func (l load) run(v *Controller, ticks int) float64 {
	data, inlined := make([]byte, 64<<10), 0
	for range ticks {
		for size := 1 << 10; size <= len(data); size *= 2 {
			u := &wire.Upload{Size: uint64(size)}
			if int64(size) <= v.limit.Load() {
				u.Inline = data[:size]
			}
			for range l.saves {
				v.Take(&wire.Request{Op: &wire.Request_Save{Save: &wire.Save{Uploads: []*wire.Upload{u}}}})
				inlined += len(u.Inline)
			}
		}
		v.Committed(l.commit)
		v.Committed(max(l.commit, l.stall))
		v.Adjust(Tick, Conditions{Undestaged: l.undestaged, CanDestage: true})
	}
	return float64(inlined) / (time.Duration(ticks) * Tick).Seconds()
}

func TestTheValve(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	tuning := config.DefaultTuning()
	affordable := load{saves: 5, commit: roundTrip}
	ration := float64(tuning.InlineRate) / inlineShare
	for name, test := range map[string]struct {
		load        load
		least, most float64
	}{
		"all go inline while that is affordable": {affordable, 25e6, 27e6},
		"beyond that the smallest do":            {load{saves: 120, commit: roundTrip}, ration / 4, ration},
		"a queue in the journal narrows it":      {load{saves: 5, commit: 3 * roundTrip}, 0, ration / 4},
		"so does a disk that stalls in fits":     {load{saves: 20, commit: roundTrip, stall: 10 * roundTrip}, 0, ration / 2},
		"so does a backlog of destaging":         {load{saves: 5, commit: roundTrip, undestaged: destageBacklog + 1}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			v := New(tuning)
			affordable.run(v, 20)
			test.load.run(v, 20)
			if inlined := test.load.run(v, 200); inlined < test.least || inlined > test.most {
				t.Errorf("%.0f bytes a second went inline, want %.0f to %.0f", inlined, test.least, test.most)
			}
			ticks := 100
			if test.load.stall > 0 { // a rate that was cut comes back slowly
				ticks = 2000
			}
			if affordable.run(v, ticks); v.limit.Load() != tuning.InlineBytes {
				t.Errorf("afterwards the limit stays at %d", v.limit.Load())
			}
		})
	}
}

func TestTheValveShutsWhenNoStoreHasRoom(t *testing.T) {
	v := New(config.DefaultTuning())
	if v.Adjust(Tick, Conditions{}); v.Take(&wire.Request{}) {
		t.Error("it takes bytes that could not be destaged")
	}
}

func TestALoneHiccupDoesNotCutTheRate(t *testing.T) {
	v, busy := New(config.DefaultTuning()), load{saves: 25, commit: 10 * time.Millisecond}
	before := busy.run(v, 40)
	load{saves: busy.saves, commit: busy.commit, stall: 140 * time.Millisecond}.run(v, 2)
	if after := busy.run(v, 40); after < before {
		t.Errorf("%.0f bytes a second go inline, down from %.0f", after, before)
	}
}

func TestACutOfTheRateLastsOnlyIfTheStallsComeBack(t *testing.T) {
	const second = int(time.Second / Tick)
	v, busy := New(config.DefaultTuning()), load{saves: 20, commit: 10 * time.Millisecond}
	stalled := load{saves: busy.saves, commit: busy.commit, stall: 400 * time.Millisecond}
	whole := busy.run(v, second)
	for i, step := range []struct {
		rest  int
		lasts bool
	}{{0, false}, {5 * second, true}, {90 * second, false}} {
		busy.run(v, step.rest)
		stalled.run(v, second/2)
		busy.run(v, 3*second)
		if after := busy.run(v, second); after < whole != step.lasts {
			t.Errorf("after stall %d, %.0f bytes a second go inline, of %.0f", i+1, after, whole)
		}
	}
}

func TestClientsShareATicksBytes(t *testing.T) {
	v := New(config.Tuning{InlineBytes: 64 << 10, InlineRate: int64(time.Second/Tick) << 22})
	for clients, want := range map[int]uint32{0: 4 << 20, 1: 4 << 20, 3: 1 << 20, 4: 1 << 20, 10_000: 128 << 10} {
		if v.Adjust(Tick, Conditions{Clients: clients}); v.Limits().Burst != want {
			t.Errorf("each of %d clients may send %d bytes", clients, v.Limits().Burst)
		}
	}
}
