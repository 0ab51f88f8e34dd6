package lockqueue

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/locks"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const file = 7

type request struct {
	session uint64
	kind    wire.Lock_Kind
	ticket  Ticket
}

// A story is one file's flock locks at a primary. Each session is one owner, who asks again when refused unless they have left.
type story struct {
	t       *testing.T
	keys    kv.Txn
	queue   Queue[*request]
	now     time.Duration
	left    map[uint64]bool
	granted []uint64

	trips  map[uint64]time.Duration // from a refusal until its owner's next request comes
	coming []arrival
}

type arrival struct {
	*request
	at time.Duration
}

func newStory(t *testing.T) *story {
	return &story{t: t, keys: kv.NewDraft(new(kv.Memory)), left: map[uint64]bool{}, trips: map[uint64]time.Duration{}}
}

func (s *story) run(r *request) {
	l := &wire.Lock{Kind: r.kind, Flock: true}
	claim, verdict := locks.ClaimOf(r.session, l), Grant
	if !claim.IsUnlock() {
		standing, err := locks.StandingOf(s.keys, file, claim)
		if err != nil {
			s.t.Fatal(err)
		}
		verdict = s.queue.Ask(s.now, r, &r.ticket, file, standing)
	}
	switch {
	case (verdict == Refuse || verdict == Summon) && !s.left[r.session]:
		if again := (&request{session: r.session, kind: r.kind}); s.trips[r.session] == 0 {
			s.run(again)
		} else {
			s.coming = append(s.coming, arrival{again, s.now + s.trips[r.session]})
		}
	case verdict == Grant:
		if err := locks.Set(s.keys, file, r.session, 0, l); errors.Is(err, wire.Locked) {
			s.t.Fatalf("session %d was let through to a lock that is taken", r.session)
		}
		if s.queue.Changed(s.now, file); !claim.IsUnlock() {
			s.granted = append(s.granted, r.session)
		}
	}
}

func (s *story) ask(kind wire.Lock_Kind, sessions ...uint64) {
	for _, session := range sessions {
		s.run(&request{session: session, kind: kind})
		s.pass(0)
	}
}

func (s *story) pass(d time.Duration) {
	for end := s.now + d; ; s.now += sweepEvery {
		for ; len(s.coming) > 0 && s.coming[0].at <= s.now; s.coming = s.coming[1:] {
			s.run(s.coming[0].request)
		}
		for r, ok := s.queue.Next(s.now); ok; r, ok = s.queue.Next(s.now) {
			s.run(r)
		}
		if s.now >= end {
			return
		}
	}
}

func (s *story) expect(granted ...uint64) {
	s.t.Helper()
	if !slices.Equal(s.granted, granted) {
		s.t.Fatalf("at %v, sessions %v have been given the lock; want %v", s.now, s.granted, granted)
	}
	s.granted = nil
}

func TestWaitersKeepTheirOrderThoughTheyAskAgain(t *testing.T) {
	s := newStory(t)
	for session := range uint64(4) {
		s.ask(wire.Lock_EXCLUSIVE, session+1)
		s.pass(KeptFor * 3 / 4)
	}
	s.pass(10 * stuckAfter)
	for session := range uint64(4) {
		s.expect(session + 1)
		s.ask(wire.Lock_UNLOCK, session+1)
	}
	if !s.queue.IsEmpty() {
		t.Error("the queue has kept a place")
	}
}

func TestX4660ReadersWaitBehindAWriter(t *testing.T) {
	s := newStory(t)
	s.ask(wire.Lock_SHARED, 1)
	s.ask(wire.Lock_EXCLUSIVE, 2)
	s.ask(wire.Lock_SHARED, 3, 4, 1)
	s.expect(1, 1)
	s.ask(wire.Lock_UNLOCK, 1)
	s.expect(2)
	s.ask(wire.Lock_UNLOCK, 2)
	s.expect(3, 4)
}

func TestAHolderThatWaitsForALaterReaderIsNotDeadlocked(t *testing.T) {
	s := newStory(t)
	s.ask(wire.Lock_SHARED, 1)
	s.ask(wire.Lock_EXCLUSIVE, 2)
	s.ask(wire.Lock_SHARED, 3)
	s.pass(stuckAfter + KeptFor + sweepEvery)
	s.expect(1, 3)

	s.ask(wire.Lock_UNLOCK, 1) // and the writer is no longer stuck
	s.ask(wire.Lock_SHARED, 4)
	s.ask(wire.Lock_UNLOCK, 3)
	s.expect(2)
}

func TestAWaiterWhoHasLeftLosesTheirPlace(t *testing.T) {
	s := newStory(t)
	s.left[2] = true
	s.ask(wire.Lock_EXCLUSIVE, 1, 2, 3)
	s.pass(KeptFor)
	s.ask(wire.Lock_UNLOCK, 1)
	s.pass(placeLasts)
	s.expect(1, 3)
}

func TestARequestIsNotGrantedAfterItsOwnersUnlock(t *testing.T) {
	s := newStory(t)
	s.left[2] = true
	s.ask(wire.Lock_EXCLUSIVE, 1, 2)
	s.run(&request{session: 1, kind: wire.Lock_UNLOCK}) // which wakes the request
	s.ask(wire.Lock_UNLOCK, 2)
	s.pass(2 * placeLasts)
	s.expect(1)
}

func TestAWaiterWhoFreezesIsNotGivenTheLock(t *testing.T) {
	s := newStory(t)
	s.left[2] = true
	s.ask(wire.Lock_EXCLUSIVE, 1, 2, 3)
	s.ask(wire.Lock_UNLOCK, 1) // while the request is still kept
	s.expect(1)
	s.pass(placeLasts + sweepEvery)
	s.expect(3)
	if s.pass(forgottenAfter); !s.queue.IsEmpty() {
		t.Error("the queue has kept its place")
	}
}

func TestX4900SlowWaitersDoNotKeepEachOtherFromAFreeLock(t *testing.T) {
	for _, trip := range []time.Duration{placeLasts + KeptFor/2, 2 * slowPlaceLasts} {
		const waiters = 8
		s := newStory(t)
		for session := range uint64(1 + waiters) {
			s.trips[session+1] = trip
			s.ask(wire.Lock_EXCLUSIVE, session+1)
			s.pass((trip + KeptFor) / waiters)
		}
		for range waiters {
			if len(s.granted) != 1 {
				t.Fatalf("with a trip of %v, the lock came free and went to %v", trip, s.granted)
			}
			holder := s.granted[0]
			s.granted = nil
			s.ask(wire.Lock_UNLOCK, holder)
			s.pass(2 * (trip + KeptFor))
		}
	}
}

func TestASlowWaiterHasItsTurnAmongQuickOnes(t *testing.T) {
	s := newStory(t)
	s.trips[2] = 2 * placeLasts
	s.ask(wire.Lock_EXCLUSIVE, 1, 2, 3)
	s.pass(s.trips[2] + KeptFor + KeptFor/2) // so it has come back once
	s.ask(wire.Lock_UNLOCK, 1)
	s.pass(s.trips[2])
	s.expect(1, 2)
}

func TestAVerySlowWaiterHoldsNobodyUp(t *testing.T) {
	s := newStory(t)
	s.trips[2] = 2 * slowPlaceLasts
	s.ask(wire.Lock_EXCLUSIVE, 1, 2, 3)
	s.pass(s.trips[2] + KeptFor + KeptFor/2)
	s.ask(wire.Lock_UNLOCK, 1)
	s.pass(sweepEvery)
	s.expect(1, 3)
}
