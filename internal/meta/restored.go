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

// attendToRestore settles a pending restore, if there is one. The status tells of one that was not used until the operator deletes its note.
func (s *server) attendToRestore(ctx context.Context, pending *backup.Pending) {
	if pending != nil {
		s.settleRestore(ctx, pending)
	}
	for {
		note := backup.OverruledNote(s.holder, DatabaseDir)
		if s.restore.Store(&restoreState{unusedNote: note}); note == "" || !wait.Sleep(ctx, membership.Beat) {
			return
		}
	}
}

// restoreState is for the status, which must not wait for a disk.
type restoreState struct {
	awaits     []string // the voters that must answer before the backup is used
	unusedNote string
}

// settleRestore listens to the other voters until it is clear whether a restored backup is needed. If so, the server starts again on it.
func (s *server) settleRestore(ctx context.Context, pending *backup.Pending) {
	for wait.Sleep(ctx, membership.Tick) {
		rivals, awaited := membership.Set(0), membership.Servers
		s.driver.step(func(r *replication.Replica, now time.Duration) {
			rivals, awaited = pending.Judge(now, s.holder.ID, func(member membership.ID) *wire.Gossip { return r.Hears(now, member) })
		})
		switch {
		case rivals != 0:
			s.holder.Log.Error("the restored backup is not used, since the grid's metadata is not lost; this server joins with an empty disk", "held_by", s.nameAll(rivals))
			if err := backup.Overrule(s.holder, DatabaseDir); err != nil {
				s.tasks.fail(err)
			}
			return
		case awaited == 0:
			s.holder.Log.Warn("no other server has the grid's metadata, so this one starts again from the restored backup")
			s.tasks.fail(cmp.Or(backup.Accept(s.holder), voter.ErrAgain))
			return
		}
		s.restore.Store(&restoreState{awaits: s.nameAll(awaited)})
	}
}

func (s *server) nameAll(voters membership.Set) (names []string) {
	for member := range voters.All() {
		names = append(names, s.holder.Names()[member])
	}
	return names
}
