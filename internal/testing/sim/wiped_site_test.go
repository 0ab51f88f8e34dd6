package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// Southmere's disks are all lost. The voters that restart cannot be told from old disks that have missed Southmere's last epoch.
func TestX1770AWipedSiteCannotVouchForRestartedVoters(t *testing.T) {
	for name, restarted := range map[string][]membership.ID{"the other site": {N1, N2}, "the witness": {W}} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.Kill(restarted...)
				s.Wipe(S1, S2)
				s.WipeStores(southStores...)
				s.StartStores(southStores...)
				s.Start(all...)
				s.staysReadOnly()
				s.flagsReads(N1, N2)
				s.statusSays("store4, store5 and store6")
				s.expect(s.Force(N1) == nil, "the operator's order to be taken")
				s.expect(s.writesWithin(site), "a primary")
			})
		})
	}
}

// Southmere has two stores. Only one records that Northgate may return, and then loses its disk.
func TestKJ6AnEmptyStoreDoesNotVouchForASoleSitesOldDisks(t *testing.T) {
	tell(t, func(s story) {
		s.ListStores(false, 5)
		s.keepersAre(storeCount - 1)
		s.KillStores(5)
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		s.Run(time.Second)
		s.Backup(S1, S2, W)
		s.KillStores(4)
		s.Start(N1, N2)
		s.recovers()
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)

		s.RollBack(S1, S2, W)
		s.WipeStores(3)
		s.Cut(Northgate, Southmere|Witness)
		s.StartStores(3, 4)
		s.Start(S1, S2, W)
		s.Run(2 * site)
		s.expect(s.nodes[S1].recovering() && s.nodes[S2].recovering() && s.nodes[W].recovering(), "none of the three to vote")
		s.statusSays("store4")
		s.Heal()
		s.recovers()
	})
}

// A witness that has run throughout could vouch for the others, if it were told of every membership.
func TestX3554AWitnessThatNeverStoppedStandsInForAWipedSite(t *testing.T) {
	knownbug.Open(t, "X3554")
	tell(t, func(s story) {
		s.Kill(N1, N2)
		s.Wipe(S1, S2)
		s.WipeStores(southStores...)
		s.StartStores(southStores...)
		s.Start(all...)
		s.expect(s.writesWithin(time.Minute), "a primary")
	})
}

// This is why they wait: Southmere did go on alone, and no disk that is left knows of it.
func TestX1770AStaleSiteDoesNotTakeOverFromAWipedOne(t *testing.T) {
	tell(t, func(s story) {
		s.deafStores = true
		s.Backup(W)
		s.KillStores(northStores...)
		s.Cut(Northgate, Southmere|Witness)
		s.saves(south, site, southOnly)
		s.RollBack(W)
		s.Wipe(S1, S2)
		s.WipeStores(southStores...)
		s.Heal()
		s.StartStores(allStores...)
		s.Start(all...)
		s.staysReadOnly()
		s.statusSays("store4, store5 and store6")
	})
}

func TestX3792ASiteOfTwoStoresRestartsWithoutOneThatHasJustDied(t *testing.T) {
	knownbug.Open(t, "X3792")
	tell(t, func(s story) {
		s.ListStores(false, 2)
		s.keepersAre(storeCount - 1)
		s.KillStores(0)
		s.Kill(all...)
		s.powerCutAtTheStores()
		s.Start(all...)
		s.expect(s.writesWithin(time.Minute), "a primary")
	})
}
