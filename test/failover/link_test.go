package failover

import (
	"errors"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestTheLinksPolicySurvivesAFailover(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0")
	g.Run("link", "--repair-percent=40")
	g.Run("link", "--ceiling-mbit=80")
	if out, err := g.Try("link", "--repair-percent=100"); err == nil {
		t.Errorf("repair was given the whole link: %s", out)
	}
	g.Kill("northgate-meta1")
	g.WaitFor("the next primary", func(r *status.Report) bool { return r.Primary == "northgate-meta2" })
	if link := g.Status().Link; link.RepairPercent != 40 || link.Ceiling != 10e6 {
		t.Errorf("the policy is now %+v", link)
	}
}

// The storm checks every byte itself, and fails if any save does.
func TestAStormOutlivesItsCoordinators(t *testing.T) {
	gridtest.Long(t)
	gridtest.Tools(t) // built now, and not while the test waits for the storm
	g := gridtest.Start(t, "--mbit=200")
	done := make(chan error)
	go func() {
		out, err := g.Try("bench", "storm", "--workers=16", "--size=8MiB", "--limit=15s", "--as-others=false")
		if err != nil {
			err = errors.Join(err, errors.New(out))
		}
		done <- err
	}()
	full := func(r *status.Report) bool {
		return strings.Contains(strings.Join(r.Link.Lines(), "\n"), "wait their turn")
	}
	g.WaitFor("a full link", full)
	g.Pause("northgate-meta2")
	g.WaitFor("the coordinator to be missed", func(r *status.Report) bool { return !r.Healthy() })
	g.Resume("northgate-meta2")
	g.WaitFor("its return", (*status.Report).Healthy)
	g.Kill("northgate-meta1", "southmere-meta2")
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

func TestASiteDestroyedInAStormLosesNothingConfirmed(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--mbit=400")
	destroy := strings.Join(g.Command("lab", "wipe", gridtest.North, "northgate-mount").Args, " ")
	g.Run("bench", "storm", "--workers=16", "--size=8MiB", "--limit=6s", "--settle=5s", "--as-others=false", "--keep", "--at-peak="+destroy)
}
