package pauses

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// A Fault is one way of breaking a healthy grid.
type Fault struct {
	Name     string
	strike   func(context.Context, *Bench, *status.Report) error
	stranded wire.Sites // whose mounts are left without a lease holder
}

func (f Fault) strands(site int) bool { return f.stranded.Has(site) }

// Faults are those that can be measured.
var Faults = []Fault{
	{Name: "kill-primary", strike: hit(lab.Kill, primary)},
	{Name: "pause-primary", strike: hit(lab.Pause, primary)},
	{Name: "kill-follower", strike: hit(lab.Kill, oneOf(config.RoleMeta))},
	{Name: "pause-follower", strike: hit(lab.Pause, oneOf(config.RoleMeta))},
	{Name: "kill-store", strike: hit(lab.Kill, oneOf(config.RoleStore))},
	{Name: "pause-store", strike: hit(lab.Pause, oneOf(config.RoleStore))},
	{Name: "kill-witness", strike: hit(lab.Kill, oneOf(config.RoleWitness))},
	{Name: "kill-lease-site", strike: hit(lab.Kill, site(0))},
	{Name: "kill-other-site", strike: hit(lab.Kill, site(1))},
	{Name: "cut-link", strike: cutLink, stranded: wire.SiteSet(1)},
	{Name: "cut-off-lease-site", strike: cutOff, stranded: wire.SiteSet(0)},
	{Name: "switchover", strike: switchover},
}

// A victim chooses a target for the lab.
type victim func(*config.Grid, *status.Report) string

func primary(_ *config.Grid, r *status.Report) string { return r.Primary }

func site(index int) victim {
	return func(g *config.Grid, _ *status.Report) string { return g.Sites[index] }
}

// oneOf draws a node with the role, other than the primary.
func oneOf(role string) victim {
	return func(g *config.Grid, r *status.Report) string {
		var names []string
		for _, n := range g.Nodes {
			if n.Role == role && n.Name != r.Primary {
				names = append(names, n.Name)
			}
		}
		return names[rand.N(len(names))]
	}
}

func hit(action lab.Action, choose victim) func(context.Context, *Bench, *status.Report) error {
	return func(ctx context.Context, b *Bench, r *status.Report) error {
		return b.lab.Do(ctx, action, choose(b.Grid, r))
	}
}

func cutLink(ctx context.Context, b *Bench, _ *status.Report) error {
	return b.lab.Cut(ctx, b.Grid.Sites[0], b.Grid.Sites[1], false)
}

func cutOff(ctx context.Context, b *Bench, r *status.Report) error {
	return errors.Join(b.lab.Cut(ctx, b.Grid.Sites[0], b.Grid.Witness().Site, false), cutLink(ctx, b, r))
}

func switchover(ctx context.Context, b *Bench, _ *status.Report) error {
	_, err := status.Switchover(ctx, b.Grid, b.Router, b.Grid.Sites[1])
	return err
}
