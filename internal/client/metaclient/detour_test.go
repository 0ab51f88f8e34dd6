package metaclient

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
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
	if s.cutOffPrimary(began.Add(machineDetourAfter-tick)) != nil {
		t.Error("the client goes round a primary that may have died")
	}
	if through := s.relaysTo(conns[north1]); s.cutOffPrimary(began.Add(machineDetourAfter)) != conns[north1] || len(through) != 1 || through[0] != conns[north2] {
		t.Error("the client does not go through the neighbour of a primary that has kept its lease")
	}
}
