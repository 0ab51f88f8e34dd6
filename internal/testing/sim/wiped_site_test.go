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
