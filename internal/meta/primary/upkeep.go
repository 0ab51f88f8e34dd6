package primary

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/sessions"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file has the requests that only a primary can answer, but which are not changes.

// fewHolds is how many held files a KeepAlive can list and still be quick.
const fewHolds = 64

// IsQuick reports whether a request is a KeepAlive that is not worth a goroutine. One with a pinned hold may wait.
func IsQuick(req *wire.Request) bool {
	keep := req.GetKeepAlive()
	return keep != nil && !keep.PassOn && len(keep.Holds) <= fewHolds && !sessions.HasPinned(keep.Holds)
}

// sessionOf returns the session that a stream's traffic keeps alive. A revoked credential's keeps none, or it could keep its locks for ever.
func (p *Primary) sessionOf(c *Client) uint64 {
	const admittedFor = time.Second
	if now := p.clocks.Now(); c.session.Load() != 0 && now-time.Duration(c.admitted.Load()) > admittedFor {
		c.admitted.Store(int64(now))
		if errors.Is(p.admitPeer(c.Peer), wire.Unauthorized) {
			c.session.Store(0)
		}
	}
	return c.session.Load()
}

func (p *Primary) admitPeer(peer auth.Identity) error {
	view := p.database.View(metadb.Latest)
	defer view.Close()
	return namespace.Admit(view, peer)
}

// Excuse keeps a client's session alive until the function that it returns is called.
func (p *Primary) Excuse(c *Client) (end func()) {
	holder, endForSession := c.holder(), p.sessions.Excuse(p.sessionOf(c))
	holder.BeginDelay()
	return func() {
		holder.EndDelay(p.clocks.Now())
		endForSession()
	}
}

// KeepAlive renews a client's session, and notes the files that it has open.
func (p *Primary) KeepAlive(c Call) (reply *wire.Reply, err error) {
	env, holds := p.env(c.From.Peer), c.GetKeepAlive().GetHolds()
	tooMany := len(holds) > fewHolds && !p.limits.Holds.Allow(c.From.Who, len(holds))
	var orphans []*wire.Hold
	if tooMany {
		orphans = p.sessions.Endangered(holds)
	}
	err = p.own.View(c.From.Ctx, func(r kv.Reader) error {
		reply = namespace.KeepAlive(r, env, c.Request)
		if reply.Failure == nil && tooMany {
			namespace.CheckHolds(r, env, c.Session, orphans)
			namespace.ResolveHolders(r, env, holds)
		} else if reply.Failure == nil {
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
	c.From.session.Store(c.Session)
	defer p.sessions.Speaks(c.Session, c.From.Peer.OldProtocol)
	p.lost.note(c.From.Peer, c.Session, c.GetKeepAlive().GetLost())
	origin := sessions.Origin{Stream: c.From.Number, Request: c.Id}
	if tooMany {
		return reply, p.sessions.InOrder(c.Session, origin, func() error {
			p.sessions.Spare(orphans)
			p.sessions.KeepSketch(c.Session, holds)
			return wire.Errorf(wire.OverLimit, "the clients of %v have too many files open", c.From.Who)
		})
	}
	return reply, p.sessions.Durably(c.From.Ctx, c.Session, func() error {
		return p.sessions.InOrder(c.Session, origin, func() error { return p.sessions.KeepFor(c.From.Who, c.Session, holds) })
	})
}

// KeepPassed notes the files that a client has reported to a follower.
func (p *Primary) KeepPassed(who limits.Person, session uint64, holds []*wire.Hold) error {
	return p.sessions.Durably(p.ctx, session, func() error { return p.sessions.KeepPassed(who, session, holds) })
}

// OldSessions counts the sessions that may be of the last release. After a failover it gives them a while to report.
func (p *Primary) OldSessions(ctx context.Context) (int, error) {
	const patience, pause = 5 * time.Second, 200 * time.Millisecond
	for began := time.Now(); ; {
		count, err := p.sessions.MayBeOld(ctx)
		if err != nil || count == 0 || time.Since(began) > patience || !wait.Sleep(ctx, pause) {
			return count, err
		}
	}
}

// AwaitDetour gives a session, which has spoken to a follower, the time to reach the primary through one.
func (p *Primary) AwaitDetour(session uint64) { p.leases.AwaitDetour(p.clocks.Now(), session) }

// StillRunning takes a store's word that its heartbeat is only late.
func (p *Primary) StillRunning(store string, incarnation uint64) {
	p.repairer.StillRunning(store, incarnation)
}

// Upkeep answers a store, or an administrator's request about stores.
func (p *Primary) Upkeep(c Call) (*wire.Reply, error) {
	ctx, cancel := p.during(c.From.Ctx)
	defer cancel()
	if op := c.GetUpkeep().GetEvict(); op != nil {
		return p.evict(ctx, c.From.Peer, op)
	}
	answer, err := p.repairer.Handle(ctx, c.From.Peer, c.GetUpkeep())
	if !p.lease.holds() || errors.Is(err, wire.Deposed) {
		return nil, wire.WrongServer
	}
	if op := c.GetUpkeep(); err == nil && !answer.GetRegister() && (op.GetHeartbeat() != nil || op.GetRegister() != nil) {
		p.storeStreams.Store(c.From.Peer.Name, c.From.Ctx)
	}
	if answer != nil {
		steady := p.clocks.Steady()
		answer.Clock, answer.Now = steady.Clock, steady.Now
		if beat := c.GetUpkeep().GetHeartbeat(); beat != nil && err == nil {
			answer.Revoked, answer.RevocationMark, err = p.revokedAmong(beat.Credentials)
		}
	}
	return &wire.Reply{Upkeep: answer}, err
}

// revokedAmong tells a store whose grants it is to stop honouring, and as of which accounts.RevocationMark.
func (p *Primary) revokedAmong(credentials []*wire.ClientCredential) ([]*wire.ClientCredential, uint64, error) {
	view := p.database.View(metadb.Committed)
	mark, err := accounts.RevocationMark(view)
	revoked := slices.DeleteFunc(credentials, func(v *wire.ClientCredential) bool {
		id := auth.Identity{Role: auth.Role(v.Role), Name: v.Name, Serial: v.Serial, TokenIssued: v.TokenIssued}
		return !errors.Is(namespace.Admit(view, id), wire.Unauthorized)
	})
	return revoked, mark, cmp.Or(view.Close(), err)
}

// TakeReceipts accepts receipts from a store that is in good standing with this primary.
func (p *Primary) TakeReceipts(from *Client, receipts []*wire.Receipt) {
	if stream, _ := p.storeStreams.Load(from.Peer.Name); stream != from.Ctx {
		return
	}
	for _, r := range receipts {
		p.receipts.Add(r)
	}
}
