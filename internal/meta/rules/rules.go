// Package rules runs the file system's rules (package namespace) for a metadata server. The
// rules read no clock and keep no state, so this is where they are given the time and the
// server's keys, and where a bug in them is kept from stopping the server.
package rules

import (
	"context"
	"log/slog"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/catalog/storelist"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Clocks are the three ways in which a metadata server tells the time.
type Clocks struct {
	// Now times leases and waits. It means nothing outside this process.
	Now func() time.Duration
	// Wall is the time of day, which may be wrong and may step.
	Wall func() time.Time
	// Grid keeps the steady clock, and asks the other servers for theirs.
	Grid *gridclock.Asker
}

// Steady reads the clock by which this server's grants and short-lived certificates end. It never
// steps, and each primary passes it on to the followers and the stores.
func (c Clocks) Steady() gridclock.Reading { return c.Grid.Own(c.Wall) }

// Today is the time of day, or the steady clock's if that is earlier.
func (c Clocks) Today() int64 { return min(c.Wall().UnixNano(), c.Steady().Now) }

// AgreedToday is no later than any metadata server in reach says, and takes a while.
func (c Clocks) AgreedToday(ctx context.Context) int64 { return c.Grid.Earliest(ctx, c.Today()) }

// A Runner runs the rules for one server. It is safe for concurrent use.
type Runner struct {
	Clocks Clocks
	Seal   *auth.Seal
	Site   int // the server's
	Log    *slog.Logger

	editions storelist.Editions
}

// Env returns what the rules need to know beside a request. If sites is only one,
// parted is the first record that the other may lack.
func (r *Runner) Env(peer auth.Identity, sites wire.Sites, parted uint64) namespace.Env {
	env := catalog.Env{Now: r.Clocks.Wall().UnixNano(), Sites: sites, Parted: parted, Seal: r.Seal}
	steady := r.Clocks.Steady()
	return namespace.Env{Env: env, Peer: peer, GrantClock: steady.Clock, GrantSkew: steady.Now - env.Now, Lister: r}
}

// ListStores implements namespace.Lister.
func (r *Runner) ListStores(state kv.Reader, req *wire.ListStores, reply *wire.Reply) error {
	return r.editions.Answer(state, r.Clocks.Now(), req.GetHave(), reply)
}

// Read answers a request from one state.
func (r *Runner) Read(state kv.Reader, env namespace.Env, req *wire.Request) *wire.Reply {
	return r.Contain(env.Peer, func() *wire.Reply { return namespace.Read(state, env, req) })
}

// ReadStale answers a request from the newest of the states in which this site has the contents.
func (r *Runner) ReadStale(states []kv.Reader, env namespace.Env, req *wire.Request) *wire.Reply {
	return r.Contain(env.Peer, func() *wire.Reply { return namespace.ReadStale(states, r.Site, env, req) })
}

// Change runs a client's change.
func (r *Runner) Change(tx kv.Txn, env namespace.Env, req *wire.Request) *wire.Reply {
	return r.Contain(env.Peer, func() *wire.Reply { return namespace.Change(tx, env, req) })
}

// Background runs one of the primary's own transactions, or a read for one, and turns a bug in
// it into an error. Such work follows from the state, which all four servers share. So
// each successor would take it up again and crash in its turn, and no primary would last.
// That is safe because a transaction writes to a draft, which is dropped if it fails.
func (r *Runner) Background(do func() error) (err error) {
	if bug := invariant.Run(func() { err = do() }); bug != nil {
		invariant.Log(r.Log, "some background work failed", bug)
		return wire.Errorf(wire.Internal, "background work met a bug: %v", bug)
	}
	return err
}

// Contain turns a bug into one failed request. Otherwise its client, by sending it again, would
// bring down each server in turn. That is safe for the rules, which keep no state, take no locks,
// and write only once they have succeeded.
func (r *Runner) Contain(from auth.Identity, answer func() *wire.Reply) (reply *wire.Reply) {
	if bug := invariant.Run(func() { reply = answer() }); bug != nil {
		invariant.Log(r.Log, "a request failed", bug, "from", from.Holder())
		return &wire.Reply{Failure: wire.FailureOf(wire.Errorf(wire.Internal, "the request met a bug; see the server's log"))}
	}
	return reply
}
