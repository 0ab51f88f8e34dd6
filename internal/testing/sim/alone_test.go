package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Chaos spares a site that a proposed membership would leave alone, since the grid may then need an
// operator. It must still give no wrong answer, and the operator's order must lose no commit.
func TestASiteLosesItsDisksAsItIsAboutToBeLeftAlone(t *testing.T) {
	for name, lose := range map[string]func(*World, ...membership.ID){"empty": (*World).Wipe, "old": (*World).RollBack} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.Backup(S1, S2)
				s.saves(north, server, wire.BothSites)
				s.ForceSingleSite(southOnly)
				s.expect(s.Until(2*site, func() bool { return (&chaos{World: s.World}).mayBeLeftAlone(Southmere) }), "the proposal")
				s.Until(s.between(0, 10*time.Millisecond), func() bool { return membership.InSync(s.Membership()) != membership.Servers })
				var committed int
				for _, n := range s.nodes[:W] {
					committed = max(committed, int(n.disk.committed))
				}
				kept := s.journals()[N1][:committed]

				lose(s.World, S1, S2)
				s.Start(S1, S2)
				s.Run(4 * site)
				if _, writable := s.Primary(); !writable {
					s.expect(s.Force(N1) == nil, "the operator's order to be taken")
				}
				s.expect(s.Until(4*site, func() bool { _, writable := s.Primary(); return writable }), "a primary")
				primary, _ := s.Primary()
				s.expect(startsWith(s.journals()[primary], kept), "every commit to be kept")
			})
		})
	}
}
