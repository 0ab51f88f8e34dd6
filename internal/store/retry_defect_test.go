package store

import (
	"runtime"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// The far site has room for the blob once. Its store pauses just as the upload ends.
func TestX235ARetryIsNotRefusedForTheRoomThatItsFirstAttemptTook(t *testing.T) {
	knownbug.Open(t, "X235")
	for range 12 { // about half of the pauses come at the right moment
		t.Run("", pauseAStoreThatHasRoomOnce)
	}
}

func pauseAStoreThatHasRoomOnce(t *testing.T) {
	r := newRig(t, 0, 1)
	far := r.nodes[1]
	far.capacity = large + small
	far.powerCycle()
	data := random(large)
	before := far.received.Load()
	wait := r.saving(whole(data))
	for end := time.Now().Add(time.Minute); far.received.Load() < before+large && time.Now().Before(end); {
		runtime.Gosched() // the pause must come between the last part and the answer
	}
	far.frozen.Store(true)
	time.Sleep(4 * time.Second)
	far.frozen.Store(false)
	r.expectCopies(wait(), data, 0, 1)
}
