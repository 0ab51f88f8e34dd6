package sim

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The time limits here are in simulated time, so they cannot flake.

// A story is a scripted run, with clients saving and reading throughout.
type story struct {
	*World
	t *testing.T
}

// tell runs a story from a healthy grid, under several seeds.
func tell(t *testing.T, script func(story)) {
	t.Parallel()
	for seed := uint64(1); seed <= 3 && !t.Failed(); seed++ {
		func() {
			var trace bytes.Buffer
			s := story{New(seed, &trace), t}
			defer func() {
				if t.Failed() {
					t.Logf("seed %d:\n%s%s", seed, &trace, s.describe())
				}
			}()
			s.recovers()
			s.Run(time.Second)
			script(s)
			s.expect(true, "the promises")
		}()
	}
}

func (s story) expect(ok bool, what string) {
	s.t.Helper()
	if s.Err() != nil {
		s.t.Fatal(s.Err())
	}
	if !ok {
		s.t.Fatalf("at %v, expected %s", s.Now(), what)
	}
}

func (s story) recovers() {
	s.t.Helper()
	s.expect(s.Until(10*time.Second, s.Healthy), "a healthy grid")
}

// saves expects a new save from a site's clients within a time, made safe at sites.
func (s story) saves(site int, within time.Duration, sites wire.Sites) {
	s.t.Helper()
	end := s.Now() + within
	s.Run(50 * time.Millisecond) // commits that were already on their way
	// A client that has lost a reply may be told of an old save much later.
	before, committed := s.Saves(site), maps.Clone(s.referee.savedIn)
	fresh := func(c *client) bool {
		_, old := committed[[2]uint64{c.ino(), c.saved}]
		return c.machine.Site() == site && c.saved > 0 && !old
	}
	s.expect(s.Until(end-s.Now(), func() bool { return s.Saves(site) > before && slices.ContainsFunc(s.clients[:], fresh) }), "a save")
	s.expect(membership.InSync(s.Membership()).Sites() == sites, "another mode")
}

func (s story) staysReadOnly() {
	s.t.Helper()
	s.Run(2 * time.Second)
	s.expect(!s.Until(20*time.Second, func() bool { _, ok := s.Primary(); return ok }), "no primary")
}

func (s story) primaryIs(want membership.ID) {
	s.t.Helper()
	member, ok := s.Primary()
	s.expect(ok && member == want, names[want]+" to be primary")
}

func (s story) flagsReads(members ...membership.ID) {
	s.t.Helper()
	for _, member := range members {
		s.expect(s.Role(member) == wire.Availability_STALE, names[member]+" to flag its reads")
	}
}

func (s story) keepsMembership(during time.Duration) {
	s.t.Helper()
	before := s.Membership()
	s.Run(during)
	s.expect(s.Membership().Version == before.Version, "no change of membership")
}

const (
	north, south         = 0, 1
	northOnly, southOnly = wire.Sites(0b01), wire.Sites(0b10)
	server, site         = 3 * time.Second, 5 * time.Second
)

func TestNorthgateLeadsFirst(t *testing.T) {
	tell(t, func(s story) { s.primaryIs(N1) })
}

func TestAnyMetadataServerDiesOrHangs(t *testing.T) {
	tell(t, func(s story) {
		for member := range membership.Servers.All() {
			s.Kill(member)
			s.saves(1-member.Site(), server, wire.BothSites)
			s.Start(member)
			s.recovers()
			s.Pause(member)
			s.saves(1-member.Site(), server, wire.BothSites)
			s.Resume(member)
			s.recovers()
		}
	})
}

func TestTheStandbyAtTheSameSiteComesFirst(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N1)
		s.saves(south, server, wire.BothSites)
		s.primaryIs(N2)
	})
}

func TestTheWitnessDiesAndThenAServer(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(W)
		s.keepsMembership(5 * time.Second)
		s.Kill(N1)
		s.saves(south, server, wire.BothSites)
	})
}

func TestEitherSiteDies(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		s.Start(S1, S2)
		s.recovers()
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
	})
}

func TestTheLinkIsCut(t *testing.T) {
	tell(t, func(s story) {
		for _, cut := range []func(){
			func() { s.Cut(Northgate, Southmere) },
			func() { s.Mute(Northgate, Southmere) },
			func() { s.Mute(Southmere, Northgate) },
		} {
			cut()
			s.saves(north, site, northOnly)
			s.keepsMembership(5 * time.Second)
			s.flagsReads(S1, S2)
			s.Heal()
			s.recovers()
		}
	})
}

