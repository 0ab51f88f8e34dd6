package metaclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The link is up for a moment, as when the witness changes sides in the middle of a cut.
func TestAGlimpseOfThePrimaryDoesNotPutOffARefusal(t *testing.T) {
	for at := 500 * time.Millisecond; at < readOnlyAfter; at += 500 * time.Millisecond {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				g.warmUp(t, r)
				g.set(func() { g.servers[north1].mute = true })
				g.pause(north1, north2)
				within(t, 5*time.Second, 10*time.Second, func() {
					call := r.Start(t.Context(), change("in doubt"))
					time.Sleep(at)
					g.resume(north1, north2)
					time.Sleep(100 * time.Millisecond)
					g.pause(north1, north2)
					_, err := call.Wait(t.Context())
					wantKind(t, err, wire.Unknown)
				})
				g.resume(north1)
				if age := g.echoAge(north1); age < wire.EchoLasts+time.Second {
					t.Errorf("the change was given up when the primary's echo was only %v old", age)
				}
			})
		})
	}
}

func TestAPrimaryThatComesBackLateIsUsedIfItStays(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		time.Sleep(time.Second)
		g.pause(north1, north2)
		call := r.Start(t.Context(), change("a"))
		time.Sleep(5 * time.Second)
		g.resume(north1, north2)
		within(t, 0, probation+2*tick, func() {
			if _, err := call.Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
		})
		g.wantApplied(t, "a")
	})
}
