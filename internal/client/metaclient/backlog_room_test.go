package metaclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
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

func TestAFirstWaveOfSavesGoesInlineOnlyUpToTheBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, burst = 64 << 10, 160 << 10
		var b backlog
		wave := func(burst int) (inline int) {
			for ; inline < 100 && b.inlineLimit(limit, burst) == limit; inline++ {
				b.add(limit)
			}
			if left := b.inlineLimit(limit, burst); left < wire.TinyInline {
				t.Errorf("after %d saves, only %d bytes may go inline", inline, left)
			}
			b.remove(inline*limit, true)
			return inline
		}
		first, earlierRelease, later := wave(burst), wave(0), wave(burst)
		time.Sleep(2 * drainPeriod)
		if got, want := [...]int{first, earlierRelease, later, wave(burst)}, [...]int{2, 100, 102 / inlineShare, 2}; got != want {
			t.Errorf("the waves had %v saves inline, and should have %v", got, want)
		}
	})
}
