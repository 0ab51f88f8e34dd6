package operations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Whatever the status says of saves and reads is tried, as one grid goes through the faults
// that decide it. internal/testing/sim does the same for every set of voters.
func TestTheStatusSaysWhatSavesAndReadsMeet(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--stores=2"), t.Context()
	north := g.Client(gridtest.North)
	succeed(t, north.WriteFile(ctx, "old", noise(300<<10), 0o644))
	// expect waits for the status to notice the nodes that are down, and then holds it to its word.
	expect := func(story string, mode status.Mode, saves status.Saves, down ...string) *status.Report {
		t.Helper()
		r := g.WaitFor(story, func(r *status.Report) bool {
			return r.Mode == mode && r.Saves != status.SavesUnknown && !slices.ContainsFunc(r.Nodes, func(n status.Node) bool {
				known := n.Role != "store" || mode != status.ReadOnly
				return known && (n.State == status.Down) != (slices.Contains(down, n.Name) || n.Role != "gateway" && slices.Contains(down, n.Site))
			})
		})
		err := north.WriteFile(ctx, story, noise(300<<10), 0o644)
		if r.Saves != saves || (err == nil) != (saves != status.SavesFail) {
			t.Fatalf("when %s, a save gives %v, and the status says %s: %s", story, err, r.Saves, r.Summary)
		}
		return r
	}

	for _, n := range expect("all is well", status.TwoSite, status.SavesGoOn).Nodes {
		if n.Version == "" {
			t.Errorf("%s has no version", n.Name)
		}
	}
	g.Kill("northgate-gateway")
	expect("a gateway is dead", status.TwoSite, status.SavesGoOn, "northgate-gateway")
	g.Start("northgate-gateway")
	g.Kill("southmere-store1")
	expect("a store is dead", status.TwoSite, status.SavesGoOn, "southmere-store1")
	g.Kill("southmere-store2")
	expect("a site has no store", status.TwoSite, status.SavesWait, "southmere-store1", "southmere-store2")
	g.Kill(gridtest.South)
	expect("a site is dead", status.SingleSite, status.SavesGoOn, gridtest.South)
	g.Kill("northgate-store1")
	expect("the sole site has one store", status.SingleSite, status.SavesFail, gridtest.South, "northgate-store1")
	g.Start("northgate-store1")

	for _, voter := range []string{gridtest.Witness, "northgate-meta2"} {
		g.Kill(voter)
		r := expect("the sole site lacks "+voter, status.ReadOnly, status.SavesFail, gridtest.South, voter)
		if _, err := north.ReadFile(ctx, "old"); err != nil {
			t.Errorf("a read gives %v, and the status says: %s", err, r.Summary)
		}
		if !slices.ContainsFunc(r.ResumesWith, func(enough []string) bool { return slices.Equal(enough, []string{voter}) }) {
			t.Errorf("it does not say that %s is enough: %q", voter, r.ToDo)
		}
		g.Start(voter)
		north = g.Client(gridtest.North) // the old one may take a moment to learn that writes have resumed
		expect(fmt.Sprint(voter, " has restarted"), status.SingleSite, status.SavesGoOn, gridtest.South)
	}
}
