package pathlease

import (
	"testing"
	"time"
)

const forever = time.Hour

// scene is a table that has been running for a while, with one client.
type scene struct {
	*Table
	t       *testing.T
	now     time.Duration
	holder  *Holder
	recalls uint64
}

func newScene(t *testing.T) *scene {
	s := &scene{Table: New(0), t: t, now: time.Second}
	s.holder = &Holder{Account: "a", Notify: func(n uint64) { s.recalls = n }}
	return s
}

func (s *scene) grants(committed, from, to uint64, want time.Duration) {
	s.t.Helper()
	if got := s.Grant(s.now, forever, s.holder, committed, from, to); got != want {
		s.t.Fatalf("granted %v, want %v", got, want)
	}
}

func (s *scene) acknowledges(want uint64) {
	s.t.Helper()
	if got := s.Acknowledgeable(s.now, 100); got != want {
		s.t.Fatalf("acknowledges %d, want %d", got, want)
	}
}

func TestAChangeWaitsForTheLeaseToComeBack(t *testing.T) {
	for _, dir := range []uint64{1, 2, Everything} {
		s := newScene(t)
		s.grants(9, 1, 2, Term)
		s.Changes(s.now, 10, 3)
		s.acknowledges(100)
		s.Changes(s.now, 11, dir)
		s.acknowledges(10)
		s.Returned(s.now, s.holder, s.recalls)
		s.acknowledges(100)
	}
}

func TestNoLeaseIsBasedOnAReadFromBeforeTheCommit(t *testing.T) {
	s := newScene(t)
	s.Changes(s.now, 10, 2)
	s.grants(9, 1, 2, 0)
	s.Sweep(s.now, 10)
	s.grants(9, 1, 2, 0)
	s.grants(10, 1, 2, Term)
}

func TestAnEarlierRecallDoesNotCoverALaterLease(t *testing.T) {
	s := newScene(t)
	s.grants(9, 1, 2, Term)
	s.Changes(s.now, 10, 2)
	s.grants(9, 1, 3, Term)
	s.Changes(s.now, 11, 3)
	s.Returned(s.now, s.holder, 1)
	s.acknowledges(10)
	s.Returned(s.now, s.holder, 2)
	s.acknowledges(100)
}

func TestASilentHolderCostsOneTermOnce(t *testing.T) {
	s := newScene(t)
	s.grants(9, 1, 2, Term)
	s.Changes(s.now, 10, 2)
	s.now += Term
	s.acknowledges(100)
	s.grants(10, 1, 2, 0)
	s.now += penalty
	s.grants(10, 1, 2, Term)
}

func TestARestartedServerWaitsOutWhatItMayHaveGranted(t *testing.T) {
	s := newScene(t)
	s.now = Term - 1
	s.acknowledges(0)
	s.now++
	s.acknowledges(100)
}

func TestALeaseEndsWithTheOneAboveIt(t *testing.T) {
	s := newScene(t)
	if got := s.Grant(s.now, s.now+time.Millisecond, s.holder, 0, 1, 2); got != time.Millisecond {
		t.Fatalf("granted %v", got)
	}
}

func TestACrowdCannotEscapeItsPenaltyWithNewStreams(t *testing.T) {
	s := newScene(t)
	for i := range uint64(maxStrikes + 1) {
		s.holder = &Holder{Account: string(rune('a' + i)), Crowd: "centre/harwell", Notify: func(uint64) {}}
		if i == maxStrikes {
			s.grants(10+i, 1, 2, 0)
			return
		}
		s.grants(10+i, 1, 2, Term)
		s.Changes(s.now, 11+i, 2)
		s.now += Term
		s.acknowledges(100)
	}
}
