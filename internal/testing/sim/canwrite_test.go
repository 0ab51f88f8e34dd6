package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestQ6RemovedStoresThatAreOffStopNoFailover(t *testing.T) {
	tell(t, func(s story) {
		spares := []int{6, 7, 10, 11}
		s.StartStores(spares...)
		s.ListStores(true, spares...)
		s.keepersAre(storeCount + len(spares))
		s.KillStores(allStores...)
		s.ListStores(false, allStores...)
		s.Kill(N1)
		s.Run(membership.Lease)
		s.expect(s.writesWithin(site), "a primary")
		s.keepersAre(len(spares))
	})
}

func TestQ5RemovedStoresThatAreOffKeepNoSiteOut(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		s.StartStores(northSpares[:2]...)
		s.ListStores(true, northSpares[:2]...)
		s.keepersAre(storeCount + 2)
		s.KillStores(northStores...)
		s.ListStores(false, northStores...)
		s.Start(S1, S2)
		s.expect(s.Until(3*site, func() bool { return membership.InSync(s.Membership()) == membership.Servers }), "Southmere's return")
	})
}

func TestQ6ASwitchoverThatCouldNotBeRecordedIsRefused(t *testing.T) {
	tell(t, func(s story) {
		s.KillStores(0, 1, 3, 4)
		s.Run(site)
		s.statusSays("A failover needs half of one site's stores")
		s.Switchover(south)
		s.saves(north, site, wire.BothSites)
	})
}

func TestE1APrimaryThatCannotRecordADropTakesNoChanges(t *testing.T) {
	tell(t, func(s story) {
		s.KillStores(0, 1)
		s.Kill(S1, S2)
		s.Run(2 * membership.Lease)
		s.expect(!s.writesWithin(site), "no primary that takes changes")
	})
}

func TestY32ASoleSiteWithOneStoreRefusesSaves(t *testing.T) {
	tell(t, func(s story) {
		savesAre := func(want wire.Availability_Saves) {
			s.expect(s.Until(2*site, func() bool { return s.nodes[N1].availability().Saves == want }), "saves to be "+want.String())
		}
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		s.KillStores(0, 1)
		savesAre(wire.Availability_HELD)
		savesAre(wire.Availability_REFUSED)
		s.StartStores(0)
		savesAre(wire.Availability_TAKEN)
		s.saves(north, site, northOnly)
	})
}

func TestX3471SavesAreHeldWhileTheStoresOfAWholeGridRestart(t *testing.T) {
	tell(t, func(s story) {
		s.KillStores(append([]int{0, 1}, southStores...)...)
		s.Run(12 * time.Second)
		s.expect(s.nodes[N1].availability().Saves == wire.Availability_HELD, "saves to be held")
		s.Run(10 * time.Second)
		s.expect(s.nodes[N1].availability().Saves == wire.Availability_REFUSED, "saves to be refused")
	})
}

func TestE3ASiteWithNoStoresThatCannotBeDroppedMakesSavesRefused(t *testing.T) {
	tell(t, func(s story) {
		s.KillStores(southStores...)
		s.Run(2 * site)
		s.expect(s.nodes[N1].availability().Saves == wire.Availability_TAKEN, "saves to wait for the drop")
		s.Kill(N2)
		s.Run(2 * site)
		s.expect(s.nodes[N1].availability().Saves == wire.Availability_REFUSED, "saves to be refused")
	})
}

// A change of keepers, as in a new grid's first second, is a proposal that the primary may be in the middle of.
func TestZ13ASwitchoverDuringAProposalMovesTheLease(t *testing.T) {
	tell(t, func(s story) {
		s.SlowDisks(30*time.Millisecond, all...)
		for i := range 40 {
			to := 1 - i%2
			s.ListStores(i%2 == 1, 0)
			s.Run(time.Duration(i) * 11 * time.Millisecond)
			s.Switchover(to)
			moved := func() bool { return s.nodes[2*to].availability().Writable || s.nodes[2*to+1].availability().Writable }
			s.expect(s.Until(membership.Lease, moved), "the other site to take changes")
			s.Run(site)
		}
	})
}
