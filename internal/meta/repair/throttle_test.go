package repair

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A drive is a throttle whose allowance is always used.
type drive struct {
	throttle
	now, took time.Duration
	changes   uint64
}

// run returns the blobs allowed after 20 s of changes that each take a given time.
func (d *drive) run(sites wire.Sites, changes uint64, each func(blobs int) time.Duration) int {
	for range 200 {
		d.now, d.changes = d.now+throttleEvery, d.changes+changes
		d.took += time.Duration(changes) * each(d.allowed)
		d.adjust(d.now, sites, d.allowed, d.changes, d.took)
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
	d.run(wire.BothSites, 50, always(time.Second))
	if d.holds(0) {
		t.Error("not even one batch is allowed")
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
