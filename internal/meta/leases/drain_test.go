package leases

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// wants has a change take holdA from an account's session.
func (s *story) wants(job, account string) *Wait {
	s.Helper()
	s.record++
	c := Change[string]{Job: job, Touched: []wire.Subject{holdA}, Record: s.record, Wait: new(Wait), Ends: Ending{Subject: holdA, Dir: 10, Account: account}}
	s.want("admitted", s.table.Admit(s.now, c), false)
	return c.Wait
}

// sendsFor has a change arrive from a holder every second.
func (s *story) sendsFor(h *Holder, d time.Duration) {
	for range d / time.Second {
		h.Progress(s.now)
		s.wait(time.Second)
	}
}

// Changes keep arriving from a holder with no fault, and those that it has answered are the last of them.
func TestX162AnsweredWorkOutlastsAnyBacklog(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.want("granted", s.caches(ada, holdA), true)
	first := s.wants("first", "ada")
	s.sendsFor(ada, longestWait-time.Second)
	s.resumes()
	s.sendsFor(ada, time.Second)
	s.resumes("first")
	s.want("its outcome", wire.KindOf(first.Refusal()), wire.Busy)

	s.sendsFor(ada, 10*longestWait)
	second := s.wants("second", "ada")
	s.wait(10 * time.Millisecond)
	s.resumes("second")
	s.want("its outcome, at once", wire.KindOf(second.Refusal()), wire.Busy)

	third := s.wants("third", "ada")
	s.table.Vacate(10)
	s.resumes("third")
	s.want("its refusal", third.Refusal(), nil)
	s.want("who was late", s.table.Stats().Late, map[string]uint64{})
}

func TestX162AnsweredWorkOutlastsAFailoverAndANewStream(t *testing.T) {
	unfinished := &wire.LeaseRequest{Unfinished: []uint64{uint64(holdA)}}
	for _, recalledFirst := range []bool{false, true} {
		s := &story{T: t, table: New[string](0, Config{Epoch: 2, Resumable: func() {}})}
		ada := s.mount("ada")
		if recalledFirst {
			s.wants("rival", "ada")
		}
		s.wait(wire.CacheLease)
		s.say(ada, unfinished)
		if !recalledFirst {
			s.wants("rival", "ada")
		}
		s.sendsFor(ada, 10*time.Second)
		again := s.mount("ada")
		s.say(again, unfinished)
		s.table.Leave(s.now, ada)
		s.sendsFor(again, 10*time.Second)
		s.resumes()
		s.say(again, &wire.LeaseRequest{Finished: []uint64{uint64(holdA)}})
		s.resumes("rival")
	}
}

func TestX164NobodyIsWaitedForUnderAnothersHold(t *testing.T) {
	s := &story{T: t, table: New[string](0, Config{Epoch: 2, Resumable: func() {}})}
	before, after := s.mount("mallory"), s.mount("mallory")
	before.BeginDelay()
	after.BeginDelay()
	s.say(before, &wire.LeaseRequest{Unfinished: []uint64{uint64(holdA)}})
	s.wants("rival", "ada")
	s.say(after, &wire.LeaseRequest{Unfinished: []uint64{uint64(holdA)}})
	s.wait(wire.CacheLease + holdGrace)
	s.resumes("rival")
}

// A modified client sends one idle change a second, and never gives the directory back.
func TestX164APretendedBacklogEndsWithAnEviction(t *testing.T) {
	s := newStory(t)
	mallory := s.mount("mallory")
	s.want("granted", s.caches(mallory, holdA), true)
	rival := s.wants("rival", "mallory")
	s.want("listed at once", len(s.table.SlowHolders(s.now)), 0)
	s.sendsFor(mallory, 5*time.Second)
	s.want("listed", s.table.SlowHolders(s.now), []SlowHolder{{uint32(mallory.id), "mallory", 5 * time.Second, 10}})
	s.table.Evict(uint32(mallory.id))
	s.sendsFor(mallory, time.Second)
	s.resumes("rival")
	s.want("its refusal", rival.Refusal(), nil)
	s.wait(time.Hour)
	s.want("another hold", s.table.MayHold(s.now, mallory, 11, 2), false)
}

func TestX3553APretendedBacklogEndsWithNoAdministrator(t *testing.T) {
	knownbug.Open(t, "X3553")
	s := newStory(t)
	mallory := s.mount("mallory")
	s.want("granted", s.caches(mallory, holdA), true)
	rival := s.wants("rival", "mallory")
	s.sendsFor(mallory, 2*time.Minute)
	s.resumes("rival")
	s.want("its refusal", rival.Refusal(), nil)
}

