package link

import (
	"testing"
	"time"
)

func TestALastHopSlowsOnlyTheConnectionsToItsAddress(t *testing.T) {
	const rtt = 200 * time.Millisecond
	r := newRig(t, Conditions{})
	near, far := r.connect("a", "b")
	r.SetLastHop("127.0.0.1:1", Conditions{RTT: time.Hour})
	roundTrip(t, near, far)
	r.SetLastHop(r.listener.Addr().String(), Conditions{RTT: rtt})
	if took := roundTrip(t, near, far); took < rtt {
		t.Errorf("a round trip took %v", took)
	}
}
