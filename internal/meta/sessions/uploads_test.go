package sessions

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1121AWriterReliesOnAStoreUntilItSaysOtherwiseOrEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newQuotaRig(t)
		report := func(stores ...uint32) {
			time.Sleep(2 * time.Second)
			r.Keep(r.session, []*wire.Hold{{Ino: r.hers, UploadStores: stores}})
		}
		report(1)
		uploaded := time.Now()
		relies := func(store uint32) bool { return r.ReliesOn(r.session, store, time.Since(uploaded)) }
		if time.Sleep(time.Second); !relies(2) {
			t.Error("a report from before the upload is believed")
		}
		report(1)
		if report(1); !relies(1) || relies(2) {
			t.Error("the last report is not believed")
		}
		for range r.tuning.SessionAutoclose/time.Second + 60 {
			time.Sleep(time.Second)
			r.doChores()
		}
		if relies(1) {
			t.Error("a dead writer holds up the removal")
		}
	})
}

func TestX1121AMovedUploadIsNotCountedTwice(t *testing.T) {
	r := newQuotaRig(t)
	r.Keep(7, []*wire.Hold{{Ino: r.mallorys, Uid: mallory}})
	copies := r.offer(upload(r.mallorys, 7), 9, 9) // all that there is room for
	r.draining = map[uint32]bool{1: true}
	for _, d := range copies {
		if !r.Retains(t.Context(), 1, d) || !r.Retains(t.Context(), 2, d) {
			t.Fatal("a copy is not kept")
		}
	}
}
