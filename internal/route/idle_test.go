package route

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

func TestEveryServerKnowsForAsLongAsAClientIsAtWork(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		known := func() (servers int) {
			g.each([]int{0, 1, 2, 3}, func(s *scriptedServer) {
				if time.Since(s.declared) < wire.AtWorkFor {
					servers++
				}
			})
			return servers
		}
		g.warmUp(t, r)
		for range 10 {
			answerer(t, r)
			if time.Sleep(workLasts - time.Second); known() != 4 {
				t.Fatalf("only %d servers know that the client is at work", known())
			}
		}
		if time.Sleep(2 * wire.AtWorkFor); known() != 0 {
			t.Error("a client that only keeps its session alive says that it is at work")
		}
	})
}

func TestAnIdleClientSeldomDialsAServerThatItCanDoWithout(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		dialsIn := func(d time.Duration) (dials int) {
			g.set(func() { g.servers[3].dials = 0 })
			time.Sleep(d)
			g.set(func() { dials = g.servers[3].dials })
			return dials
		}
		g.kill(3)
		if dials := dialsIn(10 * time.Minute); dials > 300 {
			t.Errorf("it dialled %d times in ten minutes", dials)
		}
		g.kill(0)
		if dials := dialsIn(10 * time.Second); dials < 10 {
			t.Errorf("with no primary, it dialled only %d times in ten seconds", dials)
		}
	})
}
