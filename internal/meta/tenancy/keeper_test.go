package tenancy

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestANewPrimaryHoldsEverythingUntilOldSessionsHaveReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tuning := config.DefaultTuning()
		k := New(nil, tuning, slog.New(slog.DiscardHandler))
		expect := func(ino, version uint64, held bool) {
			t.Helper()
			// The copies that layouts from that version on lack are free to go.
			retains := func(version uint64) bool {
				purposes, known := k.purposes(catalog.Dead{BlobName: catalog.BlobName{Ino: ino}, Version: version})
				return !known || len(purposes) > 0
			}
			if k.held(ino) != held || retains(version+1) != held || version > 0 && retains(version) {
				t.Fatalf("inode %d should be held from version %d: %v", ino, version, held)
			}
		}
		expect(7, 0, true)
		k.survey(map[uint64]bool{1: true, 2: true, 3: true}, time.Now())

		time.Sleep(tuning.SessionTimeout / 2)
		k.Keep(1, []*wire.Hold{{Ino: 7, Version: 5}})
		k.Keep(2, []*wire.Hold{{Ino: 7, Version: 3}})
		expect(8, 0, true) // session 3 may have it open

		time.Sleep(tuning.SessionTimeout)
		if silent := k.survey(map[uint64]bool{1: true, 2: true, 3: true}, time.Now()); !slices.Equal(silent, []uint64{3}) {
			t.Fatalf("the silent sessions are %v", silent)
		}
		k.survey(map[uint64]bool{1: true, 2: true}, time.Now())
		expect(8, 0, false)
		expect(7, 3, true)
		k.Keep(2, nil)
		expect(7, 5, true)
	})
}

func TestASessionThatTheServerIsNotReadingStaysAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tuning, open := config.DefaultTuning(), map[uint64]bool{1: true, 2: true}
		k := New(nil, tuning, slog.New(slog.DiscardHandler))
		k.survey(open, time.Now())
		k.Keep(1, nil)
		end := k.Excuse(1)
		k.Excuse(2) // which has yet to report, and so holds every file
		for _, want := range [][]uint64{{2}, {1, 2}} {
			time.Sleep(2 * tuning.SessionTimeout)
			if silent := k.survey(open, time.Now()); !slices.Equal(slices.Sorted(slices.Values(silent)), want) {
				t.Fatalf("the silent sessions are %v, not %v", silent, want)
			}
			end()
			end = func() {}
		}
	})
}
