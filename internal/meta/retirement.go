package meta

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// retirement keeps a server's two forms of the gate in step: its latch, and its keys. See package gate.
type retirement struct {
	latch    *gate.Latch
	database *metadb.DB
	driver   *driver

	committed  atomic.Bool  // the keys say that the old protocol is retired
	readsSince atomic.Int64 // namespace.ReadsNotedSince, by the time that committed is set
}

// reconcile makes the latch and a primary's keys agree, if either knows of the retirement.
func reconcile(latch *gate.Latch, tx kv.Txn) error {
	if !gate.Retired(tx) && !latch.Retired() {
		return nil
	}
	recordRetirement(tx)
	return latch.Retire()
}

func recordRetirement(tx kv.Txn) {
	gate.Record(tx)
	namespace.BeginNotingReads(tx, time.Now().UnixNano())
}

// load sets the latch from the keys, which know better if they have been restored from a backup.
func (r *retirement) load() error {
	view := r.database.View(metadb.Latest)
	retired := gate.Retired(view)
	if err := view.Close(); err != nil || !retired {
		return err
	}
	return r.latch.Retire()
}

// hear takes a store's word. After a restore from an older backup, only the stores may remember.
func (r *retirement) hear(from auth.Identity, oldest uint32) {
	if from.Role == auth.RoleStore {
		_ = r.latch.Learn(oldest) // the store's next heartbeat says it again
	}
}

// oldestForClients is the latch's Oldest, but waits for the keys. So a client that
// acts on it finds that the rules do too.
func (r *retirement) oldestForClients() uint32 {
	if !r.committed.Load() && r.latch.Retired() {
		view := r.database.View(metadb.Committed)
		if retired, since := gate.Retired(view), namespace.ReadsNotedSince(view); view.Close() == nil && retired {
			r.readsSince.Store(since)
			r.committed.Store(true)
		}
	}
	if r.committed.Load() {
		return wire.NewestProtocol
	}
	return wire.OldestProtocol
}

// run records the retirement, if this server is primary when its latch is set.
func (r *retirement) run(ctx context.Context) {
	for r.oldestForClients() == wire.OldestProtocol && wait.Sleep(ctx, membership.Beat) {
		if r.latch.Retired() {
			_ = r.record(ctx) // it is tried again, here or by the next primary
		}
	}
}

func (r *retirement) record(ctx context.Context) error {
	p := r.driver.primary.Load()
	if p == nil {
		return wire.WrongServer
	}
	err := p.Update(ctx, func(tx kv.Txn, _ catalog.Env) error {
		recordRetirement(tx)
		return nil
	})
	if errors.Is(err, wire.Deposed) {
		return wire.WrongServer
	}
	return err
}

// finishUpgrade retires the old protocol on an operator's word.
func (s *server) finishUpgrade(c call, force bool) error {
	if !s.driver.Availability().Writable {
		return wire.WrongServer
	}
	if !s.retirement.latch.Retired() {
		nodes, err := s.otherNodes()
		if err != nil {
			return err
		}
		if err := checkUpgraded(nodes, s.holder.Server.Connected(), force); err != nil {
			return err
		}
		if !force {
			if err := s.checkSessions(c.from.Ctx); err != nil {
				return err
			}
		}
		if err := s.retirement.latch.Retire(); err != nil {
			return err
		}
		s.holder.Log.Info("retired a protocol", "protocol", wire.OldestProtocol, "by", c.from.Peer.Holder(), "forced", force)
	}
	return s.retirement.record(c.from.Ctx)
}

// checkSessions refuses a retirement for the sake of clients that are cut off, and so have no connection to be judged by.
func (s *server) checkSessions(ctx context.Context) error {
	p := s.driver.primary.Load()
	if p == nil {
		return wire.WrongServer
	}
	switch count, err := p.OldSessions(ctx); {
	case err != nil:
		return wire.WrongServer
	case count > 0:
		return wire.Errorf(wire.NotPermitted, "%s cannot be reached, and may still speak protocol %d; "+
			"try again once they are back or their sessions have ended, which takes up to %v, or give --force, which cuts them off with whatever they have not saved",
			human.Count(count, "client"), wire.OldestProtocol, max(s.grid.Tuning.SessionAutoclose, s.grid.Tuning.SessionTimeout))
	}
	return nil
}

// otherNodes returns the names of the other voters, and of the stores that have not been given up.
func (s *server) otherNodes() ([]string, error) {
	voters := s.holder.Names()
	nodes := slices.DeleteFunc(voters[:], func(name string) bool { return name == s.holder.Node.Name })
	view := s.database.View(metadb.Latest)
	stores, err := catalog.Stores(view)
	for _, store := range stores {
		if store.State != wire.StoreInfo_GONE {
			nodes = append(nodes, store.Name)
		}
	}
	return nodes, errors.Join(err, view.Close())
}

// checkUpgraded refuses a retirement that would cut off a running node. Unless it is forced, it also
// refuses one that would cut off a client, or shut out a node whose build the primary cannot see.
func checkUpgraded(nodes []string, connected []transport.Connected, force bool) error {
	var oldNodes []string
	unseen := slices.Clone(nodes)
	for _, peer := range connected {
		if peer.Role.Server() {
			unseen = slices.DeleteFunc(unseen, func(name string) bool { return name == peer.Name })
			if peer.OldProtocol {
				oldNodes = append(oldNodes, peer.Name)
			}
		}
	}
	switch oldClients := oldPeers(connected); {
	case len(oldNodes) > 0:
		return wire.Errorf(wire.NotPermitted, "upgrade these nodes first, which still speak protocol %d: %s", wire.OldestProtocol, human.List(oldNodes))
	case force:
	case len(unseen) > 0:
		return wire.Errorf(wire.NotPermitted, "these nodes are down or out of reach, and may not have been upgraded: %s; "+
			"start them, or give --force, after which they are refused until they are upgraded", human.List(unseen))
	case len(oldClients) > 0:
		return wire.Errorf(wire.NotPermitted, "mounts, gateways or programs with these credentials still speak protocol %d: %s; "+
			"upgrade them, or give --force, which cuts them off with whatever they have not saved", wire.OldestProtocol, human.List(oldClients))
	}
	return nil
}

// maxOldPeers bounds a list that is for a person to read.
const maxOldPeers = 32

func oldPeers(connected []transport.Connected) (holders []string) {
	for _, peer := range connected {
		if peer.OldProtocol && len(holders) < maxOldPeers {
			holders = append(holders, string(peer.Role)+"/"+peer.Name)
		}
	}
	return holders
}
