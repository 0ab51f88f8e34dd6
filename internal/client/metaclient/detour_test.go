package metaclient

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestOnlyASilentSiteCallsForADetour(t *testing.T) {
	for name, c := range map[string]struct {
		amend  func(conns []*conn)
		detour bool
	}{
		"the primary's site is silent":       {func([]*conn) {}, true},
		"the neighbour is reached by detour": {func(l []*conn) { l[north2].state, l[north2].detour = live, new(grpcServer) }, true},
		"the neighbour answers":              {func(l []*conn) { l[north2].state = live }, false},
		"the neighbour is being dialled":     {func(l []*conn) { l[north2].state = connecting }, false},
		"one follower is silent too":         {func(l []*conn) { l[south1].state = suspect }, true},
		"the followers have no lease":        {func(l []*conn) { l[south1].availability, l[south2].availability = stale(1), stale(1) }, false},
		"a follower has taken over":          {func(l []*conn) { l[south1].availability = primary(2) }, false},
	} {
		var conns []*conn
		for i, server := range []string{"north1", "north2", "south1", "south2"} {
			l := newConn(server, i >= south1, nil)
			if l.state = suspect; l.near {
				l.hear(&wire.Availability{Role: wire.Availability_FOLLOWER, Primary: "north1"}, time.Now())
			}
			conns = append(conns, l)
		}
		c.amend(conns)
		s := newServerSet(conns, time.Now())
		if got := s.cutOffPrimary(time.Now()) == conns[north1]; got != c.detour {
			t.Errorf("when %s, the client looks for a detour: %v", name, got)
		}
	}
}

func TestX2040APrimaryThatAloneIsOutOfReachIsReachedThroughItsNeighbour(t *testing.T) {
	began := time.Now()
	var conns []*conn
	for i, server := range []string{"north1", "north2", "south1", "south2"} {
		conns = append(conns, newConn(server, i >= south1, nil))
		conns[i].hear(&wire.Availability{Role: wire.Availability_FOLLOWER, Primary: "north1"}, began)
	}
	conns[north1].state = suspect
	s := newServerSet(conns, began)
	if s.cutOffPrimary(began.Add(machineDetourAfter-suspectAfter-tick)) != nil {
		t.Error("the client goes round a primary that may have died")
	}
	if through := s.relaysTo(conns[north1]); s.cutOffPrimary(began.Add(machineDetourAfter-suspectAfter)) != conns[north1] || len(through) != 1 || through[0] != conns[north2] {
		t.Error("the client does not go through the neighbour of a primary that has kept its lease")
	}
}

func TestX2042NewsFromAServerThatCannotHearDoesNotReviveIt(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.pause(south1, south2)
		answerer(t, r)
		deaf := streamer{r.dispatcher, r.dispatcher.servers.conns[south1]}
		var out *outbox
		r.dispatcher.withServers(func(*serverSet) { out = deaf.l.out })
		time.Sleep(2 * suspectAfter)
		for _, news := range []*wire.Replies{{Committed: &wire.Position{Epoch: 1, Seq: 1}}, {Lease: &wire.LeaseReply{Recalled: []uint64{1}}}} {
			deaf.receive(out, news)
			if began := time.Now(); answerer(t, r) == "" || time.Since(began) > 0 {
				t.Errorf("after %v, a read took %v", news, time.Since(began))
			}
		}
	})
}

// cutOffPrimary leaves a change waiting at a primary that hears nothing more. The function speaks for that primary.
func (g *grid) cutOffPrimary(t *testing.T, r *Router) (say func(*wire.Replies)) {
	t.Helper()
	g.warmUp(t, r)
	deaf := streamer{r.dispatcher, r.dispatcher.servers.conns[north1]}
	var out *outbox
	r.dispatcher.withServers(func(*serverSet) { out = deaf.l.out })
	g.pause(north1)
	r.Start(t.Context(), change("waiting"))
	return func(batch *wire.Replies) { deaf.receive(out, batch) }
}

func TestX2210APrimaryThatSpeaksButCannotHearIsSuspected(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		say := g.cutOffPrimary(t, r)
		for began := time.Now(); time.Since(began) < 3*suspectAfter; time.Sleep(pingAfter / 2) {
			say(&wire.Replies{Unheard: true, Availability: primary(1), Replies: []*wire.Reply{{Id: 99}}})
			r.dispatcher.withServers(func(s *serverSet) {
				if waited := time.Since(began); waited > pingAfter+suspectAfter+2*tick && !s.conns[north1].silent() {
					t.Errorf("after %v the primary is still believed", waited)
				}
			})
		}
		g.resume(north1)
		if _, err := r.Do(t.Context(), change("later")); err != nil {
			t.Error(err)
		}
		g.wantApplied(t, "waiting", "later")
	})
}

func TestX2211OnlyAHolderOfRangeLeasesAnnouncesItsDetour(t *testing.T) {
	for _, c := range []struct {
		leased   bool
		protocol uint32
		words    int
	}{{true, wire.OldestProtocol + 1, 1}, {false, wire.OldestProtocol + 1, 0}, {true, wire.OldestProtocol, 1}} {
		scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
			g.stand(&wire.Availability{Role: wire.Availability_FOLLOWER, Primary: "north1"}, north2, south1, south2)
			g.cutOffPrimary(t, r)(&wire.Replies{OldestProtocol: c.protocol})
			if c.leased {
				defer r.NewRangeLease(7, false, func() {}).Forget()
			}
			for range 3 {
				time.Sleep(wire.CacheLease)
				g.set(func() {
					if g.keepAlives != c.words {
						t.Errorf("%+v: the followers were told %d times", c, g.keepAlives)
					}
				})
			}
		})
	}
}

func TestX3824AnIdleHolderOfRangeLeasesAnnouncesItsDetourInTime(t *testing.T) {
	knownbug.Open(t, "X3824")
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.stand(&wire.Availability{Role: wire.Availability_FOLLOWER, Primary: "north1"}, north2, south1, south2)
		g.warmUp(t, r)
		defer r.NewRangeLease(7, false, func() {}).Forget()
		g.pause(north1)
		time.Sleep(3 * wire.CacheLease / 2) // after which a primary takes the lease back
		g.set(func() {
			if g.keepAlives == 0 {
				t.Error("no follower was told")
			}
		})
	})
}
