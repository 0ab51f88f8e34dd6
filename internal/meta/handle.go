package meta

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// fewHolds is how many held files a KeepAlive can list and still be quick.
const fewHolds = 64

// startHandling gives a request a goroutine, unless it is a quick KeepAlive. Those
// come by the thousand, and growing a new stack costs more than the answer.
func (s *server) startHandling(c call) {
	if keep := c.GetKeepAlive(); keep != nil && len(keep.Holds) <= fewHolds {
		s.handle(c)
		return
	}
	s.tasks.Go(func() {
		// The rate of holds bounds a KeepAlive, which must not wait for its person's other work.
		// An AskHolder only waits, and must not keep that work waiting; its stream's budget bounds it.
		if c.GetKeepAlive() == nil && c.GetAskHolder() == nil {
			if s.limits.turns.Acquire(c.from.ctx, c.person(), 1) != nil {
				c.refuse(wire.WrongServer)
				return
			}
			defer s.limits.turns.Release(c.person(), 1)
		}
		s.handle(c)
	})
}

// handle answers a request that is neither a read nor a change.
func (s *server) handle(c call) {
	var err error
	reply := s.contain(c.from.peer, func() (reply *wire.Reply) {
		reply, err = s.carryOut(c)
		return reply
	})
	if err != nil {
		c.refuse(err)
		return
	}
	c.answer(reply)
}

func (s *server) carryOut(c call) (*wire.Reply, error) {
	if err := s.admit(c); err != nil {
		return nil, err
	}
	switch op := c.Op.(type) {
	case *wire.Request_GetStatus:
		return s.status(c)
	case *wire.Request_Promote:
		return &wire.Reply{}, s.promote(c.from, op.Promote)
	case *wire.Request_Switchover:
		return &wire.Reply{}, s.switchover(c.from.peer, op.Switchover)
	case *wire.Request_AskHolder:
		if session := op.AskHolder.GetSession(); s.mayHoldLocks(session) {
			s.lockHolders.ask(c.from.ctx, session)
		}
		return &wire.Reply{}, nil
	case *wire.Request_AnswerHolder:
		s.lockHolders.answered(c.from, op.AnswerHolder.GetQuestion())
		return &wire.Reply{}, nil
	case *wire.Request_ForceSingleSite:
		return &wire.Reply{}, s.forceSingleSite(op.ForceSingleSite)
	}
	o := s.office.Load()
	if o == nil {
		return nil, wire.WrongServer
	}
	if c.GetUpkeep() != nil {
		return o.upkeep(c)
	}
	return o.keepAlive(c)
}

func (s *server) admit(c call) error {
	peer := c.from.peer
	if (c.GetPromote() != nil || c.GetSwitchover() != nil || c.GetForceSingleSite() != nil) && peer.Role != auth.RoleAdmin {
		return wire.Errorf(wire.Unauthorized, "only an administrator may move the lease or change the mode")
	}
	if c.GetKeepAlive() != nil {
		return nil // the rules check it
	}
	view := s.database.View(metadb.Latest)
	defer view.Close()
	return namespace.Admit(view, peer)
}

// mayHoldLocks is false only if no server could still show a lock of the session's. It looks
// at the latest state first, since a release reaches that before it is committed.
func (s *server) mayHoldLocks(session uint64) bool {
	return slices.ContainsFunc([]metadb.Horizon{metadb.Latest, metadb.Committed}, func(horizon metadb.Horizon) bool {
		view := s.database.View(horizon)
		held := namespace.HasLocks(view, session)
		return view.Close() != nil || held
	})
}

