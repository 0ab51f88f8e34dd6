package meta

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/admin/backup"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/salvage"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// registerTools offers the server's side of fsck, salvage and backup.
func (s *server) registerTools() {
	standing := func() *wire.Standing { return s.describe(s.standing.Load()) }
	wire.RegisterFsckServer(s.holder.Server, &fsck.Service{DB: s.database, Dialer: s.holder.Dialer, Admit: s.admitTool, Standing: standing})
	wire.RegisterSalvageServer(s.holder.Server, &salvage.Service{
		DB: s.database, Dialer: s.holder.Dialer, Admit: s.admitTool, FS: s.holder.FS, Dir: s.holder.Node.Data, Ambiguous: s.ambiguous,
	})
	wire.RegisterBackupServer(s.holder.Server, &backup.Service{DB: s.database, Admit: s.admitTool})
}

func (s *server) ambiguous(epoch uint64) (yes bool) {
	s.step(func(r *replication.Replica, _ time.Duration) {
		yes = replication.Ambiguous(r.Membership(), s.holder.ID.Site(), epoch)
	})
	return yes
}

// admitTool lets an administrator read everything, on a server that has it all.
func (s *server) admitTool(ctx context.Context) error {
	peer := transport.Peer(ctx)
	view := s.database.View(metadb.Latest)
	defer view.Close()
	err := namespace.Admit(view, peer)
	switch {
	case peer.Role != auth.RoleAdmin:
		err = wire.Errorf(wire.Unauthorized, "only an administrator may read the whole namespace")
	case !s.database.Whole() || view.Seq() == 0:
		err = wire.Errorf(wire.WrongServer, "%s has no whole namespace yet", s.holder.Node.Name)
	}
	method, _ := grpc.Method(ctx)
	if wire.KindOf(err) == wire.Unauthorized {
		audit.Refusal(peer.Holder(), func() string { return method }, err)
	} else {
		audit.Act(peer.Holder(), method, err)
	}
	return err
}
