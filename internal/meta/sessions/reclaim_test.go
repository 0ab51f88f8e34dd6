package sessions

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func (r *quotaRig) Update(_ context.Context, do func(kv.Txn, catalog.Env) error) error {
	return r.keys.Update(func(tx kv.Txn) error { return do(tx, catalog.Env{Now: 1}) })
}

func (r *quotaRig) Today() int64 { return time.Now().UnixNano() }

// Committed has one record go by in each second.
func (r *quotaRig) Committed() uint64 { return uint64(time.Now().Unix()) }

// A reclaimRig does the manager's chores once a second, while the test waits.
type reclaimRig struct {
	*quotaRig
	reaper *orphanReaper
}

// newReclaimRig has just removed Ada's file. Its one client last reported another as open.
func newReclaimRig(t *testing.T) reclaimRig {
	q := newQuotaRig(t)
	r := reclaimRig{q, &orphanReaper{Manager: q.Manager}}
	r.pass(10*time.Second, func() { r.report(r.mallorys) })
	r.do(&wire.Request{Op: &wire.Request_Remove{Remove: &wire.Remove{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte{ada % 256}}}})
	return r
}

func (r reclaimRig) report(ino uint64) { r.Keep(r.session, []*wire.Hold{{Ino: ino}}) }

func (r reclaimRig) pass(d time.Duration, eachSecond func()) {
	for range d / time.Second {
		time.Sleep(time.Second)
		eachSecond()
		if err := r.expire(r.Context()); err != nil {
			r.Fatal(err)
		}
		if err := r.reaper.reclaim(r.Context()); err != nil {
			r.Fatal(err)
		}
	}
}

func (r reclaimRig) wantHerFile(want bool) {
	r.Helper()
	if _, exists := namespace.Owner(&r.keys, r.hers); exists != want {
		r.Fatalf("the removed file exists: %v", exists)
	}
}

func TestARemovedFileWaitsForAClientThatWasPausedBeforeItCouldReportIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		r.pass(r.tuning.SessionAutoclose-time.Minute, func() {})
		r.pass(time.Second, func() { r.report(r.mallorys) }) // as it was written before the pause
		r.pass(time.Second, func() {})
		r.pass(2*r.tuning.Grace, func() { r.report(r.hers) })
		r.wantHerFile(true)
		r.pass(r.tuning.Grace+time.Second, func() { r.report(r.mallorys) })
		r.wantHerFile(false)
	})
}

func TestX4203AFileThatIsRemovedWhileOpenLeavesNoRoomToPassAQuota(t *testing.T) {
	knownbug.Open(t, "X4203")
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		r.do(&wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: &wire.QuotaChange{Kind: wire.Quota_USER, Id: ada, MaxFiles: new(int64(1))}}})
		next := &wire.Ref{Ino: wire.FirstIno(r.session) + 1}
		r.do(&wire.Request{Op: &wire.Request_Create{Create: &wire.Create{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte("next"), Ino: next.Ino}}})
		r.do(&wire.Request{Op: &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: next, Change: &wire.AttrChange{Uid: new(uint32(ada))}}}})
		r.pass(2*time.Second, func() { r.report(r.hers) })
		if has, err := quota.Load(r.keys.Get, quota.Subject{Kind: wire.Quota_USER, ID: ada}); err != nil || has.Files > has.MaxFiles {
			t.Errorf("she has %d files of %d, and %d of them are deleted: %v", has.Files, has.MaxFiles, has.DeletedFiles, err)
		}
	})
}

// A client's first open returns only after it has been reported.
func TestX536ARemovedFileWaitsForAClientThatWasPausedJustAfterItsFirstOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		r.Keep(r.session, nil) // its last report, from before the open
		r.report(r.hers)
		r.pass(r.tuning.SessionAutoclose-time.Minute, func() {})
		r.wantHerFile(true)
	})
}

func TestAClientThatNeverReportsDelaysFreeingOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		r.pass(r.tuning.SessionAutoclose+3*r.tuning.SessionTimeout, func() { r.Heard(r.session) })
		r.wantHerFile(false)
	})
}

// cutOff is another session's last report. It returns what the others then do each second, at a site that is full.
func (r reclaimRig) cutOff() (id uint64, eachSecond func()) {
	env := namespace.Env{Env: catalog.Env{Seal: auth.NewSeal(make([]byte, 32))}, Peer: auth.Identity{Role: auth.RoleAdmin, Name: "admin"}}
	r.keys.Update(func(tx kv.Txn) error {
		id = namespace.Change(tx, env, &wire.Request{Op: &wire.Request_OpenSession{OpenSession: &wire.OpenSession{}}}).Session
		return nil
	})
	r.Keep(id, []*wire.Hold{{Ino: wire.RootIno}})
	return id, func() {
		r.report(wire.RootIno)
		r.space.observe([]*wire.StoreInfo{{State: wire.StoreInfo_UP, Full: true}})
	}
}

