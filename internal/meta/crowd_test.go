package meta

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestKeepAlivesStretchOnlyForACrowd(t *testing.T) {
	for clients, want := range map[int]time.Duration{1: keepAlive, crowdSize: keepAlive, 3 * crowdSize: 3 * keepAlive, 10 * crowdSize: longestKeepAlive} {
		var pacer keepAlivePacer
		due := make([]time.Duration, clients) // all begin to wait at once
		now := time.Duration(0)
		for ; now < 10*time.Second; now += time.Millisecond {
			for i := range due {
				if due[i] <= now {
					pacer.book(now)
					due[i] = now + keepAlive + pacer.stretch(now)
				}
			}
		}
		if got := keepAlive + pacer.stretch(now); got < want*9/10 || got > want*11/10 || clients <= crowdSize && got != want {
			t.Errorf("%d waiting clients hear every %v, want %v", clients, got, want)
		}
		if left := pacer.stretch(now + longestKeepAlive); left != 0 {
			t.Errorf("after %d clients have gone, keep-alives are still stretched by %v", clients, left)
		}
	}
}

func TestX2210OnlyTheClientsOwnSilenceIsHeldAgainstIt(t *testing.T) {
	const now, longAgo, lately = int64(time.Hour), int64(time.Hour - unheardAfter), int64(time.Hour - keepAlive)
	for name, c := range map[string]struct {
		listening, heard int64
		unheard          bool
	}{
		"it is silent":               {longAgo, longAgo, true},
		"a long batch is arriving":   {longAgo, lately, false},
		"the server is not reading":  {0, longAgo, false},
		"the server has just got on": {lately, longAgo, false},
	} {
		var stream caller
		stream.listening.Store(c.listening)
		stream.heard.Store(c.heard)
		if got := stream.isUnheard(now); got != c.unheard {
			t.Errorf("when %s, a client counts as unheard: %v", name, got)
		}
	}
}

func TestKJ67ACrowdComesToTheLeaseTableOneAtATime(t *testing.T) {
	var gate turnstile
	gate.streams.Store(crowdSize)
	var inside atomic.Int64
	var streams sync.WaitGroup
	for range crowdSize {
		streams.Go(func() {
			gate.atLeaseTable(false, func() {
				if n := inside.Add(1); n > 1 {
					t.Errorf("%d readers are ahead of the sequencer", n)
				}
				gate.atLeaseTable(true, runtime.Gosched) // a saver waits for no reader
				inside.Add(-1)
			})
		})
	}
	streams.Wait()
}

func TestAListingThatWaitsForTheDiskGivesUpItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one := make(slots, 1)
		takeAfter := func(want time.Duration) (release func()) {
			t.Helper()
			began := time.Now()
			if release = one.take(); time.Since(began) != want {
				t.Errorf("a listing waited %v for a slot, want %v", time.Since(began), want)
			}
			return release
		}
		takeAfter(0)()
		releaseLate := takeAfter(0)
		takeAfter(slotLasts)
		releaseLate() // which must not free the next listing's slot
		takeAfter(slotLasts)()
		takeAfter(0)()
	})
}
