package meta

import (
	"testing"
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
