package locks

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1764AnExclusiveLockOfTheSameClientKeepsAStandInOut(t *testing.T) {
	held := &heldLock{exclusive: true}
	held.bar(&wire.Lock{Start: 10, End: 19})
	held.bar(&wire.Lock{Start: 30, End: 39})
	table := &Table{byOwner: map[lockOwner]*heldLock{{id: 1}: held, {id: 3}: {}}}
	for name, c := range map[string]struct {
		lock     *wire.Lock
		excluded bool
	}{
		"its first byte": {&wire.Lock{Owner: 2, End: 10}, true},
		"its last byte":  {&wire.Lock{Owner: 2, Start: 39, End: 50}, true},
		"bytes before":   {&wire.Lock{Owner: 2, End: 9}, false},
		"bytes after":    {&wire.Lock{Owner: 2, Start: 40, End: 50}, false},
		"its own owner":  {&wire.Lock{Owner: 1, End: 50}, false},
		"a flock":        {&wire.Lock{Owner: 2, Flock: true}, false},
	} {
		if got := table.excludes(c.lock); got != c.excluded {
			t.Errorf("%s: excluded is %v", name, got)
		}
	}
}
