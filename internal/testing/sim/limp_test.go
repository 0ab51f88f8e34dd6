package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// limp stops a server for nine tenths of each second, for a while.
func (s story) limp(member membership.ID, during time.Duration) {
	for at := time.Duration(0); at < during; at += time.Second {
		s.after(at, func() { s.Pause(member) })
		s.after(at+900*time.Millisecond, func() { s.Resume(member) })
	}
}

func (s story) lists(member membership.ID) bool { return membership.InSync(s.Membership()).Has(member) }

func (s story) losesASite() bool { return membership.InSync(s.Membership()).Sites() != wire.BothSites }

func (s story) stepsAside(member membership.ID) {
	s.t.Helper()
	began := s.Now()
	s.expect(s.Until(12*time.Second, func() bool { return !s.lists(member) }), "the slow server to be dropped")
	s.t.Logf("dropped after %v", s.Now()-began)
	s.expect(membership.InSync(s.Membership()) == membership.Servers.Without(member), "all the others to stay")
	s.Run(3 * time.Second)
}

func TestALimpingServerStepsAsideUntilItKeepsUp(t *testing.T) {
	for member := range membership.Servers.All() {
		t.Run(fmt.Sprint(member), func(t *testing.T) {
			tell(t, func(s story) {
				s.limp(member, 40*time.Second)
				s.stepsAside(member)
				for range 10 {
					s.saves(north, 300*time.Millisecond, wire.BothSites)
				}
				s.keepsMembership(25 * time.Second)
				s.expect(s.Until(20*time.Second, s.Healthy), "it to return")
			})
		})
	}
}

func TestAServerWhoseDiskAloneIsSlowStepsAside(t *testing.T) {
	for _, member := range []membership.ID{N1, S2} {
		t.Run(fmt.Sprint(member), func(t *testing.T) {
			tell(t, func(s story) {
				s.SlowJournals(300*time.Millisecond, member)
				s.stepsAside(member)
				s.keepsMembership(20 * time.Second)
			})
		})
	}
}

func TestAServerThatLimpsAgainStaysOutForLonger(t *testing.T) {
	tell(t, func(s story) {
		s.limp(S1, 10*time.Second)
		s.stepsAside(S1)
		s.expect(s.Until(15*time.Second, s.Healthy), "it to return")
		s.limp(S1, 10*time.Second)
		s.stepsAside(S1)
		s.keepsMembership(30 * time.Second)
		s.expect(s.Until(15*time.Second, s.Healthy), "it to return")
	})
}

func TestALimpNeverCostsASite(t *testing.T) {
	for _, limper := range []membership.ID{N2, S2} {
		t.Run(fmt.Sprint(limper, " loses its neighbour later"), func(t *testing.T) {
			tell(t, func(s story) {
				s.limp(limper, 30*time.Second)
				s.stepsAside(limper)
				s.Run(s.between(0, time.Second))
				s.Kill(limper.Neighbour())
				s.expect(!s.Until(10*time.Second, s.losesASite), "both sites to stay in sync")
				s.saves(north, 3*time.Second, wire.BothSites)
			})
		})
		t.Run(fmt.Sprint(limper, " has lost its neighbour"), func(t *testing.T) {
			tell(t, func(s story) {
				s.Kill(limper.Neighbour())
				s.Run(5 * time.Second)
				s.limp(limper, 20*time.Second)
				s.keepsMembership(20 * time.Second)
			})
		})
		t.Run(fmt.Sprint(limper, " is needed to go on alone"), func(t *testing.T) {
			tell(t, func(s story) {
				s.limp(limper, 40*time.Second)
				s.stepsAside(limper)
				s.Kill(limper^2, limper^3)
				s.saves(limper.Site(), 20*time.Second, wire.SiteSet(limper.Site()))
			})
		})
	}
}

func TestAnOverloadedServerIsNotTakenToLimp(t *testing.T) {
	for _, member := range []membership.ID{N1, S1} {
		t.Run(fmt.Sprint(member), func(t *testing.T) {
			tell(t, func(s story) {
				s.Overloaded = only(member)
				s.limp(member, 20*time.Second)
				s.keepsMembership(20 * time.Second)
			})
		})
	}
}

// So it is on a full link, where both far servers are slow and one has each record a little before the other.
func TestX2160AServerThatTrailsASlowNeighbourIsNotTakenToLimp(t *testing.T) {
	tell(t, func(s story) {
		s.SlowJournals(400*time.Millisecond, S1)
		s.SlowJournals(700*time.Millisecond, S2)
		s.keepsMembership(30 * time.Second)
	})
}
