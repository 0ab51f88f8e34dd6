package repair

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestY7AStoreThatIsDrainingDoesNotKeepItsSiteIn(t *testing.T) {
	withRig(t, func(g *rig) {
		_, err := g.repairer.changeStore(g.Context(), func(tx kv.Txn) (*catalog.Store, error) { return catalog.Drain(tx, south3) })
		g.must(err)
		g.power(false, south1, south2)
		if time.Sleep(storelessAfter + 2*downAfter); g.repairer.Storeless() != wire.SiteSet(1) {
			g.Errorf("the storeless sites are %02b", g.repairer.Storeless())
		}
		if g.repairer.HasStore(1) {
			g.Error("the site would rejoin at once")
		}
	})
}

func TestE3ASiteThatRejoinsWithNoStoreIsStillStoreless(t *testing.T) {
	withRig(t, func(g *rig) {
		g.power(false, south1, south2, south3)
		time.Sleep(storelessAfter + 2*downAfter)
		g.setSites(northOnly)
		time.Sleep(downAfter)
		g.setSites(wire.BothSites)
		if time.Sleep(time.Second); g.repairer.Storeless() != wire.SiteSet(1) {
			g.Errorf("the storeless sites are %02b", g.repairer.Storeless())
		}
	})
}
