package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/storeclient"
)

func TestMovingUploadsShareOneBudgetAndPausedOnesCostNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c uploadCount
		windows := make([]window, 256)
		move := func(windows []window) (ahead uint64) {
			for i := range windows {
				w := &windows[i]
				w.uploadCount, w.taken = &c, w.allowed
				if _, raised := w.open(); !raised {
					t.Fatal("a sender that has used its window is left waiting")
				}
				ahead += w.allowed - w.taken
			}
			return ahead
		}
		move(windows)
		if ahead := move(windows); ahead > sizes.AllWindows || ahead < 256*storeclient.PartSize {
			t.Errorf("a uploadCount may be %d bytes ahead", ahead)
		}
		for range 5 {
			time.Sleep(time.Second)
			move(windows[:1])
		}
		if ahead := move(windows[:1]); ahead != sizes.MaxWindow {
			t.Errorf("a lone upload may be %d bytes ahead", ahead)
		}
	})
}

func TestALoneUploadStartsWideAndACrowdClaimsLittleMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c uploadCount
		var claimed uint64
		const crowd = 64
		for i := range crowd {
			w := window{uploadCount: &c}
			allow, _ := w.open()
			if claimed += allow; i == 0 && allow < sizes.MaxWindow/2 {
				t.Errorf("a lone upload starts with %d bytes", allow)
			}
		}
		if claimed > crowd*sizes.FirstWindow+sizes.AllWindows/4 {
			t.Errorf("uploads that begin together may send %d bytes", claimed)
		}
	})
}
