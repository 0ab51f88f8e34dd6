// Package config describes a grid: its two sites, its nodes and its tuning.
//
// Every machine reads the same file, cluster.toml. Paths in it are relative to
// the file, so the folder that holds it can be copied or moved. A Grid that
// Load returns is valid, and is not changed afterwards; Current tells of the
// nodes that have been replaced since.
package config

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// The roles that a node can have.
const (
	RoleMeta    = "meta"
	RoleStore   = "store"
	RoleWitness = "witness"
)

const (
	// FileName is the usual name of the configuration file.
	FileName = "cluster.toml"
	// WitnessSite is the site of the witness, which is neither storage site.
	WitnessSite = "witness"
	// Admin names the credential that a new grid's owner gets.
	Admin = "admin"
)

// Grid is a grid's configuration.
type Grid struct {
	ID       string    // random; stamped on every credential and data folder
	Sites    [2]string // a site's number is its index
	Nodes    []Node
	Link     string // address of the emulated link, or "" on a real network
	Console  string // address of the web console, or ""
	Tuning   Tuning
	Gateways []Gateway
	S3       []Gateway
	Relays   []Relay
	Issuers  []Issuer
	Dir      string // the folder of the file
	Via      string // not in the file: the centre whose relays this process is to use, if its credential names none

	file     string    // its name there, if not FileName
	typed    []Node    // as the file has them, with data folders that may be relative
	follower *follower // nil unless it was loaded
}

// Node is one server.
type Node struct {
	Name    string `toml:"name"`              // up to 63 letters, digits, dots, dashes or underscores
	Role    string `toml:"role"`              // "meta", "store" or "witness"
	Site    string `toml:"site"`              // one of the two sites, or "witness" for the witness
	Address string `toml:"address"`           // the HOST:PORT at which others reach it
	Listen  string `toml:"listen,omitempty"`  // what it binds, if not Address
	Metrics string `toml:"metrics,omitempty"` // where it serves metrics and health checks, if anywhere
	Data    string `toml:"data"`              // the folder that holds all its data

	// Replaced is when another machine last took the node's place, in seconds since
	// 1970 by the authority's clock. Credentials issued before then are refused.
	Replaced int64 `toml:"replaced,omitempty"`
}

