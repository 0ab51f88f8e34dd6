package metaclient

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A scriptedPulse gives a sign of life twice a second until its end, if it has one.
type scriptedPulse struct {
	flowsUntil, turnsAwayUntil time.Time
	standing                   transport.Standing // as it says when it does
	accepted, greeted          bool
}

func lastBeat(end time.Time) time.Time {
	if now := time.Now(); now.Before(end) {
		return now.Truncate(time.Second / 2)
	}
	return end
}

func (p scriptedPulse) Flowed() time.Time { return lastBeat(p.flowsUntil) }
func (p scriptedPulse) Accepted() bool    { return p.accepted }
func (p scriptedPulse) Greeted() bool     { return p.greeted }

func (p scriptedPulse) Crowded(least transport.Standing) time.Time {
	if p.standing < least {
		return time.Time{}
	}
	return lastBeat(p.turnsAwayUntil)
}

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
		setPulse(r, scriptedPulse{turnsAwayUntil: time.Now().Add(crowd), standing: transport.Writable, accepted: true}, all...)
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
		setPulse(r, scriptedPulse{turnsAwayUntil: time.Now().Add(cut), standing: transport.Writable, accepted: true}, all...)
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

// The client's site is cut off. It is connected to one server there, and waits in the queue of the other.
func TestX262ACrowdedServerWithoutALeaseDelaysNoRefusal(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		setPulse(r, scriptedPulse{turnsAwayUntil: time.Now().Add(time.Hour), standing: transport.Running, accepted: true}, south2)
		g.kill(north1, north2, south2)
		g.stand(stale(1), south1)
		within(t, 0, 10*time.Second, func() {
			if reply, err := r.Do(t.Context(), read()); err != nil || !reply.Stale {
				t.Fatalf("got %v, %v", reply, err)
			}
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.ReadOnly)
		})
	})
}

// Only the client is cut off from the primary. Followers that are crowded will answer its reads, but take no change.
func TestX262CrowdedFollowersAreWaitedForOnlyByReads(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		const crowd = time.Minute
		setPulse(r, scriptedPulse{turnsAwayUntil: time.Now().Add(crowd), standing: transport.Current, accepted: true}, south2)
		g.kill(north1, north2, south2)
		g.stand(stale(1), south1)
		defer time.AfterFunc(crowd, func() { g.set(func() { g.servers[south2].down = false }) }).Stop()
		within(t, 0, 10*time.Second, func() {
			_, err := r.Do(t.Context(), change("a"))
			wantKind(t, err, wire.ReadOnly)
		})
		if name := answerer(t, r); name != "south2" {
			t.Fatalf("%s answered", name)
		}
	})
}

func TestX261AQueryTakesTheAnswerOfAServerThatWasGivenUp(t *testing.T) {
	keepAlive := &wire.Request{Op: &wire.Request_KeepAlive{KeepAlive: &wire.KeepAlive{}}}
	for name, req := range map[string]*wire.Request{"of any server": read(), "of the primary": keepAlive} {
		t.Run(name, func(t *testing.T) {
			scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
				const lag = 3 * time.Second
				g.each([]int{north1, north2, south1, south2}, func(s *scriptedServer) { s.lag = lag })
				within(t, lag, lag, func() {
					if _, err := r.Do(t.Context(), req); err != nil {
						t.Fatal(err)
					}
				})
			})
		})
	}
}

func TestX261ALateAnswerIsNotStaleWhileACurrentOneCanBeHad(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.kill(north1, north2, south2)
		g.stand(stale(1), south1)
		answerer(t, r)
		g.each([]int{south1}, func(s *scriptedServer) { s.lag = 3 * time.Second })
		c := r.Start(t.Context(), read())
		g.each([]int{north1}, func(s *scriptedServer) { s.down = false })
		time.Sleep(time.Second)
		hung := &wire.Availability{Role: wire.Availability_PRIMARY, Epoch: 1, DiskHungSeconds: 1}
		g.each([]int{north1}, func(s *scriptedServer) { s.availability = hung }) // so it answers only pings
		time.Sleep(3 * time.Second)
		if c.ended() {
			t.Fatalf("got %v, %v", c.reply, c.err)
		}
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
