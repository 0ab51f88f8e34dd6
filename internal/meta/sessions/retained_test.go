package sessions

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	ada, mallory = 2001, 2002
	gib          = 1 << 30
)

// quotaRig is a keeper in a grid where Mallory may have 4 GiB, and Ada 100.
type quotaRig struct {
	*testing.T
	*Manager
	Primary
	keys     kv.Memory
	serial   uint64
	hers     uint64 // a file of Ada's
	mallorys uint64
	session  uint64              // which made both
	do       func(*wire.Request) // runs a change in that session
}

func (r *quotaRig) View(_ context.Context, do func(kv.Reader) error) error { return do(&r.keys) }

func newQuotaRig(t *testing.T) *quotaRig {
	r := &quotaRig{T: t}
	env := namespace.Env{Env: catalog.Env{Now: 1, Seal: auth.NewSeal(make([]byte, 32))}, Peer: auth.Identity{Role: auth.RoleAdmin, Name: "admin"}}
	var opened *wire.Reply
	r.keys.Update(func(tx kv.Txn) error {
		namespace.Format(tx, 1, namespace.OpenRoot)
		opened = namespace.Change(tx, env, &wire.Request{Op: &wire.Request_OpenSession{OpenSession: &wire.OpenSession{}}})
		return nil
	})
	var id uint64
	r.session = opened.Session
	r.do = func(req *wire.Request) {
		id++
		env.Now = r.Today()
		req.Id, req.Session, req.Secret = id, opened.Session, opened.Secret
		if err := r.keys.Update(func(tx kv.Txn) error { return namespace.Change(tx, env, req).Failure.Err() }); err != nil {
			t.Fatal(err)
		}
	}
	enrol := func(uid uint32, quota int64) (file uint64) {
		file = wire.FirstIno(opened.Session) + uint64(uid)
		create := &wire.Create{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte{byte(uid)}, Ino: file}
		r.do(&wire.Request{Op: &wire.Request_Create{Create: create}})
		r.do(&wire.Request{Op: &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: &wire.Ref{Ino: file}, Change: &wire.AttrChange{Uid: &uid}}}})
		r.do(&wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: &wire.QuotaChange{Kind: wire.Quota_USER, Id: uid, MaxBytes: &quota}}})
		return file
	}
	r.hers, r.mallorys = enrol(ada, 100*gib), enrol(mallory, 4*gib)
	r.Manager = New(r, config.DefaultTuning(), slog.New(slog.DiscardHandler))
	r.survey(nil, time.Now())
	return r
}

// offer makes n more dead copies of a GiB each, and checks how many are retained, and that those are the first.
func (r *quotaRig) offer(d catalog.Dead, n, want int) (copies []catalog.Dead) {
	r.Helper()
	for range n {
		r.serial++
		d.Serial, d.Size = r.serial, gib
		copies = append(copies, d)
	}
	for range 2 { // asking again counts nothing twice
		for i, d := range copies {
			if got := r.Retains(r.Context(), 1, d); got != (i < want) {
				r.Fatalf("copy %d is retained: %v; want %d in all", i, got, want)
			}
		}
	}
	return copies
}

func upload(ino, session uint64) catalog.Dead {
	return catalog.Dead{BlobName: catalog.BlobName{Ino: ino, ID: catalog.BlobID{Session: session}}, Orphan: true}
}

func replaced(ino uint64) catalog.Dead {
	return catalog.Dead{BlobName: catalog.BlobName{Ino: ino}, Version: 5}
}

func TestUncommittedUploadsCountAgainstTheirWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuotaRig(t)
		r.Keep(7, []*wire.Hold{{Ino: r.hers, Uid: ada}, {Ino: r.mallorys, Uid: mallory}, {Ino: 99, Uid: mallory}})
		r.offer(upload(r.mallorys, 8), 1, 0) // another session's
		r.offer(upload(r.mallorys, 7), 20, 9)
		r.offer(upload(99, 7), 1, 0)
		r.offer(upload(r.hers, 7), 20, 20) // on the same mount

		time.Sleep(time.Minute) // in which they were committed
		r.reviewRetained(t.Context())
		r.offer(upload(99, 7), 20, 9)
	})
}

func TestHeldGenerationsCountAgainstTheirReader(t *testing.T) {
	r := newQuotaRig(t)
	r.Keep(7, []*wire.Hold{{Ino: r.mallorys, Uid: mallory}, {Ino: r.hers, Uid: mallory}})
	kept := r.offer(replaced(r.mallorys), 20, 9)[0]
	r.offer(replaced(r.hers), 300, 201-9) // as far as the owner's quota goes
	r.offer(upload(r.mallorys, 7), 9, 9)  // which is counted apart

	r.Keep(8, []*wire.Hold{{Ino: r.hers, Uid: ada}})
	r.offer(replaced(r.hers), 20, 20) // Mallory has cost Ada nothing

	r.Keep(7, []*wire.Hold{{Ino: r.mallorys, Uid: mallory, Version: 5}})
	if r.Retains(t.Context(), 1, kept) {
		t.Error("a generation outlasts its hold")
	}
}

func TestAReaderIsNotChargedForGenerationsThatItNeverSaw(t *testing.T) {
	r := newQuotaRig(t)
	r.Keep(7, []*wire.Hold{{Ino: r.hers, Uid: ada, Version: 1, Until: 2}})
	later := replaced(r.hers)
	later.Born = 2
	r.offer(later, 300, 0) // more than her allowance
	seen := replaced(r.hers)
	seen.Born = 1
	r.offer(seen, 20, 20)

	r.Keep(7, []*wire.Hold{{Ino: r.hers, Uid: ada, Version: 1, Until: 2}, {Ino: r.hers, Uid: ada, Version: 2, Until: 3}})
	r.offer(later, 1, 1)
	r.offer(seen, 1, 1)
}

