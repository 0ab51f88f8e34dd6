package config

import (
	"errors"
	"fmt"
	"slices"
)

// RoleRelay is the role of a Relay's Node. No entry of Grid.Nodes has it.
const RoleRelay = "relay"

// Relay forwards a computing centre's connections, and caches the blocks that the centre reads. It keeps no data.
type Relay struct {
	Name    string `toml:"name"`              // a name that no node, site, gateway or other relay has
	Centre  string `toml:"centre"`            // the centre whose credentials use it
	Address string `toml:"address"`           // the HOST:PORT at which the centre's machines reach it
	Listen  string `toml:"listen,omitempty"`  // what it binds, if not Address
	Metrics string `toml:"metrics,omitempty"` // where it serves metrics and health checks, if anywhere
}

// Node returns the relay as something to dial, or to listen as.
func (r Relay) Node() Node {
	return Node{Name: r.Name, Role: RoleRelay, Address: r.Address, Listen: r.Listen, Metrics: r.Metrics}
}

// Relay finds a relay by name.
func (g *Grid) Relay(name string) (Relay, bool) {
	if i := slices.IndexFunc(g.Relays, func(r Relay) bool { return r.Name == name }); i >= 0 {
		return g.Relays[i], true
	}
	return Relay{}, false
}

// RelaysOf returns a centre's relays, in the file's order.
func (g *Grid) RelaysOf(centre string) []Relay {
	return slices.DeleteFunc(slices.Clone(g.Relays), func(r Relay) bool { return r.Centre != centre })
}

func (g *Grid) checkRelays() error {
	for i, r := range g.Relays {
		if err := g.checkRelay(r, g.Relays[:i]); err != nil {
			return fmt.Errorf("relay %q: %w", r.Name, err)
		}
	}
	return nil
}

func (g *Grid) checkRelay(r Relay, earlier []Relay) error {
	_, isNode := g.Node(r.Name)
	_, isGateway := gatewayNamed(g.AllGateways(), r.Name)
	if isNode || isGateway || slices.Contains([]string{Admin, Guest, g.Sites[0], g.Sites[1]}, r.Name) ||
		slices.ContainsFunc(earlier, func(other Relay) bool { return other.Name == r.Name }) {
		return errors.New("that name is taken; choose another")
	}
	// Two centres may use the same private addresses.
	if slices.ContainsFunc(earlier, func(other Relay) bool { return other.Centre == r.Centre && other.Address == r.Address }) {
		return fmt.Errorf("another relay of %s has the address %s; give each its own", r.Centre, r.Address)
	}
	for _, address := range []string{r.Listen, r.Metrics} {
		if err := checkAddress(address); address != "" && err != nil {
			return err
		}
	}
	return errors.Join(checkName("the name", r.Name), checkName("the centre", r.Centre), checkAddress(r.Address))
}

// GoVia sets Via, unless the centre has no relays.
func (g *Grid) GoVia(centre string) error {
	if centre != "" && len(g.RelaysOf(centre)) == 0 {
		return fmt.Errorf("%s lists no relay of a centre %q; check the name, or ask for a newer copy of that file", g.Path(), centre)
	}
	g.Via = centre
	return nil
}
