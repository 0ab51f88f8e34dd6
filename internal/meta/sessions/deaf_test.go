package sessions

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX909SilenceIsNotCountedWhileThePrimaryTurnsClientsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tuning := config.DefaultTuning()
		m := New(nil, tuning, slog.New(slog.DiscardHandler))
		m.Keep(1, []*wire.Hold{{Ino: 7}})
		m.survey(map[uint64]bool{1: true, 2: true}, time.Now())
		time.Sleep(2 * tuning.SessionAutoclose)
		m.Deaf()
		time.Sleep(tuning.SessionTimeout)
		wantPenalties(t, m, noPenalty, noPenalty)
		if unreported := m.Unreported(); unreported < 2*tuning.SessionAutoclose {
			t.Errorf("only the opens of the last %v are awaited", unreported)
		}
		time.Sleep(time.Second)
		wantPenalties(t, m, loseLocks, loseLocks)
	})
}