func TestTheLeaseHoldersSiteIsCutOff(t *testing.T) {
	tell(t, func(s story) {
		s.Cut(Northgate, Southmere|Witness)
		s.saves(south, site, southOnly)
		s.flagsReads(N1, N2)
	})
}

func TestTheLeaseHoldersSiteCanSpeakButNotHear(t *testing.T) {
	tell(t, func(s story) {
		s.Mute(Southmere|Witness, Northgate)
		s.saves(south, site, southOnly)
	})
}

func TestOnlyAPathToTheWitnessIsCut(t *testing.T) {
	tell(t, func(s story) {
		for _, members := range []membership.Set{Northgate, Southmere} {
			s.Cut(members, Witness)
			s.keepsMembership(10 * time.Second)
			s.saves(south, time.Second, wire.BothSites)
			s.Heal()
		}
	})
}

func TestASiteAndTheWitnessAreDown(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2, W)
		s.staysReadOnly()
		s.Kill(N1, N2)
		s.Start(N1, N2)
		s.staysReadOnly()
		s.flagsReads(N1, N2)
	})
}

func TestTheSoleSitesServerIsReplaced(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		s.Wipe(N1)
		s.staysReadOnly()
		s.flagsReads(N2)
		s.Kill(N2) // even if the survivor has restarted meanwhile
		s.Start(N1, N2)
		s.saves(north, 10*time.Second, northOnly)
	})
}

func TestTheSoleSitesNodesRestartOneByOne(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		for _, member := range []membership.ID{S1, S2, W} {
			s.Kill(member)
			s.Run(3 * time.Second)
			s.Start(member)
			s.saves(south, site, southOnly)
		}
	})
}

func TestTheSoleSiteDiesAndTheStaleOneReturns(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		s.Run(time.Second)
		s.Kill(N1, N2)
		s.Start(S1, S2)
		s.staysReadOnly()
		s.flagsReads(S1, S2)

		newest := S1
		if s.nodes[S2].disk.last().Compare(s.nodes[S1].disk.last()) > 0 {
			newest = S2
		}
		s.expect(s.Force(S1) == nil, "the operator's order to be taken")
		s.saves(south, site, southOnly)
		s.Start(N1, N2)
		s.recovers()
		s.primaryIs(newest)
	})
}

func TestEveryMachineLosesPower(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(all...)
		s.Start(all...)
		s.saves(south, site, wire.BothSites)
		s.recovers()
	})
}

func TestLossCausesNoFailover(t *testing.T) {
	tell(t, func(s story) {
		s.Weather = Weather{Loss: 0.05, SlowSync: 0.01}
		s.keepsMembership(time.Minute)
	})
}

func TestSwitchover(t *testing.T) {
	tell(t, func(s story) {
		s.Switchover(south)
		s.expect(s.Until(200*time.Millisecond, func() bool { member, ok := s.Primary(); return ok && member == S1 }), "S1 to take over")
		s.saves(north, time.Second, wire.BothSites)
	})
}

func TestAWitnessBackFromABackup(t *testing.T) {
	tell(t, func(s story) {
		s.Backup(W)
		s.Cut(Northgate, Southmere|Witness)
		s.saves(south, site, southOnly)
		s.RollBack(W)
		s.Heal()
		s.Cut(Southmere, Northgate|Witness)
		s.Start(W)
		s.staysReadOnly()
		s.Heal()
		s.recovers()
	})
}

func TestAnOldDiskThatIsStillListedAsInSync(t *testing.T) {
	tell(t, func(s story) {
		s.Backup(N1)
		s.Run(2 * time.Second)
		s.Kill(all...)
		s.RollBack(N1)
		s.Start(all...)
		s.saves(south, site, wire.BothSites)
		s.expect(membership.ID(s.Membership().Primary) != N1, "a server with a newer journal to lead")
		s.recovers()
	})
}

func TestAJoinerVanishesWhileItsJoinIsProposed(t *testing.T) {
	tell(t, func(s story) {
		for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 10 * time.Millisecond {
			s.Cut(Northgate, Southmere)
			s.saves(north, site, northOnly)
			s.Heal()
			s.expect(s.Until(site, func() bool { return s.nodes[N1].availability().Sites == wire.BothSites }), "a join to begin")
			s.Run(delay)
			s.Cut(Northgate, Southmere)
			s.Run(site)
			s.saves(north, time.Second, northOnly)
			s.Heal()
			s.recovers()
		}
	})
}

func TestReadLeasesEndWithTheWriteLease(t *testing.T) {
	tell(t, func(s story) {
		s.Cut(Northgate, Southmere|Witness) // N1 can still reach N2, and renew it
		s.expect(s.Until(site, func() bool { return s.Role(N1) != wire.Availability_PRIMARY }), "N1 to lose the lease")
		s.Run(membership.Lease / 16)
		s.flagsReads(N2)
	})
}

