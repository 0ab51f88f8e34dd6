package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// Only Southmere's disks go back in time, to before saves that both sites confirmed. The witness's
// is sound, and its membership says at which record the sites parted.
func TestM3ASoleSiteOnOldDisksIsNotElectedBecauseTheWitnessRestarted(t *testing.T) {
	knownbug.Open(t, "M3")
	for name, restarts := range map[string]bool{"the witness restarts": true, "control, it runs on": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.Backup(S1, S2)
				s.Run(2 * time.Second)
				s.saves(north, site, wire.BothSites)
				s.Kill(N1, N2)
				s.saves(south, site, southOnly)
				s.RollBack(S1, S2)
				if restarts {
					s.Kill(W)
				}
				s.Start(S1, S2, W)
				s.staysReadOnly()
				s.flagsReads(S1, S2)
			})
		})
	}
}

// Every machine loses power, and Northgate comes back on backups. The one server that has the
// commits is slow to start. Its neighbour is out of sync, and only lends its vote.
func TestM3ASiteOnOldDisksWaitsForTheOtherSitesServerInSync(t *testing.T) {
	knownbug.Open(t, "M3")
	tell(t, func(s story) {
		s.Kill(S2)
		s.saves(north, server, wire.BothSites)
		s.Backup(N1, N2)
		s.Run(2 * time.Second)
		s.Kill(all...)
		s.RollBack(N1, N2)
		s.Start(N1, N2, S2, W)
		s.staysReadOnly()
		s.Start(S1)
		s.recovers()
	})
}
