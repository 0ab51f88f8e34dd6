package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A change of membership is about ten writes of the membership, one after another. On slow disks it must take
// that long and no longer: neither its candidate nor a rival may start it over.
func TestAnElectionOnSlowDisksIsLeftToFinish(t *testing.T) {
	all := []membership.ID{N1, N2, S1, S2, W}
	for _, fault := range []struct {
		name        string
		strike      func(story)
		memberships time.Duration // how many must be committed
		writes      []time.Duration
	}{
		{"all restart", func(s story) { s.Kill(all...); s.Start(all...) }, 1, []time.Duration{20, 50, 100, 200, 400}},
		{"the primary dies", func(s story) { s.Kill(N1) }, 2, []time.Duration{20, 50, 100, 200}},
	} {
		for _, write := range fault.writes {
			write *= time.Millisecond
			t.Run(fault.name+"/"+write.String(), func(t *testing.T) {
				tell(t, func(s story) {
					epoch := s.Membership().Epoch
					s.SlowDisks(write, all...)
					fault.strike(s)
					began := s.Now()
					s.Until(time.Minute, func() bool { _, ok := s.Primary(); return ok })
					took := s.Now() - began
					s.t.Logf("a primary after %v, in epoch %d", took, s.Membership().Epoch)
					s.expect(took < membership.Lease+500*time.Millisecond+fault.memberships*12*write, "a primary sooner")
					s.expect(s.Membership().Epoch == epoch+1, "one election")
				})
			})
		}
	}
}

// A site that returns to a busy grid is always a round trip behind, until commits wait for it.
func TestASiteRejoinsAGridThatNeverPauses(t *testing.T) {
	for _, detour := range []time.Duration{0, 25 * time.Millisecond, 60 * time.Millisecond} {
		t.Run(detour.String(), func(t *testing.T) {
			tell(t, func(s story) {
				s.Weather.Detour = detour
				s.Kill(S1, S2)
				s.saves(0, site, 1)
				s.keepCommitting(s.nodes[N1].process)
				s.Start(S1, S2)
				s.expect(s.Until(3*time.Second, s.Healthy), "the site to be back in sync")
			})
		})
	}
}

// keepCommitting has a primary number a record every few milliseconds.
func (s story) keepCommitting(primary *process) {
	primary.run(func() {
		primary.upkeep.commit(func(tx kv.Txn, _ catalog.Env) error { return catalog.SetLinkPolicy(tx, &wire.LinkPolicy{}) })
	})
	s.after(3*time.Millisecond, func() { s.keepCommitting(primary) })
}

func TestO12ASiteRejoinsAPrimaryWhoseDiskIsSlowerThanALease(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		epoch := s.Membership().Epoch
		s.SlowDisks(2*time.Second, N1, N2)
		s.Start(S1, S2)
		s.expect(s.Until(time.Minute, s.Healthy), "the site to be back in sync")
		s.expect(s.Membership().Epoch == epoch, "no failover")
	})
}

func TestO12RivalsOnSlowDisksDoNotOutbidEachOtherForEver(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		s.SlowDisks(2*time.Second, N1, N2)
		s.Kill(N1)
		s.Start(N1)
		s.expect(s.writesWithin(time.Minute), "a primary")
	})
}

// The successor must not start to time the second disk afresh.
func TestO12ASiteWhoseDisksBothHangCostsOneWait(t *testing.T) {
	tell(t, func(s story) {
		s.HangDisks(true, N1, N2)
		s.saves(south, 12*time.Second, southOnly)
	})
}

// A renewal is a round trip, so the waits at its two ends add up to more than a lease.
// A save gets through only if its client happens to try the primary, so the saves are counted over many periods.
func TestO6ServersThatRunInTurnsKeepTheMembership(t *testing.T) {
	for _, stopped := range []time.Duration{500, 700, 900, 1200} {
		stopped *= time.Millisecond
		t.Run(stopped.String(), func(t *testing.T) {
			tell(t, func(s story) {
				const running, period, periods = 100 * time.Millisecond, 30 * time.Second, 10
				end, saves := s.Now()+periods*period, s.Saves(north)
				for member := range membership.Servers.All() {
					for at := time.Duration(member) * (stopped + running) / 4; s.Now()+at < end; at += stopped + running {
						s.after(at, func() { s.Pause(member) })
						s.after(at+stopped, func() { s.Resume(member) })
					}
				}
				for range periods {
					before := s.Saves(north)
					s.keepsMembership(period)
					s.expect(s.Saves(north) > before, "a save in every period")
				}
				s.expect(s.Saves(north) >= saves+5*periods, "five saves a period")
			})
		})
	}
}
