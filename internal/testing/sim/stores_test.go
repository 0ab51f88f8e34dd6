package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAStoreDiesFillsRotsOrLosesItsDisk(t *testing.T) {
	tell(t, func(s story) {
		s.BackupStores(allStores...)
		fill := func(indexes ...int) { s.FillStores(true, indexes...) }
		for i, fault := range []func(...int){s.KillStores, fill, s.RotStores, s.WipeStores, s.RollBackStores} {
			fault(i)
			s.saves(south, server, wire.BothSites)
			s.Run(goneAfter + time.Second)
			s.StartStores(i)
			s.FillStores(false, i)
			s.expect(s.Until(time.Minute, s.referee.redundant), "the copies to be replaced")
		}
		s.Quiesce()
		s.expect(!slices.ContainsFunc(s.stores[4].copies, func(c storedCopy) bool {
			sound, _ := catalog.HasSoundCopy(s.referee.state, c.BlobName, &wire.Copy{Store: 5, Serial: c.serial})
			return !sound
		}), "the backup's dead copies to be deleted again")
	})
}

func TestABackupThatLacksOnlyDeletionsIsSweptAgain(t *testing.T) {
	tell(t, func(s story) {
		s.Run(3 * time.Second)
		s.FillStores(true, 0) // it takes no more copies, so its last serial stays
		s.Run(time.Second)
		s.BackupStores(0)
		before := len(s.stores[0].copies)
		s.Run(10 * time.Second)
		s.Quiesce()
		s.expect(len(s.stores[0].copies) < before, "some deletions")
		s.RollBackStores(0)
		s.StartStores(0)
		s.Quiesce()
	})
}

func TestASiteIsDestroyedAndRebuilt(t *testing.T) {
	tell(t, func(s story) {
		s.Run(3 * time.Second)
		s.Wipe(N1, N2)
		s.WipeStores(0, 1, 2)
		s.saves(south, site, southOnly)
		s.Audit()
		s.Start(N1, N2)
		s.StartStores(0, 1, 2)
		s.recovers()
		s.Quiesce()
	})
}

func TestAFullSiteNeverMakesASaveSingleSite(t *testing.T) {
	tell(t, func(s story) {
		s.FillStores(true, 3, 4, 5)
		s.Run(time.Second)
		replacer := s.clients[1]
		before := replacer.saved
		s.keepsMembership(5 * time.Second)
		s.expect(replacer.saved == before, "no save through the stores")
		s.FillStores(false, 3, 4, 5)
		s.expect(s.Until(site, func() bool { return replacer.saved > before }), "saves to resume")
		s.Quiesce()
	})
}

func TestAnOperatorLeavesOutASiteThatHasNoStores(t *testing.T) {
	tell(t, func(s story) {
		replacer := s.clients[1]
		replaces := func() bool {
			before := replacer.saved
			return s.Until(2*site, func() bool { return replacer.saved > before+1 })
		}
		s.KillStores(0, 1, 2)
		s.keepsMembership(20 * time.Second)
		s.expect(!replaces(), "no save through the stores")
		s.ForceSingleSite(southOnly)
		s.expect(replaces(), "saves at Southmere alone")

		s.StartStores(0, 1, 2)
		s.Kill(S1)
		s.Start(S1)
		s.Run(2 * site)
		s.saves(north, server, southOnly)

		s.Kill(S2) // rather two sites than none
		s.Run(site)
		s.saves(north, site, wire.BothSites)
		s.Start(S2)
		s.Run(2 * site)
		s.saves(north, server, southOnly)

		s.ForceSingleSite(0)
		s.recovers()
		s.Quiesce()
	})
}

func TestNotEvenAnOperatorGoesSingleSiteWithoutTheWitness(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(W)
		s.ForceSingleSite(northOnly) // before it is missed
		s.Run(site)
		s.saves(south, server, wire.BothSites)
	})
}
