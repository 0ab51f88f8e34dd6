package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/roster"
)

// A change of roster is about ten writes of the roster, one after another. On slow disks it must take
// that long and no longer: neither its candidate nor a rival may start it over.
func TestAnElectionOnSlowDisksIsLeftToFinish(t *testing.T) {
	all := []roster.Seat{N1, N2, S1, S2, W}
	for _, fault := range []struct {
		name    string
		strike  func(story)
		rosters time.Duration // how many must be committed
		writes  []time.Duration
	}{
		{"all restart", func(s story) { s.Kill(all...); s.Start(all...) }, 1, []time.Duration{20, 50, 100, 200, 400}},
		{"the primary dies", func(s story) { s.Kill(N1) }, 2, []time.Duration{20, 50, 100, 200}},
	} {
		for _, write := range fault.writes {
			write *= time.Millisecond
			t.Run(fault.name+"/"+write.String(), func(t *testing.T) {
				tell(t, func(s story) {
					epoch := s.Roster().Epoch
					s.SlowDisks(write, all...)
					fault.strike(s)
					began := s.Now()
					s.Until(time.Minute, func() bool { _, ok := s.Primary(); return ok })
					took := s.Now() - began
					s.t.Logf("a primary after %v, in epoch %d", took, s.Roster().Epoch)
					s.expect(took < roster.Lease+500*time.Millisecond+fault.rosters*12*write, "a primary sooner")
					s.expect(s.Roster().Epoch == epoch+1, "one election")
				})
			})
		}
	}
}
