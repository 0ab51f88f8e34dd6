package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
)

func TestAPrimaryDoesNotBlameItsOwnFreezeOnTheFarSite(t *testing.T) {
	tell(t, func(s story) {
		// The far site's last word is a little older than the grants of the lease.
		s.Mute(only(S1).With(S2), only(N1))
		s.Run(3 * membership.Beat)
		s.Pause(N1)
		s.Heal()
		s.Run(membership.Lease - 5*membership.Beat/2)
		s.Resume(N1)
		singleSite := func() bool { return membership.InSync(s.Membership()).Sites().Count() < 2 }
		s.expect(!s.Until(time.Second, singleSite), "both sites to stay in sync")
		s.recovers()
	})
}
