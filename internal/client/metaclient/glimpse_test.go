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

// The client's own servers hang, and the others are in reach for a moment now and then. One system call makes
// several reads in turn, so a long wait after each glimpse would add up.
func TestX559AGlimpseOfOneServerDoesNotRenewTheWaitForAnother(t *testing.T) {
	far := []int{north1, north2}
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.stand(stale(1), far...)
		setPulse(r, scriptedPulse{accepted: true}, south1, south2)
		g.pause(south1, south2)
		g.kill(far...)
		fails := func() {
			_, err := r.Do(t.Context(), read())
			wantKind(t, err, wire.Unreachable)
		}
		within(t, crowdedFor, crowdedFor+2*suspectAfter, fails)
		for range 3 {
			g.each(far, func(s *scriptedServer) { s.down = false })
			answerer(t, r)
			g.kill(far...)
			within(t, 0, silentAfter+tick, fails)
		}
	})
}

// An idle client hears only from the primary, so the others' long silence says nothing against them.
func TestAServerThatHasJustFallenSilentIsWaitedForHoweverLongAgoItSpoke(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		time.Sleep(time.Hour)
		setPulse(r, scriptedPulse{accepted: true}, south1)
		g.pause(south1)
		g.kill(north1, north2, south2)
		time.AfterFunc(crowdedFor*2/3, func() { g.resume(south1) })
		answerer(t, r)
	})
}
