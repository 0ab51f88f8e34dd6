package upgrades

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Every server is stopped and started in turn, as the runbook says to for an
// upgrade, while programs at both sites write and read.
func TestARollingRestartFailsNoCall(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	restartEachServerUnderLoad(t, gridtest.Start(t))
}

func restartEachServerUnderLoad(t *testing.T, g *gridtest.Grid) {
	progress, stop := gridtest.StartLoad(t, g)
	defer stop()
	for _, n := range g.Config().Nodes {
		primary := g.Status().Primary
		g.Terminate(n.Name)
		progress("without " + n.Name)
		g.Start(n.Name)
		awaitReady(t, n)
		g.WaitHealthy()
		if t.Failed() {
			t.Fatalf("a call failed around the restart of %s, with %s as primary", n.Name, primary)
		}
	}
	progress("at the end")
	stop()
	wantPromiseNeverLowered(t, g)
}

func wantPromiseNeverLowered(t *testing.T, g *gridtest.Grid) {
	for _, e := range g.Status().Events {
		t.Log(e.Reason)
		if strings.Contains(e.Reason, "single-site") {
			t.Errorf("the promise was lowered: %s", e.Reason)
		}
	}
}

func awaitReady(t *testing.T, n config.Node) {
	gridtest.Eventually(t, n.Name+" to be ready", func() error {
		_, err := gridtest.HTTPGet("http://" + n.Metrics + "/readyz")
		return err
	})
}
