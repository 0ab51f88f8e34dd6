package metaclient

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A scriptedPulse gives a sign of life twice a second until its end, if it has one.
type scriptedPulse struct {
	flowsUntil, turnsAwayUntil time.Time
	accepted                   bool
}

func lastBeat(end time.Time) time.Time {
	if now := time.Now(); now.Before(end) {
		return now.Truncate(time.Second / 2)
	}
	return end
}

func (p scriptedPulse) Flowed() time.Time     { return lastBeat(p.flowsUntil) }
func (p scriptedPulse) TurnedAway() time.Time { return lastBeat(p.turnsAwayUntil) }
func (p scriptedPulse) Accepted() bool        { return p.accepted }

func setPulse(r *Router, p scriptedPulse, servers ...int) {
	r.dispatcher.withServers(func(s *serverSet) {
		for _, i := range servers {
			s.conns[i].pulse = p
		}
	})
}

func TestO4ServersThatTurnAClientAwayAreWaitedFor(t *testing.T) {
	all := []int{north1, north2, south1, south2}
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		const crowd = 3 * time.Minute
		setPulse(r, scriptedPulse{turnsAwayUntil: time.Now().Add(crowd), accepted: true}, all...)
		g.kill(all...)
		time.AfterFunc(crowd, func() { g.each(all, func(s *scriptedServer) { s.down = false }) })
		c := r.Start(t.Context(), change("a"))
		answerer(t, r)
		if _, err := c.Wait(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

func TestO4ACutIsNoticedInTimeThoughTheServersWereBusy(t *testing.T) {
	all := []int{north1, north2, south1, south2}
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		const cut = time.Minute
		setPulse(r, scriptedPulse{turnsAwayUntil: time.Now().Add(cut), accepted: true}, all...)
		g.kill(all...)
		reading := r.Start(t.Context(), read())
		within(t, cut, cut+10*time.Second, func() {
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.ReadOnly)
		})
		within(t, 0, crowdedFor, func() {
			_, err := reading.Wait(t.Context())
			wantKind(t, err, wire.Unreachable)
		})
	})
}

func TestO4AMajorityInReachIsGivenLongerToElectAPrimary(t *testing.T) {
	for name, election := range map[string]time.Duration{"slow": 8500 * time.Millisecond, "endless": time.Hour} {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				g.warmUp(t, r)
				g.kill(north1)
				g.stand(stale(1), north2, south1, south2)
				defer time.AfterFunc(election, func() { g.stand(primary(2), north2) }).Stop()
				within(t, 0, 10*time.Second, func() {
					if _, err := r.Do(t.Context(), change("a")); name == "endless" {
						wantKind(t, err, wire.ReadOnly)
					} else if err != nil {
						t.Fatal(err)
					}
				})
			})
		})
	}
}

func TestO3AServerIsNotSilentWhileItsReplyArrives(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		const reply = 2 * time.Minute
		setPulse(r, scriptedPulse{flowsUntil: time.Now().Add(reply)}, south1, south2)
		g.pause(south1, south2)
		within(t, reply, reply+suspectAfter+tick, func() { answerer(t, r) })
	})
}
