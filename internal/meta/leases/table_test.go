package leases

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	dirA, dirB = wire.EntriesSubject(10), wire.EntriesSubject(11)
	holdA      = wire.HoldSubject(10)
)

// A story is a table, and the time. Its methods read as a transcript.
type story struct {
	*testing.T
	table  *Table[string]
	now    time.Duration
	record uint64
}

func newStory(t *testing.T) *story {
	s := &story{T: t, table: New[string](0, Config{Epoch: 1, Resumable: func() {}})}
	s.wait(time.Minute)
	return s
}

func (s *story) wait(d time.Duration) {
	for end := s.now + d; s.now < end; s.table.Tick(s.now) {
		s.now += 10 * time.Millisecond
	}
}

func (s *story) mount(account string) *Holder {
	return s.table.Join(account, account != "centre", func() {})
}

func (s *story) say(h *Holder, req *wire.LeaseRequest) *wire.LeaseReply {
	s.table.Handle(s.now, s.now+1400*time.Millisecond, h, req)
	return s.table.Outbox(h)
}

// caches asks for a lease, and for a callback as of the last record.
func (s *story) caches(h *Holder, subject wire.Subject) bool {
	on := &wire.Dependencies{AsOf: &wire.Position{Epoch: 1, Seq: s.record}, Subjects: []uint64{uint64(subject)}}
	reply := s.say(h, &wire.LeaseRequest{Renewal: 1, Wanted: []*wire.CallbackRequest{{On: on}}})
	return len(reply.Verdicts[0].Refused) == 0 && reply.Term > 0
}

func (s *story) releases(h *Holder, subject wire.Subject) {
	s.say(h, &wire.LeaseRequest{Released: []uint64{uint64(subject)}})
}

func (s *story) admits(job string, touched ...wire.Subject) bool {
	s.record++
	return s.table.Admit(s.now, Change[string]{Job: job, Touched: touched, Record: s.record, By: 1})
}

