package meta

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/admin/backup"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/salvage"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// administer answers the requests that are about this server and the membership, not about files.
func (s *server) administer(c call) (*wire.Reply, error) {
	switch op := c.Op.(type) {
	case *wire.Request_Promote:
		return &wire.Reply{}, s.promote(c.from, op.Promote)
	case *wire.Request_Switchover:
		return &wire.Reply{}, s.switchover(c.from.Peer, op.Switchover)
	case *wire.Request_ForceSingleSite:
		return &wire.Reply{}, s.forceSingleSite(op.ForceSingleSite)
	case *wire.Request_FinishUpgrade:
		return &wire.Reply{}, s.finishUpgrade(c, op.FinishUpgrade.GetForce())
	}
	return s.status(c)
}

func (s *server) switchover(peer auth.Identity, req *wire.Switchover) error {
	if int(req.GetSite()) >= len(s.grid.Sites) {
		return wire.Errorf(wire.Invalid, "there is no site %d", req.GetSite())
	}
	err := s.driver.request(func(r *replication.Replica, now time.Duration) error { return r.Switchover(now, int(req.GetSite())) })
	s.holder.Log.Info("asked to switch over", "by", peer.Holder(), "to", s.grid.Sites[req.GetSite()], "error", err)
	return err
}

func (s *server) forceSingleSite(req *wire.ForceSingleSite) error {
	only := wire.Sites(min(req.GetOnlySite(), uint32(wire.BothSites)))
	return s.driver.request(func(r *replication.Replica, now time.Duration) error { return r.ForceSingleSite(now, only) })
}

// planLasts is how long after asking for the status an operator may act on it by force.
// An order that a pause or a cut has held for longer could lose more than was accepted.
// The command waits for no person in between, only up to 1.5 s for servers that are silent.
const planLasts = 3 * time.Second

func (s *server) promote(from *caller, req *wire.Promote) error {
	if lost := s.grid.Sites[1-s.holder.ID.Site()]; req.GetLoseSite() != lost {
		return wire.Errorf(wire.Invalid, "promoting this server gives up changes at %s, which must be named", lost)
	}
	if err := s.takeRevocations(from.Peer, req.Revocations); err != nil {
		return err
	}
	err := s.driver.request(func(r *replication.Replica, now time.Duration) error {
		if told := time.Duration(from.toldStatus.Load()); told == 0 || now-told >= planLasts {
			return wire.Errorf(wire.Invalid, "the order is older than %v, so it may lose more than was shown; give it again", planLasts)
		}
		if err := r.Force(now); err != nil {
			return err
		}
		s.driver.promoter = from.Peer.Serial
		return nil
	})
	s.holder.Log.Warn("asked to promote itself by force", "by", from.Peer.Holder(), "error", err)
	return err
}

func (s *server) status(c call) (*wire.Reply, error) {
	if p := s.driver.primary.Load(); p != nil {
		p.AwaitStores()
	}
	var status *wire.Status
	s.driver.step(func(r *replication.Replica, now time.Duration) {
		status = r.Status(now)
		c.from.toldStatus.Store(int64(now))
	})
	if status == nil {
		return nil, wire.WrongServer
	}
	if restore := s.restore.Load(); restore != nil {
		status.RestoreAwaits, status.UnusedRestore = restore.awaits, restore.unusedNote
	}
	status.Traffic, status.SilentStores = s.traffic(), uint32(s.stores.silent(s.holder.Now()))
	status.Build, status.Peers = transport.Build(), s.holder.Server.Peers()
	status.OldestProtocol, status.OldPeers = s.retirement.latch.Oldest(), oldPeers(s.holder.Server.Connected())
	status.DiskFaults, status.Forwarded = s.holder.DiskFaults(), s.relay.Forwarded()
	s.stores.addDisks(s.holder.Now(), status)
	status.DamagedDatabases = *s.damagedDatabases.Load()
	var backlogErr, policyErr error
	view := s.database.View(metadb.Latest)
	stores, storesErr := catalog.Table(view)
	for _, store := range stores {
		if store.State == catalog.Removed {
			status.RemovedStores = append(status.RemovedStores, store.Name)
		} else {
			status.Stores = append(status.Stores, store.Info())
		}
	}
	status.Backlog, backlogErr = catalog.Backlog(view)
	status.LinkPolicy, policyErr = catalog.LinkPolicy(view)
	if err := errors.Join(storesErr, backlogErr, policyErr, view.Close()); err != nil {
		return nil, err
	}
	if p := s.driver.primary.Load(); p != nil {
		p.AddStatus(c.from.Ctx, c.from.Peer, status)
	}
	return &wire.Reply{Status: status}, nil
}

func (s *server) availability() *wire.Availability {
	return s.driver.describe(s.driver.availability.Load(), s.database)
}

// registerTools offers the server's side of fsck, salvage and backup.
func (s *server) registerTools() {
	wire.RegisterFsckServer(s.holder.Server, &fsck.Service{DB: s.database, Dialer: s.holder.Dialer, Admit: s.admitTool, Availability: s.availability})
	wire.RegisterSalvageServer(s.holder.Server, &salvage.Service{
		DB: s.database, Dialer: s.holder.Dialer, Admit: s.admitTool, FS: s.holder.FS, Dir: s.holder.Node.Data, Ambiguous: s.ambiguous,
	})
	wire.RegisterBackupServer(s.holder.Server, &backup.Service{DB: s.database, Admit: s.admitTool})
}

func (s *server) ambiguous(epoch uint64) (yes bool) {
	s.driver.step(func(r *replication.Replica, _ time.Duration) {
		yes = r.Ambiguous(epoch)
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

// admitToCertificate needs no lease: a short-lived certificate is admitted again at each request it makes.
func (s *server) admitToCertificate(id auth.Identity) error {
	return s.readAccounts(func(r kv.Reader) error { return namespace.Admit(r, id) })
}

// accessKey needs no lease either, for the same reason.
func (s *server) accessKey(id string) (key *wire.AccessKey, who auth.Identity, err error) {
	err = s.readAccounts(func(r kv.Reader) (err error) {
		key, who, err = namespace.Key(r, id)
		return err
	})
	return key, who, err
}

func (s *server) readAccounts(read func(kv.Reader) error) error {
	if s.driver.availability.Load().Role == wire.Availability_NONE {
		return wire.Errorf(wire.Unreachable, "%s is catching up", s.holder.Node.Name)
	}
	view := s.database.View(metadb.Latest)
	refusal := read(view)
	if err := view.Close(); err != nil {
		return err
	}
	return refusal
}
