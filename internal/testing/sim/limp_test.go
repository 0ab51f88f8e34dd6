package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// limp stops a server for nine tenths of each second, for a while.
func (s story) limp(member membership.ID, during time.Duration) {
	for at := time.Duration(0); at < during; at += time.Second {
		s.after(at, func() { s.Pause(member) })
		s.after(at+900*time.Millisecond, func() { s.Resume(member) })
	}
}

// stutter stops some servers again and again, each time for the next of the lengths, and lets them run in between.
func (s story) stutter(members []membership.ID, run, during time.Duration, stops ...time.Duration) {
	for i, at := 0, time.Duration(0); at < during; i++ {
		stop := stops[i%len(stops)]
		s.after(at, func() { s.Pause(members...) })
		s.after(at+stop, func() { s.Resume(members...) })
		at += stop + run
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

func TestX3823AServerThatStopsForUnderHalfOfTheTimeStepsAside(t *testing.T) {
	tell(t, func(s story) {
		for at := time.Duration(0); at < 30*time.Second; at += 3 * time.Second {
			s.after(at, func() { s.Pause(S1) })
			s.after(at+1200*time.Millisecond, func() { s.Resume(S1) })
		}
		s.expect(s.Until(30*time.Second, func() bool { return !s.lists(S1) }), "the slow server to be dropped")
	})
}

// On a starved machine a server does not always get a word in between two stops, nor do the stops come on time.
func TestX4113ALimperIsLeftOutThoughItMissesLeases(t *testing.T) {
	const short, long = 900 * time.Millisecond, 2400 * time.Millisecond
	for name, pace := range map[string]struct {
		run   time.Duration
		stops []time.Duration
	}{
		"it misses leases":    {100 * time.Millisecond, []time.Duration{short, short, long}},
		"the stops come late": {short, []time.Duration{short}},
	} {
		for member := range membership.Servers.All() {
			t.Run(fmt.Sprint(name, " ", member), func(t *testing.T) {
				tell(t, func(s story) {
					s.stutter([]membership.ID{member}, pace.run, 40*time.Second, pace.stops...)
					s.Run(20 * time.Second)
					for range 60 {
						s.expect(membership.InSync(s.Membership()) == membership.Servers.Without(member), "it alone to be out")
						s.expect(slices.ContainsFunc(s.report().Nodes, func(n status.Node) bool { return n.State == status.Slow }), "the status to say why")
						s.Run(300 * time.Millisecond)
					}
					s.expect(s.Until(20*time.Second, s.Healthy), "it to return")
				})
			})
		}
	}
}

func TestX4113FreezesThatAreRareOrSharedAreNoLimp(t *testing.T) {
	for name, pace := range map[string]struct {
		members   []membership.ID
		stop, run time.Duration
	}{
		"a follower, seldom":  {[]membership.ID{S1}, 500 * time.Millisecond, 2500 * time.Millisecond},
		"a primary, seldom":   {[]membership.ID{N1}, 500 * time.Millisecond, 2500 * time.Millisecond},
		"a follower, briefly": {[]membership.ID{S1}, 80 * time.Millisecond, 40 * time.Millisecond},
		"two":                 {[]membership.ID{N1, S1}, 500 * time.Millisecond, time.Second},
		"all":                 {[]membership.ID{N1, N2, S1, S2}, 500 * time.Millisecond, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.stutter(pace.members, pace.run, 40*time.Second, pace.stop)
				s.keepsMembership(60 * time.Second)
			})
		})
	}
}

// Under a crowd all are starved, and some say that they are overloaded. Those are no steadier for it.
func TestX4240AServerIsNotSlowAloneBesideOverloadedOnesThatFreezeToo(t *testing.T) {
	tell(t, func(s story) {
		s.Overloaded = membership.Servers.Without(S1)
		s.stutter([]membership.ID{N1, N2, S1, S2}, time.Second, 40*time.Second, 500*time.Millisecond)
		s.keepsMembership(60 * time.Second)
	})
}

func TestX3825SlowStoresDoNotHoldUpAFailover(t *testing.T) {
	knownbug.Open(t, "X3825")
	tell(t, func(s story) {
		s.SlowStores(5*time.Second, allStores...)
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
	})
}
