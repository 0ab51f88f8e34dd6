package saves

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Only lower bounds are checked, so a busy machine cannot fail this.
func TestASaveSaysWhereItsTimeWent(t *testing.T) {
	t.Parallel()
	gridtest.NeedFUSE(t)
	const trip = 40 * time.Millisecond
	g := gridtest.Start(t, "--rtt", trip.String(), "--mounts", "1")
	for _, site := range g.Config().Sites {
		if err := os.WriteFile(filepath.Join(g.Mount(site), site), noise(2<<20), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	var report stages.Report
	if err := json.Unmarshal([]byte(g.Run("slow", "--json")), &report); err != nil {
		t.Fatal(err)
	}
	if report.Saves() < 2 || len(report.Slowest) < 2 {
		t.Fatalf("%d saves were counted, and %d listed", report.Saves(), len(report.Slowest))
	}
	for _, save := range report.Slowest {
		took := save.Times
		if save.Size == 2<<20 && (took[stages.Sequencer] == 0 || took[stages.Sync]+took[stages.Link] < trip/2 || took.Total() < 2*trip) {
			t.Errorf("a save's stages %v took %v", report.Stages, took)
		}
	}
}

// A shell closes a duplicate of the descriptor before it writes, and that close waits for the file's creation.
func TestAShellsSaveCountsAllThatItWaitedFor(t *testing.T) {
	t.Parallel()
	const trip = 200 * time.Millisecond
	g := gridtest.Start(t, "--rtt", trip.String())
	gridtest.RunTool(t, "", "sh", "-c", `cd "$0" && mkdir d && for i in 1 2 3 4; do echo x > d/$i; done`, g.Mount(gridtest.North))
	var report stages.Report
	succeed(t, json.Unmarshal([]byte(g.Run("slow", "--json")), &report))
	for _, save := range report.Slowest {
		if took := save.Times.Total(); took < 2*trip {
			t.Errorf("a creation and a save took %v in all: %v", took, save.Times)
		}
	}
}
