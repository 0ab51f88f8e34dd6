package metaclient

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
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

func TestE2AQuietClientWithARangeLeaseKeepsDiallingTheStandby(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		r.NewRangeLease(7, false, func() {})
		g.kill(north2)
		time.Sleep(time.Minute)
		for range 20 { // a new primary gives it 1.5 s to come
			g.set(func() { g.servers[north2].dials = 0 })
			time.Sleep(1500 * time.Millisecond)
			g.set(func() {
				if g.servers[north2].dials == 0 {
					t.Error("it let 1.5 s pass without dialling")
				}
			})
		}
	})
}

func TestAnIdleClientLeavesTheServersAloneDuringAFailover(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		time.Sleep(10*idlePing + time.Second) // between two pings
		g.set(func() { g.pings, g.servers[north1].dials = 0, 0 })
		g.pause(north2)
		g.kill(north1)
		time.Sleep(idleDelay - tick)
		g.set(func() {
			if dials := g.servers[north1].dials; g.pings > 0 || dials > 3 {
				t.Errorf("it sent %d pings, and dialled %d times", g.pings, dials)
			}
		})
		time.Sleep(idleDelay + 2*suspectAfter)
		within(t, 0, 0, func() {
			_, err := r.Ask(t.Context(), "north2", read())
			wantKind(t, err, wire.Unreachable)
		})
	})
}

func TestAnIdleClientFindsARestartedPrimaryBeforeItWouldRefuseAChange(t *testing.T) {
	for outage := time.Duration(0); outage <= 4*time.Second; outage += tick {
		scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
			time.Sleep(time.Minute + 3*time.Second)
			g.kill(north1)
			time.Sleep(outage)
			g.set(func() { g.servers[north1].down = false })
			for range 200 {
				if time.Sleep(tick); r.Writable() != nil {
					t.Fatalf("after an outage of %v: %v", outage, r.Writable())
				}
			}
		})
	}
}

func TestHoldsThatStayTheSameAreReportedLessOften(t *testing.T) {
	scripted(t, Options{idleRenewal: 6 * time.Second}, func(t *testing.T, g *grid, r *Router) {
		r.SetOpenFiles(func() []*wire.Hold {
			holds := []*wire.Hold{{Ino: 7}, {Ino: 8}}
			rand.Shuffle(len(holds), reflect.Swapper(holds))
			return holds
		})
		time.Sleep(time.Minute)
		g.set(func() {
			if g.keepAlives < 15 || g.keepAlives > 18 {
				t.Errorf("it reported %d times in a minute", g.keepAlives)
			}
		})
	})
}
