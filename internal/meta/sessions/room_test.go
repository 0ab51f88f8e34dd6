package sessions

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// crowdOut has a centre's other mounts take all its room. It returns how this one then reports a file, among others.
func (r reclaimRig) crowdOut() (report func(ino uint64)) {
	centre := limits.Of("centre/harwell")
	for r.room.TryAcquire(centre, maxHolds/2) {
	}
	return func(ino uint64) {
		holds := append(make([]*wire.Hold, freeHolds), &wire.Hold{Ino: ino, Version: 1})
		if err := r.KeepFor(centre, r.session, holds); !errors.Is(err, wire.OverLimit) {
			r.Fatalf("a list with no room gave %v", err)
		}
	}
}

func TestX154ARemovedFileIsKeptThoughItsListHasNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		report, long := r.crowdOut(), 2*r.tuning.SessionAutoclose+r.tuning.Grace
		r.pass(long, func() { report(r.hers) })
		r.wantHerFile(true)
		r.pass(long, func() { report(r.mallorys) })
		r.wantHerFile(false)
	})
}

func TestX155AReplacedGenerationIsKeptThoughItsListHasNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		report := r.crowdOut()
		r.pass(2*r.tuning.SessionAutoclose+time.Minute, func() { report(r.hers) })
		if purposes, known := r.purposes(catalog.Dead{BlobName: catalog.BlobName{Ino: r.hers}, Version: 2}); known && len(purposes) == 0 {
			t.Error("the copies of a generation that is open may be deleted")
		}
	})
}

func TestX155UploadsAreKeptThoughTheirListComesTooOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		r.Keep(r.session, nil)
		wanted := func(ino uint64) bool {
			upload := catalog.BlobName{Ino: ino, ID: catalog.BlobID{Session: r.session}}
			purposes, known := r.purposes(catalog.Dead{BlobName: upload, Orphan: true})
			return !known || len(purposes) > 0
		}
		r.pass(2*r.tuning.SessionAutoclose+time.Minute, func() {
			holds := []*wire.Hold{{Ino: r.hers}}
			r.Spare(r.Endangered(holds))
			r.KeepSketch(r.session, holds)
		})
		r.wantHerFile(true)
		if !wanted(r.hers) || wanted(r.mallorys) {
			t.Errorf("uploads to the open file are kept: %v; to another: %v", wanted(r.hers), wanted(r.mallorys))
		}
		if err := r.Keep(r.session, nil); err != nil || wanted(r.hers) {
			t.Errorf("uploads are kept after the file was closed (%v)", err)
		}
	})
}
