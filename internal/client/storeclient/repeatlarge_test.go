package storeclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
)

func TestALargeUploadIsJudgedByWhatTheStoresTakeForEachByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e experience
		for times := range int64(8) { // a second for each sizes.Middling, so few exceed 1.5
			done := &try{began: time.Now()}
			done.effort.resume((times + 1) * sizes.Middling)
			time.Sleep(time.Duration(times+1) * time.Second)
			if e.isLate(&done.effort) {
				t.Fatalf("one is late beside only %d others", times)
			}
			e.noteLargeUpload(done)
		}
		var growing effort
		for _, step := range []struct {
			times  int64
			stores time.Duration
			late   bool
		}{{2, 6 * time.Second, false}, {2, time.Second, true}, {10, 23 * time.Second, false}, {10, time.Second, true}} {
			growing.resume(step.times * sizes.Middling)
			time.Sleep(step.stores)
			growing.pause()
			time.Sleep(time.Hour) // for its writer
			if e.isLate(&growing) != step.late {
				t.Errorf("it is misjudged after %+v", step)
			}
		}
		if e.uploads.Forget(anyLarge); e.isLate(&growing) {
			t.Error("it is late beside times that were forgotten")
		}
	})
}
