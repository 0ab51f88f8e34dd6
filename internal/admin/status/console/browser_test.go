package console

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
)

func twoSite(stores int) *status.Report {
	r := &status.Report{
		Mode: status.TwoSite, Epoch: 1, Primary: "northgate-meta1", LeaseSite: "northgate",
		Summary: "Every saved file is safe at both sites.", Why: []string{}, AtRisk: []string{}, ToDo: []string{},
		Events: []status.Event{{Time: time.Now(), Epoch: 1, Reason: "northgate-meta1 became the first primary"}},
		Nodes:  []status.Node{{Name: "witness", Site: "witness", Role: "witness", State: status.Up}},
	}
	for _, site := range sites {
		for i := range 2 {
			r.Nodes = append(r.Nodes, status.Node{Name: fmt.Sprint(site, "-meta", i+1), Site: site, Role: "meta", State: status.Up, InSync: true, Journal: 1234})
		}
		for i := range stores {
			r.Nodes = append(r.Nodes, status.Node{Name: fmt.Sprint(site, "-store", i+1), Site: site, Role: "store", State: status.Up, Capacity: 80 << 40, Free: 30 << 40})
		}
	}
	return r
}

func setState(r *status.Report, state string, prefixes ...string) {
	for i, n := range r.Nodes {
		for _, prefix := range prefixes {
			if strings.HasPrefix(n.Name, prefix) {
				r.Nodes[i].State = state
			}
		}
	}
}

var scenarios = []struct {
	name   string
	stores int
	change func(*status.Report)
	want   []string
}{
	{"two-site", 3, func(*status.Report) {}, []string{"safe at both sites", "holds the lease", "3 of 3 stores up", "first primary",
		"<td>harwell</td><td>1,234</td><td>2 KiB</td><td>7</td>", "<td>node7:/&lt;b&gt;data at 10.0.0.7 of centre/harwell</td><td>1,200</td>"}},
	{"single-site", 3, func(r *status.Report) {
		r.Mode, r.ToDo = status.SingleSite, []string{"Run `twinfs status`, <img src=x>"}
		setState(r, status.Down, "southmere")
	}, []string{"single-site · twinfs", "nothing is crossing", "0 of 3 stores up", "<code>twinfs status</code>", "&lt;img src=x&gt;"}},
	{"catching-up", 3, func(r *status.Report) {
		r.SingleSiteFiles = 40_000_000
		r.CatchUp = status.CatchUp{Files: 40_000_000, Bytes: 3 << 40, BytesPerSecond: 1 << 30, SecondsLeft: 3072}
	}, []string{"40,000,000 files (3 TiB) to go", "about 51 min left", `id="catch-up" class="card">`}},
	{"read-only", 3, func(r *status.Report) {
		r.Mode, r.Primary, r.LeaseSite = status.ReadOnly, "", ""
		setState(r, status.Down, "northgate", "witness")
		setState(r, status.Unknown, "northgate-store", "southmere-store")
	}, []string{"read-only · twinfs", "reads only", "not known without a primary"}},
	{"silence", 3, func(r *status.Report) {
		r.Mode, r.Primary, r.LeaseSite, r.Events = status.ReadOnly, "", "", []status.Event{}
		setState(r, status.Unknown, "")
	}, []string{"out of reach · twinfs"}},
	{"thousand", 498, func(r *status.Report) { setState(r, status.Down, "southmere-store417") },
		[]string{"497 of 498 stores up", `<tbody id="nodes"><tr><td>southmere-store417</td>`, "Show more of the 1,001"}},
}

// With TWINFS_SCREENSHOTS set to a folder, it also leaves a picture of each scenario there.
func TestABrowserShowsEachMode(t *testing.T) {
	if os.Getenv("TWINFS_TEST_LONG") != "1" {
		t.Skip("it needs chromium, and runs only with TWINFS_TEST_LONG=1")
	}
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			report := twoSite(scenario.stores)
			scenario.change(report)
			url := "http://" + start(t, Login{}, report)
			page := browse(t, url, "--dump-dom")
			for _, want := range append(scenario.want, "Updated ") {
				if !strings.Contains(page, want) {
					t.Errorf("the page lacks %q:\n%.3000s", want, page)
				}
			}
			if dir := os.Getenv("TWINFS_SCREENSHOTS"); dir != "" {
				browse(t, url, "--screenshot="+filepath.Join(dir, scenario.name+".png"))
			}
		})
	}
}

func browse(t *testing.T, url, action string) string {
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--window-size=1200,1000", "--virtual-time-budget=900", action, url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	page, err := exec.CommandContext(ctx, "chromium", args...).Output()
	if err != nil {
		t.Fatalf("chromium: %v", err)
	}
	return string(page)
}