func (s *story) want(what string, got, want any) {
	if s.Helper(); fmt.Sprint(got) != fmt.Sprint(want) {
		s.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (s *story) resumes(jobs ...string) { s.Helper(); s.want("resumed", s.table.Resume(), jobs) }

func TestAChangeWaitsForTheRecallAndNothingElseDoes(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.want("granted", s.caches(ada, dirA), true)
	s.want("a change to it", s.admits("first", dirA), false)
	s.want("recalled", s.table.Outbox(ada).Recalled, []uint64{uint64(dirA)})
	s.want("a change to another", s.admits("other", dirB), true)
	s.want("a later change to it", s.admits("second", dirA, dirB), false)
	s.want("one that could overtake that", s.admits("third", dirB), false)
	s.resumes()
	s.releases(ada, dirA)
	s.resumes("first", "second", "third")
}

func TestWhatIsChangingIsNotCached(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.admits("save", dirA)
	s.want("granted at once", s.caches(ada, dirA), false)
	s.wait(settleTime)
	s.want("granted when it has settled", s.caches(ada, dirA), true)
	s.admits("save", dirA)
	s.releases(ada, dirA)
	s.resumes("save")
	for range 10 {
		s.wait(time.Second)
		s.want("granted while a slow job goes on", s.caches(ada, dirA), false)
		s.want("its next save", s.admits("save", dirA), true)
	}
}

func TestAFrozenHolderCostsOneLeaseOnceForItsAccount(t *testing.T) {
	s := newStory(t)
	frozen, another, idle := s.mount("mallory"), s.mount("mallory"), s.mount("ada")
	s.caches(idle, dirB)
	s.wait(wire.CacheLease)
	s.want("a change to what an idle client has", s.admits("quick", dirB), true)
	s.want("its renewal comes with the recall", len(s.say(idle, &wire.LeaseRequest{Renewal: 2}).Recalled), 1)

	s.caches(frozen, dirA)
	s.admits("slow", dirA)
	s.wait(wire.CacheLease / 2)
	s.say(frozen, &wire.LeaseRequest{Renewal: 2}) // which buys it no time
	s.resumes()
	s.wait(wire.CacheLease / 2)
	s.resumes("slow")
	s.wait(contestedTime)
	s.want("granted to the same person", s.caches(another, dirA), false)
	s.want("who is slow", s.table.Stats().Late, map[string]uint64{"mallory": 1})
}

func TestOneFrozenMountDoesNotBarItsCentre(t *testing.T) {
	s := newStory(t)
	frozen, another := s.mount("centre"), s.mount("centre")
	s.caches(frozen, dirA)
	s.admits("slow", dirA)
	s.wait(wire.CacheLease)
	s.want("granted to the frozen one", s.caches(frozen, dirB), false)
	s.want("granted to another", s.caches(another, dirB), true)
}

func TestAClientWhoseStreamEndsKeepsItsLease(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.caches(ada, dirA)
	s.table.Leave(s.now, ada)
	s.wait(wire.CacheLease / 4)
	s.want("a change", s.admits("save", dirA), false)
	s.wait(wire.CacheLease * 3 / 4)
	s.resumes("save")
	s.wait(time.Second)
	s.want("holders", s.table.Stats().Holders, 0)
}

func TestAPrimaryHandsOverOnceTheLeasesAreBack(t *testing.T) {
	s := newStory(t)
	ada, bob := s.mount("ada"), s.mount("bob")
	s.caches(ada, dirA)
	s.wait(100 * time.Millisecond)
	s.caches(bob, dirA)
	s.want("the end", s.table.Close(s.now), s.now+wire.CacheLease)
	s.want("revoked", s.table.Outbox(bob).Revoked, true)
	s.want("renewed", s.say(bob, &wire.LeaseRequest{Surrender: true, Renewal: 2}).Term, 0)
	s.want("the end of the other's", s.table.Close(s.now), s.now+wire.CacheLease-100*time.Millisecond)
}

func TestNoLeaseOutlastsTheWriteLease(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.table.Handle(s.now, s.now+300*time.Millisecond, ada, &wire.LeaseRequest{Renewal: 1})
	s.want("the term", time.Duration(s.table.Outbox(ada).Term), 300*time.Millisecond)
}

func TestAHoldEndsOnlyWhenItsFilesAreCommitted(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.want("may hold", s.table.MayHold(s.now, ada, 10, 1), true)
	s.caches(ada, holdA)
	s.want("another's look", s.admits("end", holdA), false)
	s.releases(ada, holdA)
	s.say(ada, &wire.LeaseRequest{Surrender: true})
	s.want("its own files", s.admits("create", dirA), true)
	s.resumes()
	s.table.Vacate(10)
	s.resumes("end")
	s.want("may hold it again", s.table.MayHold(s.now, ada, 10, 1), false)
}

func TestANewPrimaryHonoursAHoldForATerm(t *testing.T) {
	s := &story{T: t, table: New[string](0, Config{Epoch: 2, Resumable: func() {}})}
	s.want("another's look", s.admits("end", holdA), false)
	s.wait(wire.CacheLease)
	s.resumes()
	s.wait(holdGrace)
	s.resumes("end")
}

func TestAHoldOutlastsAThirdPartysDelayOfItsFiles(t *testing.T) {
	for _, lookAfter := range []time.Duration{0, wire.CacheLease * 3 / 4} {
		s := newStory(t)
		ada, frozen := s.mount("ada"), s.mount("bob")
		s.caches(ada, holdA)
		s.wait(wire.CacheLease * 9 / 10)
		s.caches(frozen, dirA) // by finding a file there
		s.want("a file whose open has returned", s.admits("create", dirA), false)
		s.wait(lookAfter)
		s.want("another's look", s.admits("end", holdA), false)
		s.wait(wire.CacheLease*9/10 - lookAfter)
		s.resumes()
		s.wait(wire.CacheLease / 10)
		s.resumes("create")
		s.wait(10 * time.Millisecond)
		s.resumes("end")
	}
}

func TestALateSurrenderIsALateAnswer(t *testing.T) {
	s := newStory(t)
	mallory := s.mount("mallory")
	s.caches(mallory, dirA)
	s.admits("save", dirA)
	s.wait(wire.CacheLease * 9 / 10)
	s.say(mallory, &wire.LeaseRequest{Surrender: true})
	s.resumes("save")
	s.want("granted", s.caches(mallory, dirB), false)
}

func TestAClientThatReadsNothingCostsLittleMemory(t *testing.T) {
	for _, subjects := range []int{0, 1000} {
		s := newStory(t)
		mallory := s.mount("mallory")
		want := &wire.CallbackRequest{Id: 1, On: &wire.Dependencies{Subjects: make([]uint64, subjects)}}
		for range 1_000_000 / max(subjects, 1) {
			s.table.Handle(s.now, s.now, mallory, &wire.LeaseRequest{Surrender: true, Wanted: []*wire.CallbackRequest{want}})
		}
		if unread := s.table.Outbox(mallory); unread.SizeVT() > 2<<20 || !unread.Revoked {
			t.Errorf("%d bytes waited for it; revoked: %v", unread.SizeVT(), unread.Revoked)
		}
		s.say(mallory, &wire.LeaseRequest{Surrender: true})
		s.want("granted once it reads", s.caches(mallory, dirA), true)
	}
}

// Ten thousand mounts with a thousand directories each, a tenth of which all of them share.
func BenchmarkTenThousandMounts(b *testing.B) {
	for b.Loop() {
		table := New[string](0, Config{Epoch: 1, Resumable: func() {}})
		for mount := range uint64(10_000) {
			on := &wire.Dependencies{AsOf: &wire.Position{Epoch: 1}}
			for dir := range uint64(1000) {
				if dir >= 100 {
					dir += mount << 32
				}
				on.Subjects = append(on.Subjects, uint64(wire.InodeSubject(dir)), uint64(wire.EntriesSubject(dir)))
			}
			h := table.Join(fmt.Sprint(mount%30), false, func() {})
			table.Handle(time.Second, time.Hour, h, &wire.LeaseRequest{Renewal: 1, Wanted: []*wire.CallbackRequest{{On: on}}})
		}
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB")
		b.ReportMetric(float64(table.Stats().Callbacks), "callbacks")
	}
}

func (s *story) admitsEndOfDelegation() bool {
	s.record++
	return s.table.Admit(s.now, Change[string]{Job: "end", Touched: []wire.Subject{holdA}, Record: s.record, Ends: Ending{Subject: holdA, Delegation: true}})
}

func TestADelegationOutlastsABacklogWhileItsHolderSpeaks(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.caches(ada, holdA)
	s.want("another's look", s.admitsEndOfDelegation(), false)
	for range 2 * longestWait / wire.CacheLease {
		s.wait(wire.CacheLease / 2)
		s.say(ada, &wire.LeaseRequest{Renewal: 2})
		s.resumes()
	}
	s.wait(wire.CacheLease + holdGrace)
	s.resumes("end")
}

// The primary may have taken no changes for long, so its own age says nothing of the holder's chances.
func TestADelegationIsHonouredForATermAfterItsRecall(t *testing.T) {
	s := newStory(t)
	s.want("another's look", s.admitsEndOfDelegation(), false)
	s.wait(wire.CacheLease)
	s.resumes()
	s.wait(holdGrace)
	s.resumes("end")
	s.want("the same change, resumed", s.admitsEndOfDelegation(), true)
}

func TestL2ARecallOutlastsThePrimarysOwnDelays(t *testing.T) {
	for _, subject := range []wire.Subject{holdA, wire.ProjectsSubject} {
		s := newStory(t)
		ada := s.mount("ada")
		s.want("granted", s.caches(ada, subject), true)
		ada.BeginDelay()
		s.want("admitted", s.admits("rival", subject), false)
		s.wait(2 * longestWait)
		ada.EndDelay(s.now)
		s.resumes()
		s.wait(wire.CacheLease + holdGrace)
		s.resumes("rival")
	}
}

func TestO10ARecallRunsFromItsHoldersLastProgress(t *testing.T) {
	s := newStory(t)
	ada := s.mount("ada")
	s.want("granted", s.caches(ada, holdA), true)
	s.want("admitted", s.admits("rival", holdA), false)
	for range 20 {
		ada.Progress(s.now)
		s.wait(time.Second)
		s.resumes()
	}
	s.wait(holdGrace)
	s.resumes("rival")
}

func TestX400ASurrenderDoesNotLetAnAccountChangeBeforeAnsweredWork(t *testing.T) {
	account := wire.AccountSubject([]byte("ada"))
	for _, recalledFirst := range []bool{false, true} {
		s := newStory(t)
		ada := s.mount("ada")
		s.want("granted", s.caches(ada, holdA) && s.caches(ada, account) && s.caches(ada, dirB), true)
		ada.Progress(s.now)
		if !recalledFirst {
			s.say(ada, &wire.LeaseRequest{Surrender: true})
		}
		s.want("a change to the account", s.admits("quota", account), false)
		if recalledFirst {
			s.say(ada, &wire.LeaseRequest{Surrender: true})
		}
		s.want("a change to what it only cached", s.admits("other", dirB), true)
		s.wait(wire.CacheLease / 2)
		s.resumes()
		s.releases(ada, account)
		s.resumes("quota")
	}
}

func TestADirectoryWhoseDelegationWasRecalledMayStillBeHeld(t *testing.T) {
	const dir, delegation = 10, 11
	s := newStory(t)
	ada, ends := s.mount("ada"), Ending{Subject: wire.HoldSubject(delegation), Dir: dir, Delegation: true}
	s.table.Admit(s.now, Change[string]{Job: "end", Touched: []wire.Subject{wire.HoldSubject(dir), ends.Subject}, Record: 1, By: 2, Ends: ends})
	s.want("a delegation", s.table.MayDelegate(s.now, ada, dir, 1), false)
	s.want("a hold", s.table.MayHold(s.now, ada, dir, 1), true)
	s.wait(sharedTime)
	s.want("a later delegation", s.table.MayDelegate(s.now, ada, dir, 1), true)
}