// Node finds a node by name.
func (g *Grid) Node(name string) (Node, bool) {
	i := slices.IndexFunc(g.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return g.Nodes[i], true
}

// Metas returns site 0's metadata servers and then site 1's, in the file's order.
func (g *Grid) Metas() [4]Node {
	return [4]Node(append(g.nodesAt(g.Sites[0], RoleMeta), g.nodesAt(g.Sites[1], RoleMeta)...))
}

// Witness returns the witness.
func (g *Grid) Witness() Node { return g.nodesAt(WitnessSite, RoleWitness)[0] }

// Voters returns the membership's five members: Metas, and then the witness.
func (g *Grid) Voters() [5]Node {
	metas := g.Metas()
	return [5]Node(append(metas[:], g.Witness()))
}

// Stores returns site 0's stores and then site 1's.
func (g *Grid) Stores() []Node {
	return append(g.nodesAt(g.Sites[0], RoleStore), g.nodesAt(g.Sites[1], RoleStore)...)
}

func (g *Grid) nodesAt(site, role string) []Node {
	var nodes []Node
	for _, n := range g.Nodes {
		if n.Site == site && n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// SiteIndex returns the number of a storage site.
func (g *Grid) SiteIndex(name string) (int, bool) {
	i := slices.Index(g.Sites[:], name)
	return max(i, 0), i >= 0
}

// Path returns the path of the configuration file.
func (g *Grid) Path() string {
	if g.file == "" {
		return filepath.Join(g.Dir, FileName)
	}
	return filepath.Join(g.Dir, g.file)
}

// Credential returns the path of a node's or user's credential file.
func (g *Grid) Credential(name string) string {
	return filepath.Join(g.Dir, "credentials", name+".pem")
}

// AuthorityPath returns the path of the certificate authority's file. Only the
// machine that issues credentials needs it.
func (g *Grid) AuthorityPath() string { return filepath.Join(g.Dir, "authority.pem") }

// Names become file names and travel in certificates, so they are kept plain.
var plainName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

func checkName(what, name string) error {
	if !plainName.MatchString(name) {
		return fmt.Errorf("%s %q must be 1 to 63 letters, digits, dots, dashes or underscores", what, name)
	}
	return nil
}

// Validate returns the first thing that is wrong with the grid.
func (g *Grid) Validate() error {
	if err := checkName("the grid's id", g.ID); err != nil {
		return err
	}
	for _, site := range g.Sites {
		if err := checkName("site name", site); err != nil {
			return err
		}
	}
	if g.Sites[0] == g.Sites[1] || slices.Contains(g.Sites[:], WitnessSite) {
		return fmt.Errorf("the two sites need different names, and neither may be %q", WitnessSite)
	}
	for _, n := range g.Nodes {
		if err := g.checkNode(n); err != nil {
			return fmt.Errorf("node %q: %w", n.Name, err)
		}
	}
	for _, address := range []string{g.Link, g.Console} {
		if err := checkAddress(address); address != "" && err != nil {
			return err
		}
	}
	if err := g.checkAccess(); err != nil {
		return err
	}
	if err := g.checkDistinct(); err != nil {
		return err
	}
	if err := g.checkRelays(); err != nil {
		return err
	}
	return g.checkCounts()
}

func (g *Grid) checkNode(n Node) error {
	if err := checkName("the name", n.Name); err != nil {
		return err
	}
	_, atStorageSite := g.SiteIndex(n.Site)
	_, namedAsSite := g.SiteIndex(n.Name)
	switch {
	case n.Name == Admin || n.Name == Guest || namedAsSite:
		return errors.New("that name belongs to a site or to the administrator; choose another")
	case n.Role != RoleMeta && n.Role != RoleStore && n.Role != RoleWitness:
		return fmt.Errorf("role %q is not meta, store or witness", n.Role)
	case n.Role == RoleWitness && n.Site != WitnessSite:
		return fmt.Errorf("the witness stands apart from both sites; set its site to %q", WitnessSite)
	case n.Role != RoleWitness && !atStorageSite:
		return fmt.Errorf("site %q is not %s or %s", n.Site, g.Sites[0], g.Sites[1])
	case n.Data == "":
		return errors.New("it has no data folder; set data")
	}
	for _, address := range []string{n.Listen, n.Metrics} {
		if err := checkAddress(address); address != "" && err != nil {
			return err
		}
	}
	return checkAddress(n.Address)
}

func checkAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if number, _ := strconv.Atoi(port); err != nil || number < 1 || number > 65535 {
		return fmt.Errorf("address %q is not HOST:PORT with a port from 1 to 65535", address)
	}
	return nil
}

func (g *Grid) checkDistinct() error {
	owners := map[string]string{
		"address " + g.Link:    "the link",
		"address " + g.Console: "the console",
	}
	for _, n := range g.Nodes {
		host, _, _ := net.SplitHostPort(n.Address)
		folder := fmt.Sprintf("data folder %s on %s", filepath.Clean(n.Data), host)
		for _, thing := range []string{"name " + n.Name, "address " + n.Address, folder} {
			if other, taken := owners[thing]; taken {
				return fmt.Errorf("%s and %s both have the %s; give each its own", other, n.Name, thing)
			}
			owners[thing] = n.Name
		}
	}
	return nil
}

func (g *Grid) checkCounts() error {
	for _, site := range g.Sites {
		if n := len(g.nodesAt(site, RoleMeta)); n != 2 {
			return fmt.Errorf("each site needs exactly 2 metadata servers, and %s has %d", site, n)
		}
		if len(g.nodesAt(site, RoleStore)) == 0 {
			return fmt.Errorf("%s has no store; it needs 1, and 2 to take writes alone", site)
		}
	}
	if n := len(g.nodesAt(WitnessSite, RoleWitness)); n != 1 {
		return fmt.Errorf("a grid needs exactly 1 witness, and this has %d", n)
	}
	return nil
}
