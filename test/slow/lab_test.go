package slow

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestTheLabSlowsAServerUntilItIsToldNotTo(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0")
	const store, slowness = "northgate-store1", "50% of its time stolen"
	g.Run("lab", "slow", store, "--stolen", "0.5")
	g.Kill(store)
	g.Start(store)
	if list := g.Run("lab", "ps"); !strings.Contains(list, slowness) {
		t.Errorf("after a restart, the lab lists:\n%s", list)
	}
	for _, bad := range [][]string{{store, "--stolen", "1"}, {store, "--disk-sync", "-1s"}, {store, "--path-rtt", "1h"}, {"northgate-gateway"}, {"nobody"}} {
		if out, err := g.Try(append([]string{"lab", "slow"}, bad...)...); err == nil {
			t.Errorf("%v was accepted: %s", bad, out)
		}
	}
	g.Run("lab", "slow", "northgate")
	if list := g.Run("lab", "ps"); strings.Contains(list, slowness) {
		t.Errorf("at full speed, the lab lists:\n%s", list)
	}
	g.WaitHealthy()
}

func TestTheBenchmarkOfSlowNodesChecksBothJobs(t *testing.T) {
	gridtest.NeedFUSE(t)
	t.Parallel()
	g := gridtest.Start(t)
	out := g.Run("bench", "slow", "--nodes=southmere-store1", "--disk-sync=20ms", "--rate=20", "--limit=1s", "--workers=8", "--dirs=2")
	for _, want := range []string{"every byte read back was right", "healthy: p99", "slow: p99"} {
		if !strings.Contains(out, want) {
			t.Errorf("it did not say %q:\n%s", want, out)
		}
	}
}

func TestTheBenchmarkOfASharedFileChecksEveryRecord(t *testing.T) {
	gridtest.NeedFUSE(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=3")
	out := g.Run("bench", "shared-file", "--rate=200", "--limit=2s", "--workers=2", "--dirs=2", "--as-others=false")
	if !strings.Contains(out, "every byte read back was right") || !strings.Contains(out, "bystander's loss") {
		t.Errorf("it said:\n%s", out)
	}
}
