package meta

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/admin/backup"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// askOfPastEvery is short, since the stores may be starting at the same time.
	askOfPastEvery = 250 * time.Millisecond
	// milestonesWait bounds the wait for stores that hang, and the pause before they are asked again.
	milestonesWait = 2 * time.Second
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
			if !wait.Sleep(ctx, askOfPastEvery) {
				return
			}
			s.driver.step(func(r *replication.Replica, _ time.Duration) { epoch = r.Membership().Epoch })
		}
	})
	return func() membership.Past { return membership.Past(past.Load()) }
}

// askOfMilestones returns membership.Config's Milestones. What a store has said stands though it falls silent.
func (s *server) askOfMilestones() func() ([]*wire.Milestone, bool) {
	var seen atomic.Pointer[[]*wire.Milestone]
	wanted := wait.NewNotifier()
	s.tasks.start(func(ctx context.Context) {
		byStore := map[int]*wire.Milestone{}
		for more := true; more; more = wait.Sleep(ctx, milestonesWait) {
			select {
			case <-wanted:
			case <-ctx.Done():
				return
			}
			asking, cancel := context.WithTimeout(ctx, milestonesWait)
			for i, reply := range backup.AskStores(asking, s.holder.Dialer) {
				if reply != nil {
					byStore[i] = reply.Milestone
				}
			}
			if cancel(); ctx.Err() == nil {
				seen.Store(new(slices.Collect(maps.Values(byStore))))
			}
		}
	})
	return func() ([]*wire.Milestone, bool) {
		wanted.Notify()
		if last := seen.Load(); last != nil {
			return *last, true
		}
		return nil, false
	}
}
