package sessions

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (r *quotaRig) Update(_ context.Context, do func(kv.Txn, catalog.Env) error) error {
	return r.keys.Update(func(tx kv.Txn) error { return do(tx, catalog.Env{Now: 1}) })
}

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

func TestAClientThatNeverReportsDelaysFreeingOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReclaimRig(t)
		r.pass(r.tuning.SessionAutoclose+3*r.tuning.SessionTimeout, func() { r.Heard(r.session) })
		r.wantHerFile(false)
	})
}
