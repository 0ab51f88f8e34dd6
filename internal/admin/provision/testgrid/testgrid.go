// Package testgrid gives in-process tests a grid's configuration and
// credentials, with free loopback ports. It starts no server.
package testgrid

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/provision"
	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// Grid has the nodes of `twinfs up`: northgate-meta1 to southmere-store3, and
// the witness. A test may change its Tuning before it starts any.
type Grid struct {
	*config.Grid
	Authority *auth.Authority

	t testing.TB
}

// New writes a grid's files to a folder that lasts as long as the test.
func New(t testing.TB) *Grid {
	t.Helper()
	g := &Grid{Grid: provision.Plan(t.TempDir(), provision.DefaultSites, [2]int{3, 3}), t: t}
	g.Tuning.OpenRoot = true
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	var err error
	for i := range g.Nodes {
		g.Nodes[i].Address, err = reserved.Any()
		g.check(err)
	}
	g.Authority, err = provision.Create(g.Grid, provision.DefaultLifetime)
	g.check(err)
	return g
}

// Dialer returns the dialer of a node, or of config.Admin at the first site.
func (g *Grid) Dialer(name string) *transport.Dialer {
	g.t.Helper()
	d, err := transport.NewDialer(g.Grid, g.Credential(name), "")
	g.check(err)
	return d
}

// Issue makes a client's credential, and saves it as g.Credential(name).
func (g *Grid) Issue(role auth.Role, name string) *auth.Credential {
	g.t.Helper()
	cred, err := g.Authority.Issue(role, name, "", 24*time.Hour)
	g.check(err)
	g.check(cred.Save(g.Credential(name)))
	return cred
}

// Seal returns the seal that the grid's servers share.
func (g *Grid) Seal() *auth.Seal { return g.Dialer(g.Metas()[0].Name).Cred.Seal() }

func (g *Grid) check(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}
