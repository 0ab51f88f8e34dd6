package meta

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/admin/backup"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// askOfPast has a server whose disk is empty ask the stores whether the grid is new, until it
// learns of an epoch. Any that is silent may be the one with a past. The result returns their latest word.
func (s *server) askOfPast(saved *wire.MembershipLog) func() membership.Past {
	if saved.GetBase().GetMembership().GetEpoch() != 0 {
		return func() membership.Past { return membership.SomePast }
	}
	var past atomic.Int32
	s.tasks.start(func(ctx context.Context) {
		unused := map[int]bool{}
		for epoch := uint64(0); epoch == 0; {
			replies := backup.AskStores(ctx, s.holder.Dialer)
			if slices.ContainsFunc(replies, backup.ShowsUse) {
				past.Store(int32(membership.SomePast))
				return
			}
			for i, reply := range replies {
				if reply != nil {
					unused[i] = true
				}
			}
			if len(unused) == len(replies) {
				past.Store(int32(membership.NoPast))
			}
			if !wait.Sleep(ctx, membership.CallStoresEvery) {
				return
			}
			s.driver.step(func(r *replication.Replica, _ time.Duration) { epoch = r.Membership().Epoch })
		}
	})
	return func() membership.Past { return membership.Past(past.Load()) }
}
