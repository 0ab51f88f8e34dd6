package faults

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/adapter"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// These faults need a client at lab.Centre, and the last needs two relays there. Without those they break nothing.
const (
	CentrePathCut      = "centre-path-cut"
	CentreLosesPrimary = "centre-loses-primary"
	RelayFails         = "relay-fails"
)

// NeedRelays reports whether a grid that is to meet these faults should have relays at lab.Centre.
func NeedRelays(deck []Fault) bool {
	return slices.ContainsFunc(deck, func(f Fault) bool { return f.Name == RelayFails })
}

// NeedCentre reports whether a grid that is to meet these faults should have a mount at lab.Centre.
func NeedCentre(deck []Fault) bool {
	return NeedRelays(deck) || slices.ContainsFunc(deck, func(f Fault) bool { return f.Name == CentrePathCut || f.Name == CentreLosesPrimary })
}

func (n *Injector) hasCentre() bool {
	return slices.ContainsFunc(n.clients, func(c *adapter.Client) bool { return c.Site == lab.Centre })
}

func (n *Injector) relays() (names []string) {
	for _, r := range n.grid.RelaysOf(lab.Centre) {
		names = append(names, r.Name)
	}
	return names
}

// relayFails kills each relay in turn, and then hangs each, so that both faults strike the one in use.
func relayFails(n *Injector) {
	if !n.hasCentre() || len(n.relays()) < 2 {
		n.Step("stop nothing, as the centre lacks a mount or two relays", func() error { return nil })
		return
	}
	for _, steps := range [][2]lab.Action{{lab.Kill, lab.Start}, {lab.Pause, lab.Resume}} {
		for _, relay := range n.relays() {
			n.Do(steps[0], relay)
			n.awaitSaves(lab.Centre)
			n.awaitRelay(relay, status.Down)
			n.Do(steps[1], relay)
			n.awaitRelay(relay, status.Up)
			n.awaitSaves(lab.Centre)
		}
	}
	n.noFailover()
}

func (n *Injector) awaitRelay(name, state string) {
	n.awaitStatus(name+" to be "+state, func(r *status.Report) bool {
		return slices.ContainsFunc(r.Nodes, func(node status.Node) bool { return node.Name == name && node.State == state })
	})
}

// centrePathCut cuts the centre off from each site in turn.
func centrePathCut(n *Injector) {
	first := cmp.Or(n.strike.Site, n.home)
	n.cutCentreFrom(first, n.other(first))
}

// centreLosesPrimary cuts the centre off from that one machine.
func centreLosesPrimary(n *Injector) { n.cutCentreFrom(n.primary) }

func (n *Injector) cutCentreFrom(places ...string) {
	if !n.hasCentre() {
		n.Step("cut nothing, as the centre has no mount", func() error { return nil })
		return
	}
	for _, place := range places {
		switch n.random.IntN(4) {
		case 0:
			n.cutOneWay(lab.Centre, place)
		case 1:
			n.cutOneWay(place, lab.Centre)
		default:
			n.cut(lab.Centre, place)
		}
		n.outlastLeases()
		n.awaitSaves(lab.Centre)
		if place == n.home || place == n.primary {
			n.awaitStatus("word of the cut path", func(r *status.Report) bool { return len(r.CutPaths) == 1 && r.CutPaths[0].To == place })
		}
		n.heal()
		n.awaitStatus("the centre to take the direct path", func(r *status.Report) bool { return len(r.CutPaths) == 0 })
		n.awaitSaves(lab.Centre)
	}
	n.noFailover()
}
