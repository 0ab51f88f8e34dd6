package leases

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const file, otherFile = 20, 21

var adasLease, adasOtherLease = wire.RangeHolder{Session: 7, Lease: 70}, wire.RangeHolder{Session: 7, Lease: 71}

// writer returns a client that has just been given a range lease.
func (s *story) writer(session, stream uint64) *Holder {
	h := s.mount("ada")
	s.table.Bind(s.now, h, session, stream)
	return h
}

func (s *story) writes(job string, ino uint64, inTheWay ...wire.RangeHolder) bool {
	return s.table.AdmitWrite(s.now, job, new(Wait), ino, inTheWay)
}

func (s *story) isRecalled(h *Holder, lease wire.RangeHolder) {
	s.Helper()
	names := s.table.Outbox(h).GetRecalledRanges()
	s.want("recalled", len(names) == 1 && names[0].Id == lease.Lease, true)
}

func (s *story) keepsSpeaking(h *Holder, d time.Duration) {
	for end := s.now + d; s.now < end; s.wait(wire.CacheLease) {
		s.say(h, &wire.LeaseRequest{Renewal: 1})
	}
}

func TestWritersTakeTurnsBehindARecall(t *testing.T) {
	s := newStory(t)
	ada := s.writer(7, 1)
	s.wait(time.Hour) // an idle holder keeps its lease
	s.want("a write elsewhere in the file", s.writes("apart", file), true)
	s.want("a truncation", s.writes("truncate", file, adasLease), false)
	s.isRecalled(ada, adasLease)
	s.want("a write that could keep it waiting", s.writes("later", file), false)
	s.want("a write to another file", s.writes("other", otherFile), true)
	s.want("a change to the directory", s.admits("create", dirA), true)
	s.resumes()
	s.table.EndRanges(file, adasLease.Lease)
	s.resumes("truncate", "later")
}

func TestAHolderIsWaitedForWhileItSaves(t *testing.T) {
	s := newStory(t)
	ada := s.writer(7, 1)
	s.writes("write", file, adasLease)
	s.keepsSpeaking(ada, longestSave-time.Second)
	s.resumes()
	s.keepsSpeaking(ada, time.Second)
	s.resumes("write")
	s.want("over a holder that only talks", s.writes("write", file, adasLease), true)
}

func TestASilentHolderCostsOnce(t *testing.T) {
	s := newStory(t)
	frozen := s.writer(7, 1)
	s.writes("write", file, adasLease)
	s.wait(wire.CacheLease) // it may be buffering until now
	s.resumes()
	s.wait(holdGrace)
	s.resumes("write")
	s.want("run again", s.writes("write", file, adasLease), true)
	s.want("its other file", s.writes("other", otherFile, adasOtherLease), true)
	s.want("who is slow", s.table.Stats().Late, map[string]uint64{"ada": 1})
	s.want("its renewal comes with the recalls", len(s.say(frozen, &wire.LeaseRequest{Renewal: 1}).RecalledRanges), 2)
	s.want("a new lease, once it has spoken", s.writes("third", 22, wire.RangeHolder{Session: 7, Lease: 72}), false)
}

func TestAHolderThatHasAnsweredIsWaitedForAgain(t *testing.T) {
	s := newStory(t)
	ada := s.writer(7, 1)
	s.writes("write", file, adasLease)
	s.table.Bind(s.now, ada, 7, 1)
	s.wait(100 * time.Millisecond)
	s.table.EndRanges(file, adasLease.Lease)
	s.resumes("write")
	s.wait(time.Hour)
	s.want("its other file", s.writes("other", otherFile, adasOtherLease), false)
}

func TestARecallFollowsItsHolderToANewStream(t *testing.T) {
	s := newStory(t)
	old := s.writer(7, 1)
	s.table.Leave(s.now, old)
	s.want("a write", s.writes("write", file, adasLease), false)
	s.wait(wire.CacheLease)
	fresh := s.writer(7, 2)
	s.isRecalled(fresh, adasLease)
	s.table.Bind(s.now, old, 7, 1) // a straggler
	s.keepsSpeaking(fresh, 5*time.Second)
	s.resumes()
	s.writes("other", otherFile, adasOtherLease)
	s.isRecalled(fresh, adasOtherLease)
}

func TestAHolderThatHasLeftIsWaitedForOnlyAtFirst(t *testing.T) {
	s := newStory(t)
	s.table.Leave(s.now, s.writer(7, 1))
	s.wait(wire.CacheLease)
	s.want("a write", s.writes("write", file, adasLease), false)
	s.wait(holdGrace)
	s.resumes("write")
	s.wait(time.Minute)
	s.want("its other file", s.writes("other", otherFile, adasOtherLease), true)
	s.wait(time.Minute)
	s.want("what is kept", len(s.table.sessions)+len(s.table.holders)+len(s.table.rangeRecalls), 0)
}

