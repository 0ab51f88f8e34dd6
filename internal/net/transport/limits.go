package transport

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// peerLimits bound what peers may make one server's transport hold. A connection of a centre's
// is shared by its users, so here the centre is one person. Administrators and the grid's own
// nodes have no limits.
type peerLimits struct {
	connections, calls *limits.Pool
	bytes              *limits.Pool // that have arrived and not yet been dealt with
}

func newPeerLimits() *peerLimits {
	pool := func(user, centre, guest, gateway int64) *limits.Pool {
		return limits.NewPool(0, limits.ByRole(map[auth.Role]limits.Limit{
			auth.RoleUser: {Person: user, Account: 4 * user}, auth.RoleCentre: {Account: centre},
			auth.RoleGuest: {Account: guest}, auth.RoleGateway: {Account: gateway}, auth.RoleRelay: {Account: gateway},
		}))
	}
	return &peerLimits{
		connections: pool(4096, 65536, 8192, 1024),
		calls:       pool(4096, 65536, 4096, 4096),
		bytes:       pool(256<<20, 1<<30, 32<<20, 32<<20),
	}
}

func unlimited(peer auth.Identity) bool { return peer.Role.Server() || peer.Role == auth.RoleAdmin }

// roomPatience is how long a person who is over their bytes is slowed down before
// being cut off. Waiting for ever could deadlock on half-arrived messages.
const roomPatience = 3 * time.Second

func overLimit(who limits.Person, why string) error {
	err := wire.Errorf(wire.OverLimit, "%v %s", who, why)
	audit.Refusal(who.Account, func() string { return "use more of the server" }, err)
	return err
}

func (l *peerLimits) takeBytes(ctx context.Context, who limits.Person, bytes int64) error {
	if l.bytes.TryAcquire(who, bytes) {
		return nil
	}
	patient, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	if l.bytes.Acquire(patient, who, bytes) == nil {
		return nil
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	return overLimit(who, "has sent too much that the server has not asked for")
}
