package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var heldBackBy = map[wire.HeldBack_Cause]string{
	wire.HeldBack_SEND_BUFFER:    "the sender's buffer is too small (net.ipv4.tcp_wmem)",
	wire.HeldBack_RECEIVE_BUFFER: "the receiver's buffer is too small (net.ipv4.tcp_rmem), or it reads slowly",
	wire.HeldBack_LOSS:           "packets are lost, and the sender may not use BBR (net.ipv4.tcp_allowed_congestion_control)",
}

// explainTCP names one stream for each way in which TCP has lately held some back.
func explainTCP(r *Report, byStore map[string]*wire.HeldBack) {
	streams := map[wire.HeldBack_Cause][]string{}
	for _, store := range slices.Sorted(maps.Keys(byStore)) {
		held := byStore[store]
		streams[held.Cause] = append(streams[held.Cause], fmt.Sprintf("from %s to %s", cmp.Or(held.From, store), cmp.Or(held.To, store)))
	}
	for _, cause := range slices.Sorted(maps.Keys(heldBackBy)) {
		found := streams[cause]
		if len(found) == 0 {
			continue
		}
		if len(found) > 1 {
			found = []string{found[0], "at " + human.Count(len(found)-1, "more store")}
		}
		r.todo("TCP held back a stream %s: %s. Install twinfs's sysctl settings on that machine.", human.List(found), heldBackBy[cause])
	}
}
