package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (s story) isLedBy(members ...membership.ID) func() bool {
	return func() bool {
		for _, member := range members {
			if membership.ID(s.Membership().GetPrimary()) == member {
				return true
			}
		}
		return false
	}
}

func TestAStarvedPrimaryHandsOverToAQuieterServer(t *testing.T) {
	for _, c := range []struct {
		withheld [W]float64
		heir     membership.ID
	}{
		{[W]float64{N1: 0.5}, N2},
		{[W]float64{N1: 0.6, N2: 0.4, S1: 0.3, S2: 0.1}, S2},
	} {
		t.Run(fmt.Sprint(c.withheld), func(t *testing.T) {
			tell(t, func(s story) {
				s.Withheld, s.Overloaded = c.withheld, only(N1)
				s.expect(s.Until(10*time.Second, s.isLedBy(c.heir)), "the quieter server to lead")
				s.expect(!s.Until(20*time.Second, s.losesASite), "both sites to stay in sync")
				s.saves(north, time.Second, wire.BothSites)
			})
		})
	}
}

func TestStarvationMovesTheLeaseOnlyOnceInTwoMinutes(t *testing.T) {
	tell(t, func(s story) {
		s.Withheld = [W]float64{N1: 0.5}
		s.expect(s.Until(10*time.Second, s.isLedBy(N2)), "the standby to lead")
		s.Withheld = [W]float64{N2: 0.5}
		s.expect(!s.Until(110*time.Second, s.isLedBy(N1, S1, S2)), "the lease to stay")
		s.expect(s.Until(20*time.Second, s.isLedBy(N1)), "the lease to move again")
	})
}

// The shares are those of a primary that other programs crowded, among hosts that all stole.
func TestAStarvedPrimaryHandsOverForALesserGainThatLasts(t *testing.T) {
	tell(t, func(s story) {
		s.Withheld = [W]float64{N1: 0.43, N2: 0.23, S1: 0.34, S2: 0.41}
		s.keepsMembership(9 * time.Second)
		s.expect(s.Until(5*time.Second, s.isLedBy(N2)), "the quieter server to lead")
	})
}

func TestAServerThatHasJustStartedIsNotTakenForAQuietOne(t *testing.T) {
	tell(t, func(s story) {
		s.Withheld, s.Unsettled = [W]float64{N1: 0.9, S1: 0.9, S2: 0.9}, only(N2)
		s.keepsMembership(20 * time.Second)
	})
}

func TestAnIdlePrimaryKeepsTheLeaseUntilItsWorkFeelsTheTheft(t *testing.T) {
	tell(t, func(s story) {
		s.Withheld, s.Unfelt = [W]float64{N1: 0.4}, 0.75
		s.keepsMembership(time.Minute)
		s.Unfelt = 0
		s.expect(s.Until(10*time.Second, s.isLedBy(N2)), "the standby to lead")
	})
}

func TestAGridThatIsStarvedThroughoutOrBrieflyStaysAsItIs(t *testing.T) {
	tell(t, func(s story) {
		s.Withheld = [W]float64{N1: 0.7, N2: 0.45, S1: 0.6, S2: 0.43}
		s.keepsMembership(20 * time.Second)
		for _, member := range []membership.ID{N1, S1} {
			s.Withheld = [W]float64{}
			s.Withheld[member] = 0.9
			s.keepsMembership(3 * time.Second)
		}
	})
}

func TestAStarvedFollowerStepsAsideUntilItIsFedOrNeeded(t *testing.T) {
	for what, end := range map[string]func(story){
		"fed": func(s story) {
			s.Withheld[S1] = 0
			s.expect(s.Until(20*time.Second, s.Healthy), "it to return")
		},
		"needed for its site": func(s story) {
			s.Kill(S2)
			s.expect(!s.Until(10*time.Second, s.losesASite), "both sites to stay in sync")
			s.saves(north, 3*time.Second, wire.BothSites)
		},
		"needed to go on alone": func(s story) {
			s.Kill(N1, N2)
			s.saves(south, 20*time.Second, wire.SiteSet(south))
		},
	} {
		t.Run(what, func(t *testing.T) {
			tell(t, func(s story) {
				s.Withheld[S1] = 0.25
				s.stepsAside(S1)
				s.keepsMembership(15 * time.Second)
				s.Withheld = [W]float64{N1: 0.13, N2: 0.13, S1: 0.25, S2: 0.13} // as a lab's were, when their host grew busy
				s.keepsMembership(15 * time.Second)
				end(s)
			})
		})
	}
}

func TestAStarvedFollowerStaysInAGridThatLacksAVoter(t *testing.T) {
	for _, dead := range []membership.ID{W, N2, S2} {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			tell(t, func(s story) {
				s.Kill(dead)
				s.Run(5 * time.Second)
				s.Withheld[S1] = 0.5
				s.keepsMembership(20 * time.Second)
			})
		})
	}
}

func TestAStarvedStandbyLeavesAVacancyToAQuieterServer(t *testing.T) {
	tell(t, func(s story) {
		s.Withheld[N2] = 0.6
		s.Run(time.Second)
		s.Kill(N1)
		s.expect(s.Until(3*time.Second, s.isLedBy(S1, S2)), "a far server to lead")
		s.saves(north, 3*time.Second, wire.BothSites)
	})
}

// Each server starves once at most, since one that relapses stays out for longer than a run waits.
func TestChaosAmongStarvedServers(t *testing.T) {
	for i := range max(*seeds, 20) {
		var starved membership.Set
		_, err := runChaos(*first+i, nil, func(c *chaos) {
			if member := all[c.random.IntN(int(W))]; c.chance(0.3) && !starved.Has(member) {
				starved, c.Withheld = starved.With(member), [W]float64{}
				c.Withheld[member] = 0.6
				c.mend()
				c.Run(c.between(4*time.Second, 9*time.Second))
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", *first+i, err)
		}
	}
}