func TestANewPrimaryWaitsForHoldersToFindIt(t *testing.T) {
	s := &story{T: t, table: New[string](0, Config{Epoch: 2, Resumable: func() {}})}
	s.want("a write", s.writes("write", file, adasLease), false)
	s.want("one over a dead mount's", s.writes("other", otherFile, wire.RangeHolder{Session: 8, Lease: 80}), false)
	s.wait(wire.CacheLease)
	ada := s.writer(7, 1)
	s.isRecalled(ada, adasLease)
	s.keepsSpeaking(ada, 5*time.Second)
	s.resumes("other")
	s.table.EndRanges(file, adasLease.Lease)
	s.resumes("write")
}

func TestANumberThatIsUsedTwiceStrandsNobody(t *testing.T) {
	s := newStory(t)
	s.writer(7, 1)
	s.writes("write", file, adasLease)
	s.writes("other", otherFile, adasLease)
	s.wait(silentFor)
	s.resumes("write", "other")
}

func TestARecallIsRepeated(t *testing.T) {
	s := newStory(t)
	ada := s.writer(7, 1)
	s.writes("write", file, adasLease)
	s.isRecalled(ada, adasLease)
	s.keepsSpeaking(ada, repeatAfter)
	s.isRecalled(ada, adasLease)
}

func TestAMappersChangeWaitsOnlyForWhatIsInItsWay(t *testing.T) {
	s, bobsLease := newStory(t), wire.RangeHolder{Session: 8, Lease: 80}
	s.writer(7, 1)
	s.writer(8, 2)
	adasMapping, wait := wire.RangeHolder{Session: 7, Lease: adasLease.Lease, Maps: true}, new(Wait)
	s.want("a write", s.writes("write", file, adasMapping, bobsLease), false)
	s.want("Ada's truncation", s.table.AdmitMappersWrite(s.now, "truncate", wait, file, []wire.RangeHolder{bobsLease}), false)
	s.table.EndRanges(file, bobsLease.Lease)
	s.resumes("truncate")
	s.want("again", s.table.AdmitMappersWrite(s.now, "truncate", wait, file, nil), true)
	s.table.EndRanges(file, adasLease.Lease)
	s.resumes("write")
}

// A holder that says it has stalled, or exchanges its lease for another, is still in the way when the change is run again.
func TestAHolderCannotRestartItsTime(t *testing.T) {
	for name, next := range map[string]wire.RangeHolder{"the same lease": adasLease, "a new one": adasOtherLease} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			ada, wait := s.writer(7, 1), new(Wait)
			writes := func(inTheWay wire.RangeHolder) bool {
				return s.table.AdmitWrite(s.now, "write", wait, file, []wire.RangeHolder{inTheWay})
			}
			writes(adasLease)
			s.keepsSpeaking(ada, longestSave-time.Second)
			s.table.EndRanges(file, adasLease.Lease)
			s.resumes("write")
			s.want("with time left", writes(next), false)
			s.keepsSpeaking(ada, time.Second)
			s.resumes("write")
			s.want("with none", writes(next), true)
		})
	}
}

func TestX81ARangeLeaseOutlastsItsHoldersBacklog(t *testing.T) {
	s := newStory(t)
	ada := s.writer(7, 1)
	s.writes("write", file, adasLease)
	for range 20 { // its renewals are behind these
		ada.Progress(s.now)
		s.wait(time.Second)
		s.resumes()
	}
	s.wait(holdGrace)
	s.resumes("write")
}

func TestAMapperThatKeepsWritingDoesNotStarveOthers(t *testing.T) {
	s, wait := newStory(t), new(Wait)
	s.writer(7, 1)
	s.want("a truncation", s.writes("truncate", file, adasLease), false)
	s.want("Ada's next lease", s.table.AdmitMappersWrite(s.now, "write", wait, file, nil), false)
	s.resumes()
	s.table.EndRanges(file, adasLease.Lease)
	s.resumes("truncate", "write")
}

func TestX30OnlyTheAnswerToItsOwnRecallShowsAChangeThatStoresAreSaved(t *testing.T) {
	s, wait := newStory(t), new(Wait)
	ada, mapping := s.writer(7, 1), wire.RangeHolder{Session: 7, Lease: 70, Maps: true, InPart: true}
	s.want("a touch", s.table.AdmitWrite(s.now, "touch", wait, file, []wire.RangeHolder{mapping}), false)
	number := s.table.Outbox(ada).GetRecalledRanges()[0].Recall
	s.table.YieldRanges(file, mapping.Lease, number-1)
	s.resumes()
	s.want("saved, after an older answer", wait.StoresSaved()[mapping.Lease], false)
	s.table.YieldRanges(file, mapping.Lease, number)
	s.resumes("touch")
	s.want("saved", wait.StoresSaved()[mapping.Lease], true)
}

func TestX2211AHolderIsWaitedForWhileItGoesRound(t *testing.T) {
	s := newStory(t)
	s.writer(7, 1)
	s.writes("write", file, adasLease)
	s.wait(wire.CacheLease)
	s.table.AwaitDetour(s.now, 7)
	s.wait(detourTime - holdGrace)
	s.resumes()
	s.wait(holdGrace)
	s.resumes("write")
}
