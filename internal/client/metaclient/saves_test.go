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

func TestC4ANewClientAtASiteThatHasLongBeenCutOffWaitsForNoFailover(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		marooned := stale(1)
		marooned.Marooned = true
		g.pause(south1, south2)
		g.stand(marooned, north1, north2)
		time.Sleep(idlePing)
		r.dispatcher.withServers(func(s *serverSet) { *s = newServerSet(s.conns, time.Now()) })
		within(t, 0, 2*time.Second, func() {
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.ReadOnly)
		})
	})
}
