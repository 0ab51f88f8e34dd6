package metaclient

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func (g *grid) wantOneSessionClosed(t *testing.T) {
	t.Helper()
	g.set(func() {
		if g.sessions != 1 || !slices.Equal(g.closed, []uint64{1}) {
			t.Errorf("of %d sessions, these were closed: %v", g.sessions, g.closed)
		}
	})
}

func TestX4481ASessionThatIsStillBeingOpenedIsClosed(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.each([]int{north1}, func(s *scriptedServer) { s.lag = tick })
		go func() { _, _ = r.Session(t.Context()) }()
		synctest.Wait()
		r.Close()
		time.Sleep(time.Second)
		g.wantOneSessionClosed(t)
	})
}

// A mount always has its root open, so its keeper replaces a session that has ended.
func TestX4481NoSessionIsOpenedWhileAClientCloses(t *testing.T) {
	scripted(t, Options{idleRenewal: time.Minute}, func(t *testing.T, g *grid, r *Router) {
		withOneFile(r).Store(true)
		r.AnnounceOpen(t.Context())
		r.dispatcher.closeSession()
		time.Sleep(2 * keepAliveEvery)
		g.wantOneSessionClosed(t)
	})
}

func TestX4481ClosingWaitsForASlowPrimaryButNotForASilentOne(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		time.Sleep(time.Second) // so the primary is pinged before it is sent a change
		g.each([]int{north1}, func(s *scriptedServer) { s.lag = 700 * time.Millisecond })
		within(t, closeLimit+tick, 2*closeLimit, func() { r.Close() })
		g.wantOneSessionClosed(t)
	})
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.each([]int{north1}, func(s *scriptedServer) { s.mute = true })
		within(t, farewellLimit, farewellLimit+tick, func() { r.Close() })
	})
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.pause(north1)
		within(t, closeLimit, pingAfter+suspectAfter+3*tick, func() { r.Close() })
	})
}
