package metaclient

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestY32AnOpenWaitsForStoresAndIsThenRefused(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		say := func(saves wire.Availability_Saves) {
			a := primary(1)
			a.Saves = saves
			g.stand(a, north1)
		}
		g.warmUp(t, r)
		say(wire.Availability_HELD)
		time.Sleep(time.Second)
		time.AfterFunc(4*time.Second, func() { say(wire.Availability_REFUSED) })
		within(t, 4*time.Second, 5*time.Second, func() { wantKind(t, r.AwaitWritable(t.Context()), wire.ReadOnly) })
		time.Sleep(time.Second)
		say(wire.Availability_TAKEN)
		if time.Sleep(time.Second); r.AwaitWritable(t.Context()) != nil {
			t.Error("opens are still refused, with the stores back")
		}
	})
}

// startMarooned makes r a new client that hears only servers which have long been cut off.
func startMarooned(g *grid, r *Router) {
	marooned := stale(1)
	marooned.Marooned = true
	g.pause(south1, south2)
	g.stand(marooned, north1, north2)
	time.Sleep(idlePing)
	r.dispatcher.withServers(func(s *serverSet) { *s = newServerSet(s.conns, time.Now()) })
}

func TestC4ANewClientAtASiteThatHasLongBeenCutOffWaitsForNoFailover(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		startMarooned(g, r)
		within(t, 0, 2*time.Second, func() {
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.ReadOnly)
		})
	})
}

func TestX3475ANewClientWaitsForAFarServerThatHasShakenHands(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		startMarooned(g, r)
		setPulse(r, scriptedPulse{accepted: true}, south1)
		time.AfterFunc(1600*time.Millisecond, func() { setPulse(r, scriptedPulse{accepted: true, greeted: true}, south1) })
		within(t, 4*time.Second, 10*time.Second, func() {
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.ReadOnly)
		})
	})
}

func TestX3592AShortageOfStoresRefusesOnlyOpens(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		short := primary(1)
		short.Saves = wire.Availability_REFUSED
		g.stand(short, north1)
		time.Sleep(time.Second)
		if wantKind(t, r.AwaitWritable(t.Context()), wire.ReadOnly); r.Writable() != nil {
			t.Errorf("an open file's writes and saves would get %v", r.Writable())
		}
	})
}

func TestX3821ATruncationOutwaitsAStoresRestart(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		short := primary(1)
		short.Saves = wire.Availability_REFUSED
		g.stand(short, north1)
		time.Sleep(time.Second)
		within(t, restartPatience, restartPatience+time.Second, func() { wantKind(t, r.AwaitRefillable(t.Context()), wire.ReadOnly) })
		time.AfterFunc(12*time.Second, func() { g.stand(primary(1), north1) })
		if err := r.AwaitRefillable(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
