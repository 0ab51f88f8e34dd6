package status

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestEachWayInWhichTCPHoldsStreamsBackIsToldOnce(t *testing.T) {
	var r Report
	explainTCP(&r, map[string]*wire.HeldBack{
		"store1": {Cause: wire.HeldBack_LOSS, From: "centre/harwell"},
		"store2": {Cause: wire.HeldBack_LOSS, To: "10.0.0.2"},
		"store3": {Cause: wire.HeldBack_SEND_BUFFER, To: "10.0.0.3"},
		"store4": {Cause: 99},
	})
	want := []string{"from store3 to 10.0.0.3: the sender's buffer", "from centre/harwell to store1 and at 1 more store: packets are lost"}
	if len(r.ToDo) != len(want) || !strings.Contains(r.ToDo[0], want[0]) || !strings.Contains(r.ToDo[1], want[1]) {
		t.Errorf("got %q", r.ToDo)
	}
}