// makeAndRemove returns the number of a new orphan.
func (r reclaimRig) makeAndRemove() uint64 {
	root, ino := &wire.Ref{Ino: wire.RootIno}, wire.FirstIno(r.session)+1
	r.do(&wire.Request{Op: &wire.Request_Create{Create: &wire.Create{Dir: root, Name: []byte("brief"), Ino: ino}}})
	r.do(&wire.Request{Op: &wire.Request_Remove{Remove: &wire.Remove{Dir: root, Name: []byte("brief")}}})
	return ino
}

func TestX401AFullSiteKeepsWhatAClientMayHaveHadOpenWhenItWasCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		silent, others := r.cutOff()
		early := replaced(r.mallorys)
		early.Born, early.Version = r.Committed(), r.Committed()+100
		r.pass(time.Minute, others)
		late := early
		late.Born = r.Committed()
		brief := r.makeAndRemove()
		r.pass(5*time.Minute, others)

		r.wantHerFile(true)
		r.offer(upload(wire.FirstIno(silent)+1, silent), 1, 1)
		r.offer(early, 12, 9) // as far as its owner's allowance goes
		r.offer(upload(r.hers, r.session), 1, 0)
		late.Size = 1
		if _, exists := namespace.Owner(&r.keys, brief); exists || r.Retains(r.Context(), 1, late) {
			t.Error("what came and went after the cut is kept, and could fill the site")
		}
		r.pass(r.tuning.SessionAutoclose, others)
		r.wantHerFile(false)
	})
}

func TestX861AFullSiteKeepsWhatAClientReportsThroughAFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		id, others := r.cutOff()
		r.pass(time.Minute, others)
		opened := r.makeAndRemove()
		for _, step := range []struct {
			holds []*wire.Hold
			kept  bool
		}{{[]*wire.Hold{{Ino: opened}}, true}, {nil, false}} {
			if err := r.KeepPassed(limits.Person{}, id, step.holds); err != nil {
				t.Fatal(err)
			}
			if r.penalty(id, time.Now()) != loseLocks {
				t.Error("a report that was passed on counts as a sign of life")
			}
			r.pass(3*time.Minute, others)
			if _, exists := namespace.Owner(&r.keys, opened); exists != step.kept {
				t.Fatalf("with holds %v, the file exists: %v", step.holds, exists)
			}
		}
	})
}

func TestAReportThatIsPassedOnLateOnlyAddsAndOnlyUntilTheNext(t *testing.T) {
	r := newQuotaRig(t)
	r.Keep(r.session, []*wire.Hold{{Ino: r.hers}})
	r.KeepPassed(limits.Person{}, r.session, []*wire.Hold{{Ino: r.mallorys}})
	if !r.held(r.hers) || !r.held(r.mallorys) {
		t.Error("a file in one of the lists is not held")
	}
	if r.Keep(r.session, nil); r.held(r.mallorys) {
		t.Error("the list that was passed on still stands")
	}
}

// The client cannot reach the primary, opens the file through another server, and loses that too before it can report.
// Such a client looks like a dead one, so the file waits for it only while that costs no one else their room.
func TestX402AnOpenThatWasNeverReportedKeepsADeletedFileWhileThereIsRoom(t *testing.T) {
	for _, full := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newReclaimRig(t)
			_, others := r.cutOff()
			if !full {
				others = func() { r.report(wire.RootIno) }
			}
			r.pass(time.Minute, others)
			opened := r.makeAndRemove()
			r.pass(5*time.Minute, others)
			if _, exists := namespace.Owner(&r.keys, opened); !exists && !full {
				t.Error("the deleted file is gone, though there is room")
			}
			if _, exists := namespace.Owner(&r.keys, r.mallorys); !exists {
				t.Error("a file that has a name is gone")
			}
		})
	}
}

// Each has reported a file as open, so it could as well be frozen.
func TestX1023ProgramsThatHaveExitedLeaveTheirUserASession(t *testing.T) {
	knownbug.Open(t, "X1023")
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		add := &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "grace"}}
		r.do(&wire.Request{Op: &wire.Request_AccountChange{AccountChange: &wire.AccountChange{Op: add}}})
		env := namespace.Env{Env: catalog.Env{Seal: auth.NewSeal(make([]byte, 32))}, Peer: auth.Identity{Role: auth.RoleUser, Name: "grace"}}
		open := func() (reply *wire.Reply) {
			r.keys.Update(func(tx kv.Txn) error {
				reply = namespace.Change(tx, env, &wire.Request{Op: &wire.Request_OpenSession{OpenSession: &wire.OpenSession{}}})
				return nil
			})
			return reply
		}
		for range namespace.MaxUserSessions {
			r.Keep(open().Session, []*wire.Hold{{Ino: r.mallorys, OnlyReads: true, Pinned: true}})
		}
		r.pass(2*r.tuning.SessionTimeout, func() {})
		if err := open().Failure.Err(); err != nil {
			t.Error(err)
		}
	})
}
