package metaclient

import (
	"errors"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func (g *grid) echoAge(server int) (age time.Duration) {
	g.set(func() { age = time.Since(g.servers[server].echo) })
	return age
}

func TestTheEchoLastsWhileAChangeIsAwaited(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.set(func() { g.servers[north1].mute = true })
		r.Start(t.Context(), change("slow"))
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			if age := g.echoAge(north1); age > wire.EchoLasts/2 {
				t.Fatalf("the primary's echo is %v old", age)
			}
		}
	})
}

func TestTheEchoHasRunOutWhenAChangeIsGivenUp(t *testing.T) {
	for name, fault := range map[string]func(*grid){
		"the primary falls silent":    func(g *grid) { g.pause(north1) },
		"the primary loses its lease": func(g *grid) { g.stand(stale(1), north1) },
		"its stream breaks":           func(g *grid) { g.kill(north1) },
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				g.warmUp(t, r)
				g.set(func() { g.servers[north1].mute = true })
				call := r.Start(t.Context(), change("in doubt"))
				time.Sleep(3 * time.Second)
				fault(g)
				if _, err := call.Wait(t.Context()); !errors.Is(err, wire.Unknown) {
					t.Fatalf("the change gave %v", err)
				}
				g.resume(north1) // all that was sent arrives
				if age := g.echoAge(north1); age < wire.EchoLasts+time.Second {
					t.Fatalf("the primary's echo is only %v old", age)
				}
			})
		})
	}
}
