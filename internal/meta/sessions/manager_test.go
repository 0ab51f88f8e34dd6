package sessions

import (
	"log/slog"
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
		m := New(nil, tuning, slog.New(slog.DiscardHandler))
		expect := func(ino, version uint64, held bool) {
			t.Helper()
			// The copies that layouts from that version on lack are free to go.
			retains := func(version uint64) bool {
				purposes, known := m.purposes(catalog.Dead{BlobName: catalog.BlobName{Ino: ino}, Version: version})
				return !known || len(purposes) > 0
			}
			if m.held(ino) != held || retains(version+1) != held || version > 0 && retains(version) {
				t.Fatalf("inode %d should be held from version %d: %v", ino, version, held)
			}
		}
		expect(7, 0, true)
		m.survey(map[uint64]bool{1: true, 2: true, 3: true}, time.Now())

		time.Sleep(tuning.SessionTimeout / 2)
		m.Keep(1, []*wire.Hold{{Ino: 7, Version: 5}})
		m.Keep(2, []*wire.Hold{{Ino: 7, Version: 3}})
		expect(8, 0, true) // session 3 may have it open

		time.Sleep(tuning.SessionTimeout)
		wantPenalties(t, m, noPenalty, noPenalty, loseLocks)
		time.Sleep(tuning.SessionAutoclose)
		m.Heard(3) // which is no report
		m.Heard(2)
		wantPenalties(t, m, loseSession, noPenalty, loseSession)
		time.Sleep(time.Second)
		m.survey(map[uint64]bool{1: true, 2: true}, time.Now())
		expect(8, 0, false)
		expect(7, 3, true)
		m.Keep(2, nil)
		expect(7, 5, true)
	})
}

func TestASessionThatTheServerIsNotReadingStaysAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tuning, open := config.DefaultTuning(), map[uint64]bool{1: true, 2: true}
		m := New(nil, tuning, slog.New(slog.DiscardHandler))
		m.survey(open, time.Now())
		m.Keep(1, nil)
		end := m.Excuse(1)
		m.Excuse(2) // which has yet to report, and so holds every file
		time.Sleep(2 * tuning.SessionTimeout)
		wantPenalties(t, m, noPenalty, loseLocks)
		time.Sleep(2 * tuning.SessionAutoclose)
		wantPenalties(t, m, noPenalty, loseSession)
		end()
		time.Sleep(2 * tuning.SessionTimeout)
		wantPenalties(t, m, loseSession, loseSession)
	})
}

func TestOnlyASessionWithOpenFilesOutlivesItsLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tuning := config.DefaultTuning()
		m := New(nil, tuning, slog.New(slog.DiscardHandler))
		m.survey(nil, time.Now())
		m.Keep(1, nil)
		m.Keep(2, []*wire.Hold{{Ino: 7}})
		time.Sleep(tuning.SessionTimeout + time.Second)
		wantPenalties(t, m, loseSession, loseLocks)
		time.Sleep(tuning.SessionAutoclose - tuning.SessionTimeout)
		wantPenalties(t, m, loseSession, loseSession)
	})
}

// wantPenalties checks those of sessions 1, 2 and so on.
func wantPenalties(t *testing.T, m *Manager, want ...penalty) {
	t.Helper()
	for i, p := range want {
		if got := m.penalty(uint64(i+1), time.Now()); got != p {
			t.Fatalf("session %d has penalty %d, not %d", i+1, got, p)
		}
	}
}

// A site that is short of room needs dead copies freed, and gains nothing from the end of a session.
func TestX130ASilentSessionOutlivesTheWaitForItsReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tuning, open := config.DefaultTuning(), map[uint64]bool{1: true, 2: true}
		m := New(nil, tuning, slog.New(slog.DiscardHandler))
		// pass lets some time go by, in which the stores are full or not, and some sessions report.
		pass := func(full bool, reporting ...uint64) {
			for range 2 * tuning.SessionTimeout / time.Second {
				for _, id := range reporting {
					m.Keep(id, []*wire.Hold{{Ino: 7}})
				}
				m.space.observe([]*wire.StoreInfo{{State: wire.StoreInfo_UP, Full: full}})
				m.survey(open, time.Now())
				time.Sleep(time.Second)
			}
		}
		m.survey(open, time.Now())
		pass(true, 2)
		if m.held(8) || m.Unreported() > tuning.SessionTimeout {
			t.Error("a full site still waits for the silent session")
		}
		if p := m.penalty(1, time.Now()); p != loseLocks {
			t.Errorf("the silent session has penalty %d", p)
		}
		pass(false, 2)
		pass(false)
		if m.Unreported() < 2*tuning.SessionTimeout {
			t.Error("there is room again, yet a session that has fallen silent since is not awaited")
		}
	})
}

func TestX130AFullSiteThatIsAwayEndsNoWait(t *testing.T) {
	w := spaceWatch{overdue: true}
	if w.observe([]*wire.StoreInfo{{State: wire.StoreInfo_UP}, {Site: 1, State: wire.StoreInfo_DOWN, Full: true}}); w.short {
		t.Error("files are given up for a site where nothing can be deleted")
	}
}
