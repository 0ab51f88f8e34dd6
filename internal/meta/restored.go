package meta

import (
	"cmp"
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/admin/backup"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// settleRestore listens to the other voters until it is clear whether a restored backup is needed. If so, the server starts again on it.
func (s *server) settleRestore(ctx context.Context, pending *backup.Pending) {
	defer s.restoreAwaits.Store(nil)
	for wait.Sleep(ctx, membership.Tick) {
		rivals, awaited := membership.Set(0), membership.Servers
		s.driver.step(func(r *replication.Replica, now time.Duration) {
			rivals, awaited = pending.Judge(s.holder.ID, func(member membership.ID) *wire.Gossip { return r.Hears(now, member) })
		})
		switch {
		case rivals != 0:
			s.holder.Log.Error("the restored backup is not used, since the grid's metadata is not lost; this server joins with an empty disk", "held_by", s.nameAll(rivals))
			if err := backup.Abandon(s.holder); err != nil {
				s.tasks.fail(err)
			}
			return
		case awaited == 0:
			s.holder.Log.Warn("no other server has the grid's metadata, so this one starts again from the restored backup")
			s.tasks.fail(cmp.Or(backup.Accept(s.holder), voter.ErrAgain))
			return
		}
		s.restoreAwaits.Store(new(s.nameAll(awaited)))
	}
}

func (s *server) nameAll(voters membership.Set) (names []string) {
	for member := range voters.All() {
		names = append(names, s.holder.Names()[member])
	}
	return names
}
