package operations

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func processStates(g *gridtest.Grid, names ...string) string {
	var states []string
	all := g.State().Processes
	for _, name := range names {
		for _, p := range all {
			if p.Name == name {
				states = append(states, p.State)
			}
		}
	}
	return strings.Join(states, " ")
}

func TestGridResumesWithItsData(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.New(t)
	// Too long for a socket's name, and spelt differently in the table of mounts.
	g.MoveTo(strings.Repeat("a long name ", 10))
	g.Up("--stores=2")
	local := t.TempDir()
	gridtest.WriteSampleTree(t, local)
	gridtest.WriteSampleTree(t, g.Mount(gridtest.North))

	t.Log("an orderly stop leaves nothing, even of a paused mount, a paused node and a cut")
	g.Pause("southmere-mount", "northgate-store1")
	g.Cut(gridtest.South, gridtest.Witness)
	running := g.State().Processes
	g.Stop()
	for _, p := range running {
		if _, err := os.Stat(fmt.Sprint("/proc/", p.PID)); err == nil {
			t.Errorf("%s outlived the lab", p.Name)
		}
	}
	if mounts, _ := os.ReadFile("/proc/self/mounts"); strings.Contains(string(mounts), filepath.Dir(g.Dir)) {
		t.Error("a mount outlived the lab")
	}
	g.Up()
	gridtest.WantSameTree(t, g.Mount(gridtest.South), local)

	t.Log("after a crash there are dead mounts to clear, and some ports have been taken")
	g.Crash()
	before := g.Config()
	for _, address := range []string{before.Link, before.Metas()[0].Address, before.Stores()[0].Address} {
		if squatter, err := net.Listen("tcp", address); err == nil {
			defer squatter.Close()
		}
	}
	g.Up("--stores=3")
	gridtest.WantSameTree(t, g.Mount(gridtest.North), local)
	succeed(t, os.WriteFile(g.Mount(gridtest.South)+"/more", gridtest.ContentsOf("more", 1<<20), 0o644))

	t.Log("a killed mount fails, and does not expose the bare folder, until it is started")
	g.Kill("northgate-mount")
	if err := os.WriteFile(g.Mount(gridtest.North)+"/astray", nil, 0o644); err == nil {
		t.Error("a killed mount took a file")
	}
	g.Start("northgate-mount")
	gridtest.WantSameTree(t, g.Mount(gridtest.North), g.Mount(gridtest.South))
}

func TestLabCommands(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	expect := func(command, want string, names ...string) {
		t.Helper()
		g.Run(strings.Fields("lab " + command)...)
		if got := processStates(g, names...); got != want {
			t.Errorf("after lab %s, %v are %q, want %q", command, names, got, want)
		}
	}
	var report struct{ Mode, Primary, Console string }
	succeed(t, json.Unmarshal([]byte(g.Run("status", "--json")), &report))
	if report.Mode != "two-site" || report.Primary != "northgate-meta1" {
		t.Errorf("a new grid is %+v", report)
	}
	response, err := http.Get(report.Console + "/metrics")
	succeed(t, err)
	defer response.Body.Close()
	if metrics, _ := io.ReadAll(response.Body); !strings.Contains(string(metrics), "twinfs_epoch") {
		t.Errorf("the metrics are:\n%s", metrics)
	}

	const store = "southmere-store2"
	marker := filepath.Join(g.Disk(store), "marker")
	expect("save-disk "+store, "running", store)
	expect("pause "+store, "paused running", store, "southmere-store1")
	expect("resume "+store, "running", store)
	succeed(t, os.WriteFile(marker, nil, 0o644))
	expect("rollback "+store, "stopped", store)
	if _, err := os.Stat(marker); err == nil {
		t.Error("the rollback kept a newer file")
	}
	expect("start "+store, "running", store)
	expect("wipe "+store, "stopped", store)
	if left, _ := os.ReadDir(g.Disk(store)); len(left) > 0 {
		t.Errorf("the wipe left %v", left)
	}
	expect("kill southmere", "stopped stopped running running", "southmere-meta2", "southmere-store1", "witness", "northgate-meta1")
	expect("start southmere", "running running", "southmere-meta2", store)

	g.Run("lab", "cut", "witness", "southmere", "--one-way")
	for _, p := range g.State().Paths {
		if p.Cut != (p.From == gridtest.Witness && p.To == gridtest.South) {
			t.Errorf("after a one-way cut: %+v", p)
		}
	}
	g.Run("lab", "heal")
	if link := g.Run("lab", "link", "--mbit=500"); !strings.Contains(link, "9ms round trip, 500 Mbit/s") || strings.Contains(link, "cut") {
		t.Errorf("the link is:\n%s", link)
	}
	g.WaitHealthy()
}
