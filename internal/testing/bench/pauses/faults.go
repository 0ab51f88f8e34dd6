package pauses

import (
	"math/rand/v2"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/faults"
)

// A Fault is a row of faults.Table, with a given victim.
type Fault struct {
	Name     string
	row      string
	aim      func(*config.Grid, *status.Report) faults.Strike
	stranded wire.Sites // whose mounts are left without a lease holder
}

func (f Fault) strands(site int) bool { return f.stranded.Has(site) }

// Faults are those that can be measured.
var Faults = []Fault{
	{Name: "kill-primary", row: "meta-dies", aim: primary},
	{Name: "pause-primary", row: "meta-hangs", aim: primary},
	{Name: "kill-follower", row: "meta-dies", aim: oneOf(config.RoleMeta)},
	{Name: "pause-follower", row: "meta-hangs", aim: oneOf(config.RoleMeta)},
	{Name: "kill-store", row: "store-dies", aim: oneOf(config.RoleStore)},
	{Name: "pause-store", row: "store-hangs", aim: oneOf(config.RoleStore)},
	{Name: "kill-witness", row: "witness-dies", aim: once},
	{Name: "kill-lease-site", row: "site-dies", aim: site(0)},
	{Name: "kill-other-site", row: "site-dies", aim: site(1)},
	{Name: "cut-link", row: "link-cut", aim: once, stranded: wire.SiteSet(1)},
	{Name: "cut-off-lease-site", row: "holder-cut-off", aim: once, stranded: wire.SiteSet(0)},
	{Name: "switchover", row: "switchover", aim: once},
}

func once(*config.Grid, *status.Report) faults.Strike        { return faults.Strike{Rounds: 1} }
func primary(_ *config.Grid, r *status.Report) faults.Strike { return faults.Strike{Node: r.Primary} }

func site(index int) func(*config.Grid, *status.Report) faults.Strike {
	return func(g *config.Grid, _ *status.Report) faults.Strike { return faults.Strike{Site: g.Sites[index]} }
}

// oneOf draws a node with the role, other than the primary.
func oneOf(role string) func(*config.Grid, *status.Report) faults.Strike {
	return func(g *config.Grid, r *status.Report) faults.Strike {
		var names []string
		for _, n := range g.Nodes {
			if n.Role == role && n.Name != r.Primary {
				names = append(names, n.Name)
			}
		}
		return faults.Strike{Node: names[rand.N(len(names))]}
	}
}