func TestX580OnlyAPinnedHoldPinsTheCopiesOfItsLayout(t *testing.T) {
	r := newQuotaRig(t)
	r.Keep(7, []*wire.Hold{
		{Ino: r.hers, Version: 5, Uid: ada, Pinned: true}, {Ino: r.hers, Version: 5, Uid: mallory}, {Ino: r.mallorys, Version: 5},
	})
	pins := func(ino, version uint64) bool {
		return r.Pins(catalog.Dead{BlobName: catalog.BlobName{Ino: ino}, Version: version})
	}
	if listed, older, unpinned := pins(r.hers, 6), pins(r.hers, 5), pins(r.mallorys, 6); !listed || older || unpinned {
		t.Errorf("pinned are a copy in the layout: %v; an older one: %v; another file's: %v", listed, older, unpinned)
	}
}

func TestX557ASessionThatHasNotReportedPinsNothing(t *testing.T) {
	r := newQuotaRig(t)
	r.mu.Lock()
	r.silent++
	r.mu.Unlock()
	if r.Pins(catalog.Dead{BlobName: catalog.BlobName{Ino: r.hers}, Version: 6}) {
		t.Error("a command that was killed before a failover keeps every store from being removed")
	}
}

// doChores is one round of what Run does for sessions.
func (r *quotaRig) doChores() {
	if err := errors.Join(r.expire(r.Context()), r.recordPins(r.Context())); err != nil {
		r.Fatal(err)
	}
}

func (r *quotaRig) failOver() {
	r.doChores()
	r.Manager = New(r, r.tuning, r.log)
	r.doChores()
}

// awaitsPins reports whether a removal would wait for a report, on account of copies that died just now.
func (r *quotaRig) awaitsPins() bool {
	time.Sleep(time.Millisecond)
	return r.UnreportedPins() > 0
}

func TestX558AReaderThatIsSilentThroughAFailoverPinsItsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuotaRig(t)
		want := func(when string, awaited bool) {
			t.Helper()
			if r.awaitsPins() != awaited {
				t.Errorf("%s, a removal waits: %v", when, !awaited)
			}
		}
		reading := []*wire.Hold{{Ino: r.hers, Pinned: true}, {Ino: r.mallorys}}
		r.Keep(r.session, reading)
		r.failOver()
		want("after a failover", true)
		r.failOver()
		want("after another", true)

		r.Keep(r.session, reading[1:])
		want("once it has closed the pinned file", false)
		r.failOver()
		want("after a failover with none pinned", false)

		r.Keep(r.session, reading)
		r.failOver()
		time.Sleep(r.tuning.SessionAutoclose + time.Second)
		r.doChores()
		r.doChores()
		want("once its session has ended", false)
		if left := namespace.Pinning(&r.keys); len(left) > 0 {
			t.Errorf("the record still has %v", left)
		}
	})
}

func TestX974AReaderKeepsItsPinsWhenItsReportIsNoLongerAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuotaRig(t)
		r.Keep(r.session, []*wire.Hold{{Ino: r.hers, Pinned: true}})
		r.failOver()
		time.Sleep(r.tuning.SessionTimeout + time.Second)
		r.mu.Lock()
		r.space.short = true
		r.reviewOverdue(time.Now())
		r.mu.Unlock()
		waived := r.awaitsPins()
		if r.failOver(); !waived || !r.awaitsPins() {
			t.Error("its file is not pinned, or the record of that is gone")
		}
	})
}

// It may have opened another file since its last report, and nothing but a later one could say that it has not.
func TestX977AReaderThatFallsSilentMayHaveOpenedAnotherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuotaRig(t)
		report := func() {
			time.Sleep(2 * time.Second)
			r.Keep(r.session, []*wire.Hold{{Ino: r.hers, Pinned: true}})
		}
		report()
		time.Sleep(r.tuning.SessionTimeout)
		if r.doChores(); r.UnreportedPins() < r.tuning.SessionTimeout {
			t.Error("that file's stores can be removed")
		}
		report()
		if report(); r.UnreportedPins() != 2*time.Second {
			t.Errorf("with the reader back, a removal waits for the last %v", r.UnreportedPins())
		}
	})
}

func TestX1020APinThatAFollowerPassedOnOutlastsAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuotaRig(t)
		r.Keep(r.session, []*wire.Hold{{Ino: wire.RootIno}})
		r.KeepPassed(limits.Person{}, r.session, []*wire.Hold{{Ino: r.hers, Pinned: true}})
		if r.failOver(); !r.awaitsPins() {
			t.Error("that file's stores can be removed")
		}
	})
}

func TestX1021AFirstPinIsRecordedBeforeItsReportIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuotaRig(t)
		report := func(pinned bool) time.Duration {
			began := time.Now()
			r.Durably(t.Context(), r.session, func() error { return r.Keep(r.session, []*wire.Hold{{Ino: r.hers, Pinned: pinned}}) })
			return time.Since(began)
		}
		if first, next, none := report(true), report(true), report(false); first != recordLimit || next+none != 0 {
			t.Errorf("while nothing is committed, reports take %v, %v and %v", first, next, none)
		}
		go r.everyOr(t.Context(), time.Hour, r.pinsChanged, "recording", r.recordPins)
		synctest.Wait()
		if took := report(true); took != 0 || !namespace.Pinning(&r.keys)[r.session] {
			t.Errorf("it was answered after %v, and a failover now would forget it", took)
		}
	})
}
