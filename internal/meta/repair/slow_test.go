package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/lag"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// work has every store say that it is prompt, but for what is given of south2.
func (g *rig) work(put, read, forward time.Duration) {
	const prompt = int64(2 * time.Millisecond)
	g.locked(func() {
		for _, d := range g.disks {
			d.times = &wire.StoreTimes{Puts: prompt, Reads: prompt}
		}
		g.disks[south2].times = &wire.StoreTimes{Puts: int64(put), Reads: int64(read)}
		far := int64(roundTrip) + prompt
		g.disks[north1].times.Forwards = map[uint32]int64{south1: far, south2: int64(forward + put), south3: far}
	})
}

// wantMarks looks at the list that clients are given.
func (g *rig) wantMarks(when string, ofSouth2 lag.Marks) {
	g.Helper()
	g.mu.Lock()
	defer g.mu.Unlock()
	listed, err := catalog.Stores(&g.keys)
	g.must(err)
	for _, s := range listed {
		got, want := lag.Marks{Writes: s.SlowWrites, Reads: s.SlowReads}, lag.Marks{}
		if s.Id == south2 {
			want = ofSouth2
		}
		if got != want {
			g.Fatalf("%s, %s is marked with %+v", when, s.Name, got)
		}
	}
}

// The store has work in every heartbeat, so its mark cannot lapse.
func TestAStoreIsListedAsSlowUntilItsWorkShowsOtherwise(t *testing.T) {
	const prompt, slow = 2 * time.Millisecond, 400 * time.Millisecond
	for what, c := range map[string]struct {
		put, read, forward time.Duration
		marks              lag.Marks
	}{
		"writes": {slow, prompt, roundTrip, lag.Marks{Writes: true}},
		"reads":  {prompt, slow, roundTrip, lag.Marks{Reads: true}},
		"path":   {prompt, prompt, slow, lag.Marks{Writes: true, Reads: true}},
	} {
		t.Run(what, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.work(c.put, c.read, c.forward)
				time.Sleep(10 * time.Second)
				for range 60 {
					g.wantMarks("while it is slow", c.marks)
					time.Sleep(time.Second)
				}
				g.work(prompt, prompt, roundTrip)
				time.Sleep(10 * time.Second)
				g.wantMarks("once it keeps up", lag.Marks{})
			})
		})
	}
}

// slowDown has the stores marked as slow, and each copy from or to them take a minute.
func (g *rig) slowDown(stores ...uint32) {
	g.locked(func() {
		for id, d := range g.disks {
			if d.times = (&wire.StoreTimes{Puts: int64(time.Millisecond)}); slices.Contains(stores, id) {
				d.times.Puts, d.lag = int64(time.Second), time.Minute
			}
		}
	})
	time.Sleep(10 * time.Second)
}

func TestX4933OnlyTheCopiesThatNeedASlowStoreWaitForIt(t *testing.T) {
	withRig(t, func(g *rig) {
		const files, every = 8 * batchBlobs, 16
		g.setSites(northOnly)
		for i := range uint64(files) {
			if i%every == 0 {
				g.write(file+i, "only on the slow store", north1, north3)
			} else {
				g.write(file+i, "on a prompt one too", north1, north2)
			}
		}
		g.power(false, north3)
		g.slowDown(north1, south1)
		g.setSites(wire.BothSites)
		time.Sleep(aMoment)
		if left := g.backlog().Files; left != files/every {
			g.Errorf("%d files are left, of which %d need the slow store", left, files/every)
		}
		time.Sleep(aWhile)
		if left := g.backlog().Files; left != 0 {
			g.Errorf("%d files were never copied", left)
		}
	})
}

func TestX5101ASlowStoreTakesTheCopiesThatNoOtherCan(t *testing.T) {
	withRig(t, func(g *rig) {
		g.setSites(northOnly)
		g.write(file, "data", north1, north2)
		g.locked(func() { g.disks[south2].full, g.disks[south3].full = true, true })
		g.slowDown(south1)
		g.setSites(wire.BothSites)
		time.Sleep(aWhile)
		g.wantSafe(file, "data")
	})
}
