package replication

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX3790WordOfAFlaggedAnswerOutlastsRestartsButNotADay(t *testing.T) {
	var servers [2]hearsay
	servers[0].tick(0, true)
	for now := time.Second; now < misleadsFor+time.Hour; now += time.Second {
		teller, hearer := &servers[1-now/time.Second%2], &servers[now/time.Second%2]
		if now%time.Hour == time.Second {
			*hearer = hearsay{}
		}
		hearer.hear(now, &wire.JournalState{MisledMinutes: teller.minutes})
		hearer.tick(now, false)
		if knows := now < hearer.until; knows && now > misleadsFor || !knows && now < misleadsFor-time.Hour {
			t.Fatalf("after %v, the word lasts until %v", now, hearer.until)
		}
	}
}
