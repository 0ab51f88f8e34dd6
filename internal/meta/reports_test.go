package meta

import (
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A follower answers without an error only once the primary has taken the report.
func TestX861AFollowerPassesOnOnlyItsCallersOwnReport(t *testing.T) {
	g := startBuggyGrid(t)
	session, err := g.router.Session(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	own := session.ID()
	passOn := func(server string, session uint64) error {
		keep := &wire.KeepAlive{Holds: []*wire.Hold{{Ino: wire.FirstIno(own) + 1}}, PassOn: true}
		_, err := g.router.Ask(t.Context(), server, &wire.Request{Session: session, Op: &wire.Request_KeepAlive{KeepAlive: keep}})
		return err
	}
	for _, node := range g.Metas() {
		g.await(t, node.Name+" to take a report", func(*status.Report) bool { return passOn(node.Name, own) == nil })
		if passOn(node.Name, own-1) == nil {
			t.Errorf("%s took a report for another's session", node.Name)
		}
	}
}
