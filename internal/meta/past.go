package meta

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/admin/backup"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// askOfPastEvery is short, since the stores may be starting at the same time.
const askOfPastEvery = 250 * time.Millisecond

// askOfPast has a server whose disk is empty ask the stores whether the grid is new, until it
// learns of an epoch. The result returns their latest word.
func (s *server) askOfPast(saved *wire.MembershipLog) func() membership.Past {
	if saved.GetBase().GetMembership().GetEpoch() != 0 {
		return func() membership.Past { return membership.SomePast }
	}
	var past atomic.Int32
	s.tasks.start(func(ctx context.Context) {
		for epoch := uint64(0); epoch == 0; {
			if backup.StoresWereUsed(ctx, s.holder.Dialer) {
				past.Store(int32(membership.SomePast))
				return
			}
			if ctx.Err() != nil {
				return
			}
			past.Store(int32(membership.NoPast))
			if !wait.Sleep(ctx, askOfPastEvery) {
				return
			}
			s.driver.step(func(r *replication.Replica, _ time.Duration) { epoch = r.Membership().Epoch })
		}
	})
	return func() membership.Past { return membership.Past(past.Load()) }
}
