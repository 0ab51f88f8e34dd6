// Package provision makes a new grid's files: its configuration, its
// certificate authority, and a credential for each node and for its owner.
//
// Making a grid overwrites nothing. The configuration is written last, so a grid
// that has one is whole.
package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
)

// DefaultSites are the sites of a grid that names none.
var DefaultSites = [2]string{"northgate", "southmere"}

// DefaultLifetime is how long the credentials of a new grid last.
const DefaultLifetime = 5 * 365 * 24 * time.Hour

// Plan returns a new grid with the usual names and no addresses yet. Its nodes
// keep their data under dir/nodes.
func Plan(dir string, sites [2]string, stores [2]int) *config.Grid {
	g := &config.Grid{ID: strings.ToLower(rand.Text()[:16]), Sites: sites, Tuning: config.DefaultTuning(), Dir: dir}
	for i, site := range sites {
		Grow(g, site, config.RoleMeta, 2)
		Grow(g, site, config.RoleStore, stores[i])
	}
	add(g, "witness", config.RoleWitness, config.WitnessSite)
	return g
}

// Grow adds whichever of a site's first count nodes of a role are missing.
func Grow(g *config.Grid, site, role string, count int) {
	for i := range count {
		add(g, fmt.Sprintf("%s-%s%d", site, role, i+1), role, site)
	}
}

func add(g *config.Grid, name, role, site string) {
	if _, ok := g.Node(name); !ok {
		g.AddNode(config.Node{Name: name, Role: role, Site: site, Data: filepath.Join("nodes", name)})
	}
}

// LikeItsNeighbours completes a new store's entry after the last one at its site. Its
// data goes where the service may write, and its port for metrics is as far from its own as that one's is,
// or else the next that is free.
func LikeItsNeighbours(g *config.Grid, store config.Node) config.Node {
	var model config.Node
	for _, n := range g.Stores() {
		if n.Site == store.Site && (n.Metrics != "" || model.Metrics == "") {
			model = n
		}
	}
	store.Data = cmp.Or(store.Data, filepath.Join(filepath.Dir(g.DataAsTyped(model)), store.Name))
	host, port := splitAddress(store.Address)
	if store.Metrics != "" || model.Metrics == "" || port == 0 { // Validate finds a bad address
		return store
	}
	_, modelPort := splitAddress(model.Address)
	metricsHost, metricsPort := splitAddress(MovedWith(model.Metrics, model.Address, store.Address))
	metricsPort += port - modelPort
	if metricsPort < 1024 || metricsPort > math.MaxUint16 {
		metricsPort = port
	}
	takes := func(n config.Node) bool {
		itsHost, itsPort := splitAddress(n.Address)
		_, itsMetrics := splitAddress(n.Metrics)
		return itsHost == host && (itsPort == metricsPort || itsMetrics == metricsPort)
	}
	for takes(store) || slices.ContainsFunc(g.Nodes, takes) {
		metricsPort++
	}
	store.Metrics = net.JoinHostPort(metricsHost, strconv.Itoa(metricsPort))
	return store
}

// splitAddress returns the port zero for what is not HOST:PORT.
func splitAddress(address string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(digits)
	return host, port
}

// Create writes a new grid's files. It overwrites nothing, and writes the
// configuration last, so a grid that has one is whole.
func Create(g *config.Grid, lifetime time.Duration) (*auth.Authority, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	for _, path := range []string{g.Path(), g.AuthorityPath(), filepath.Dir(g.Credential(config.Admin))} {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s already exists, and a grid is never overwritten; choose another folder", path)
		}
	}
	authority, err := auth.NewAuthority(g.ID)
	if err != nil {
		return nil, err
	}
	if err := authority.Save(g.AuthorityPath()); err != nil {
		return nil, err
	}
	if err := IssueMissing(g, authority, lifetime); err != nil {
		return nil, err
	}
	return authority, g.Save()
}

// IssueMissing issues a credential to each node, gateway and relay, the administrator
// and the guest, if it has no file yet.
func IssueMissing(g *config.Grid, authority *auth.Authority, lifetime time.Duration) error {
	clients := []config.Node{{Name: config.Admin, Role: string(auth.RoleAdmin)}, {Name: config.Guest, Role: string(auth.RoleGuest)}}
	for _, w := range g.AllGateways() {
		clients = append(clients, config.Node{Name: w.Name, Role: string(auth.RoleGateway), Site: w.Site})
	}
	for _, r := range g.Relays {
		clients = append(clients, r.Node())
	}
	for _, n := range append(clients, g.Nodes...) {
		if _, err := os.Lstat(g.Credential(n.Name)); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		cred, err := authority.Issue(auth.Role(n.Role), n.Name, n.Site, lifetime)
		if err != nil {
			return err
		}
		if err := cred.Save(g.Credential(n.Name)); err != nil {
			return err
		}
	}
	return nil
}
