package meta

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestKL38AServerThatWakesFromAHiddenPauseAnswersNothingUnderItsOldLease(t *testing.T) {
	for name, c := range map[string]struct {
		pause            time.Duration
		connected, alone bool
		asks             int // or any number, if it is negative
	}{
		"no pause":                     {connected: true},
		"no pause, a new client":       {asks: 1},
		"a pause":                      {pause: time.Minute, connected: true, asks: -1},
		"a short pause":                {pause: 3 * clockSlack, connected: true, asks: -1},
		"a pause, a new client":        {pause: time.Minute, asks: -1},
		"a pause, and no peer answers": {pause: time.Minute, alone: true, asks: -1},
	} {
		synctest.Test(t, func(t *testing.T) {
			started, asks := time.Now(), 0
			var hidden, leaseEnd time.Duration
			var alone bool
			own := func() time.Duration { return time.Since(started) + time.Second }
			others := func() time.Duration { return own() + time.Hour + hidden }
			g := newPauseGuard(0, own, func() time.Duration { return leaseEnd }, func() bool { return false })
			g.ask = func(context.Context, membership.ID) (*wire.VoterClock, error) {
				if asks++; alone {
					return nil, wire.Unreachable
				}
				return &wire.VoterClock{Boot: 7, Now: int64(others())}, nil
			}
			for range 20 {
				time.Sleep(membership.Beat)
				for peer := g.id + 1; peer < membership.Witness; peer++ {
					g.hear(&wire.PeerMessage{From: uint32(peer), Boot: 7, Gossip: &wire.Gossip{Sent: int64(others())}})
				}
				leaseEnd = own() + membership.Shorten(membership.Lease)
			}
			var stream clockLead
			if c.connected {
				_ = g.admit(t.Context(), &stream, others())
			}
			hidden, alone, asks = c.pause, c.alone, 0
			err := g.admit(t.Context(), &stream, others())
			if leased := own() < leaseEnd; err != nil || leased != (c.pause == 0) || c.asks >= 0 && asks != c.asks {
				t.Errorf("%s: the batch is read with a lease: %v, after %d questions: %v", name, leased, asks, err)
			}
		})
	}
}

func TestX3631ServersThatWerePausedTogetherDoNotVouchForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started := time.Now()
		var hidden, leaseEnd time.Duration
		own := func() time.Duration { return time.Since(started) + time.Second }
		g := newPauseGuard(0, own, func() time.Duration { return leaseEnd }, func() bool { return false })
		clockOf := func(peer membership.ID) int64 {
			if peer == g.id.Neighbour() {
				return int64(own())
			}
			return int64(own() + hidden)
		}
		g.ask = func(_ context.Context, peer membership.ID) (*wire.VoterClock, error) {
			return &wire.VoterClock{Boot: 7, Now: clockOf(peer)}, nil
		}
		for range 20 {
			time.Sleep(membership.Beat)
			for peer := g.id + 1; peer < membership.Witness; peer++ {
				g.hear(&wire.PeerMessage{From: uint32(peer), Boot: 7, Gossip: &wire.Gossip{Sent: clockOf(peer)}})
			}
			leaseEnd = own() + membership.Shorten(membership.Lease)
		}
		hidden = time.Minute
		if err := g.admit(t.Context(), new(clockLead), own()+hidden); err == nil && own() < leaseEnd {
			t.Error("a new client's batch is read under a lease that ended a minute ago")
		}
	})
}
