package meta

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/primary"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const passLimit = 5 * time.Second

// reports carries to the primary the lists of open files of clients that can reach only a follower, and word of stores whose heartbeats are late.
// A follower shows new files only while it hears from the primary, so the path is there when it is needed.
type reports struct {
	holder *voter.Process
	driver *driver

	mu       sync.Mutex
	channels map[membership.ID]*grpc.ClientConn // made when first needed; nil once closed
}

// passOn checks a KeepAlive as the primary would. Every failure is WrongServer, since
// this server's word must not end a session.
func (f *frontend) passOn(c call) (*wire.Reply, error) {
	now, holds := f.driver.Availability(), c.GetKeepAlive().GetHolds()
	if !now.Current(f.now()) || len(holds) > wire.MaxHolds || !f.limits.Holds.Allow(c.from.Who, max(len(holds), 1)) {
		return nil, wire.WrongServer
	}
	if !f.checkReport(c, f.rules.Env(c.from.Peer, now.Sites, now.Parted)) {
		return nil, wire.WrongServer
	}
	holds = slices.DeleteFunc(holds, func(h *wire.Hold) bool { return h == nil })
	report := &wire.PassedReport{Session: c.Session, Holder: c.from.Peer.Holder(), Holds: holds, GoingRound: c.GetKeepAlive().GetGoingRound()}
	if f.reports.send(c.from.Ctx, now.Primary, report) != nil {
		return nil, wire.WrongServer
	}
	return &wire.Reply{}, nil
}

// passOnStoresWord tells the primary that a store is still running. That is p, if it is this server.
func (f *frontend) passOnStoresWord(c call, p *primary.Primary) (*wire.Reply, error) {
	if c.from.Peer.Role != auth.RoleStore {
		return nil, wire.Errorf(wire.Unauthorized, "%s is not a store of this grid", c.from.Peer.Holder())
	}
	report := &wire.PassedReport{Store: c.from.Peer.Name, StillRunning: c.GetUpkeep().GetStillRunning()}
	if now := f.driver.Availability(); p != nil {
		p.StillRunning(report.Store, report.StillRunning)
	} else if !now.Current(f.now()) || f.reports.send(c.from.Ctx, now.Primary, report) != nil {
		return nil, wire.WrongServer
	}
	return &wire.Reply{}, nil
}

// checkReport reports whether the session is the caller's, and blanks the holds that it may not claim.
func (f *frontend) checkReport(c call, env namespace.Env) (good bool) {
	view := f.database.View(metadb.Latest)
	defer func() { good = view.Close() == nil && good }()
	if namespace.KeepAlive(view, env, c.Request).Failure != nil {
		return false
	}
	namespace.CheckHolds(view, env, c.Session, c.GetKeepAlive().GetHolds())
	return true
}

func (r *reports) send(ctx context.Context, to membership.ID, report *wire.PassedReport) error {
	channel, err := r.channel(to)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, passLimit)
	defer cancel()
	_, err = wire.NewReportsClient(channel).Pass(ctx, report)
	return err
}

func (r *reports) channel(to membership.ID) (*grpc.ClientConn, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.channels == nil {
		return nil, wire.WrongServer
	}
	if r.channels[to] == nil {
		channel, err := r.holder.Dial(to, transport.Requests)
		if err != nil {
			return nil, err
		}
		r.channels[to] = channel
	}
	return r.channels[to], nil
}

// closeAfter closes the channels once ctx ends.
func (r *reports) closeAfter(ctx context.Context) {
	<-ctx.Done()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, channel := range r.channels {
		_ = channel.Close()
	}
	r.channels = nil
}

// Pass implements wire.ReportsServer.
func (r *reports) Pass(ctx context.Context, report *wire.PassedReport) (*wire.ReportTaken, error) {
	if member, err := r.holder.IDOf(ctx); err != nil || member == membership.Witness {
		return nil, transport.Error(wire.Errorf(wire.Unauthorized, "only a metadata server may pass on a report"))
	}
	p := r.driver.primary.Load()
	if p == nil {
		return nil, transport.Error(wire.WrongServer)
	}
	if report.Store != "" {
		p.StillRunning(report.Store, report.StillRunning)
	} else if report.GoingRound {
		p.AwaitDetour(report.Session)
	} else if err := p.KeepPassed(limits.Of(report.Holder), report.Session, report.Holds); err != nil {
		return nil, transport.Error(err)
	}
	return &wire.ReportTaken{}, nil
}

// ReadClock implements wire.ReportsServer.
func (r *reports) ReadClock(ctx context.Context, _ *wire.VoterClockQuery) (*wire.VoterClock, error) {
	if _, err := r.holder.IDOf(ctx); err != nil {
		return nil, transport.Error(err)
	}
	return &wire.VoterClock{Boot: r.holder.Boot, Now: int64(r.holder.Now())}, nil
}

func (r *reports) clockOf(ctx context.Context, member membership.ID) (*wire.VoterClock, error) {
	channel, err := r.channel(member)
	if err != nil {
		return nil, err
	}
	return wire.NewReportsClient(channel).ReadClock(ctx, &wire.VoterClockQuery{})
}
