package repair

import (
	"context"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A slowLink holds up Southmere's answers for a second, and something happens meanwhile.
type slowLink struct {
	*rig
	meanwhile func()
}

func (l slowLink) Command(ctx context.Context, store *wire.StoreInfo, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	if store.Id >= south1 {
		time.Sleep(time.Second)
		l.meanwhile()
	}
	return l.rig.Command(ctx, store, cmd)
}

func TestX4251ADiskThatGoesWhileTheFarSiteIsAskedStopsADeletion(t *testing.T) {
	for _, goes := range []bool{false, true} {
		withRig(t, func(g *rig) {
			r := newRepairer(g, siteNames, 0, g.repairer.tuning, g.log)
			r.client = slowLink{g, func() { g.power(!goes, north3) }}
			k := &storeWorker{Repairer: r, id: north1}
			surplus := []catalog.Candidate{{Others: []catalog.Copy{{Store: north3, Site: 0}, {Store: south1, Site: 1}}}}
			if err := k.othersStillAnswer(g.Context(), g.repairer.clusterState.Load(), 0, surplus); (err != nil) != goes {
				g.Errorf("the disk went: %v; the deletion was stopped by %v", goes, err)
			}
		})
	}
}
