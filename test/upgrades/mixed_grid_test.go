package upgrades

import (
	"testing"

	"github.com/twinfs/twinfs/internal/testing/faults"
	"github.com/twinfs/twinfs/test/gridtest"
	"github.com/twinfs/twinfs/test/gridtest/judged"
)

// Each site has a metadata server, a store and a mount of each build. So the lease passes from
// either build to the other, and each kind of mount meets both kinds of primary.
func TestThePromisesHoldInTheMiddleOfAnUpgrade(t *testing.T) {
	u := startUpgrade(t, "--set=grace=10s", "--both-kinds")
	u.restartWith(gridtest.Binary(t), "northgate-meta1", "southmere-meta2", "northgate-store1", "southmere-store2", "northgate-mount", "southmere-behind")
	u.WaitHealthy()
	chosen, err := faults.Named("meta-dies", "switchover", "meta-hangs", "site-dies", "switchover", "store-dies", "link-cut", "meta-dies", "everything-dies")
	succeed(t, err)
	judged.UnderFaults(t, u.Grid, 2, chosen)
}
