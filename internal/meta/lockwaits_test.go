package meta

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX3191OnlyWaitsThatLastTogetherAreADeadlock(t *testing.T) {
	type report struct {
		session, number uint64
		fails           bool
	}
	for name, reports := range map[string][]report{
		"together":            {{1, 1, false}, {2, 1, false}, {1, 1, false}, {2, 1, false}, {1, 1, true}, {2, 1, false}},
		"one after the other": {{1, 1, false}, {1, 1, false}, {1, 1, false}, {2, 1, false}, {2, 1, false}, {2, 1, false}},
		"a late report":       {{1, 1, false}, {2, 1, false}, {1, 1, false}, {2, 1, false}, {2, 1, false}},
		"in turns":            {{1, 1, false}, {2, 1, false}, {1, 2, false}, {2, 2, false}, {1, 3, false}, {2, 3, false}},
	} {
		var holders lockHolders
		var streams [3]caller
		for i, r := range reports {
			on := &streams[r.session]
			on.Ctx = t.Context()
			holders.heard(r.session, on)
			err := holders.noteWait(on, 3-r.session, &wire.LockWait{Number: r.number, Pid: 7, HolderPid: 7}, time.Duration(i+1)*time.Second)
			if (err != nil) != r.fails {
				t.Errorf("%s: report %d gave %v", name, i, err)
			}
		}
	}
}
