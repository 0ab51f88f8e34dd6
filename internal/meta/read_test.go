package meta

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/rules"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Stores judge grants by the primary's clock, whatever a follower's own says.
func TestAFollowerDatesGrantsByThePrimarysClock(t *testing.T) {
	dialer := testgrid.New(t).Dialer(config.Admin)
	synctest.Test(t, func(t *testing.T) {
		clocks := rules.Clocks{Wall: time.Now, Grid: gridclock.NewAsker(dialer)}
		s := &server{rules: &rules.Runner{Clocks: clocks}, driver: &driver{}, checkpointer: &checkpointer{}}
		s.driver.availability.Store(&availability{Availability: replication.Availability{Epoch: 2}})
		primary := time.Now().Add(3 * time.Hour)
		s.deliver(&wire.PeerMessage{Append: &wire.Append{Epoch: 2, GrantTime: primary.UnixNano()}})
		s.deliver(&wire.PeerMessage{Append: &wire.Append{Epoch: 1, GrantTime: 1}}) // from one that is deposed
		env := s.rules.Env(auth.Identity{}, wire.BothSites, 0)
		if got := time.Unix(0, env.Now+env.GrantSkew); !got.Equal(primary) {
			t.Errorf("grants are dated %v, when the primary's clock says %v", got, primary)
		}
	})
}
