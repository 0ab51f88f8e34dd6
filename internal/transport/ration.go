package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/monitor/audit"
	"github.com/twinfs/twinfs/internal/wire"
)

// An allowance is what one account may make a server's transport hold.
type allowance struct {
	connections, calls int64
	bytes              int64 // that have arrived and not yet been dealt with
}

// allowances leaves out administrators and the grid's own nodes, which have no limits.
var allowances = map[auth.Role]allowance{
	auth.RoleUser:    {connections: 4096, calls: 4096, bytes: 256 << 20},
	auth.RoleCentre:  {connections: 65536, calls: 65536, bytes: 1 << 30},
	auth.RoleGuest:   {connections: 8192, calls: 4096, bytes: 32 << 20},
	auth.RoleGateway: {connections: 1024, calls: 4096, bytes: 32 << 20},
}

// roomPatience is how long an account that is over its bytes is slowed down before
// it is cut off. Waiting for ever could deadlock on half-arrived messages.
const roomPatience = 3 * time.Second

// A ration is one account's use of its allowance.
type ration struct {
	account string
	limit   allowance
	bytes   *semaphore.Weighted
	calls   atomic.Int64

	connections int64 // guarded by rations.mu
}

// rations are a server's, for the accounts that are connected.
type rations struct {
	mu sync.Mutex
	of map[string]*ration
}

// join counts a connection, until leave. It returns nil for a peer with no limits.
func (all *rations) join(peer auth.Identity) (*ration, error) {
	limit, limited := allowances[peer.Role]
	if !limited {
		return nil, nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.of[peer.Account()]
	if r == nil {
		r = &ration{account: peer.Account(), limit: limit, bytes: semaphore.NewWeighted(limit.bytes)}
		all.of[r.account] = r
	}
	if r.connections >= r.limit.connections {
		return nil, r.refuse("has %d connections already", r.connections)
	}
	r.connections++
	return r, nil
}

func (all *rations) leave(r *ration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r.connections--; r.connections == 0 {
		delete(all.of, r.account)
	}
}

func (r *ration) refuse(what string, limit int64) error {
	err := wire.Errorf(wire.OverLimit, "%s "+what, r.account, limit)
	audit.Refusal(r.account, func() string { return "use more of the server" }, err)
	return err
}

func (r *ration) beginCall() error {
	if r.calls.Add(1) > r.limit.calls {
		r.calls.Add(-1)
		return r.refuse("has %d calls open already", r.limit.calls)
	}
	return nil
}

func (r *ration) take(ctx context.Context, bytes int64) error {
	if r.bytes.TryAcquire(bytes) {
		return nil
	}
	patient, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	if r.bytes.Acquire(patient, bytes) == nil {
		return nil
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	return r.refuse("has sent %d MiB that the server has not asked for", r.limit.bytes>>20)
}