func (o *office) keepAlive(c call) (reply *wire.Reply, err error) {
	env, holds := o.env(c.from.peer, o.Sites()), c.GetKeepAlive().GetHolds()
	tooMany := len(holds) > fewHolds && !o.limits.holds.Allow(c.from.who, len(holds))
	err = o.View(c.from.ctx, func(r kv.Reader) error {
		if reply = namespace.KeepAlive(r, env, c.Request); reply.Failure == nil && !tooMany {
			namespace.CheckHolds(r, env, c.Session, holds)
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, wire.WrongServer
	case reply.Failure != nil:
		return reply, nil
	}
	c.from.session.Store(c.Session)
	if tooMany {
		// It is a sign of life all the same, and the last list stands.
		o.Excuse(c.Session)()
		return nil, wire.Errorf(wire.OverLimit, "the clients of %v have too many files open", c.from.who)
	}
	return reply, o.Keep(c.Session, holds)
}

func (o *office) upkeep(c call) (*wire.Reply, error) {
	ctx, cancel := o.during(c.from.ctx)
	defer cancel()
	o.noteHeartbeat(c.from.peer, c.GetUpkeep().GetHeartbeat())
	answer, err := o.repairer.Handle(ctx, c.from.peer, c.GetUpkeep())
	if !o.leased() || errors.Is(err, wire.Deposed) {
		return nil, wire.WrongServer
	}
	if op := c.GetUpkeep(); err == nil && !answer.GetRegister() && (op.GetHeartbeat() != nil || op.GetRegister() != nil) {
		o.storeStreams.Store(c.from.peer.Name, c.from.ctx)
	}
	if answer != nil {
		steady := o.steadyTime()
		answer.Clock, answer.Now = steady.Clock, steady.Now
		answer.Revoked = o.revokedAmong(c.GetUpkeep().GetHeartbeat().GetVisitors())
	}
	return &wire.Reply{Upkeep: answer}, err
}

// revokedAmong tells a store whose grants it is to stop honouring.
func (s *server) revokedAmong(visitors []*wire.Visitor) []*wire.Visitor {
	if len(visitors) == 0 {
		return nil
	}
	view := s.database.View(metadb.Committed)
	revoked := slices.DeleteFunc(visitors, func(v *wire.Visitor) bool {
		id := auth.Identity{Role: auth.Role(v.Role), Name: v.Name, Serial: v.Serial, TokenIssued: v.TokenIssued}
		return !errors.Is(namespace.Admit(view, id), wire.Unauthorized)
	})
	if view.Close() != nil {
		return nil
	}
	return revoked
}

func (s *server) switchover(peer auth.Identity, req *wire.Switchover) error {
	if int(req.GetSite()) >= len(s.grid.Sites) {
		return wire.Errorf(wire.Invalid, "there is no site %d", req.GetSite())
	}
	err := s.request(func(r *replication.Replica, now time.Duration) error { return r.Switchover(now, int(req.GetSite())) })
	s.log.Info("asked to switch over", "by", peer.Holder(), "to", s.grid.Sites[req.GetSite()], "error", err)
	return err
}

func (s *server) forceSingleSite(req *wire.ForceSingleSite) error {
	only := wire.Sites(min(req.GetOnlySite(), uint32(wire.BothSites)))
	return s.request(func(r *replication.Replica, now time.Duration) error { return r.ForceSingleSite(now, only) })
}

// planLasts is how long after asking for the status an operator may act on it by force.
// An order that a pause or a cut has held for longer could lose more than was accepted.
// The command waits for no person in between, only up to 1.5 s for servers that are silent.
const planLasts = 3 * time.Second

func (s *server) promote(from *caller, req *wire.Promote) error {
	if lost := s.grid.Sites[1-s.holder.ID.Site()]; req.GetLoseSite() != lost {
		return wire.Errorf(wire.Invalid, "promoting this server gives up changes at %s, which must be named", lost)
	}
	err := s.request(func(r *replication.Replica, now time.Duration) error {
		if told := time.Duration(from.toldStatus.Load()); told == 0 || now-told >= planLasts {
			return wire.Errorf(wire.Invalid, "the order is older than %v, so it may lose more than was shown; give it again", planLasts)
		}
		return r.Force(now)
	})
	s.log.Warn("asked to promote itself by force", "by", from.peer.Holder(), "error", err)
	return err
}

// rollCall is how long stores that restarted during a failover take to tell the new
// primary. Until then it would count the copies on their disks, though they be empty.
const rollCall = 300 * time.Millisecond

func (s *server) status(c call) (*wire.Reply, error) {
	if o := s.office.Load(); o != nil {
		time.Sleep(rollCall - time.Since(o.began))
	}
	var status *wire.Status
	s.step(func(r *replication.Replica, now time.Duration) {
		status = r.Status(now)
		c.from.toldStatus.Store(int64(now))
	})
	if status == nil {
		return nil, wire.WrongServer
	}
	status.Traffic, status.SilentStores = s.traffic(), uint32(s.silentStores())
	status.Build, status.Peers = transport.Build(), s.holder.Server.Peers()
	status.DiskFaults, status.DiskCare = s.disks()
	status.DamagedDatabases = *s.damagedDatabases.Load()
	var storesErr, backlogErr, policyErr error
	view := s.database.View(metadb.Latest)
	status.Stores, storesErr = catalog.Stores(view)
	status.Backlog, backlogErr = catalog.Backlog(view)
	status.LinkPolicy, policyErr = catalog.LinkPolicy(view)
	if err := errors.Join(storesErr, backlogErr, policyErr, view.Close()); err != nil {
		return nil, err
	}
	if o := s.office.Load(); o != nil {
		// The primary knows the rates too.
		status.LinkUse = o.linkUses()
		// Before the missing copies, which a store's return can add to.
		for name, stream := range o.storeStreams.Range {
			if stream.(context.Context).Err() != nil {
				status.HungUpStores = append(status.HungUpStores, name.(string))
			}
		}
		if backlog, err := o.repairer.Backlog(c.from.ctx); err == nil {
			status.Backlog = backlog
		}
	}
	return &wire.Reply{Status: status}, nil
}