func TestX164AnEvictedHolderCannotReclaimOnAnotherStream(t *testing.T) {
	s, unfinished := newStory(t), &wire.LeaseRequest{Unfinished: []uint64{uint64(holdA)}}
	first, before, after := s.mount("mallory"), s.mount("mallory"), s.mount("mallory")
	s.caches(first, holdA)
	s.wants("rival", "mallory")
	before.BeginDelay()
	after.BeginDelay()
	s.say(before, unfinished)
	s.sendsFor(first, 5*time.Second)
	s.table.Evict(uint32(first.id))
	s.say(after, unfinished)
	s.wait(10 * time.Millisecond)
	s.resumes("rival")
}

func TestX2141AnEvictionLeavesTheAccountsOtherMountsTheirWork(t *testing.T) {
	s, elsewhere := newStory(t), wire.HoldSubject(77)
	evicted, other := s.mount("centre"), s.mount("centre")
	s.want("granted", s.caches(evicted, elsewhere) && s.caches(other, holdA), true)
	s.table.Evict(uint32(evicted.id))
	s.wants("rival", "centre")
	s.table.Leave(s.now, other)
	again := s.mount("centre")
	s.say(again, &wire.LeaseRequest{Unfinished: []uint64{uint64(holdA)}})
	s.sendsFor(again, 10*time.Second)
	s.resumes()
	s.say(again, &wire.LeaseRequest{Finished: []uint64{uint64(holdA)}})
	s.resumes("rival")
}

func TestX164APretendedBacklogDoesNotPutOffAChangeOfAccounts(t *testing.T) {
	s, account := newStory(t), wire.AccountSubject([]byte("mallory"))
	mallory := s.mount("mallory")
	s.want("granted", s.caches(mallory, holdA) && s.caches(mallory, account), true)
	mallory.BeginDelay()
	s.want("admitted", s.admits("revoke", account), false)
	s.wait(wire.CacheLease)
	s.say(mallory, &wire.LeaseRequest{Renewal: 2})
	s.wait(holdGrace)
	s.resumes("revoke")
}

// A client that is busy elsewhere must not keep a directory for ever because it missed one message.
func TestARecallIsRepeatedUntilItsHolderAnswers(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.caches(ada, holdA)
	s.wants("rival", "ada")
	s.table.Outbox(ada)
	s.sendsFor(ada, 5*repeatAfter)
	s.want("recalled", s.table.Outbox(ada).Recalled, []uint64{uint64(holdA)})
}

// A holder whose programs all wait for its backlog asks for no renewal, so only its changes show that it is live.
func TestX1721AnsweredWorkOutlastsABrokenStream(t *testing.T) {
	for _, returns := range []bool{true, false} {
		s := newStory(t)
		ada := s.mount("ada")
		s.want("granted", s.caches(ada, holdA), true)
		s.wants("rival", "ada")
		s.sendsFor(ada, 10*time.Second)
		ada.BeginDelay()
		ada.Progress(s.now)
		s.table.Leave(s.now, ada)
		s.wait(wire.CacheLease)
		s.resumes()
		if returns {
			again := s.mount("ada")
			s.say(again, &wire.LeaseRequest{Unfinished: []uint64{uint64(holdA)}})
			s.sendsFor(again, 10*time.Second)
			s.resumes()
			s.say(again, &wire.LeaseRequest{Finished: []uint64{uint64(holdA)}})
		} else {
			s.wait(holdGrace)
		}
		s.resumes("rival")
	}
}

// The administrator's path is the quicker, so the change reaches a new primary before the holder's word does.
func TestX1722AChangeOfProjectsWaitsForTheLastPrimarysHolders(t *testing.T) {
	s := &story{T: t, table: New[string](0, Config{Epoch: 2, Resumable: func() {}})}
	projects := []uint64{uint64(wire.ProjectsSubject)}
	s.want("admitted", s.admits("project", wire.ProjectsSubject), false)
	s.wait(wire.CacheLease)
	ada := s.mount("ada")
	s.say(ada, &wire.LeaseRequest{Unfinished: projects})
	s.sendsFor(ada, 10*time.Second)
	s.resumes()
	s.say(ada, &wire.LeaseRequest{Released: projects})
	s.resumes("project")
}

func TestJ35ADirectorysHolderIsWaitedForWhileItGoesRound(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.want("granted", s.caches(ada, holdA), true)
	s.table.Bind(s.now, ada, 7, 1)
	s.wants("look", "ada")
	s.wait(wire.CacheLease)
	s.table.AwaitDetour(s.now, 7)
	s.wait(detourTime - holdGrace)
	s.resumes()
	s.wait(holdGrace)
	s.resumes("look")
}
