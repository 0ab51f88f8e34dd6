package metaclient

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// withOneFile returns whether the client has that file open.
func withOneFile(r *Router) (open *atomic.Bool) {
	open = new(atomic.Bool)
	r.SetOpenFiles(func() []*wire.Hold {
		if open.Load() {
			return []*wire.Hold{{Ino: 7}}
		}
		return nil
	})
	time.Sleep(tick)
	return open
}

func TestX536AFirstOpenIsReportedBeforeItReturns(t *testing.T) {
	scripted(t, Options{idleRenewal: time.Minute}, func(t *testing.T, g *grid, r *Router) {
		const lag = 10 * time.Millisecond
		g.each([]int{north1}, func(s *scriptedServer) { s.lag = lag })
		open := withOneFile(r)
		for _, when := range []string{"with no session", "after an empty report"} {
			open.Store(true)
			within(t, lag, 3*lag, func() { r.AnnounceOpen(t.Context()) })
			g.set(func() {
				if len(g.holds) != 1 {
					t.Errorf("%s, the primary knows of holds %v", when, g.holds)
				}
			})
			within(t, 0, 0, func() { r.AnnounceOpen(t.Context()) })
			open.Store(false)
			time.Sleep(2 * keepAliveEvery)
		}
	})
}

func TestX536AnOpenDoesNotRelyOnAReportThatIsBeingReplaced(t *testing.T) {
	scripted(t, Options{idleRenewal: time.Minute}, func(t *testing.T, g *grid, r *Router) {
		open := withOneFile(r)
		open.Store(true)
		r.AnnounceOpen(t.Context())
		g.pause(north1)
		open.Store(false)
		time.Sleep(keepAliveEvery) // the empty report is on its way
		open.Store(true)
		time.AfterFunc(tick, func() { g.resume(north1) })
		within(t, tick, 2*tick, func() { r.AnnounceOpen(t.Context()) })
		g.set(func() {
			if len(g.holds) != 1 {
				t.Errorf("the primary knows of holds %v", g.holds)
			}
		})
	})
}

func TestX536OpensWaitOnlyOnceForAPrimaryThatIsOutOfReach(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		withOneFile(r).Store(true)
		g.pause(north1)
		within(t, announceLimit, announceLimit, func() {
			for range 3 {
				r.AnnounceOpen(t.Context())
			}
		})
	})
}

func TestX977AFirstPinnedOpenIsReportedThoughOtherFilesAreOpen(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		const lag = 10 * time.Millisecond
		g.each([]int{north1}, func(s *scriptedServer) { s.lag = lag })
		var signature atomic.Uint64 // which it has once its open is answered
		r.SetOpenFiles(func() []*wire.Hold {
			return []*wire.Hold{{Ino: wire.RootIno}, {Ino: 7, Pinned: true, Signature: signature.Load()}}
		})
		time.Sleep(time.Second)
		signature.Store(1)
		within(t, lag, lag, func() { r.AnnouncePinnedOpen(t.Context()) })
		within(t, 0, 0, func() { r.AnnouncePinnedOpen(t.Context()) })
	})
}

func TestX861AClientThatHasLostThePrimaryReportsToAFollower(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		open := withOneFile(r)
		g.kill(north1, north2)
		time.Sleep(time.Minute)
		open.Store(true)
		time.Sleep(keepAliveEvery)
		g.set(func() {
			if len(g.holds) != 1 {
				t.Errorf("the servers know of holds %v", g.holds)
			}
		})
	})
}

func TestX1022AnOpenThroughAFollowerIsPassedOnBeforeItReturns(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		const lag = 10 * time.Millisecond
		g.warmUp(t, r)
		var open atomic.Int64
		r.SetOpenFiles(func() []*wire.Hold { return slices.Repeat([]*wire.Hold{{Ino: 7}}, int(open.Load())) })
		announce := func() { open.Add(1); r.AnnounceOpen(t.Context()) }
		announce()
		g.kill(north1, north2)
		g.each([]int{south1, south2}, func(s *scriptedServer) { s.lag = lag })
		time.Sleep(time.Minute)
		for range 3 {
			within(t, lag, 2*lag, announce)
			g.set(func() {
				if len(g.holds) != int(open.Load()) {
					t.Errorf("with %d files open, the servers know of %d", open.Load(), len(g.holds))
				}
			})
		}

		open.Store(fewHolds)
		announce()
		within(t, 0, 0, announce)

		open.Store(1)
		time.Sleep(2 * keepAliveEvery)
		g.pause(south1, south2)
		within(t, 0, announceLimit, func() { announce(); announce(); announce() })
	})
}
