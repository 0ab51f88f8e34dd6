package backup

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX962AStoreThatTellsNoEpochStillShowsThatItWasUsed(t *testing.T) {
	if !ShowsUse(&wire.StoreCommandReply{LastSerial: 1 << wire.IncarnationShift}) {
		t.Error("a store that has registered passes for new")
	}
	if ShowsUse(nil) || ShowsUse(&wire.StoreCommandReply{}) {
		t.Error("a silent store, or a new one, passes for used")
	}
}
