package gridtest

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
)

// Client returns the administrator's client at a site. It lasts as long as the test.
func (g *Grid) Client(site string) *client.Client {
	g.t.Helper()
	return g.ClientOf(config.Admin, site)
}

// ClientOf is Client with any credential. The administrator's acts as whoever runs
// the test, who need not be root.
func (g *Grid) ClientOf(credential, site string) *client.Client {
	g.t.Helper()
	c, err := client.Dial(context.Background(), g.ConfigPath(), client.Options{Site: site, Credential: g.Config().Credential(credential)})
	g.check(err)
	g.t.Cleanup(func() { c.Close() })
	return c
}

// Dialer returns the administrator's dialer at a site.
func (g *Grid) Dialer(site string) *transport.Dialer {
	g.t.Helper()
	grid := g.Config()
	d, err := transport.NewDialer(grid, grid.Credential(config.Admin), site)
	g.check(err)
	return d
}

// Status asks the servers how the grid is. No cut hides any of them.
func (g *Grid) Status() *status.Report {
	g.t.Helper()
	grid, router := g.observer()
	defer router.Close()
	return status.Inspect(context.Background(), grid, router)
}

// observer returns a router that goes round the lab's link, and which the caller must close.
func (g *Grid) observer() (*config.Grid, *metaclient.Router) {
	g.t.Helper()
	d := g.Dialer(North)
	d.Grid.Link = ""
	return d.Grid, metaclient.New(metaclient.Options{Dialer: d})
}

// WaitFor returns the first status that meets a condition.
func (g *Grid) WaitFor(what string, condition func(*status.Report) bool) *status.Report {
	g.t.Helper()
	grid, router := g.observer()
	defer router.Close()
	var report *status.Report
	Eventually(g.t, what, func() error {
		if report = status.Collect(context.Background(), grid, router); condition(report) {
			return nil
		}
		var text strings.Builder
		report.WriteText(&text)
		return errors.New("the last status was:\n" + text.String())
	})
	return report
}

// WaitHealthy waits until every node is up and every file is at both sites. Each metadata server must
// say so itself, since the primary may have yet to notice that one has restarted.
func (g *Grid) WaitHealthy() {
	g.t.Helper()
	g.WaitFor("a healthy grid", func(r *status.Report) bool {
		silent := slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Silent })
		return r.Healthy() && !silent && r.SingleSiteFiles == 0 && r.StoresInSurvey == 0
	})
}

// Metric returns the value of one of a node's or a mount's metrics, or zero if it has none by that name.
func (g *Grid) Metric(process, name string) float64 {
	g.t.Helper()
	for _, p := range g.State().Processes {
		if p.Name != process {
			continue
		}
		response, err := http.Get(p.Metrics + "/metrics")
		if err != nil {
			g.t.Fatal(err)
		}
		defer response.Body.Close()
		page, _ := io.ReadAll(response.Body)
		_, rest, _ := strings.Cut(string(page), "\n"+name+" ")
		line, _, _ := strings.Cut(rest, "\n")
		value, _ := strconv.ParseFloat(line, 64)
		return value
	}
	g.t.Fatalf("the grid has no process named %s", process)
	return 0
}
