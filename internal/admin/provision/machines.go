package provision

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Machines says where the nodes of a real grid run.
type Machines struct {
	Metas, Stores []string // each is SITE=HOST[:PORT],HOST[:PORT]...
	Witness       string   // HOST[:PORT]
	// FirstPort is for a host's first node that names no port. Its others get
	// the ports that follow.
	FirstPort int
	// MetricsOffset, unless zero, is how far a node's port for metrics is from its own.
	MetricsOffset int
	// Data is the folder under which each node gets its own.
	Data string
}

// Plan returns a new grid on the machines, whose files are to go in dir. Its
// sites are in the order that Metas first names them.
func (m Machines) Plan(dir string) (*config.Grid, error) {
	sites, metas, err := parseHosts(m.Metas)
	if err != nil {
		return nil, err
	}
	storeSites, stores, err := parseHosts(m.Stores)
	if err != nil {
		return nil, err
	}
	if len(sites) != 2 || len(metas[sites[0]]) != 2 || len(metas[sites[1]]) != 2 {
		return nil, errors.New("a grid has two sites, each with two metadata servers; give --meta SITE=HOST,HOST for each")
	}
	for _, site := range storeSites {
		if !slices.Contains(sites, site) {
			return nil, fmt.Errorf("stores are given for %q, but the sites are %s and %s", site, sites[0], sites[1])
		}
	}
	if m.Witness == "" {
		return nil, errors.New("a grid needs a witness at a third place; give --witness HOST")
	}
	g := Plan(dir, [2]string(sites), [2]int{len(stores[sites[0]]), len(stores[sites[1]])})
	// This is the order of a plan's nodes.
	hosts := slices.Concat(metas[sites[0]], stores[sites[0]], metas[sites[1]], stores[sites[1]], []string{m.Witness})
	if len(hosts) != len(g.Nodes) {
		return nil, errors.New("the sites' names make two nodes' names the same; choose others")
	}
	for i, address := range withPorts(hosts, m.FirstPort) {
		g.Nodes[i].Address = address
		if host, port, _ := net.SplitHostPort(address); m.MetricsOffset != 0 {
			number, _ := strconv.Atoi(port) // Validate finds a bad one
			g.Nodes[i].Metrics = net.JoinHostPort(host, strconv.Itoa(number+m.MetricsOffset))
		}
		g.Nodes[i].Data = filepath.Join(m.Data, g.Nodes[i].Name)
	}
	return g, g.Validate()
}

func parseHosts(lists []string) (sites []string, hosts map[string][]string, err error) {
	hosts = map[string][]string{}
	for _, list := range lists {
		site, names, _ := strings.Cut(list, "=")
		more := strings.Split(names, ",")
		if slices.Contains(more, "") {
			return nil, nil, fmt.Errorf("%q is not SITE=HOST,HOST", list)
		}
		if hosts[site] == nil {
			sites = append(sites, site)
		}
		hosts[site] = append(hosts[site], more...)
	}
	return sites, hosts, nil
}

func withPorts(hosts []string, firstPort int) []string {
	addresses := slices.Clone(hosts)
	for i, host := range hosts {
		if _, _, err := net.SplitHostPort(host); err == nil {
			continue
		}
		for port := firstPort; addresses[i] == host; port++ {
			address := net.JoinHostPort(strings.Trim(host, "[]"), strconv.Itoa(port))
			if !slices.Contains(addresses, address) {
				addresses[i] = address
			}
		}
	}
	return addresses
}

// SharedHosts warns of placements in which one machine's loss takes two things
// that are meant to fail apart.
func SharedHosts(g *config.Grid) []string {
	var warnings []string
	for i, a := range g.Nodes {
		j := slices.IndexFunc(g.Nodes[:i], func(b config.Node) bool {
			return hostOf(a) == hostOf(b) && (a.Site != b.Site || a.Role == b.Role)
		})
		if j >= 0 {
			warnings = append(warnings, fmt.Sprintf("%s and %s share %s, so they will fail together", g.Nodes[j].Name, a.Name, hostOf(a)))
		}
	}
	return warnings
}

// TooFewStores warns of each site that could not take saves while the other is away.
func TooFewStores(g *config.Grid) (warnings []string) {
	var machines wire.Spread
	for _, n := range g.Stores() {
		site, _ := g.SiteIndex(n.Site)
		machines.Add(site, wire.MachineOf(n.Name, n.Address))
	}
	for i, site := range g.Sites {
		if !wire.SiteSet(i).CoveredBy(machines) {
			warnings = append(warnings, fmt.Sprintf("%s has stores on %s, and a site that goes on alone needs two: every save will fail while %s is away",
				site, human.Count(machines.At(i), "machine"), g.Sites[1-i]))
		}
	}
	return warnings
}

func hostOf(n config.Node) string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}