func TestARestartedVoterWaitsOutItsPromise(t *testing.T) {
	tell(t, func(s story) {
		// Two servers must run on, or nobody could be elected without N1. So their promises
		// are made to end early, and N1's lease rests on those of the two that restart.
		s.Cut(Northgate.Without(N2), membership.Set(0).With(N2).With(S1))
		s.Run(membership.Lease / 2)
		s.Pause(N1)
		s.Heal()
		for _, member := range []membership.ID{S2, W} {
			s.Kill(member)
			s.Start(member)
			// In turn, since two that restart together must wait for N1.
			votes := func() bool { return !s.nodes[member].recovering() }
			s.expect(s.Until(membership.Lease/4, votes), names[member]+" to catch up while N1's lease lasts")
		}
		s.saves(south, site, wire.BothSites) // the referee sees if N1's lease overlaps
		s.Resume(N1)
		s.recovers()
	})
}

func TestAFarBehindServerFetchesTheState(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1)
		s.Wipe(S2)
		s.saves(north, site, northOnly)
		s.Run(time.Second)
		s.Trim(N1, N2)
		s.Start(S1, S2)
		s.recovers()
	})
}

func TestASiteBackFromABackupLosesSightOfTheNewerOne(t *testing.T) {
	tell(t, func(s story) {
		s.Backup(N1, N2)
		s.Run(2 * time.Second)
		s.Kill(all...)
		s.RollBack(N1, N2)
		s.Start(all...)
		s.Run(membership.Lease / 2) // the voters recover, but have not elected anyone
		s.Cut(Southmere, Northgate|Witness)
		s.staysReadOnly()
		s.Heal()
		s.recovers()
	})
}

func TestASiteCanTakeOverFromTheMomentThatItCountsAsUp(t *testing.T) {
	tell(t, func(s story) {
		for delay := time.Duration(0); delay < membership.Beat; delay += membership.Beat / 5 {
			s.Kill(S1, S2)
			s.saves(north, site, northOnly)
			s.Run(2*time.Second + delay)
			s.Start(S2)
			s.Run(delay)
			s.Start(S1)
			s.expect(s.Until(site, func() bool { return membership.InSync(s.Membership()).Has(S2) }), "S2 to rejoin")
			s.Kill(N1, N2)
			s.saves(south, site, southOnly)
			s.Start(N1, N2)
			s.recovers()
			s.Switchover(north)
			s.Run(time.Second)
			s.recovers()
		}
	})
}

func TestASiteCountsAsUpOnlyOnceBothItsServersCanVote(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		s.Run(2 * time.Second)
		s.Mute(Northgate, membership.Set(0).With(S1)) // so S1 hears too few to vote
		s.Start(S1, S2)
		listed := func() bool { return membership.InSync(s.Membership()).Has(S2) }
		s.Until(membership.Lease/2, listed)
		if !listed() {
			s.Heal()
			s.expect(s.Until(site, listed), "S2 to rejoin")
		}
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
	})
}

func TestASiteThatCanOnlyListenKeepsWhatItCanServe(t *testing.T) {
	tell(t, func(s story) {
		s.Mute(Southmere, Northgate)
		s.Run(site)
		s.saves(north, site, northOnly)
		held := len(s.nodes[S1].disk.records)
		s.saves(north, site, northOnly)
		s.Run(time.Second)
		s.expect(len(s.nodes[S1].disk.records) == held, "no single-site records at Southmere")
	})
}

func TestAServerGivesNoFlaggedAnswersAsItStartsToCatchUp(t *testing.T) {
	tell(t, func(s story) {
		s.Cut(Northgate, Southmere)
		s.Run(site)
		held := len(s.nodes[S1].disk.records)
		s.Heal()
		s.expect(s.Until(site, func() bool { return len(s.nodes[S1].disk.records) > held }), "S1 to catch up")
		s.expect(s.Role(S1) != wire.Availability_STALE, "S1 to leave reads to the primary")
		s.recovers()
	})
}

func TestAServerThatIsStoppedIsDroppedAtOnce(t *testing.T) {
	tell(t, func(s story) {
		for member := range membership.Servers.All() {
			s.Stop(member)
			s.expect(membership.InSync(s.Membership()) == membership.Servers.Without(member), "it to have been dropped")
			s.saves(1-member.Site(), time.Second, wire.BothSites)
			s.Start(member)
			s.recovers()
		}
	})
}
