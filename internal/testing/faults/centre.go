package faults

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// CentrePathCut names the one fault that needs a client at lab.Centre. Without one it has no path to cut.
const CentrePathCut = "centre-path-cut"

// NeedCentre reports whether a grid that is to meet these faults should have a mount at lab.Centre.
func NeedCentre(deck []Fault) bool {
	return slices.ContainsFunc(deck, func(f Fault) bool { return f.Name == CentrePathCut })
}

// centrePathCut cuts the centre off from each site in turn.
func centrePathCut(n *Injector) {
	if !slices.ContainsFunc(n.clients, func(c *adapter.Client) bool { return c.Site == lab.Centre }) {
		n.Step("cut nothing, as the centre has no mount", func() error { return nil })
		return
	}
	first := cmp.Or(n.strike.Site, n.home)
	for _, site := range []string{first, n.other(first)} {
		switch n.random.IntN(4) {
		case 0:
			n.cutOneWay(lab.Centre, site)
		case 1:
			n.cutOneWay(site, lab.Centre)
		default:
			n.cut(lab.Centre, site)
		}
		n.outlastLeases()
		n.awaitSaves(lab.Centre)
		if site == n.home {
			n.awaitStatus("word of the cut path", func(r *status.Report) bool { return len(r.CutPaths) == 1 && r.CutPaths[0].To == site })
		}
		n.heal()
		n.awaitStatus("the centre to take the direct path", func(r *status.Report) bool { return len(r.CutPaths) == 0 })
		n.awaitSaves(lab.Centre)
	}
	n.noFailover()
}
