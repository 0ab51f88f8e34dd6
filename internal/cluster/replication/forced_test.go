package replication

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestX3793ASiteThatHasForgottenItsPromotionTakesAnotherEpoch(t *testing.T) {
	knownbug.Open(t, "X3793")
	now := time.Unix(1_800_000_000, 0)
	if first, second := forcedEpoch(3, now, 0), forcedEpoch(3, now, 0); !wire.EpochLeapt(first, second) {
		t.Errorf("the epochs are %d and %d", first, second)
	}
}
