package meta

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store"
)

// A lossyPath is a store's way to the metadata servers. It loses all heartbeats but the first that each primary takes.
type lossyPath struct {
	*metaclient.Router
	heardIn              atomic.Uint64 // an epoch
	isLossy, carriesWord atomic.Bool
}

func (p *lossyPath) Do(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	isBeat := req.GetUpkeep().GetHeartbeat() != nil
	if isBeat && p.isLossy.Load() && p.heardIn.Load() == p.Epoch() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	reply, err := p.Router.Do(ctx, req)
	if isBeat && err == nil && !reply.GetUpkeep().GetRegister() {
		p.heardIn.Store(reply.GetUpkeep().GetEpoch())
	}
	return reply, err
}

func (p *lossyPath) askFollower(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	if !p.carriesWord.Load() {
		return nil, wire.Unreachable
	}
	return p.AskFollower(ctx, req)
}

// runLast is store.Run, but the last store takes this path.
func (p *lossyPath) runLast(ctx context.Context, grid *config.Grid, name string, fs vfs.FS, log *slog.Logger) error {
	if stores := grid.Stores(); name != stores[len(stores)-1].Name {
		return store.Run(ctx, grid, name, fs, log)
	}
	node, dialer, err := transport.NodeDialer(grid, name, config.RoleStore)
	if err != nil {
		return err
	}
	if err := dialer.Cred.Gate().Retire(); err != nil {
		return err
	}
	l, err := transport.Listen(node)
	if err != nil {
		return err
	}
	p.Router = metaclient.New(metaclient.Options{Dialer: dialer, Log: log})
	defer p.Close()
	return store.Serve(ctx, l, store.Options{Dialer: dialer, Meta: p, AskFollower: p.askFollower, FS: vfs.NewMem(), Dir: "store", Address: node.Address, Log: log})
}

func TestX4934AStoreWhoseHeartbeatsAreLostIsHeardThroughAFollower(t *testing.T) {
	var path lossyPath
	g := startBuggyGridWith(t, path.runLast)
	last := g.Stores()[len(g.Stores())-1].Name
	await := func(state string) {
		g.await(t, last+" to be "+state, func(r *status.Report) bool {
			return slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Name == last && n.State == state })
		})
	}
	path.isLossy.Store(true)
	await("down")
	path.carriesWord.Store(true)
	await("up")

	word := &wire.Request{Op: &wire.Request_Upkeep{Upkeep: &wire.Upkeep{Op: &wire.Upkeep_StillRunning{StillRunning: 1}}}}
	if _, err := g.router.Do(t.Context(), word); !errors.Is(err, wire.Unauthorized) {
		t.Errorf("an administrator's word got %v", err)
	}
}
