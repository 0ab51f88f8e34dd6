package repair

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// A drive is a throttle whose allowance is always used.
type drive struct {
	throttle
	now, took time.Duration
	changes   uint64
	copied    int // the blobs of each period, added up
}

// run returns the blobs allowed after 20 s of changes that each take a given time.
func (d *drive) run(sites wire.Sites, changes uint64, each func(blobs int) time.Duration) int {
	for range 200 {
		d.now, d.changes = d.now+throttleEvery, d.changes+changes
		copying := d.allowed
		if d.resting() {
			copying = 0
		}
		d.took, d.copied = d.took+time.Duration(changes)*each(copying), d.copied+copying
		d.adjust(d.now, sites, copying, d.changes, d.took)
		d.allowed = min(d.allowed, 1<<16)
	}
	return d.allowed
}

func always(d time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return d }
}

func TestRepairGivesWayWhenItSlowsChanges(t *testing.T) {
	var d drive
	crowded := func(blobs int) time.Duration {
		return 11*time.Millisecond + time.Duration(max(blobs-1000, 0))*20*time.Microsecond
	}
	if allowed := d.run(wire.BothSites, 50, crowded); allowed < 800 || allowed > 1600 {
		t.Errorf("%d blobs are allowed, where 1,000 do no harm", allowed)
	}
	if allowed := d.run(wire.BothSites, 0, always(0)); allowed < 1<<16 {
		t.Errorf("with no clients, only %d blobs are allowed", allowed)
	}
}

func TestRepairGoesOnHoweverSlowChangesAre(t *testing.T) {
	var d drive
	d.run(wire.BothSites, 50, always(11*time.Millisecond))
	d.allowed, d.copied = batchBlobs, 0
	d.run(wire.BothSites, 50, always(time.Second))
	if d.holds(0) || d.copied < 40*batchBlobs {
		t.Errorf("only %d batches were allowed in 200 periods", d.copied/batchBlobs)
	}
}

func TestTheLinksDelayIsNotBlamedOnRepairWhenASiteReturns(t *testing.T) {
	var d drive
	d.run(1, 50, always(time.Millisecond))
	if allowed := d.run(wire.BothSites, 50, always(11*time.Millisecond)); allowed < 1<<16 {
		t.Errorf("only %d blobs are allowed", allowed)
	}
}

func TestTheThrottleComesOffThoughEachPeriodEndsBetweenBatches(t *testing.T) {
	var b throttle
	for now := time.Duration(0); now < time.Second; now += throttleEvery {
		b.adjust(now, wire.BothSites, 0, 0, 0)
		b.adjust(now, wire.BothSites, batchBlobs, 0, 0)
	}
	if b.holds(batchBlobs) {
		t.Error("an idle grid is held to one batch at a time")
	}
}

func TestRepairGivesWayWhenItChokesTheStores(t *testing.T) {
	const quick = 50 * time.Millisecond
	for name, c := range map[string]struct {
		slowOfFive  int
		least, most int
	}{"most are slow beyond 2,000 blobs": {4, 1400, 2400}, "one limps": {1, 1 << 16, 1 << 16}} {
		var d drive
		allowed := d.run(wire.BothSites, 50, func(blobs int) time.Duration {
			for i := range 5 {
				if i < c.slowOfFive && blobs > 2000 {
					d.finished(2*slowBatch, batchBytes)
				} else {
					d.finished(quick, batchBytes)
				}
				d.finished(time.Hour, wire.MaxBlob)
			}
			return 11 * time.Millisecond
		})
		if allowed < c.least || allowed > c.most {
			t.Errorf("%s: %d blobs are allowed", name, allowed)
		}
	}
}

// The times are those of a grid whose processors were nearly full.
func TestKJ49RepairGivesWayThoughOneBatchIsTooMuchFromTheStart(t *testing.T) {
	const quiet = 14 * time.Millisecond
	var d drive
	d.run(wire.BothSites, 50, func(blobs int) time.Duration { return quiet + time.Duration(blobs)*12*time.Millisecond/batchBlobs })
	if mean := d.took / time.Duration(d.changes); mean > quiet+slowBy {
		t.Errorf("changes took %v, and %v without repair", mean, quiet)
	}
}

func TestKJ49ARareQuickMomentDoesNotHoldRepairBack(t *testing.T) {
	var d drive
	dice := rand.New(rand.NewPCG(1, 2))
	allowed := d.run(wire.BothSites, 50, func(int) time.Duration {
		if d.now == 3*time.Second {
			return 11 * time.Millisecond
		}
		return time.Duration(25+dice.IntN(8)) * time.Millisecond
	})
	if allowed < 1<<16 {
		t.Errorf("only %d blobs are allowed, which slow nothing", allowed)
	}
}

// On full processors each change's time is all work, so whatever repair adds to it comes out of the saves' rate.
func TestX3956RepairGivesWayToSavesThatFillTheProcessors(t *testing.T) {
	knownbug.Open(t, "X3956")
	const quiet = 40 * time.Millisecond
	var d drive
	d.run(wire.BothSites, 50, func(blobs int) time.Duration { return quiet + time.Duration(blobs)*quiet/4/batchBlobs })
	if mean := d.took / time.Duration(d.changes); mean > quiet+quiet/10 {
		t.Errorf("changes took %v, and %v without repair", mean, quiet)
	}
}

// On shared machines a period's mean varies by a third from one to the next, whatever repair does.
func TestRepairTellsNoiseFromHarm(t *testing.T) {
	const usual, harmless, most, seeds = 70 * time.Millisecond, 4000, 8000, 50
	var copied, periods int
	var took time.Duration
	for seed := range uint64(seeds) {
		var d drive
		dice := rand.New(rand.NewPCG(seed, 3))
		for range 3 {
			d.run(wire.BothSites, 50, func(blobs int) time.Duration {
				periods, copied = periods+1, copied+min(blobs, harmless)
				harm := usual * time.Duration(max(blobs-harmless, 0)) / (most - harmless)
				return time.Duration(float64(usual+harm) * math.Exp(dice.NormFloat64()*0.35-0.06))
			})
		}
		took += d.took / time.Duration(d.changes) / seeds
	}
	if t.Logf("%d%% of the harmless rate, and changes took %v", 100*copied/periods/harmless, took); copied/periods < harmless/2 || took > usual*4/3 {
		t.Error("repair is held back, or does harm")
	}
}
