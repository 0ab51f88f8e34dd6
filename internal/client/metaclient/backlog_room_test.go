package metaclient

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOneSwiftLongChangeGivesRoomThroughAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const long = 256 << 10
		var b backlog
		for _, c := range []struct {
			took, pause time.Duration
			want        bool
		}{{swiftChange - 1, swiftLasts - 1, true}, {swiftChange, 0, false}, {0, swiftLasts, false}} {
			b.noteLong(long, c.took)
			if time.Sleep(c.pause); b.hasRoom(long) != c.want {
				t.Errorf("%v after a change that took %v, there is room: %v", c.pause, c.took, !c.want)
			}
		}
	})
}
